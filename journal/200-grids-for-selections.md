# Grids for the selections that queries need

This entry was written afterwards, from the code and the commits (9cdb673 to df0f878). Their trials left no figures, so it has none.

## The problem

The index of 0.3.0 had one set of grids for all objects, and cells of a few sizes for queries. A search for a rare tag, or in a district with no free car, read every busy car on its way.
Each such case had a remedy of its own: lists by label set, 64 listed filters, a set of queries that are in no cell. `shortage`, `fleets` and `mixed` fell between them.

## The design

| Decision | Why | What it costs |
|---|---|---|
| A grid for each selection of objects that queries need | A search then reads only matches, and a report meets only queries that want it | A report pays once for each grid that it is in |
| A selection is made when the objects met in vain would have paid for it | It is the rule for renting or buying, so neither waste nor upkeep is much over the least possible, with no threshold on a tag's share | A new kind of query is dear for its first moments |
| Queries are listed in the objects' own leaves | One descent finds the object's list and the covers, and a sparse selection has large leaves, so a far query has few covers | A leaf that divides must hand its covers on |
| Covers are cancelled by ticket, and swept later | Removing one from a long list was dear (acddc45) | Up to a fifth of the covers are dead |
| Look-ahead has grids for some times, bought by the same rule | A query's margin is then the travel between two near times | A moving object is in several |
| A region without queries has no grids | The twin that stands by only stores | A takeover builds them first |
| Two seconds of history | An area that fails over sends only the difference (df0f878) | 24 bytes for each recent update |
| Polygons are a tree of edge runs with slanted bounds (828fb8e) | A test reads few edges, and a region gets only its piece | Ten dependent reads for a test |
| Work is priced by counting | Budgets repeat in the simulation | The prices fit one machine |

## What went wrong

- Queries that shared a result also shared `maxMeters`, so one that moved took the other's limit (1d0e7b3).
- A polygon whose edges lie in thousands of layers made one step take seconds. Tests now count their effort (c08c92d).
- The view of the past was rebuilt at each snapshot, which took most of a takeover's budget (df0f878).
- The speed classes all but vanished from grids for the present. See [203](203-speed-classes-again.md).

## What the second copy costs

Measured later, on `rush` with `benchmarks/index`: the twin that stands by takes 55 to 70 ns an update, or 0.11 to 0.14 cores at the full load. By calculation it holds about 135 bytes for each object, or 0.54 GB.
Taking over costs 8 to 11 µs for each part, grids included. A fifth of that fills the grids, a third is searches, and a fifth catches areas up.
