# clients-3: the Java client hangs up on gateways that are still receiving its writes

**Found by** a second independent test of the clients, run by a model.

**How it showed.** Over 4 Mbit/s, 4,096 of 60,000 writes applied, and the rest ended as unknown or refused.

**Cause.** A link was ended after 600 ms without a reply, and its heartbeat waits behind the requests that are being sent.

**Fix.** A request of 16 KB or more has 5 s, doubled at each retry, unless the gateways have answered eight times its bytes
meanwhile, which shows a wide uplink. Such a live request is repeated in haste twice at most.

**Cost.** A lone large request that is not live waits 5 s for a frozen gateway, in place of 600 ms.

**Test.** `WritesTest.waitsForALargeRequestThatMayStillBeOnItsWay`.
