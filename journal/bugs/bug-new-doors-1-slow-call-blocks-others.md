# doors-1: through HAProxy, one gRPC call that is not read held up its caller's others

**Found by** the independent try of the fixes to the port, and the independent test of the clients, both run by a model.
[The fix for bursts of calls](bug-new-haproxy-burst-of-calls.md) caused it.

**How it showed.** While an `Export` or a `Watch` was not read, the same channel's other calls to that node got nothing, with no error.

**Cause.** The recipe put them on one HTTP/2 connection. By the controls, HAProxy 2.6 stops reading it while one stream's buffer is full.

**Fix.** Lasting calls go as HTTP/1.1 again, each on a connection of its own. Lookups, the status and health checks still share
HTTP/2, and queries share connections only with each other.

**Cost.** A handshake for each `Write`, `Ask`, `Watch` and `Export`, as in 0.4.0, and two more checks of each node twice a second.

**What is left.** A `Query` with megabytes unread holds up its channel's other `Query` calls to that node. With a connection for
each, bursts of ordinary queries would get 503 again.

**Test.** `.ci/extra.d/balancers` checks which calls have their own connection, and expects `Query` to have none.
