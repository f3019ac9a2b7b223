# A finished drain lapsed

**Found by** an independent test of the operator's tools, run by a model, on real processes.

**How it showed.** Three of six nodes were drained, and the command said that each could be stopped. They were paused for 12 s, rejoined, and took copies and votes again. Switching them off then lost data.

**Cause.** A drain was only in the member's record, and a silent member is removed after 8 s.

**Fix.** The leader tells a node of its drain, and calls it drained only once it has confirmed that. The node keeps the word in its folder, with the cluster's id, and rejoins as drained.
A node that is silent throughout never hears of its drain, so the cluster also remembers the last 1,000 such nodes.
`--undo` ends that, and so does a clean stop, as before. A drain that a stop itself causes, as in scaling down, is never remembered. An empty folder or a recovery starts afresh.

At first it remembered only their processes, so a retired node that restarted took work again. Now the name counts, unless the node has started with an empty folder.

**Cost.** A drain takes one more poll. To bring a retired node back with its folder takes `--undo`, and so does a drained one whose clean stop the cluster never heard of.

**At level 5** nothing remembered the drain, since 0.6.0 could lead. That ended with [the level](../700-migrating-from-level-5.md): `MigrationTest.theClusterHasTheNewestLevelBeforeAnyNodeGetsWork`.

**Tests.** Three cases of `LastingDrainTest` failed before the first fix, and `aDrainThatItNeverHeardOfOutlastsAPowerLoss` before the second.
On real processes, three of six nodes were killed, retired and started again. They took work before the second fix, and stayed drained after it.
