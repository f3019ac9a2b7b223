# A cluster that grew from one node was not whole in time

**Found by** the last sweep of fresh seeds, as seed 827883. It is open, and has not been tried on real processes.

**How it showed.** A lone node's clock jumped by 42 s. A second node joined, was paused, lost its power and was cut off. After the faults, the cluster did not pass the check that it is whole.

**Cause.** Not established, and no fix was tried. Both nodes had all copies, and `status` warned of a clock gap of 41 s, so the check may be wrong.

**Test.** `SimulationTest.becomesWholeThoughItsSecondNodeFailsAsItJoins` replays the seed, and is expected to fail.
