# Answers were fresh without a write at a node that had just rejoined

**Found by** `verify/short-campaign`, in one of two runs beside the other tests on a busy machine.

**How it showed.** `wipe:primary` had emptied a node. About 20 ms after that node was ready again, it got a report, and refused it 970 ms later. Another gateway and the Java client gave fresh answers that lacked the report when it was 550 to 630 ms old. `verify` counted 11 of `TRIED_UNMARKED`. Standing queries were stale then.

**Cause.** Not known. The node may not have been heard yet, or the starved checker may have sent the write later than it recorded.

**Fix.** None has been tried.

**Test.** The same script. It shows this only in some runs, so it cannot be marked as expected to fail, and CI does not run it. It belongs in `.ci/extra.d` once this is fixed.
