# room-1: a drain deleted third copies that it had not replaced

**Found by** an independent try of [the fix for small nodes](bug-new-tools-1-small-nodes-overfilled.md), run by a model. That fix caused it.

**How it showed.** A large node was drained beside one that had barely enough memory. `drain` exited with 0, and four shards were left with two copies.

**Cause.** A drain was admitted up to 100% of a node's budget, and a copy only up to 95%. A node with no room then counted as no node,
and where only two are left a drained copy goes unreplaced.

**Fix.** Both use 95%, and a drained copy stays while a third node lacks only room. The drain then waits and says so.

**Cost.** A drain that would fill a node to between 95 and 100% is refused.

**Test.** `CopyRoomTest.aDrainedCopyStaysWhileTheOnlyOtherNodeHasNoRoomForIt`.
