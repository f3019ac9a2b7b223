# A host that caught up could rest for hours

**How it was found.** Three of 422 fresh seeds on 73bc87fa (3100000, 3100017, 3100034) never became whole again. The new regions of one host stayed half loaded.

**Cause.** While links are full, a late host catches up shard by shard, and rests after each for as long as its missed changes had taken to gather. That time was the difference of two snapshots.
But snapshots jump over an outage and with the clocks, and a new host says that it is at snapshot 0. In the seed that was traced, the rest was 92 days.
Meanwhile that ledger node sent the host no contents and no missed changes. One receipt that is 12 ms late makes links count as full for a second, so this needs no narrow network.

**Fix.** The time comes from the history's own age, which leaves out pauses of the cuts and is at most ten seconds. A host pays nothing for a shard of which it is sent no changes.
Its rest also ends with its last shard, since it would otherwise have held up its next failover for seconds. `PacedFeedTest` has the three cases, which failed before, and one of pacing itself, which had no test.

**Cost.** The last shard of a catching up is not paid for.
