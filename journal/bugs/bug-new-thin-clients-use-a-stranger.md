# The Python and TypeScript clients use another cluster at one of their addresses

**Found by** looking for the mistake of [clients-6](bug-new-clients-6-other-cluster.md) elsewhere.

**How it showed.** With two nodes of their cluster and one of another among the servers, 4 of 20 new clients of each language wrote
to the other one. The writes were `applied`, and its results were shown as fresh.

**Cause.** Only gRPC calls could name a cluster, so these clients never asked.

**Fix.** `/readyz` names the node's cluster, and an HTTP request may name the one that it means. The clients ask all servers at their start, and again
when one says that it is of another. They follow the Java client's rule of over half. All 40 then wrote to their own cluster.

**Cost.** A first call waits for one round trip to most servers, or for the whole patience if half of them are silent. A client whose servers are
of two clusters in equal numbers fails its calls, and says so. A client that starts while only a stranger answers still uses that.

**Tests.** `test_identity.py`, `identity.test.js` and `MeantClusterTest`. The TypeScript mock node now answers `/readyz`.
