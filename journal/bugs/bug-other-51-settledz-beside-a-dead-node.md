# `/settledz` passed beside a dead node (K145)

**Found by** the independent test of a new user's first day, run by a model. The test of zones suspected the second half.

**How it showed.** A node had been dead for 15 s, `/settledz` gave 200, and the next clean stop ended the service. It also passed while an absent zone's copies had gone to the other two, where stopping one node makes writes wait.

**Cause.** One answer served two questions. A readiness probe must not fail with a neighbour, so the first 200 was latched, and a rolling restart got the same latch. Apart from that, "settled" meant only that no repair was under way.

**Fix.** `/settledz` asks the leader each time. `NextStop` objects to a node that is stopping, one that is too slow for its port, vote or copies or that keeps falling silent (which an independent test of this fix, run by a model, found missing), a stalled disk, copies that share a zone or machine of three, a weak voter, a bare majority and a bad link. It never objects to a layout as such, or a cluster on two machines could not be rolled. `status` prints the same reason. The latch stays under `?once=true`.

That is the default for the `User-Agent` of Kubernetes' probes. With a new path alone, whoever changed only the image would have had every pod turn unready when one died.

**Cost.** Each call is a status from the leader, though calls at one node share a request. A rolling restart waits while a third zone or machine is away, until that returns or is retired.

**Test.** `HttpProtocolTest.aNodeIsNoLongerSettledOnceAnotherHasDied` failed before. `NextStopTest` waits for `unsettled` to be empty, which was all that `/settledz` read, and finds an obstacle then. `WithdrawalTest` has the slow node.
