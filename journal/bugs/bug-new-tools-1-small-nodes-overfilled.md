# A drain or a lost node put more on small nodes than they could hold

**Found by** the independent test of the operator's tools, run by a model. It is another of the kind of [crash-7](bug-crash-7-more-than-fits.md).

**How it showed.** Three nodes of 1,536 MB and two of 128 MB held 1,500,000 cars. A large one was drained, or lost. The small
ones went from 5 copies to 32, and ran out of heap at every restart. Among nine equal nodes on three machines, two drains
on one machine left its third node at 145%, and all claims were refused.

| Cause | Fix |
|---|---|
| A drain was judged by the sum of the budgets, but a node, machine or zone takes only one copy of each shard. | It is refused unless the copies can be spread so that `status` would call no node nearly full. |
| A repair never declined a node for memory. | A third copy does not take a node past 95%, or a tenth above the mean of the ledger nodes. No copy takes its data past 140%. |
| Where no host was below 70%, regions went by CPU alone. | A region goes where it overfills least, and moves from a full node to one that is not. |

The first two alone left a small node at 162% after the loss. With the third, it was at 113% for some seconds and then at 94%.
No node died, every report applied, and both drains were refused.

**Cost.** Where only small nodes are left, shards stay at two copies until a node or memory is added, and `status` says both.
A drain that would leave the cluster refusing new ids is refused, so a full cluster may need two new nodes for one old.

**Tests.** `CopyRoomTest`, and `PlacementTest.whereNoNodeHasRoomASmallOneIsNotFilledBeforeTheLargeOnes`.
