# A cluster that grew from one node was not whole in time

**Found by** the last sweep of fresh seeds, as seed 827883. It is open, and has not been tried on real processes.

**How it showed.** A lone node's clock jumped by 42 s. A second node joined, was paused, lost its power and was cut off. After the faults, the cluster did not pass the check that it is whole.

**Cause.** Not found, and no fix was tried.

**Test.** `SimulationTest.becomesWholeThoughItsSecondNodeFailsAsItJoins` replays the seed, and is expected to fail.
