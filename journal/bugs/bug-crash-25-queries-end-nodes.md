# Valid queries ended nodes for lack of memory

**Found by** the independent tests of queries and of shortcuts, run by models, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| One batch asked 7,000 times for twenty ids with long tags, and ended its gateway. | Batches and one-shot queries always counted as reading. All answers were made in one turn, and the room was asked afterwards. | They stop reading once the room is overdrawn and answers take half of it, as a full stream does. The largest is then refused. |
| 3,600 equal queries for the 1,000 nearest ended their host when their tag appeared. | Equal queries share one, whose whole result went to all subscribers in one step. | A start answers as many subscribers as one settle may send. The rest wait, and join again. A host also looks at its unsent bytes between snapshots. |
| 256 small queries for 64 common tags ended a node. | Each tag got a grid of nearly all objects, and a grid's entries were not counted. | `GridShare` counts them. Four for each object are free. Up to 24 more are charged to the queries' room. Without room a query uses a wider grid. |

A check when a grid is made is not enough. Queries that come before the fleet get small grids, which then grow.
So the grids are weighed before changes go into them, from the counts of tags, and the largest are dropped. Their queries start again.
Grids are made only up to half of the share, so that the two do not alternate.

An overdrawn room alone does not stop answers. A query by id is charged for labels that it shares with others, so batches that fit would have been refused.

The independent test of this fix, run by a model, saw a tenth of small batches refused beside an oversized one, as before the fix. Any batch failed while the room was overdrawn, and none got in while it was full.
Now the largest ends, also for a small newcomer, and the others' queries go on at the next cut.

**Cost.** Many equal queries with long results are stale for longer after they were put off.
Where objects have over about 16 tags that are asked for, some queries search wider grids. None of this was measured.

**Tests.** `BatchOfIdsTest` and the three tests of `GrowingQueriesTest` failed before. The three scripts show nothing now.
