# `ingest` stops when a topic grows

## The problem

A superseded report makes no fence event, so each object's records must apply in order. Kafka orders only a partition, and adding partitions moves keys.
Three rounds of patches merged the partitions by timestamps for six minutes ([loss-8](bugs/bug-loss-8-ingest-skips-or-reorders.md)). Each independent test broke that again: with two processes, a wrong clock, a large backlog, or a producer that took ten minutes.

Nothing in Kafka tells when the last producer has seen the new partitions. A key may even go back and forth, if its reports pass through several producers. Only the operator can know that this is over.

## The rule

A topic is *settled* for a width if all of a key's records that have not applied lie in one partition, and all its later ones will go there. Commits name that width (`Widths`).

1. A process gives out a record only if its leader, asked after the record was there, knew of no further partition (`GrowthCheck`). Otherwise it leaves the group.
2. It joins the group only once the topic is settled for its present width (`Settling`):
   - All the group's stored offsets say so. Or:
   - The operator says that every producer uses this width. The process then takes the partitions' ends, sorts all records from the group's offsets to those ends by version, and applies them. Or:
   - The group has never known fewer partitions, and one usual partitioner explains the place of every key in the backlog and in each partition's last 10,000 records.
3. In any other case it exits with advice.

## Why each object's records apply in order

Assume that an object's records reach Kafka in the order of their versions. Call a sender *orderly* if it sends a record of an object only when each earlier one has applied, or is ahead of it in the same client. The client keeps that order through retries.
If all senders are orderly, no record's first arrival follows that of a later one. A second arrival changes nothing. So any number of orderly senders may overlap, and none needs a lock.

- **A reader of a settled topic is orderly.** All of a key's open records are in one partition, which it reads in order from an offset below which all have applied.
- **A growth does not change that.** By rule 1, what it gives out was there before the growth. So were all earlier records of that key.
- **A sorting process is orderly.** The word comes before it asks for the ends, so every record that was sent for another width lies below them. It sends all open records below them, by version.
- **After that the topic is settled,** since every record beyond the ends was sent for the present width. Only then does the process commit that width.
- **Restarts are safe.** Sorting commits nothing. While one stored offset lacks the width, the next process sorts again. A reset or a bookmark names no settled width, so going back needs rule 2 again.
- **The word cannot be given early.** It is refused unless it names the present width, and a growth during the sort voids it.

No step reads a timestamp or waits for a span of time. The group reads the sorted records a second time, so gaps, bad records and commits keep their one path.

## What it assumed

An independent test lost events under both of these. [740](740-ingest-asks-all-brokers-and-checks-all-keys.md) has what replaced them.

- **A leader knows of a growth before it takes a record that was sent for it.** Brokers learn separately, so one that lags could miss it. Stopping `ingest` before the growth needs no such assumption, and the manual says to.
- **A producer that is behind at a group's first start has left records.** If the topic is empty, or that producer has no recent records, the topic equals one that never grew. With a handful of keys, another partitioner may also fit by chance.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| A longer span, or an option for it | No span is safe, and timestamps would still order the partitions. |
| Old partitions first, up to their ends at the growth | From two partitions to three, keys also move between the old ones. A slow producer writes beyond those ends. |
| One process merges a grown topic by version, for ever | It needs no operator. But the topic is then bound to one process just when it needed more, and one open transaction holds up all partitions. A backlog still needs the sort. |
| Each process remembers each id's partition, and waits when that changes | A key that goes back and forth looks at home to two processes, and a restart forgets all. |
| The cluster refuses a report until its predecessor has applied | Producers may skip numbers, so nobody knows the predecessor. |
| Every new group needs the word | It would end the second assumption, but break every first start on a topic with two partitions. |
| A new group looks for a key in two partitions, or for an empty last partition | The first takes memory for each id, and sees nothing until a key has moved. The second refuses small trials, and misses a slow producer beside a quick one. The hash shows both cases from the first records. |
| Check every live record against the hash | An early record in the new place and a later one in the old would still be swapped, so rule 1 would stay. It would also stop producers that choose their own partitions. |

## On real processes

Two processes read a topic that grew from two partitions to three. Keys went back and forth, and timestamps ran backwards. With the new rule, the first process that sorted was killed halfway. Each figure is from one run on four shared cores.

| Visits recorded | Ordering by time | This rule |
|---|---|---|
| A producer that kept to two partitions for 390 s | 5,152 of 10,000 | All |
| A growth before the group began, and 5,000 cars | 152,636 of 250,000 | All |

With 200 cars and a producer that was only 10 s slow, the ordering by time lost none.

The question to the leader cost no freshness that one run could show. Under live records, no answer was stale at round trips of up to 80 ms, where 5% had been at 80 ms. At 100 ms, 18% were, against 29%.
The rate of one process was not measured again.

## Cost

- A growth makes the space stale until the operator goes on.
- A live record waits one more round trip to its leader. One answer covers a whole backlog.
- Each process of a new group reads the first backlog's keys before it joins. Producers with their own partitioner need the word, and the sort, for a new or reset group.
- A sorted backlog is sent twice, and by each process that starts before the width is committed.

In return, an open transaction or offline partition no longer holds up a new group's other partitions for six minutes, and no process holds records back in memory.
