# A reader from `now` failed at a node of 0.6.0

**Found by** a model's reading of the code, and then shown on real processes. No release had it.

**How it showed.** With one new node and two of 0.6.0, all three clients ended with "is no cursor", though their callers had given none. The manual has clients upgraded last.

**Cause.** A new node tells the time, and [the client asks again from there](bug-loss-15-now-moves-in-a-failover.md). An old node refuses that request, which counted as final.

**Fix.** The reader tries another node, up to eight times. Then it fails, and says that the nodes must be upgraded first. To fall back to `now` would skip events.

**Cost.** That error takes a few seconds.

**Tests.** Two cases each in `EventStreamTest`, `test_events.py` and `events.test.js`.
