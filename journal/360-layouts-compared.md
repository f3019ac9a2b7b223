# Layouts compared, and the budget of format 5

A report takes 473 bytes on the wire of five nodes and 265 on their disks. The targets are 240 and 110, with at most 100 between three zones.
Fields, fences, spaces, flow control and rolling upgrades change the same rows, so all are designed together. **None of it is in the product yet.**

This entry has the measurements. The design is in [361](361-requests-batches-and-handles.md) for writes, [362](362-tables-fences-and-events.md) for
what is stored, and [363](363-feeds-and-results.md) for feeds and results. [364](364-levels-traps-and-plan.md) has levels, the faults that
were thought through, and the order of work. Together they replace the plan in [317](317-one-layout-for-format-5.md).

## Method

`benchmarks/layout` (ef2328f0) holds every prototype, the losers too. It was deleted in 0.8.0, and its last state is in 5e7b3ac8. It takes the bench's reports at the full load, and checks each round trip.
A batch is one gateway's round of 3,200 rows, of which one node gets the 38 shards that it keeps. The `mixed` seeds are fresh ones, taken from a commit's hash.
The bench's objects share one epoch, count `seq` in step and have whole degrees as headings, which flatters columns. So `--phones` gives each
its own epoch, `seq` and fix time, and uneven headings. `--always-tags` puts tags on every report of `fleets`, which has thousands of different ones.

The bytes repeat exactly. Times are medians in ns for a row, on three cores of a busy AMD EPYC VM with JDK 17, and steal was under 0.2%.
The same code took up to about twice as long in one run as in another, so only large differences in time count. zstd ran at level 1.

## Batches

| Bytes for a row | `rush` | Phones | `pulse` | `fleets` | With tags | 43582 | 43583 | 43584 | 43585 | Encode, decode `rush` |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 72.1 | 80.1 | 58.6 | 72.3 | 97.1 | 113.5 | 64.4 | 102.1 | 69.6 | 35, 48 |
| 0.5.0 and LZ4 | 49.5 | 67.7 | 25.2 | 50.0 | 58.0 | 72.4 | 28.5 | 64.6 | 41.3 | 193, 72 |
| 0.5.0 and zstd | 34.9 | 51.3 | 20.4 | 35.8 | 42.1 | 46.4 | 22.5 | 37.9 | 28.0 | 325, 137 |
| Columns | 38.0 | 50.8 | 21.3 | 39.2 | 52.8 | 72.8 | 27.5 | 65.0 | 34.1 | 64, 43 |
| Columns and zstd | 27.3 | 42.1 | 14.8 | 28.9 | 33.9 | 38.9 | 17.0 | 34.0 | 24.3 | 117, 74 |
| **Columns and handles** | **11.2** | 24.2 | 11.6 | 12.4 | 26.1 | 12.5 | 13.9 | 9.5 | 10.6 | 37, 17 |
| Those and zstd | 10.7 | 23.8 | 11.0 | 12.0 | 16.7 | 11.8 | 12.2 | 8.8 | 9.8 | 74, 32 |

By themselves, columns save 34 bytes of `rush` and handles a further 27. zstd alone saves about as much as columns do. But each node's part
must be compressed separately, so three copies would take about 2.3 more cores. After columns and handles it finds little, except in varied tags.

| Smaller batches of `rush`: bytes, and ns to encode and decode | 64 rows | One row |
|---|---|---|
| 0.5.0 | 73.0; 33, 40 | 74.2; 60, 70 |
| 0.5.0 and zstd | 42.1; 332, 171 | 83.2; 4,887, 231 |
| Columns | 39.6; 73, 65 | 75.6; 320, 200 |
| Columns and handles | 18.1; 55, 46 | 54.4; 290, 170 |

Describing the columns takes about 40 bytes and 0.4 µs, so it is done once for a batch and not for each shard.

| The dictionary of tags holds | `pulse`: bytes, ns to encode | `fleets` with tags |
|---|---|---|
| Nothing | 61.6, 42 | 36.3, 33 |
| Whole sets | 11.7, 80 | 34.9, 70 |
| Single tags | 15.3, 103 | 22.8, 106 |
| **Both** | 11.6, 50 | 26.1, 170 |

I expected whole sets to be enough, but among thousands of fleets few sets repeat within a round. Both together cost one lookup where sets repeat, and are the slowest where they do not.

## Who holds the handles

| A request of 1,000: bytes for a report | `rush` | Phones | `pulse` | 43582 | Encode, decode `rush` |
|---|---|---|---|---|---|
| 0.5.0 | 86.1 | 95.1 | 171.4 | 128.5 | 90, 114 |
| 0.5.0 and LZ4 | 58.2 | 85.2 | 37.0 | 80.4 | 277, 141 |
| 0.5.0 and zstd | 42.6 | 71.7 | 29.8 | 53.9 | 403, 213 |
| **Columns with whole ids** | **37.1** | 50.1 | 20.4 | 72.7 | 62, 34 |
| Columns with the client's handles | 12.1 | 24.1 | 12.7 | 12.2 | 23, 7 |

| Finding one of 4 million ids | ns in three runs |
|---|---|
| In a table of whole ids, as each copy does today and a client would | 113, 123, 118 |
| In a gateway's table of hashes | 70, 67, 65 |
| The gateway's side of the check, whose hash also picks the shard | 21, 20, 19 |
| At a copy, by slot, checked by hashing the stored id | 66, 75, 70 |
| At a copy, by slot, checked with a stored hash | 48, 54, 50 |

**The gateway holds the handles, and clients send whole ids.** Every caller then gets the whole gain between nodes, and finding a record on three copies falls from about 340 ns to 235.
Handles in the client would save 25 more bytes, which the target does not need. They would cost a table of all ids in each of three libraries and a new public outcome,
and a gateway could no longer name the object of a refused write.

| Not built | Why not |
|---|---|
| A generation for each slot, and the cluster's id in the handle | It saves the check's 0.1 bytes, or 5 in a batch of 64. But generations repeat after `recover` or a return to old disks, and the gateway would have to keep whole ids. |
| A 96-bit hash in place of the id | It needs no table and is never cold. But a row would take about 21 bytes, which misses the target between zones, and each copy still searches its index. |

## Feeds, members and checkpoints

Feeds and members come from the real index, with `--regions --scale 0.25 --warmup 8`. That has five boxes, so fewer objects cross a border than at the full load.
The rows of 0.5.0 in this table, and its requests above, are rebuilt with the same sizes but not with the product's tuned code, so their times may be too high.
The checkpoints hold only present objects, with made-up versions of tags and no fix times.

| Bytes | `rush` | `pulse` | `fleets` | 43582 | Encode, decode `rush` |
|---|---|---|---|---|---|
| A feed's row in 0.5.0 | 45.1 | 45.6 | 45.3 | 45.5 | 19, 20 |
| With LZ4; with zstd | 19.3; 16.1 | 19.5; 16.3 | 19.6; 16.5 | 19.2; 16.0 | 58, 24; 96, 50 |
| **In columns** | **13.9** | 14.6 | 14.4 | 14.5 | 47, 18 |
| The same in messages of 8 rows; of one | 16.7; 45.3 | 17.3; 45.5 | 16.7; 45.8 | 17.1; 45.4 | 117, 41; 471, 251 |
| A member of a change in 0.5.0 | 47.7 | 91.1 | 72.4 | 57.4 | 95, 88 |
| With LZ4; with zstd | 35.3; 29.1 | 27.0; 23.4 | 42.2; 35.0 | 36.5; 29.1 | 200, 106; 287, 149 |
| With lean moves, which have no epoch or labels | 45.8 | 82.6 | 57.4 | 51.2 | 90, 84 |
| Packed | 37.8 | 80.8 | 59.8 | 45.9 | 51, 46 |
| **Packed, with lean moves** | **36.0** | 72.3 | 44.8 | 39.7 | 54, 45 |
| That with LZ4 | 30.2 | 21.9 | 34.2 | 31.2 | 132, 58 |
| In columns for each frame, with lean moves | 35.1 | 46.2 | 42.2 | 40.0 | 123, 127 |
| An id in a checkpoint today | 112.0 | 140.0 | 112.0 | 139.0 | 63, 29 |
| With LZ4; with zstd | 61.6; 43.4 | 41.6; 32.0 | 64.3; 46.5 | 85.0; 56.3 | 187, 63; 270, 116 |
| **In columns** | **41.2** | 23.7 | 44.2 | 77.7 | 42, 22 |

I had taken moved members for the bulk of results. In fact each report of `rush` makes 0.93 changes, in which 0.67 members enter, 0.53 leave and only 0.19 move.
So ids are the largest part, and results shrink by just a quarter. Columns would make the gateway encode each member again for its stream.
LZ4 on whole frames needs no change of layout, and stays in reserve: it would pay for the long ids and tags of `pulse`.

## The budget for `rush` on five nodes

Bold figures are measured, and all others calculated from them. A gateway keeps three fifths of the shards itself, so 2.4 copies cross the wire.
It is assumed that two fifths of the feeds and four fifths of the results do.

| Bytes for a report | Times | 0.5.0 | Format 5 | Of those, between zones |
|---|---|---|---|---|
| Client to gateway | 1 | **86.1** | **37.1** | |
| Gateway to copies | 2.4 | **72.1**, so 173 | **11.2**, so 27 | 22 |
| Feeds to twins | 0.8 | **45.1**, so 36 | **13.9**, so 11 | 0 |
| Host to gateway | 0.8 | **66** and 21 of heads, so 70 | **50** and 11, so 49 | 39 |
| Gateway to client | 1 | **66** and 7 | **50** and 4 | |
| The remainder: queries, cuts, TCP | | 35 | 35 | At most 28 |
| The wire, for targets of 240 and 100 | | **473** | 213 | 89 |
| Disks: three logs, and a third more for checkpoints, for a target of 110 | | **265** | 45 | |

Without handles the wire would have 277 and the disks 152, so both targets need them. Each 1% of rows without a handle adds 0.6 bytes to the wire.
With the client of 0.5.0 the wire has 283, but the three hops between nodes still fall from 279 to 89. Phones would take about 270.

| MB on one node | Today | Planned | How |
|---|---|---|---|
| Tables, with 2.4 million ids | **261**, and 38 for the tags' versions | 271 | 113 bytes an id ([362](362-tables-fences-and-events.md)) |
| The gateway's hints | 0 | 69 | 17 bytes for each of 4 million ids. It is 14 MB if clients send each shard to one gateway. |
| The feeds' history | **55** | 55 | |
| Regions | **250** | 250 | |
| Spare frames, and all else that lives | **160** | 145 | Smaller messages |
| Young generation, slack, outside the heap | **522** | 522 | |
| Five nodes, in GB, for a target of 5 | 6.4, but **7.9** with the warm-up's garbage | 6.6 | |

Today's figures are from [243](243-the-compiler-and-the-heap.md). **The layout does not reach 5 GB.** That takes 310 MB less on each node, and no garbage left from the warm-up.
These guesses would just do it, and none changes a format: half the young generation (96), routing by shard (55), smaller buffers outside the heap (50),
less slack (40), leaner regions (40), and a shorter history once late hosts get only the newest state (30).

**Nor does the layout reach twice the floor's cores.** The times above add up to about 400 ns less for a report, or 0.8 cores, and about 5 must go.
Feeds get slightly dearer to encode. The rest must come from wake-ups, copies, the index and the client's tables.
