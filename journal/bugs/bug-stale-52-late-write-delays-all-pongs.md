# Any late write delayed all pongs

**Found by** the independent test of staleness, run by a model.

**How it showed.** With one late write anywhere, pongs took 275 ms or more. At three pings a second, far results were stale for a third of the time.

**Cause.** A pong passed listed writes only up to 250 ms ago, even if no listed write was younger.

**Fix.** While every spot counts anyway, pongs wait for none. Otherwise the ping that the subscriber needs is answered as soon as the writes before it are listed, however young it is.

**Cost.** For a subscriber who pings seldom, a failed write can make the results that it touches stale after 150 ms.
A pong still cannot pass a write before that is listed. So such a subscriber may see all as stale for a moment when a write fails just before a ping.

**Test.** `LocalStalenessTest.aSubscriberWhoPingsThreeTimesASecondStaysFreshFarFromLateWrites`, which failed before. In the script, results are stale for 2% of the time at three pings a second, where the control had 1%.
