# `ingest` skipped and reordered records behind fresh results

**Found by** the independent test of the connectors, run by a model, against real brokers. The lost fields of a compacted topic were known before.

| How it showed | Cause | Fix |
|---|---|---|
| Two spaces read one topic with the default group, and each got half. | Nothing tied a commit to a space. | Commits name the cluster, the space and when it was made. Another's commit counts for nothing. The space's own bookmark takes its place, as after `recover`. Without one, `ingest` stops and leaves results stale. |
| Partitions were added during a backlog, and half of all toll visits were never recorded. | A moved key's newest report went first, and superseded the others. | `TimeOrder` merges the partitions by timestamp, until the group has caught up six minutes after it saw the growth. A new group's first backlog is merged too. |
| After `forget`, drivers who returned later in the backlog were set aside as late. | All of a backlog is older than its removals' effect, and a report was compared with the highest version of 4,096 forgotten ids. | From level 6 on, the horizon has each id's own version. |
| A follower had compacted before the leader, and busy cars stayed free. | Any whole batch at the leader was taken for an aborted one. | Only markers and the transactions that the broker lists as aborted excuse a hole. |
| A log was cut short and had grown past the offset again. | Bookmarks, resets and first offsets had no leader's epoch. | Bookmarks keep it and lend it to a reset. Any other offset gets that of the present leader. |
| After a reset, added partitions began at their ends. | The first width was only in the commit. | It is taken from the bookmark. |
| On Kafka 2.7 the start of a recreated topic was skipped. | Those brokers give every topic the id zero. | They are refused. |
| A new group lost fields on a compacted topic. | Nothing shows that a deleted record had fields. | Every such gap stops `ingest` until a reset accepts it. The check of tags is gone. |

**Not chosen.** Reading added partitions last fails from two partitions to three, where keys also move between the old ones. Kafka keeps no record of where a topic grew, and the partitioner is the producer's secret.
The first merge waited for the outcomes of each partition that ran out, and had not cleared a backlog in 300 partitions after 50 s. It now goes on once that one has been given out to its end. Those 600,000 records then took 10.4 s, against 7.3 s without a merge, in one run.
A default group for each space would have moved every running group of 0.6.0 back to the topic's start.

**Cost.** While partitions are merged, one that is offline holds up the others, a record can wait 50 ms longer, and up to 64 MB are held. Several processes keep step through their commits, which by arithmetic clears a backlog at about twice the pace at which it came.
An idle consumer fetches twenty times a second instead of twice, since a parked fetch would hold up a resumed partition.
A forgotten id takes about 12 bytes instead of 4. The bounds on that memory in `GrowthTest` and `HorizonTest` rose by the 6 bytes that their versions take.

**What is left.** Processes keep step only to within 500 ms. Those of a new group do not, since every load of history would then take half as long as the history. `TimeOrderTest.processesOfANewGroupKeepStepToo` is expected to fail.

**On real processes,** two readers and a forwarder went through growth from two partitions to three and five in backlogs, and through kills of each, of two nodes and of the broker. All 24,000 events reached Kafka in order.

**Tests.** `IngestSpaceIT.aGroupThatHasReadIntoOneSpaceIsRefusedForAnother`, `IngestTopicsIT.appliesTheRecordsOfKeysThatMoveInTheirOrder`, `IngestGapsIT.aNewGroupReadsACompactedTopicOnlyOnceTheGapIsAccepted`, `HorizonTest.aReturnInABacklogAppliesThoughOtherForgottenIdsHadHigherSeqs`, `TimeOrderTest`, `BatchesTest`, `TopicsTest`, and the new cases of `PartitionsTest` and `ReaderTest`.

**The independent try** found that a record from a fast clock holds back those behind it, so that the merge reorders other producers' records. That is open.
Judging a partition by its earliest held record would only move the fault to slow clocks. A merge by each key's `seq` has not been tried.
