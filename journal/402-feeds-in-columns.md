# Feeds in columns, and marks that expire together

This builds the feeds of [363](363-feeds-and-results.md), in a92aa878. On five real nodes at a tenth of the load, feeds fell from 99 MB to 25 beside 32 MB of batches, which is about 14 bytes a row.

## Where it differs from the design

| The design | Built | Why |
|---|---|---|
| One legend for all rows | One for the moves, and one for each block of other rows | Ids and leaves would widen every move, and each of 1,000 hosts would get the whole dictionary. |
| Labels as a list with a dictionary | Each piece numbers its distinct sets | A sheet copies a text for every row. With long labels that many objects share, that is hundreds of megabytes. |

A host already read from its own zone, and a node has one host, so it is fed once. Without zones, a host still does not prefer its own node's copy. That would save 11 bytes a report on five nodes,
but every copy would route every change, and a node would apply three times as many shards before it could send. It was not built.

## What it costs

`FeedBenchmark 5 10 8`, twice in turn on a busy machine, in ns for an update with cold caches. Steal was not recorded. Its speeds and expiries are random, so its bytes fall only from 74 to 41.

| | Ledger | Hosts |
|---|---|---|
| Fixed rows | 113, 100 | 49, 46 |
| Columns, cell by cell through the sheet | 158, 159 | 92, 96 |
| **Columns, with their arrays kept at hand** | 93, 103 | 58, 67 |

The last row may also owe something to d589ef1d, which packs codes a word at a time. With the middle one, feeds took 0.56 and 0.85 cores in two profiles of the full load, against 0.51 before. The last was not profiled there.

## Four million marks in one moment

Each object had 64 tags. Two hosts had no optimizing compiler, and all five nodes shared eight cores of a busy machine. No node died.

| Build | Stale for | Steal |
|---|---|---|
| Columns | 8.8 s, and over 14 s with a profiler | 2 s; 1 s |
| With the changes below, and a profiler | 5.8 s | 10 s |

The ledger copied, hashed and compared each object's 320 bytes of labels, and held all rows of the snapshot in sheets. Hosts compared the 64 tags one by one. Now objects that share
a set share one copy all the way, a large snapshot is written ahead in parts, and a region drops expired objects in slices. The ledger's pauses for the collector fell from 2.4 s to 0.45 s.
The changes were not timed singly.

That is still a stall. Most of it is now the ledger taking the marks off, for 3 s, before any host can finish. To stall nobody, marks would have to end in the index by their own time, as objects do.
