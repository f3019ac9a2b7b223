# `ingest` parks the records that find no room

One record with a new id stopped a whole topic while memory or `maxIds` was full (K51). [An earlier look](bugs/bug-other-13-refused-record-blocks-ingest.md) held that a fix needs a second durable queue. Kafka is that queue, as long as no offset is committed past the record.

## The design

- Such a record, and its object's later ones, wait in memory (`Parked`). Ten times a second the first records of up to 100 objects are tried, and all without a pause once one finds room.
- Commits and bookmarks stop at a partition's first parked record. The source's lag goes by what had been read before the last try, since writes without room make nothing stale. It goes by the parked offset while a record might apply: behind the refused tags of a present object, or once its object has found room.
- A commit also says how far the reader had gone on, and where each parked object's records begin (`ReadAhead`). The next reader skips all others. The first version replayed them, and [lost data](bugs/bug-K199-parking-replays-old-removals.md).
- The client has to keep the order of the records that are already on their way. A `WriteSeries` ends a write without room at once, and refuses its object's later ones until `writeAgain`.

## Options that lost

None was built.

| Option | Against it |
|---|---|
| Let the later records go ahead | Whenever room comes, some pass their first one. Its fence events are lost, and its tags may be too late. |
| One call at a time, so that nothing is on its way | One slow write would then hold up all others, with or without room. |
| Keep only the ids, and read the topic again once there is room | Every bit of room would replay everything since, while live records wait. |
| Park on disk | Fast growth gets passing refusals too, so a read-only temporary folder would stop an ordinary load. |

## Measured

A space was full with 2,000 cars, and 300 more ids reported, on four partitions. In 40 rounds of 40 the cars were current and fresh after 0.6 s. A second process then joined, the first was killed, and the limit was lifted. All 115,000 visits and all tags were recorded.

## What it costs, and what is left

- A restart or a rebalance fetches again from the first parked record, and results are stale until it has caught up. If retention has passed that record by then, it stops at the gap.
- It stops reading at 600 parked objects in one partition, since a commit can name no more. So it does when parked records take a quarter of the heap, which is about 400,000 usual ones.
- With `writesPerSecond` too, a burst of new ids beyond the rate still stops it, and it exits after four minutes. Writes without room use up the rate, and a reply with both kinds of refusal does not say which write has which.
- Otherwise, without `--until-caught-up`, it no longer exits after four minutes without room. It warns every ten seconds.
- A sorted backlog, after a topic has grown, still waits at its first refusal.
