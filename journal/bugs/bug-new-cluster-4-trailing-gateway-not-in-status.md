# cluster-4: `status` did not name a gateway that trails the cuts

**Found by** the independent try of the fixes to the cluster, run by a model. A fix of [hang-10](bug-hang-10-stalls-that-outlast-their-cause.md) caused it.

**How it showed.** With 170 ms each way to the others, a gateway refused every write and failed `/readyz`, while `problems` was empty.
0.4.0 took most of those writes, and made every node's results stale, which is why that fix stays.

**Cause.** A trailing gateway was left out of those that keep refusing, and `Problems` had no line of its own for it.

**Fix.** The cutter's news lists such gateways. On real nodes `status` named it and exited 3.

**Cost.** A new field between two actors of the leader.

**Test.** `ReadinessTest.theStatusNamesAGatewayThatFollowsTheCutsFarBehind`.

**The sender who stays.** A sender who stayed on such a node was refused every time, while other nodes' results were fresh. To count those
refusals at once would undo the fixes of hang-10 and [hang-2](bug-hang-2-reaches-only-the-leader.md). They now count once they have gone on for 10 s
with no gap of 2 s. Clients have left by then. [A proxy's requests](bug-new-again-1-nginx-keeps-trying.md) do not count. On real nodes, with a gateway that reached
only the leader, a subscriber elsewhere was fresh all the time before the change, and never from 13 s after the cut with it.
The cost is that one such sender makes all results stale until it leaves, which `status` explains. The test is
`ReadinessTest.aSenderWhoStaysOnAnUnreadyGatewayMakesResultsStaleUntilItLeaves`.

**No fix for the rest.** A node that the leader does not hear cannot tell anybody of its refusals. To the others it is the same as a node that is
off, so they would have to call all results stale whenever any node is lost. `ReadinessTest.aSenderWhoStaysOnAnIsolatedGatewayMakesResultsStaleInTheEnd`
is expected to fail.
