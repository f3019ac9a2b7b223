# One slow clock of three showed reports that had expired

**Found by** the independent test of members, run by a model, on real processes.

**How it showed.** One node's clock was ten minutes behind, and the leader crashed. Reports that were nine minutes old and had 30 s to live then showed in queries.

**Cause.** `ClusterTime` took the median of the voters that it had heard, and of two the earlier. A new leader has not heard the dead one, so the slow clock decided, and fix times were read by it.
The same median let two slow clocks of five decide how long a full stop had been, while one voter was away.

**Fix.** The leader keeps what it takes the clocks to show, beginning with what its predecessor committed. That moves only as far as most of *all* voters say that it must.
After a full stop there is nothing to begin with, so the cluster waits while the absent voters could change the answer by over 10 s. Three voters did so before. It acts at either level.

**Cost.** With five voters and two wrong clocks, a start waits for the fifth voter, or for a clock to be set.

**Tests.** `ThreeVotersTest.oneSlowClockRevivesNoExpiredReport` and `FiveClocksTest` failed before the fix.
