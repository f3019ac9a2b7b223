# A cluster of two could not restart, or outlive an emptied folder

Found by the independent tests of the operator's tools and of storage, run by models.

**How it showed.** After three nodes were drained to two, one restart stopped the cluster for good. And a cluster of two never
served again after one folder was emptied.

**Cause.** The drained node kept its seat, and a restarted voter needs all three. With two voters, the leader stepped down
400 ms after its partner's end, and then needed the lost seat's vote to remove that seat.

**Fix.** The seat now goes [before the node is drained](bug-wrong-3-drained-but-needed.md). One of two voters that hears from its
partner's node that the seat is gone writes a roster of itself alone, in a new term: `Survivor`. Its log has every commit of the two. It first
asks whoever else the partner may have committed with. It does not act if a leader has since admitted the partner's node, which
shows that its own disk is old. The first version took any admission for that, and a tester stopped it with a partner's folder from before its seat. So each
new member now remembers how far the log had come.

It [waits if it has restarted itself](bug-new-tools-3-old-voter-goes-on-alone.md).

**A second bug.** `SafetyTest` had never run with two voters. One seed of 1,200 replaced a committed entry, with no part of the new code in it.
One of two voters promoted a learner, committed with that one alone, and was rolled back. It then compared logs only with the other voter,
who knew nothing. Every growth from one node to three passes through that state. A restarted voter of two now hears the learners as well.

**Cost.** If a learner is lost for good within the moment between its seat and its promotion, and a voter restarts then, the two wait for it.

**Tests.** `DrainTest`, `SafetyTest.doesSoWithTwoVotersToo`, and `RareOrdersTest` for the second bug.
