# A leave came sooner than the oracle expected

**Found by** the last sweep of fresh seeds, as seed 827416. It is open, and has not been tried on real processes.

**How it showed.** After a power cut and two partitions, a visit's `leave` came 193 ms before the oracle's, and named a report from 7.5 s earlier.

**Cause.** Not found, and no fix was tried. The fault may be the oracle's.

**Test.** `SimulationTest.keepsEveryPromiseAboutALeaveAfterAnOutage` replays the seed, and is expected to fail.
