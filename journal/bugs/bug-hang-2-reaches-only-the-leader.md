# hang-2: a gateway that reached only the leader stayed ready

**Found by** the independent check of recorded histories, run by a model.

**How it showed.** It applied no write for 22 s with `/readyz` at 200, and its refusals made every other node's results stale.

**Cause.** Its lease asked only whether the leader hears a majority.

**Fix.** Its agent pings the ledger nodes' agents, and polls tell it when the leader last heard each. It refuses once some shard
has two copies that the leader hears and it does not reach two. A node that is dead or late for everybody does not count, so no
such fault makes all gateways unready. While it is cut off, its refusals make nobody else stale.

**Cost.** Seven small messages a second each way, between each gateway and each ledger node. Such a gateway now refuses queries
too, of which it answered a few.

**Test.** `ReadinessTest.aGatewayThatReachesOnlyTheLeaderIsUnreadyWithinASecondAndMakesNobodyStale`.
