# A drain or an upgrade put more on nodes than they could hold

Found by the independent test of the operator's tools, run by a model.

**How it showed.** Five of eight nodes at 96% of their budget were drained, and the other three ran out of heap again and again. So did three
well-filled nodes of 0.3.0 after the upgrade, which gives every box a second region.

**Cause.** Memory only ordered the candidates for a copy or a region. Nothing asked whether the data fits.

**Fix.** A drain is refused if the data would take over 100% of the budget of the nodes that stay. And while two regions of every box would take the hosts
past 150%, placement keeps one, and ends the twins that are loading. Both go by the tables' sizes, which are known before any region is built.

**Cost.** A full cluster needs its new node before an old one is drained. Without twins, a lost node makes queries stale until its boxes are built again; `status` says so.

**Tests.** `DrainTest.aDrainIsRefusedIfTheOthersHaveNoRoom`, `ManagerTest.nodesThatComeBackTooSmallForTwinsKeepOneRegionOfEachBox`.
