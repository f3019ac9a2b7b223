# guards-1: a node that stands by does not notice that its large packets are lost

**Found by** the independent try of the fixes to the port, run by a model. It is what is left of [wrong-7](bug-wrong-7-standby-refuses.md). **It is open.**

**How it showed.** 32 of 32 requests got no reply, while the node was ready and 299 of 303 progress lines were fresh.

**Cause.** Only the link's small questions are timed, and not the connections that carry callers' bytes.

**Test.** `BalancerTest.aWriteThatIsStuckOnItsWayToTheGatewayGetsAnAnswerOrAHangUp`, which is expected to fail.
