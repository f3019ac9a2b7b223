# Fences in the ledger

This builds the fences of [362](362-tables-fences-and-events.md), and records where it departs from that design.

## Simpler than planned

| Planned | Built | Why |
|---|---|---|
| The catalog is a 65th copy, with its own step, checkpoint, image and digest | The first table to reach a step applies its common rows. Each table notes the last such step. | A catalog that does not change then needs no file and no repair, so a cluster without fences has neither, and old folders need no conversion. A table's digest covers its events, and so the catalog. |
| An image brings the editions that it needs | The node fetches the peer's whole catalog if its own does not cover the image, and merges the two | One fetch serves all images |
| The cutter sets `upkeep` | A step's share of the scan and the timers follows from the time since the step before | An idle cluster has a twelfth of the steps, and gets larger slices by itself. The numbers are now part of the format. |
| `served` in each step | The clock of the marks, see [440](440-time-in-doubt.md) | One mechanism. Dwells go by plain snapshot time. |
| The leader raises one floor for all events | Each node deletes its own files. A reader gets 410 only if no copy has its next event. | No agreement is needed, and one small disk does not shorten the retention of all. |
| A restart cuts the files back | It keeps them, and the replay skips what is there | Every event on a disk is true. |
| A stranded copy fetches events before it installs an image | It installs at once, but does not report its steps as stored until it has their events | A day of events takes long to copy, and the shard needs its second copy for writes now. |
| Events in columns, 55 bytes | The public message as it is, about 100 bytes | Gateways merge the bytes without decoding them. It costs disk: 30 MB a second over three copies at 100,000 events. |

Only the right column was built.

## What the design left open

**Visits can fill the memory.** A thousand fences over a whole fleet, put at once, would kill all three copies, and again in each replay.
No node can estimate a put's members, since it lacks some shards and all must decide alike. So a table that is over its growth limit, with over
a quarter of that in visits, stops its scan and refuses reports that would add one. Deleting the fences ends it, and every event still comes.
A change of tags or marks can still add visits then.

**A scribble.** These are the mean times of one test against 12,000 corners, within their bounds, by `Effort`:

| Round | Jagged | Star | Comb | Spiral of 50 turns | Of 1,000 turns | Random corners |
|---|---|---|---|---|---|---|
| 26 ns | 97 | 155 | 195 | 955 | 13,500 | 38,000 |

A grid of 64 by 64 cells would bring the last to about 1 µs, for about 8 MB a fence. Gateways refuse a fence over 2 µs instead.

**Members.** To find a fence's members by a pass over all visits would take milliseconds for each call, so each visit is also in a list of its fence, for 8 bytes.

## The cost of judging

`FenceBenchmark` runs one node's 38 tables at the full load with cold caches, against 100,000 fences. One report in 20 makes an event.
The machine was loaded to twice its cores, so only the ratios within a line mean much.

| Version | Without fences | With |
|---|---|---|
| Hash maps of cells, and each report waits for about seven cache misses in turn (fec1cdf0) | 158 ns a row | 1,140 to 1,180 |
| Flat arrays of cells, and a small fence in one array (20ea121f) | 172 | 1,040 |
| The same, fetched for a group of rows at once | 172 | 730 |
| Shorter loops for that, and one search for each report | 260 | 820, against 970 for the line above at the same time |
| No branch in a cell's search, and lists of numbers in place of references | 240 | 810 to 840 |

I expected much of the last line from the profile, and it gained nothing that this machine could show. No single place is left that takes over a tenth.
A scan first tested each object against one box around all new editions, which fences all over a city make useless. They now have a grid of their own.
With 1,000 puts in each step, the longest step fell from 360 to 120 ms, compilation included.
