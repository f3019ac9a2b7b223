# An independent try of sources and `ingest`

A model that had written none of this code tried it on real nodes and Kafka 4.4 brokers, and then fixed what it found.

## Method

A producer sent about 1,000 records a second, keyed by id. Twelve cars reported all the time, and 10,000 other ids got random
positions, tags and removals. The time of each acknowledgement was noted. One-shot queries went to the nodes, and one stream watched.
"Worst" is the age of the oldest acknowledged record that a fresh result lacked, which must stay under 500 ms. At the end of each run
in the table, every object's sequence number and tags were compared with the topic.

All processes of two runs shared four cores of a busy machine. The host withheld 0.3% of the CPU time.

## What it found

- [A truncated log passed for read](bugs/bug-ingest-vouches-for-a-truncated-log.md).
- [A backlog looked fresh after a jump of snapshot time](bugs/bug-source-fresh-after-a-jump.md).
- [A first command that failed left a source behind](bugs/bug-failed-ingest-leaves-a-source.md).

## Runs after those fixes

| Faults | Answers | Worst answer | Worst line of the stream | Objects that differ |
|---|---|---|---|---|
| Two readers join, pause, lose the nodes or the broker, stop and die. One has a clock an hour ahead. Partitions are added, and a topic is made again. | 5,786 | 436 ms | 470 ms | 0 |
| The same with the newer group protocol, and with transactions that abort or stay open | 5,516 | 437 ms | 485 ms | 0 |
| One of three brokers stops, pauses, is cut off or dies, and leaders are replaced. | 2,212 | 355 ms | 369 ms | 0 |
| The leader pauses or is cut off. All nodes pause, or restart with clocks up to 160 s apart. | 3,791 | 413 ms | 389 ms | 0 |

A healthy source gave no stale answer when idle, with 400 partitions under TLS, or through a node that stands by. Of six failovers,
none had a stale answer; in 0.5.0, two did. Sources over HTTP and in Java worked as the manual says, and so did the `ingest` and
`behind(...)` of 0.5.0. Lost offsets, retention and a forgotten id did what the manual says. Compaction and refusals for memory were
left to the end-to-end tests.

## What stays

One pause of all nodes left results stale for 28 s afterwards. It came just after the first start of `ingest`, which had been behind
without a name. The cluster then waits 10 s for that sender, and two changes of leader each began the wait anew. Why the leader changed
was not looked into. Later pauses cost under a second.

A subscriber's ping covers the way from the gateway, and the watermark the way to it. So if a reader dies and the subscriber's gateway
falls silent within the next half second, the two allowances add up. That follows from the code, and was not run.
