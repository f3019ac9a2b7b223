# room-2: one short pause filled the small nodes for good

**Found by** an independent try of [the fix for small nodes](bug-new-tools-1-small-nodes-overfilled.md), run by a model. That fix left it.

**How it showed.** While third copies waited for room, a large node was paused for 1.5 s. The small ones went from 94% to 137% and stayed there. New ids and most claims were refused.

**Cause.** A shard that could not commit got a copy anywhere below 140%, as soon as one holder was silent. That ended no stall, since the other shards found no room.

**Fix.** Such a copy waits until the silent node has been removed, and is made only if there is room for two copies of every shard.
In the same run the nodes stay at 94%, and all ids and claims apply.

**Cost.** Where no node has room, writes wait 8 s for a silent holder. A node that does get such copies stays full until another is added.

**Test.** `CopyRoomTest.aPauseOfAnotherNodeMeanwhileFillsNoSmallOne`.
