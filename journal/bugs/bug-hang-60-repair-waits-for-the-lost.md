# hang-60: a repair waited to hear from lost nodes

**Found by** the independent test of zones, run by a model, on real processes.

**How it showed.** After two outages in a row, some shards stayed at one up-to-date copy for good.

**Cause.** Clones of one source share a vote, so they are confirmed only when every listed copy agrees, and the lost ones were still listed. Those were to leave together with a working copy, which may go only once the clones are confirmed. It takes no zones: one source, a lost copy and a drain are enough.

**Fix.** Surplus copies that take no part in comparisons leave first, and alone. The comparison can then end, and the working copy follows.

**Rejected.** To drop the working copy without the comparison could drop the only right one ([420](../420-clones-are-compared-at-once.md)). To ignore only leavers that are unconfirmed clones still hangs when the source itself is to leave.

**Cost.** Such a shard takes one more round of leaving.

**Test.** `LostCopiesTest`, with the source or a clone drained. Both cases failed before.
