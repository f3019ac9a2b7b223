# Fixes overtook refused ones in a chunked body

**Found by** the independent test of the fixes for visits and repeats, run by a model, on real processes.

**How it showed.** Tracks were sent in one chunked HTTP body without a stamp. The step's budget refused early fixes, later ones applied, and 96 of 160 toll events were never made.

**Cause.** Such a body may never end, so it kept no order across its parts. Other bodies refuse all their rest after a failure, which would block this one for good.

**Fix.** `EndlessOrder` keeps the versions of the body's failed reports. Each later write names the newest of its object's that is older than itself, and the ledger applies it only after that one.
So other objects go on, and a retry frees the object whether it comes in the same body or at another node.

A sender that never retries would freeze that object. To let its reports pass after a while would lose the events of a sender who reads no reply before its body ends.
So after 10 s the node ends a live body, with a last line that says why. If it cannot keep track, beyond 65,536 failed reports or for lack of buffers, it refuses all the rest. To end the body there left large loads without outcomes.

**The same mistake elsewhere.** A mark could overtake a report of its request that the ledger had refused, and so be judged by older tags. From level 6 it follows that report too.
Nothing can follow a refused mark, which has no version, so the manual has always told callers to await a mark's outcome.
WebSockets carry no writes. The messages of a gRPC stream are separate requests, among which no order is promised.

**Cost.** A live sender that never retries must open a new request after a refusal, and its space is stale until then. After a failure, the body is not read until its open batches are answered.

**Tests.** `BodyOrderTest`, whose case for this bug was expected to fail before. `HintsTest.aMarkDoesNotOvertakeARefusedReportOfItsRequest` and `aReportAwaitsOneThatFailedBeforeItsTurnsUntilAnyNodeHasTakenThat` fail without the fix.

## What broke this fix

**Found by** an independent test of it, run by a model, on real processes.

A sender that retried in its body was locked out for good, for 32 of 50 cars. A retry that came behind a newer report followed that one, which awaited the retry.
Now an object with a failed report is ordered by versions alone. `HintsTest.aRetryDoesNotAwaitTheNewerReportThatAwaitsIt` shows it.

Another such test found that an invalid report among an object's retries got the next one refused. The port chose what each write awaits before the writes were checked.
Now the gateway asks it for each valid write, and first tells it of the invalid ones, which may have been refused unread before.
`BodyOrderTest.anInvalidLineAmongRetriesHoldsNothingUp` and `HintsTest.aBodyHearsOfItsInvalidWritesBeforeItOrdersTheValidOnes` have the two sides.

A table notes its last report that was invalid for its crossings, so that nothing awaits it. By reading, a late one of that kind took the place of the newer one that the request's next writes awaited. It no longer does (`OvertakingTest`).
