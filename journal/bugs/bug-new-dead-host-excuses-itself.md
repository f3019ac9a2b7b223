# A dead host counted among the late ones that excused it

**Found by** the simulation, in seeds 1301219 and 1302075, two of 4,000 fresh ones.

**How it showed.** A node was lost soon after another had been out of reach. Queries stayed on the lost one, and were stale, for over a second, though its twins were well.

**Cause.** A gateway waits longer for a silent host if most hosts have lately been late. The dead host was late too, so it made up that majority, and ever more so.

**Fix.** The test for a host that has gone leaves the latest host out. Both seeds pass. Leaving out every silent host was tried first, but then a minority with a late past becomes a majority.

**Cost.** With two hosts in use, one that is silent for over half a second loses its parts even if both have lately been late.

**Test.** `TwinsTest.aDeadHostDoesNotMakeUpTheMajorityOfLateOnesThatExcusesIt`. It was not shown on real processes.
