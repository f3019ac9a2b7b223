# port-2: idle gRPC calls keep the callers' buffers full

**Found by** an independent try of the fix of hole-2, run by a model. That fix caused it.

**How it showed.** A read token opened 5,650 calls with 30 KB of headers each and sent nothing more. Others' large answers got
503, and some writes were refused, for as long as it stayed.

**Cause.** Open calls and their headers now count, but did not count as waiting for their caller, so they were never ended.

**Fix.** At first a connection of over 256 KiB counted as waiting. That ended good connections and missed many small ones, and
[the fix of guards-4](bug-new-guards-4-idle-calls-spread-thin.md) has replaced it. Its cost is there.

**Test.** `ShortBuffersTest.callsThatBringNoRequestAreEndedInAShortage`.
