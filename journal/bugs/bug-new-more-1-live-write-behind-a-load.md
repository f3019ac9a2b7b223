# more-1: a live write waited behind a load that was not live

**Found by** an independent try of the fix of [core-3](bug-new-core-3-load-makes-all-stale.md), run by a model. That fix left it.

**How it showed.** Four files with long tags were loaded over a gateway's link of 300 Mbit/s, while one car reported there. Results were stale for 81% of the time, and 17 of the car's 24 writes failed.

**Cause.** A gateway has one log, and put up to 32 MiB of a load on its links at once.

**Fix.** It has three parts.

- Live writes go first, and a load has only as many bytes unanswered as the ledger answers in 100 ms. That left 7% stale.
- An HTTP body is divided by bytes too. Its 2,000 lines could be 16 MiB, which nothing overtakes.
- A load that came in before the gateway's limit of rows fell no longer keeps live writes out.

Nothing was stale then, and all of the car's writes applied.

**What is left.** A live write still waits behind one large gRPC request, which is never divided. The shipped clients send at most 1 MiB.

**Cost.** Where the ledger takes over 100 ms for any answer, a gateway loads only 256 KiB in each such time. On a free link, 2M lines took 8.1 s with 3% refused, against 6.9 s with 10% (one run each).

**Tests.** `NarrowLinkTest`, `AdmissionTest.aLoadThatCameInUnderAHigherLimitKeepsNoLiveWriteOut` and `HttpProtocolTest.longLinesGoToTheLedgerInSmallRequests`.
