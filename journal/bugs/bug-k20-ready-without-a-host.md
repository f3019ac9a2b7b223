# A gateway passed `/readyz` though it reached no host of some box

Found by an earlier independent test, run by a model, as part of hang-24.

**How it showed.** Among over 25 nodes, a gateway that was cut off from both hosts of a box stayed ready, while its queries there failed.

**Cause.** It pings only the ledger nodes and 25 witnesses, and only the leader can say whether a silent node runs.

**Fix.** The leader's poll now names the hosts too, so the gateway pings them. If they are over 25, it names only those to which the gateway's heartbeat says that connections have failed. The hosts of a lost box come first in that list, which has 16 names at most.

**Rejected.** To ping every host would take 7,000 messages a second at each gateway among 1,000 nodes.

**Cost.** Up to 25 more pings from each gateway every 150 ms, in clusters of over 25 nodes. Among more hosts than that, a gateway turns unready only after its first query there has failed.

**Tests.** `CutOffGatewayTest.soItIsAmongManyNodes` and `andAmongManyHostsOnceAQueryHasFailed`.
