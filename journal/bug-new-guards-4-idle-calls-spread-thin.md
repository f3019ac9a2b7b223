# guards-4: idle gRPC calls on many connections keep the buffers full

**Found by** the independent try of the fixes to the port, run by a model. **It is open.**

**How it showed.** With a read token, seven calls with no request on each of 810 connections got large queries and a tenth of long writes refused, on a heap of 512 MB.

**Cause.** `Holdings` counts a connection as waiting only above a size, and a call whose request has not begun does not count as waiting.

**Test.** `ShortBuffersTest.idleCallsOnManyConnectionsAreEnded`, which is expected to fail.
