# A reader from `now` skipped events in a failover

**Found by** the independent test of clients, run by a model.

**How it showed.** The first node froze before its first frame. The events of all writes until the next node answered were never given. All three clients had it.
`forward --from now` and `--from CURSOR` also saved no place until they had delivered, so a restart went on from elsewhere.

**Cause.** Each attempt asked for `now` again.

**Fix.** A request that leaves over 50 ms after the call asks for `now-MILLISECONDS`, and the gateway begins that much earlier. No node has answered by then, so only the client's own count of time can say when the call was.
A forwarder saves its start before anything else.

**Cost.** Such a reader may also get events from a few milliseconds before its call. A node of 0.6.0 refuses the request, so nodes are upgraded first. As without a failover, the request's own way to the gateway is not counted.

**Tests.** `EventStreamTest`, `test_events.py`, `events.test.js`, `EventReaderTest.aReaderThatAsksForNowLateGetsWhatHasHappenedSince` and `ForwardIT.oneThatBeganNowAndWasKilledAtOnceGoesOnFromThere`.
