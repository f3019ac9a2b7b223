# `ingest` parked the records that found no room, and that was undone

One record with a new id stops a whole topic while memory or `maxIds` is full (K51). [An earlier look](bugs/bug-other-13-refused-record-blocks-ingest.md) held that a fix needs a second durable queue. This attempt took Kafka itself for that queue.
It is in 55b2c37a2, with repairs in a01ed500a. It was undone since it still called late results fresh, which is worse than the stall.

## The design

- Such a record, and its object's later ones, waited in memory, and were tried again and again. Commits stopped at a partition's first parked record.
- The source's lag went by what had been read, since writes without room make nothing stale.
- The client ended a write without room at once, and refused its object's later ones until it was written again. That kept the order of records that were on their way.

In a space that was full with 2,000 cars, 300 more ids reported on four partitions. The cars were current and fresh in 40 rounds of 40. A second process joined, the first was killed, and the limit was lifted. All 115,000 visits and all tags were recorded.

## What an independent test, run by a model, then found

| Find | Cause | Repair | Result |
|---|---|---|---|
| A restart applied old removals to ids that had been forgotten and used again. | Everything since the first parked record was replayed. | Each commit listed where the parked objects' records begin, and the next reader skipped the rest. | It passed. But a commit has room for only 600 objects, and the list is gone after lost offsets or a growth. |
| Answers were fresh while parked records were worked off. | Only objects that had found room counted as missing. | All counted once one had, and the source vouched only up to the last try. | In two runs of three, answers were still fresh for 1.1 s. The cause was not found. |
| With `writesPerSecond`, a burst of new ids stopped everything. | Writes without room use up the rate. A reply with both kinds of refusal does not say which write has which, so all are repeated. | Smaller retries | It still stopped. |

## For the next attempt

- A durable list of the parked objects is needed after all, as in a topic of its own. Then offsets can be committed, and nothing is replayed.
- Replies should give the cause of each refusal, and a write without room should not count against the rate.
- Letting the later records go ahead is no way out. Whenever room comes, some pass their first one, whose fence events are then lost.
