# guards-4: idle gRPC calls on many connections keep the buffers full

**Found by** the independent try of the fixes to the port, run by a model.

**How it showed.** With a read token, seven calls with no request on each of 810 connections got large queries and a tenth of
long writes refused, on a heap of 512 MB.

**Cause.** A connection's open calls counted as waiting by their size alone, above 256 KiB. So many small connections were
never ended, while a proxy's one connection with 85 good calls was ended in any shortage. A test confirmed the second.

**Fix.** A connection waits if most of its calls have brought no request. Calls that have brought one can stay idle too, so
they draw on half of the buffers, and pay only for that half's shortage.

Beside it, a test showed that each keepalive ping of a caller with no token stayed counted until its next call, so that it was
ended at last. A ping now shows, as a new call does, that earlier reads are no longer held.

**Cost.** Open calls get half of the buffers where they could have all: about 25,000 on a heap of 512 MB. When that half is
full, the largest connection goes, which may be a proxy's.

**Tests.** In `ShortBuffersTest`: `callsThatBringNoRequestAreEndedInAShortage`, `aProxysLastingCallsOutliveAShortage` and
`lastingCallsLeaveRoomForOthers`. `StrangersTest.aCallerWhoOnlyKeepsItsConnectionAliveMayDoSoForEver`. On real processes the
find's script gets every query answered and no write refused.
