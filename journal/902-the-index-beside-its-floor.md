# The index beside its floor

The aim was to halve the index's cores on `rush`, and to start a query in 8 µs. **Neither was reached.** This entry has the prices that stand in the way.

## The gap is smaller than it looked

On one busy 32-core EPYC VM, minutes apart, the floor's regions took 760 to 850 ns an update in rounds of 20 and 10 ms. The index took 1,230 to 1,600 in rounds of 12 to 16 ms, so it is within about twice its floor.
In a real cluster it took 2,010 in rounds of 8 ms. Arithmetic and memory were slower there alike, which points to cores that share a processor, and not to the code.

## What an update does

These are counts for each update of `rush`, and the time on three real nodes at a scale of 0.45.

| Step | Count | ns |
|---|---|---|
| Read the row and store it, in both twins | 2 | 350 |
| Find its leaves, and refile it | 1.7 visits, 4.2 steps down | 230 |
| Compare it with covers | 11 covers | 280 |
| Judge polygons | 2.1 hits, of which 0.74 change a result | 160 |
| Turns of queries, without searches | 0.8 of nearest queries, and those of areas | 300 |
| Searches and first results | 0.023 searches, of 64 objects each | 280 |
| Start, end and list queries | 0.02 | 160 |
| Encode | 0.92 results with 1.44 members | 280 |

I had hoped that most reports are seen by no query. But the average report changes nearly one result, and 87% of its visits to the grid of all objects meet some area. So little work is in vain, and no step has over a sixth of the time.
A start costs about 20 µs there, counting the host's part: 8 for the search, 4 to encode, 4 to list and sweep, and 5 for orders. Parsing the query is 0.4% of a host.

## What was tried

Builds shared one core, as in [900](900-what-hard-loads-make-a-host-do.md). None was committed, since each only changed constants or a few lines.

| Change | `rush` | Other loads |
|---|---|---|
| Leaves of 24 objects, in all grids but the widest | 3% dearer | From 5% cheaper to 6% dearer |
| Leaves of 14 | 6% dearer | From 5% cheaper to 16% dearer |
| Larger pages of records and ids, one look-up for a record, and fetching queries before they are listed | No change | 2% cheaper at best |
| Those, and nearly three times the tiles | No change | No further change |
| Fewer spare candidates | 3% dearer | No change |
| Sweeping dead covers over twice as often | 1% cheaper | From 1.5% cheaper to 1% dearer |
| Regions of 350,000 objects, not 140,000 | No change | |
| Rounds of 16 ms, not 8 | 8% cheaper | |
| No huge pages | 11% dearer | |

The one gain was outside the index: [fewer helpers](901-how-many-helpers.md).

## What is left

These are calculated from the profile, and none was built.

| Idea | Share of a host |
|---|---|
| Apply a feed's columns without a copy | 2% |
| Let a spare apply 100 ms of rows at a time | 2% |
| Keep places in the leaves' lists, for searches | 2% |
| A bitmap of covers in each leaf | 4% with look-ahead |
| Tiles that follow several towns, where an update takes 11 to 27 steps down | 3% on those maps |

Memory is alike. A twin takes about 140 bytes for an object: 56 for its record, 37 for its id, 22 for its key and 24 for its history. That is 1.1 GB of the cluster's 9, and a narrower table of keys would save only 90 MB.
