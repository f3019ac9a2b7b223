# Idle gRPC calls keep the callers' buffers full

**Found by** an independent try of the fix of hole-2, run by a model. That fix caused it.

**How it showed.** A read token opened 5,650 calls with 30 KB of headers each and sent nothing more. Others' large answers got
503, and some writes were refused, for as long as it stayed.

**Cause.** Open calls and their headers now count, but did not count as waiting for their caller, so they were never ended.

**Fix.** A connection that holds over 256 KiB, and has not shrunk for a second, counts as waiting.

**Cost.** While the buffers are over three quarters full, a connection with more than some 80 lasting streams may be closed.
Many smaller connections with a token can still keep the buffers full, as their standing queries always could.

**Test.** `ShortBuffersTest.aConnectionOfManyIdleCallsIsEnded`.
