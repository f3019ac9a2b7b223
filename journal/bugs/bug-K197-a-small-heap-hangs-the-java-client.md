# K197: a Java client with a small heap never wrote again after an outage

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** With 128 MB of heap and 80,000 reports a second, all nodes paused for 25 s. Afterwards 5,700 calls had no outcome, `write` blocked for good, and the space stayed stale for all readers.

**Cause.** The default of 64 MiB for pending writes took no account of the heap, and the client's tables grow with it. The loop then logged its own `OutOfMemoryError` as a callback's, and went on with half of a table.

**Fix.** The default is at most an eighth of the heap. If the write loop still runs out, it ends all calls as `UNKNOWN` or `REFUSED`, closes its links, and refuses later writes with the cause.
The same run now recovers. With 64 MiB given by hand, all calls end, and other readers are fresh.

**Rejected.** To begin afresh after the error. The order of an object's writes lives in those tables.

**Cost.** Under 512 MB of heap, `write` blocks sooner. Each call is kept in one more set.

**Tests.** `FullHeapTest`. The default needs a JVM of its own and an outage, so only the run on real processes shows it.
