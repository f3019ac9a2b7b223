# Results stayed stale for 10 s after an outage, though they lacked nothing

**Found by** the simulation: known 73, which was [traced in part](../675-the-last-sweeps-of-0.6.0.md#stale-after-a-retirement) before 0.6.0. Seed 20 met it with [the fix for handles](bug-wrong-30-handles.md).

**How it showed.** A cluster took no writes for 9 s, until its lost machine was retired. Results were then stale for another 10 s.

**Causes.** There were two, and the seed failed until both were fixed.

1. The Java client had dropped writes unsent, and handed only sent ones to a node. It went on counting 20 that their callers had made good through other connections, or that could change nothing.
2. A failed renewal counted as missing if any mark in a 64th of its shard had expired since. Two renewals of claims that were never won thus counted because another mark ran out.

**Fix.** The client hands over unsent writes too, once the overload has ended. A copy notes expiries by a hash of the slot, the holder and the mark.

**The same mistake elsewhere.** A node judged a renewal that was handed over as if it had been tried just before it was given up. So it passed for paid if its claim had run out while it waited, and results were fresh without it. It is now judged from the sender's first try too.

**Cost.** Up to 512 KiB more are sent after an overload. A table with expiring marks takes 8 KiB more.

**What is left.** Beyond those 512 KiB the client keeps only hashes, so only it can see such writes made good. A write that matters and is never retried rightly keeps results stale for 10 s. The simulation's callers never retry a renewal, so its drill can still meet that.

**Tests.** `DroppedWritesTest.aWriteThatWasNeverSentIsMissingUntilANodeHasTakenItOver`, `LacksTest.anExpiryLeavesOnlyTheRenewalsOfThatMarkMissing` and `GivenUpWritesTest` fail without the fix.
