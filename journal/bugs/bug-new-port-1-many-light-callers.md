# port-1: many callers who each send little make results stale

**Found by** an independent try of the fix of hole-1, run by a model.

**How it showed.** 300 open connections with no token each sent 14 KB of gRPC calls at once, and results at another node were
stale for a second or two. So they were while 20 connections with a read token each sent one gzipped query a second that
unpacked to 16 MB.

**Cause.** A connection within its credit never gave way, however long the loop's turn had lasted. Credit counts bytes on the wire.

**Fix.** After 20 ms of such reads in a turn, every connection without writes gives way, but for its very first read.

On three cores the first, cold burst then made 13 of 81 lines stale and the next three none. The gzipped queries made 8 of 214
stale, against 80 of 212.

[guards-5](bug-new-guards-5-first-read-is-not-paced.md) then closed the gap of the first read, and lets short reads go first.
[port-3](bug-new-port-3-gzip-on-the-loop.md) has the rest of the gzip.

**Cost.** In such a burst every connection without writes may wait in line.

**Test.** `FloodTest.manyConnectionsThatEachAskLittleGiveWayToo`.
