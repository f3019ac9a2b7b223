# core-1: a large request was sealed out again and again

**Found by** the independent test of the core, run by a model.

**How it showed.** On links of 500 Mbit/s, a gRPC batch of 14 MiB failed in seven tries of eight while another gateway took a trickle of writes. Nothing was lost or wrong.

**Cause.** A log was sealed once others had grown for 200 ms without it, whatever its batch's size. The request then went into the next log, behind its own void copies and their repeats.

**Fix.** A request gets a quarter second for each MiB past the first, both before its log is sealed and before it is sent again. So that a load does not make results stale for
that long, the proof of freshness no longer waits for batches that hold no live write.

**Cost.** While such a request is on its way, live writes in it or behind it at its gateway make all results stale, for up to 3 s. The shipped clients send no request that large.

**Test.** `CutterTest.aLargeRequestGetsTimeToReachTheLedgerAndOnlyALiveOneIsWaitedFor`.
