# Off Linux, a clock jump ended saved tickets

**Found by** an earlier release's own review, and listed as the second half of K5.

**How it showed.** All nodes restarted after a refused write, with clocks that had jumped ahead. Without an uptime, results were fresh at once.

**Cause.** `OverdueFile` then measured the lapse by the wall clock.

**Fix.** Without an uptime, saved tickets count for a whole lapse from the start.

**Cost.** Off Linux, a node that stopped with failed writes makes their spaces stale for 10 s when it returns, however late.

**Test.** `RestartsTest.whenAllNodesStopCleanlyAndTheirClocksJumpAhead`, which failed before. It was not run on another system.
