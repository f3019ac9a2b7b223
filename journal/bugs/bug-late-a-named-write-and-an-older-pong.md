# A client called a result fresh that lacked its own late write

**Found by** the independent test in the simulation, run by a model: seed 10000057 on 1179ac69. No release has it. The seed had the Java client, and the other two had the same fault.

**How it showed.** A write waited for a gateway that had died. After 80 ms a pong passed it, which is allowed. After 215 ms the client named it to another gateway, and 30 ms later all nodes lost power.
The client trusted that pong until the write was 570 ms old. So a result that the write would have changed was called fresh for 70 ms too long.

**Cause.** A named write no longer counts against the client's own results, since the cluster warns of it. But that warning comes only when the write is 400 ms old, and only if a gateway is still heard.

**Fix.** Once a named write is late, only the pongs of pings that were sent after its naming count. Those cover it, or mark the queries that it could change.

**Cost.** It concerns a client that both writes and watches, for about 200 ms after a named write has turned late. Its results must then be less than about 280 ms behind, and not 490. Release 0.7.0 called all of them stale in that time.

**Not mended.** Another subscriber that hears from no gateway trusts its last pong, as the assumptions say. By reading, so do the Python and TypeScript clients if a pong has passed their own write, which then applies in time and without a name.

**Test.** `NamedWritesTest.onlyAPongFromAfterItsNamingExcusesALateWrite`, and its like in `test_names.py` and `names.test.js`.
