# large-1: results were fresh between the tries of a large live request

**Found by** the independent test of the core, run by a model.

**How it showed.** On a link of 40 Mbit/s, a live request of 8.4 MiB failed in each try, for 25 s. A car's small writes applied in between, and 35 of 369 lines were fresh.

**Cause.** An applied write ends a run of refusals after 300 ms, and so large a retry takes longer to be late again.

**Fix.** After a live request of over 1 MiB has failed, its gateway counts as refusing for 2 s. That alone left 0.1 s fresh after each failure, since the cutter gives a gateway
that long to stop. So it also counts as refusing once such a request has been on its way for a second. No line was fresh then.

**Cost.** One such failure makes results stale for 2 s. The shipped clients send no request that large.

**Test.** `NarrowLinkTest.resultsStayStaleForTheRetryOfALargeLiveRequestThoughOthersApply`.
