# The status stood still after a pause, and `verify` ended without the last downtime

**Found by** `.ci/extra.d/balancers`, on a machine that stalled. `verify` reported 411 violations, among them missing and wrong members.

**How it showed.** The four violations that the log kept were within about two seconds of the run's end, just after a gap of 426 ms in the acks.
A claim outlived its expiry by what a downtime of 391 ms allows, to within 2 ms. So the answers were right, and the check did not know of that downtime.

**Cause.** `verify` learns of downtimes from the status, and ended with whichever status came next. But a status has a snapshot of its own, which lags.
The leader also kept each status for ten times as long as it took to make, by the wall clock. A pause of 400 ms at that moment froze it for 4 s, for operators too.

The failed record was not kept, so this cause is inferred, and was then tried:

| Trial, on three nodes | Result |
|---|---|
| All processes frozen for 0.3 to 0.9 s at random | The status lagged an answer by 59 ms at the median, and by up to 914 ms. |
| A leader that keeps each status for 4 s, and a pause of 400 ms just before the end. The former `verify` | One run of four failed, with 142 missing and 626 wrong members. |
| The same four runs, with the mended `verify` beside it | All passed. |

**Fix.** `verify` goes on until it has a status as new as its last answers. No check changes. The leader keeps a status by the quicker of its last two makings.

**Test.** `KeptStatusTest.aPauseWhileItIsMadeDoesNotFreezeTheStatus`, and `SuccessesTest.aStatusCountsOnlyIfItIsAsNewAsTheLastAnswers`.
