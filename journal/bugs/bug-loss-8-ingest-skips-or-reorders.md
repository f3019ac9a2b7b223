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

**On real processes,** two readers and a forwarder went through growth from two partitions to three and five in backlogs, and through kills of each, of two nodes and of the broker. All 24,000 events reached Kafka in order.

**Tests.** `IngestSpaceIT.aGroupThatHasReadIntoOneSpaceIsRefusedForAnother`, `IngestTopicsIT.appliesTheRecordsOfKeysThatMoveInTheirOrder`, `IngestGapsIT.aNewGroupReadsACompactedTopicOnlyOnceTheGapIsAccepted`, `HorizonTest.aReturnInABacklogAppliesThoughOtherForgottenIdsHadHigherSeqs`, `TimeOrderTest`, `BatchesTest`, `TopicsTest`, and the new cases of `PartitionsTest` and `ReaderTest`.

## Wrong clocks, and new groups

The independent try found that eight records from a clock 20 s fast made the merge reorder other producers' records, since it judged a partition by its first record alone.
The processes of a new group did not keep step at all, since a load of history would then have taken half as long as the history.

**Fix.** Each partition is now read ahead to its end, or as far as its room allows. Among those records `IdOrder` gives each id's out by `epoch` and `seq`, so a backlog within that room needs no clock.
In a larger one, the timestamps choose the partition that goes on. A timestamp above the median of those behind it counts as that median, and so does that of a record whose id has an older one waiting elsewhere.
A new group's processes keep step for six minutes around their start and around each partition's record 0, where the topic may have grown, and run freely in between (`Pace`).

| On real processes, one run each | Visits before | Visits after | Time before | Time after |
|---|---|---|---|---|
| One process, 400,000 records, a fifth of them 20 s fast | 194,870 | All 200,000 | 8.0 s | 11.0 s |
| Two processes of a new group, 100 minutes of history | 7,475 | All 10,000 | 9.6 s | 28.2 s |

**Cost.** Merged records are parsed twice. With several processes, a new group reads those spans at about twice the pace at which they came.

**The second independent try** found two faults of this fix, and both are mended. A partition that held an older `seq` of the next id went on first, so one late report drew a whole partition ahead. And each start that retention had left counted as a growth, so two processes needed 40 minutes for two hours of history.

**The third independent try** lost half of the events of a backlog of only 30,000 records, of which the last third came from a clock 20 s slow. Two of its 16 partitions held most of them, and each was read ahead only to its sixteenth of the room.
A partition may now use the room that others leave, and all 30,000 events were recorded. `aPartitionIsReadAheadIntoTheRoomThatOthersLeave` failed before.

**Tests.** `TimeOrderTest.aFastClockReordersNoOtherProducersRecords` and `processesOfANewGroupKeepStepToo` were expected to fail, and pass. Its seeded backlogs check every id's order.

## What is left, and what failed

- **Several processes keep step only to within 500 ms of the timestamps.** With 10 ms between a car's reports, 7,475 of 10,000 visits were recorded.
  A build without that slack was tried: it took 60 s for 7 s of history, so it would never catch up with a live topic.
  To know that no other process holds an older record of an id, each would have to read all partitions. One process reads a quarter of Kestrel's rate, so that, or leaving the merge to one, would make six minutes of merging into 25 of stale results.
- **Beyond the records that fit in memory, only timestamps order the partitions.** If most are wrong, or an id's own is too early, and its previous record is further away than that, its order is lost. An exact merge must keep something for each record of the backlog.
- A new group does not see a growth whose added partitions all stayed empty for six minutes.

The first two each have a case in `TimeOrderTest` that is expected to fail.

## A growth just before a group's first start

The independent test of clients and connectors, run by a model, grew a topic before the group began, while one producer did not know yet. After a stop of 12 s, a single `ingest` recorded 202 of 300 visits, since a new group stopped merging at its first catch-up.

Each process now goes on merging its own partitions until it has caught up after six minutes, and the commits pass that on. All 300 visits were then recorded. The test is `TimeOrderTest.aNewGroupMergesAfterItHasCaughtUpUntilProducersKnowOfAnEarlierGrowth`.

**Cost.** Every new group pays for the merge during those minutes. The independent test of this fix, run by a model, showed that one open transaction or offline partition then holds up all others.
With a transaction every 100 ms, results were stale for 19, 65 and 100% of that time at round trips of 40, 60 and 80 ms to the broker. With 0.6.0 they never were.
The fix stays, since that loses nothing. Ending the merge by the clock alone would reorder a backlog that spans the sixth minute. `aSilentPartitionHoldsUpANewGroupForSixMinutesAtMost` is expected to fail.

**Left.** Its processes do not wait for each other then, which `meanwhileItsProcessesKeepStep` shows as an expected failure. That would limit every new group to twice its producers' pace, and was not tried.

## The ordering by time is gone

The independent test of connectors, run by a model, lost half of all visits behind a producer that saw added partitions only after ten minutes (loss-41). Its cause is that of all the above: the merge trusted timestamps and a span of six minutes.
`ingest` now stops at a growth, and sorts the backlog on the operator's word. [730](../730-ingest-stops-when-a-topic-grows.md) has the rule, its proof and the options that lost.

**Tests.** `SettlingTest`, `SortedWritesTest`, `ReaderTest.aRecordThatCameAfterAGrowthIsNotGivenOutThoughOnlyItsLeaderKnowsYet` and `IngestTopicsIT`. `TimeOrderTest` went with its classes.

The independent test of that rule, run by a model, lost events behind a producer that was silent at a group's first start, and behind a leader that had not heard of a growth. [740](../740-ingest-asks-all-brokers-and-checks-all-keys.md) has the causes, the fixes and their tests.

A process without the word could still apply a later record before anyone had fetched an earlier one that was out of place. [820](../820-ingest-reads-all-keys-until-the-word.md) ends that.
