# libraries-1: behind a balancer, the Java client stays on a full gateway

**Found by** an independent test of the fixes to the clients, run by a model. The fix of clients-1 left it.

**How it showed.** A reconnect landed on a full gateway. All queries stayed stale for good, and new ones failed, although the other
gateways were empty.

**Cause.** A query tries the other addresses, and behind a balancer there are none. Nothing made a new connection.

**Fix.** When all streams to an address that no node advertises have refused a query, the client opens a further one, twice a second at
most. It ends those that are empty, and keeps up to eight.

A first fix ended the stream instead. That could move served queries to a gateway with no room, so it was not used for new queries.

**Cost.** Behind a balancer, a new query that fits nowhere fails after 3 s, and a client can hold several connections.

**Tests.** The three cases of `StandingQueryTest` with `ThroughABalancer` in their names.
