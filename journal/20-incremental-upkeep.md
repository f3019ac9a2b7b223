# Keeping queries current, or recomputing them

## The problem

The plan was incremental upkeep. Published comparisons of in-memory joins found that recomputing at each tick often
wins, so it had to be measured. The target was a twentieth of the cost of recomputing.

## Options

Commit 6d3efd0 searches again for every query at each snapshot, with the same grids, and sends the same changes. Both builds
ran `IndexBenchmark rush 0.04` in one JVM, taking turns every 10 snapshots, because the machine was busy and separate runs
differed by a third.

| CPU for each update, µs | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| Recompute at each snapshot | 105.8 | 84.0 | 99.0 |
| Incremental | 2.12 | 1.72 | 2.05 |
| Ratio | 50 | 49 | 48 |

The ratio follows the pace. It is for a snapshot every 10 ms; by calculation it would be about 20 at 25 ms.

It was measured again at commit 42c56fb, on `rush 0.02`, against a throwaway build that lists and matches nothing and searches for
every query at each snapshot. That build neither compares nor encodes its results, so it flatters recomputing.

| CPU for each update, µs | Seed 31 | Seed 32 | Seed 33 |
|---|---|---|---|
| Search at each snapshot | 125.3 | 106.4 | 105.5 |
| Incremental | 2.14 | 1.49 | 1.50 |
| Ratio | 58 | 71 | 70 |

## The choice

Incremental. A nearest query keeps spare candidates inside a guard circle. With k = 5, keeping 9 cost 2.56 µs an update
and keeping 12 cost 2.79. In a later run 7 and 9 were level. More spares mean fewer searches but more hits.

An area keeps no members, since the change log has each object's old state. That saves storing millions of memberships.

Queries have cells of their own, apart from the objects' cells. Sharing would list each query once for every speed class,
and could not keep the reports of busy cars away from the queries for free ones. Sharing was not built.

Letting a slow object skip the lists inside a safe distance was not built either. An early prototype had gained about a
tenth from it. The grids do skip work in that spirit: see [the second round](23-cheaper-updates.md).
