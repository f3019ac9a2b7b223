# A reader from `now` skipped events in a failover

**Found by** the independent test of clients, run by a model.

**How it showed.** The first node froze before its first frame. The events of all writes until the next node answered were never given. All three clients had it.
`forward --from now` and `--from CURSOR` also saved no place until they had delivered, so a restart went on from elsewhere.

**Cause.** Each attempt asked for `now` again.

**What failed.** At first a request that left over 50 ms after the call said how late it was. A second independent test showed that this missed the request's own way, and the first 50 ms: with no fault, Python and TypeScript skipped the event of a write right after the call in 70 of 80 tries.

**Fix.** The reply to `now` tells the cluster's time. The client takes off all that has passed since the call, and asks again from there. A delay anywhere can only make that earlier.
A forwarder saves its start before anything else.

**Cost.** A second request. The reader may also get events from just before its call, by as much as the first reply was on its way, and by a twentieth of the time until it first read. That is for the cluster's time running fast after a clock was set, which the independent try found. At a node of 0.6.0, `now` is still the arrival, and such a node refuses the second request. So nodes are upgraded first.

**Tests.** `EventStreamTest`, `test_events.py`, `events.test.js`, `EventReaderTest.aReaderThatAsksForNowLateGetsWhatHasHappenedSince` and `ForwardIT.oneThatBeganNowAndWasKilledAtOnceGoesOnFromThere`.
