# libraries-1: behind a balancer, the Java client stays on a full gateway

**Found by** an independent test of the fixes to the clients, run by a model. The fix of clients-1 left it.

**How it showed.** A reconnect landed on a full gateway. All queries stayed stale for good, although the other gateways were empty.

**Cause.** A query tries the other addresses, and behind a balancer there are none. Nothing ended the stream.

**Fix.** When a running query has found no room for 3 s, a client that is pinned, or has one address, connects anew. The time between
such tries grows to 30 s.

**Cost.** While every gateway is full, each try registers the served queries again. A new query alone brings no new connection, and fails.

**Test.** `StandingQueryTest.aQueryThatWaitsForRoomTriesNewConnectionsInCaseOfABalancer`.
