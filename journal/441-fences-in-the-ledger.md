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
a quarter of that in visits, stops its scan and refuses writes that would add one. Deleting the fences ends it, and every event still comes.
Only marks that end, and timers that were already set, can still add visits then.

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

At the end, in a quieter minute, a row took 146 ns without fences and 520 to 730 with them. While fences were being put it took about 1,000, and so it did with `cross` on all of them.
The lowest figure makes 2.2 cores at the full load, against a budget of 2.6 that must also pay for the readers.

## On five real nodes

These are two runs of `rush` at a fifth of the load, with 20,000 fences at the same density and one reader. Nodes, bench and reader shared 8 cores, and the host withheld 5 and 10 s.
The full load was not run.

| | First run | Second run |
|---|---|---|
| Server cores before, with the fences, and after their deletion | 4.3, 4.7, 4.1 | 3.8, 4.7, 2.9 |
| More resident memory | 130 to 260 MB | 240 MB |
| Events a second | 26,600 | 26,500 |
| Their p99 from the snapshot to the reader, in two periods | 49 and 51 ms | 46 and 79 ms |
| Wrong answers, and events out of turn | 0 | 0 |
| Stale while all were put | Not measured | 10.6 s, with refused writes and three changes of leader |
| Stale while all were deleted | 4.7 s | About 4 s |

The cost in cores is 12% by the first run and 40% by the second, so these runs cannot say whether it stays within a quarter. Neither met the waits.

After the first I blamed the scan, which allowed an event the time of 4 slots, and an event takes more like 16. I also halved the slice. The second run shows no gain
from that. Its machine was full for 48 of 105 s. Changing thousands of fences at once still needs spare cores.

A third run, at 0.15 of the load with 2 s withheld, counted the compilers' threads. While the first fences were put, the nodes took 6.7 cores in place of 3.7, and 2.3 of those were compiling.
While they were deleted it was 5.7 and 1.2. Results were stale for 8 s in all, and resident memory grew by 1 GB. So much of the cost may come only once in a process's life.
I meant to repeat both on warm nodes, but sent the same versions again, which shows nothing.

## In the simulation

Odd seeds change fences and read their events through all faults, and a brute-force oracle gives the events of eight vehicles to the snapshot. The first sweep failed in 23 of 422 seeds.
An event's `time` was moved by the gap between snapshot time and the clocks, which is meant only for ages, and the oracle lacked that rule for ages. With both mended, the same seeds and
more passed, 480 in all. A planted bug that rebuilds a copy without its events is caught.
