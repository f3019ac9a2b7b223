# Seed 3103124: two voters beside a drained node wait after a power cut that empties one

**Found by** a sweep of fresh seeds of the simulation.

**How it showed.** Of four nodes, one was drained and one was lost for good. The two voters and the drained node then lost power, and one voter its disk. The cluster refused everything, and nothing was lost.

**Cause.** The voter that is left cannot tell whether its folder is the newest, and [waits for an operator's word](../../docs/consensus.md#restarts). A drained node stores no steps, so it cannot vouch for that folder.

**Not fixed.** To go on unasked would serve a folder that may have been rolled back. A drained node would have to store each step, which was not tried.

**Test.** `SecondHistoryTest.twoVotersGoOnBesideADrainedNodeAfterAPowerCutThatEmptiesOne` is expected to fail.
