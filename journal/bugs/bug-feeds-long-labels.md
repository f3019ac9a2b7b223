# One flush with over 64 MB of labels made hosts lose all their regions

**Found by** the independent test of feeds, run by a model, as a lead from a patched simulation.

**How it showed.** In a test, 10,000 objects with long labels of their own changed in one snapshot, and the host gave up its regions.
Results are stale while they are rebuilt. No wrong answer was seen. It was not run on real processes.

**Cause.** A ledger node bounds the labels that it gathers for one flush, and past the bound told the host that the changes were gone.
Every copy did the same.

**Fix.** Once a flush has 8 MB of long labels, further shards are left behind, and the host catches up in them from the history.

**Cost.** None seen. Over 64 MB from one shard in one step still has the regions rebuilt, as the older test now shows with one shard.

**Test.** `FeedTest.moreLabelsThanALedgerNodeCanHoldComeAFewShardsAtATime`.
