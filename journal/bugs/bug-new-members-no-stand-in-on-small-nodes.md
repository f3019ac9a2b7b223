# While third copies waited for room, one bad disk or crash loop stopped all writes

**Found by** a developer, following a lead from the independent test of members and roles, run by a model. [The fix for short pauses](bug-new-room-2-short-pause-fills-small-nodes.md) caused it.

**How it showed.** Two large nodes and two small ones were left on four machines, so some shards had two copies. One large node's disk stalled, or it kept restarting. No write was acknowledged.

**Cause.** Small nodes were filled only in place of a removed node, and one that answers is never removed.

**Fix.** A node that has restarted twice within 30 s, or whose sync has taken 8 s, is waited for no longer. Its room does not count when the manager asks whether every shard can have two copies.

**Cost.** The small nodes then stay full until another node is added, as after a loss. A single long replay is still waited for.

**Test.** `SmallNodesTest.whereThirdCopiesWaitForRoomTheyStandInForANodeThatAnswersButStoresNothing`.
