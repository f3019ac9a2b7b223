# A write was left unanswered in a log that had ended

**Found by** the simulation, changed by a model so that every seed drains to two machines, loses one and retires it.

**How it showed.** Commits were back, and new writes applied within 20 ms. But eight requests waited another 0.9 s and ended as `unknown`, so results stayed stale.
On three real nodes, with one of two machines paused, a live write got its `unknown` 1.2 s after a later one had applied. The known issue of a live write that waits 3 s after stalled disks has these signs, but its case was not run again.

**Cause.** A gateway gives its log up when a batch has had no answer for 3 s. It answered that batch and all later ones, as if batches were in the order of their requests' ages.
But live writes go before older loads, and a space can wait for its turn. So a younger batch ahead of the overdue one stayed, in a log that nobody would commit.

**Fix.** When it gives a log up, the gateway answers all its uncommitted batches. That costs nothing, since their senders only retry sooner. In the same real run, the write then ended with the load.

**Test.** `EndedLogTest`, which failed before.
