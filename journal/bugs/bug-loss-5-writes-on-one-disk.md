# Writes were acknowledged while a shard had one disk

**Found by** the independent test of histories, run by a model, on real processes. It was [known before](bug-limit-2-one-place.md), and left open.

**How it showed.** A cluster grew from one node to three. All voted and were ready, a write was acknowledged, and the first disk was emptied. The write could never be read again.

**Cause.** The first copy of a shard committed alone until a second was whole. A test confirmed a second way: any listed copy counted for a commit, even an empty one.
So when one of two nodes lost its disk, batches were logged twice, but the table that they apply to existed once. A sole copy after `recover` is the same case.

**Fix.** The cutter commits a batch only if, for every shard, two nodes have reported a table that reaches the stored step. It remembers the reports of nodes that have gone, so an empty stand-in still commits in place of a crashed copy.
A new leader trusts a whole copy that it has never heard from, unless another copy of the shard has lost its table. A first node commits alone only until a second ledger node is a member.

The first attempt used the reports of stored steps alone. Those leave out a copy that still fetches old events, so writes would have waited for these too, and a test of events hung. Reports name such tables in a field of their own.

**Cost.** Writes wait while the second copies are made, and results are stale if live writes wait. If the second node fails in that time, they wait until it or another is there.
They also wait for an image if one copy needs it while another is down and behind, or unknown to the leader.

**What is left.** What a lone node acknowledged has one disk until it is copied, whatever the rule. `GrowingTest.theFirstNodeMayBeLostWhileItsDataIsCopied` stays expected to fail.

**Tests.** `writesWaitUntilTheFirstDiskMayBeLost` and `aSoleWholeCopyCommitsNothingWithEmptyOnes` in `GrowingTest` failed before the fix. The script that showed the bug passes unchanged, since it retries its write.
