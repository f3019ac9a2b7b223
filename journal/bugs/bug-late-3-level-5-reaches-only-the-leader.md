# Before the upgrade, a node that reached only the leader made all results stale

**Found by** the independent try of the tickets, run by a model, on real processes. No release had it.

**How it showed.** In a cluster at level 5, all spaces were stale for 14 s after a gateway lost its links to all but the leader, though its clients had failed over.

**Cause.** The node could ask no copy about its failed writes, and 0.6.0 is no witness. So its one debt without a row stood until the tickets lapsed.
The tests missed it because their "level 5" cluster founded itself at level 6. Its nodes now know no later level.

**Fix.** At level 5 the sieve also hands overdue writes to the leader's audit, as 0.6.0 did, and the debt without a row waits 25 ms for the answer. Writes of a space that is over its limits are kept out, since an audit makes all spaces stale.
Asking 60 ms before the grace ends was tried first, and made results stale too early.

**Cost.** Such a debt can come two ticks later. On real processes, with two nodes of 0.6.0, two tries were stale for 1.1 s and not at all.

**Test.** `UnheardFailuresTest.aNodeThatReachesOnlyTheLeaderMakesResultsStaleOnlyForWhatIsMissing`, now at the newest level.
There the cuts say `overdue` for up to 80 ms in the first second, while results are stale anyway: a write that is stuck at the node keeps its ticket until it is found. Level 5 left that to the audit.
