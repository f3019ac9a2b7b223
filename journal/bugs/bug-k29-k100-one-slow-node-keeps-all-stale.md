# One slow node kept all results stale

Found by the project's drills and by earlier independent tests, run by models.

**How it showed.** While one node with a port was over about 400 ms from the others, or had a tenth of its CPU, all results were stale until an operator stopped it.

**Cause.** Results wait for the word of every node that a write can reach. To unlist the node did not change that.

**Fix.** The node closes its port, and then says that nobody need wait for it. [1310](../1310-a-slow-node-takes-itself-out.md) has the design.

**Cost.** Callers who know only that node lose their service, and its `/metrics` are gone unless it has `--metrics`. A poll, a heartbeat and a member's record have one more flag. Nothing changes on a write's path.

**Tests.** `WithdrawalTest`, and `CleanStopTest.aPortThatIsShutForAWhileDoesTheSameAndThenServesAgain` with real sockets. The simulation's gateways close too, under its oracle.
On three real processes, with 550 ms on all that one sent, results were fresh again after 3.0 and 2.8 s. They had stayed stale before.

**Still open.**

- The seconds until the port is closed. `drill 5 slow:gateway --cores 8` is stale for 3.1 s of its 10, where it was for 8.8. Less patience would close ports for a long pause of a collector. `DrillTest.aNodeWithATenthOfItsCpuMakesNothingStale` still fails as expected.
- A node whose links all drop large packets. Its heartbeats are lost too, and it cannot ask about the writes that fail there. `ReadinessTest.oneWhoseLinksAllDoSoMakesNobodyStale` still fails as expected.
- More than a quarter of the gateways. The rest might not carry their callers.
