# again-3: results are fresh for a moment after an outage, while `ingest` is behind

**Found by** an independent try of the fix of [senders-3](bug-new-senders-3-new-leader-forgets.md), run by a model. **It is still open.**

**How it shows.** Most nodes restart, and `ingest` falls behind meanwhile. HAProxy takes a node back up to half a second after it serves, so results are fresh for
0.2 to 0.8 s until the word arrives. It did not show with direct addresses or nginx.

**Cause.** The cluster knows nothing of a sender that reaches no node, which is [limit-5](bug-limit-5-what-cannot-be-known.md).

**Not tried.** The replicated state could remember that such a sender was there, and results then stay stale for some seconds after an outage. That would narrow it.
Without that memory, every start of any cluster would be stale for as long.

**Test.** The case of `IngestFaultsIT` in which no process reads the topic, which is expected to fail.
