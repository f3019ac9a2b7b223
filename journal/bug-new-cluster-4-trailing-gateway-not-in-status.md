# cluster-4: `status` did not name a gateway that trails the cuts

**Found by** the independent try of the fixes to the cluster, run by a model. A fix of [hang-10](bug-hang-10-stalls-that-outlast-their-cause.md) caused it.

**How it showed.** With 170 ms each way to the others, a gateway refused every write and failed `/readyz`, while `problems` was empty.
0.4.0 took most of those writes, and made every node's results stale, which is why that fix stays.

**Cause.** A trailing gateway was left out of those that keep refusing, and `Problems` had no line of its own for it.

**Fix.** The cutter's news lists such gateways. On real nodes `status` named it and exited 3.

**Cost.** A new field between two actors of the leader.

**Test.** `ReadinessTest.theStatusNamesAGatewayThatFollowsTheCutsFarBehind`.

**Still open.** A sender who stays on an unready node is refused every time while other nodes' results are fresh. That holds for a gateway
that trails or is cut off, and for a node that stands by and finds no gateway. To count those refusals would undo the fixes of hang-10 and
[hang-2](bug-hang-2-reaches-only-the-leader.md), so it was not tried. `ReadinessTest.aSenderWhoStaysOnAnUnreadyGatewayMakesResultsStaleInTheEnd` is expected to fail.
