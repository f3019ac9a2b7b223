# K15: the leader changed again and again after a power cut

**Found by** an independent test under faults, run by a model, once. Its logs are gone, so it is not certain that this is what it saw.

**How it showed.** Five small nodes and the bench shared five cores at `rush --scale 0.12`, and all nodes were killed and started. The lead then changed 2, 4, 3, 8 and 4 times, each within 45 to 50 s of serving again. Three nodes at `fences --scale 0.05` kept their leader in two runs.

**Cause.** The log of safepoints had a collector's pause of the leader at nearly every change, of 110 to 210 ms. All nodes had such pauses every few seconds, while the backlog kept the cores full.
A voter whose own timer is late waits longer for the leader, but forgot that after one calm second, and did not look while it led. So every pause of a leader elected the next.

**Fix.** Each seat notes its own stalls of 75 to 550 ms, also as the leader (`Stalls`). While they keep coming, over a second and under 15 s apart, it waits that much longer. One such voter cannot hold up an election among five, and a single spell of trouble is forgotten as before.
The same run then had 0 and 2 changes. Both came after the pauses had ceased for a while. [At the full load](../1300-replay-on-all-cores.md#at-the-full-load), the leader stayed in six restarts of six.

**Rejected.** A longer timeout for all, or a longer memory of any late timer. Either would slow every failover on a busy machine.

**Cost.** Where most of the voters that are left keep stalling, a real failover takes longer by the length of a stall.

**Test.** `FailoverTest.votersThatEachPauseEveryFewSecondsKeepTheirLeaderAndAreQuickAgainAfterwards` failed on all of its 20 seeds before.
