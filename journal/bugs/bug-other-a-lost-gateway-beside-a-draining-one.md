# A write waited 5 s at a lost gateway, beside one that drained

**Found by** the independent test in the simulation, run by a model: seed 10000149 on 1179ac69. Results were rightly stale, but for longer than the 1 s that the test allows after a loss.

**Cause.** A Java client that may not retry ends a write only when it gives up the link. It did so after 600 ms of silence if a gateway answered that should have work, and else after 5 s.
The only other gateway was draining, so it did not count, although it was taking all later writes.

**Fix.** Any gateway that answers counts.

**Test.** `WaitingWritesTest.aClientThatNeverRetriesSoonGivesUpASilentGatewayBesideOneThatDrains`.
