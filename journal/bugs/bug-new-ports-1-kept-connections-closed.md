# ports-1: behind a plain link of 100 ms, a sender with a kept connection had nearly every write refused

**Found by** the independent try of the fixes to the port, run by a model. [The fix of doors-3](bug-new-doors-3-refusals-spread-over-nodes.md) caused it.

**How it showed.** 23 of 25 writes were refused, and none of a bystander's 875 progress lines was fresh.

**Cause.** From 75 ms the node told its callers to leave, so the gateway hung up after each reply. That made every write a first one,
which is the only kind that is late on such a link.

**Fix.** The stamps have a third advice. Between 75 and 150 ms only `/readyz` fails, and connections, streams and gRPC's health stay.

**Cost.** The unreleased wire has changed.

**Tests.** `PassedBacklogTest.aNodeThatIsTooSlowOnlyForFirstWritesIsUnreadyButHangsUpOnNobody` and
`GatewayLinkTest.aLinkThatIsTooSlowOnlyForFirstWritesKeepsItsCallersAndWantsNoNewOnes`, which had required the hanging up.
