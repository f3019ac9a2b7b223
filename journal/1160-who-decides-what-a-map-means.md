# Who decides what a map means

**Problem.** Eight bugs, in about twenty forms, made answers by road wrong while the search was exact. The import gave GraphHopper the raw file and copied its graph. Its only check was GraphHopper's own router, which shared every mistake.

## Options

| Option | Verdict |
|---|---|
| Rewrite the file for GraphHopper, and correct its graph afterwards | Rejected after reading its source, and not built. It stores no U-turn for an `only_*` restriction, ignores a restriction whose `to` way lies beyond the extract, and ignores a barrier at any junction. Each would need a patch on a graph that no longer knows its ways. The file would also be parsed four times. |
| Drop GraphHopper | Rejected. Its tables of access and speed for three profiles are right, and users' costs should not move. |
| **Build the graph here, and ask GraphHopper only about tags** | Chosen. `StockRules` puts each way's tags on a graph of one edge, and reads off the speed. |

`Extract` holds what the file says. `Signs` is the one class that gives tags a meaning, and `Streets`, `Bans` and `Turns` apply it to the roads. As one class those would have had over 700 lines.

## No new format, and no change in the nodes

A cluster at level 7 may go back to 0.8.0 with a map that this release has put, and during an upgrade both releases answer from one map. So the search and the snap must not change. All fixes are in the map's own edges:

- **Copies** of via ways come last. Ties go to the first edge, so no object starts from one.
- **Stands** have no length, come first, and lead into every road at a junction. Preferring an arriving road in a tie was rejected: it changes the nodes, and still binds the car to that road's restrictions. A junction gets a stand only if its first road does not give as much.
- **Pivots.** A node knows a U-turn by its two arcs being of one edge, so one between a copy and its original would be free. It goes into an edge of no length and back instead.

The mark of the new rules is the column of the first free slot in the table of cells, which 0.8.0 neither reads nor checks. A gateway reads it from its own copy, so the catalog did not change either.

## Choices where the manual was silent

- An `only_*` restriction holds even if its `to` way is closed or beyond the extract.
- A barrier on a junction blocks, but one at the mouth of a driveway or path leaves the street open. Blocking all would cut main roads for a common slip of mappers.
- Bikes still ignore restrictions that do not name them, as in 0.8.0.
- GraphHopper opens a way that is closed but for some hours. That stays.

## Checks

`TagRouter` drives from node to node by the XML, with no code of the import. `RandomTownsTest` compares 32,000 trips in 40 towns, half of them cut, by seconds.

`TagComparison` does the same for a real extract, by metres:

| Extract | Trips that differ | Joined road that is missing |
|---|---|---|
| Moscow, with 106 restrictions | 0 of 30,000 | 0 m |
| North Bayreuth, with 40 | 0 of 8,000 | 0 m |
| Porto Alegre | 4 of 3,000, and 0 without the tags that open a way for some hours, which `TagRouter` does not know | 0 m |

102 random cuts of the three, made by osmium, loaded in all three profiles. In the 68 of XML, none of 40,800 trips differed.
Ten variants of a cut, in other encodings and layouts, gave its map. A node of 0.8.0 answered from a map that this release had put in its folder.

## Cost

`maps build` for cars, alternately, on three cores of a busy machine:

| Extract | 0.8.0 | Now |
|---|---|---|
| Moscow | 2.9 to 3.0 s | 2.8 s |
| North Bayreuth | 4.1 to 4.3 s | 3.4 to 3.7 s |
| Porto Alegre | 4.7 to 4.9 s | 4.8 to 4.9 s |
| Porto Alegre 25 times, a map of 78 MB, one run each | 15.2 s | 15.6 s |

The first three rows are of the first draft. That took 23% longer for the large map, and failed in a heap of 512 MB. It judged each way twice, made lists for every turn, and held the extract until the end. Now both releases build that map in 400 MB.
