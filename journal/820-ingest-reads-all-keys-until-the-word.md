# `ingest` reads all keys until it has the word

## The problem

[740](740-ingest-asks-all-brokers-and-checks-all-keys.md) left a loss. Without the operator's word, a process checked only the keys that it fetched. If it was behind, or another process owned the partition, it applied an object's later record before anyone met the earlier one that lay out of place. The earlier one then made no fence event.

## Why there is no cheaper rule

Take a record in its place in partition 1. Two topics may differ only in whether partition 0 got an earlier record of the same object, from a producer that knew fewer partitions. The record may be applied in one, and not in the other.
Kafka does not say whether a topic ever grew, and no span of time shows that the slowest producer has been heard. So a sound process either has the word, or learns what every partition held when the record came.

## The rule

Without the word, a process gives out a record only after it has asked for the ends of all partitions' logs, later than that record was there, and has checked every key below them (`KeyScout`).
One partitioner then explains the record and all earlier unapplied ones, so those of its key lie in its own partition, ahead of it. That is the orderly sender of [730](730-ingest-stops-when-a-topic-grows.md).

It does not matter whether a partitioner fits by chance, since a key that is always in one place is always in order. So the assumption of "more than a handful of keys" is gone too.
What stays is 730's own: an object's records reach Kafka in the order of their versions.

The ends and the records behind them are asked for on the links, and in the round trip, of the question about added partitions.

The first version took the ends that all in-sync replicas have. The independent reading of this fix, by a model, saw that a producer with `acks=1` is confirmed beyond those.
So the ends are the leaders' own, and the process waits until it can read that far. The sort on the operator's word had the same hole, and takes those ends too.

## Options that lost

None was built.

| Option | Why not |
|---|---|
| Every new group needs the word | It is the simplest, and deletes the check of keys. But every first start that 0.7.0 documents would fail on a topic with two partitions. |
| Processes tell each other in commits how far they have checked | Each record would wait up to 300 ms of the 500 that it has. |
| A second consumer reads the keys | Its ends and its fetch take a round trip each, so results would be fresh only up to about half the distance to the brokers. |

## Cost

Only a group that has never had the word pays, and only in topics with several partitions.

- Each process fetches the whole topic besides its own partitions, so N processes fetch it N + 1 times. It hashes those keys, and parses no value unless a key is out of place.
- An offline partition, or one whose follower lags, holds up the others. Results were stale then anyway.

## Tests

`ReaderTest.norIsALaterOneOfItsObjectThatIsFetchedFirst` was expected to fail. It now has the earlier record in a log, where before it had only an end.
