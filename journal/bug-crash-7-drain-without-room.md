# A drain moved more than the other nodes could hold

Found by the independent test of the operator's tools, run by a model.

**How it showed.** Five of eight nodes at 96% of their budget were drained. The other three ran out of heap again and again.

**Cause.** Memory only ordered the candidates for a copy or a region. Nothing asked whether the data fits.

**Fix.** A drain is refused if the data would take over 100% of the budget of the nodes that stay: `MemoryGauge.shareIfKeptBy`.

**Cost.** A full cluster needs its new node before an old one is drained.

**Test.** `DrainTest.aDrainIsRefusedIfTheOthersHaveNoRoom`.
