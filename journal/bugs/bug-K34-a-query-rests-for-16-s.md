# A query that gave way in a burst stayed stale for 16 s

**Found by** the tests of [an earlier fix](bug-hang-28-stalls.md), which left it open.

**How it showed.** A host was over 90% busy and kept up. One burst made it end its dearest query, which then stayed stale for 16 s or more.

**Cause.** The query waited until its load would fit, and that load was measured in the burst. It was halved only every 16 s, which suits a query that is dear in itself.

**Fix.** Until a query has relapsed, its presumed load halves every 2 s, and after 4 s any spare time will do. After a relapse it waits as before.

**Cost.** A query that is truly too dear gets one try some seconds earlier, and may make its host late once more.

**Tests.** `AfterABurstTest` allows 5 s, where 10 s were expected to fail. `RestingTest` had asserted the wait on a host that is 95% busy. It now asserts it on a full one, and at 95% after a relapse. It was not tried on real processes.
