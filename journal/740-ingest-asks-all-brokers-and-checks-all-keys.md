# `ingest` asks all brokers, and checks all keys

## The problem

[730](730-ingest-stops-when-a-topic-grows.md) rested on two assumptions. The independent test of clients and connectors, run by a model, lost fence events under each on real processes.

| What happened | Visits before | Visits now |
|---|---|---|
| A group began on an empty topic, whose producer knew of two of its three partitions. A backlog followed. 0.7.0 recorded all, since it merged for six minutes. | 30,377 of 40,000, with no message | All |
| The same in a topic that was made again under a running group | 28,070 of 40,000, with no message | All |
| The same in a group that 0.7.0 had just begun | 30,377 of 40,000, with no message | All |
| The partitions' leader did not hear of a growth, and the producer did from another broker. | 805 to 830 of 1,000 in three trials of five | All in ten of ten |

## The rules

**Keys settle a topic only for the records that were checked.** So without the operator's word the check never ends (`KeyPlaces`). The reader gives out no poll with a key that is out of place.
That alone would not do for a backlog, where one partition's later records come before another's earlier ones. So each start reads the backlog's keys first, which also makes a refusal last through restarts.
The commits say that the word is lacking, with the label that 0.7.0 has for the same doubt. Its other groups count as settled, so they need nothing.

**A producer hears of a growth from some broker, so all are asked** (`BrokerLayouts`), in the same round trip as before. The leaders must answer. Another broker is waited for unless its connection fails.

## What is left

- A process that is behind may apply a later record before it meets the first key out of place. It stops when it meets that, so the loss is not silent. To prevent it, every process would have to read every partition for ever.
- With a handful of keys, a partitioner may fit by chance.
- A growth is missed if no broker that `ingest` reaches has heard of it, though a producer has.

Stopping `ingest` and giving the word, as the manual says to, needs none of these.

## Options that lost

| Option | Why not |
|---|---|
| End the check after some time, or some records | Neither shows that the slowest producer has been heard. |
| Every new group needs the word | It is exact, but breaks every first start, and sorts every load of history on disk. |
| Let any of the three partitioners explain each key by itself | Mixed producers would pass, but so would up to seven in eight of a slow producer's keys. |
| Ask the controller | A consumer's rights reach it by no request that names a topic's partitions. |
| Wait for the views that `Canvass` collects anyway | Each record would wait up to 100 ms longer. |

## Cost

- One valid record in an unusual partition stops a group that has never had the word. Bad records may lie anywhere.
- Such a group's processes read a backlog's keys at each start, and wait for an offline partition then.
- A frozen broker that held nothing of the topic made results stale for 2.6 s, against none before. A killed one cost nothing.

## CPU against 0.7.0

Each release read two million records as a new group, three times in turn, and its start counts. The broker and the node shared its four cores, and so did other work, so only large differences show.

| Microseconds of `ingest` for a record | 0.7.0 | Now |
|---|---|---|
| One partition, where nothing is merged or checked | 8.1 to 12.6 | 8.5 to 12.7 |
| 16 partitions | 19.2 to 20.1 | 13.1 to 13.7 |

Under a live trickle in 16 partitions, the question at each poll shows. On a quieter machine and before this change, `ingest` took 0.75 and 0.81 cores for about 6,000 records a second, and 0.7.0 took 0.52 and 0.54.
That was with one broker. Each further one adds a question to each poll, which was not measured.

## Tests

`BrokerLayoutsTest`, `ReaderTest.withoutTheWordARecordThatWasSentForFewerPartitionsIsNotGivenOut` and `SettlingTest.aSlowProducerThatHadNoRecordsAtTheGroupsFirstStartIsSeenAtTheNext`.
