# K52: an object's writes waited behind one that memory refused

**Found by** a model's reading of the clients.

**How it showed.** On three full nodes, a car's new tags were refused. Its next report, renewal and release then took 6.6 s in Java, and about 10 s in Python and TypeScript.

**Cause.** A write held its object through all its retries, though a lack of memory does not pass by itself.

**Fix.** A live mark, or a live report with tags or fields, ends as `refused` once it has found no room twice and a later write waits. The three now take under 0.2 s. [1340](../1340-no-write-overtakes-a-mark.md) has the options.

**Cost.** Such a write is retried for one second, not ten, if its object has another. A write that comes within that second waits for the rest of it, and can make nearby results stale for as long.

**Tests.** `WaitingWritesTest.andIsSentMeanwhile`, which was expected to fail, `GivingWayTest`, and their twins in `test_failures.py` and `failures.test.js`.
