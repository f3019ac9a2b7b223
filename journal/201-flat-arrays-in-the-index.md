# Flat arrays in the index

## The problem

The index was the largest stage: 3.8 cores at the full `rush`, against a floor of 1.08. The aim was 1.5. Its profile was flat, with no method over 7%.
A query was an object, an array and several references. Each leaf had two arrays, which were replaced as queries moved.

The old benchmark had a city of its own, so it was replaced by `benchmarks/index`, which plays the bench's. For each update of `rush` it counted:

| Work | Count |
|---|---|
| Grids; leaves visited; steps down | 1.3; 1.7; 4.1 |
| Covers of areas; hits; hits that change a result; turns | 6.0; 2.1; 0.7; 0.5 |
| Covers of nearest queries; hits; turns | 4.7; 0.9; 0.8 |
| Searches; records that they read | 0.021; 1.8 |
| Changes; members encoded | 0.9; 1.4 |

That is about 30 cold cache lines, by calculation, against 18 in the floor. The floor needs no table by key, no history and no list of busy objects.

## What was tried

The machine was busy, and one build's figure varied by half between runs. So builds took turns, round by round, in one JVM. Each row is one such run, in ns for each update with both twins. Under 3% is noise.

| Change | Before | After | Kept |
|---|---|---|---|
| Rows, covers of 16 bytes, candidates of 8, lists in shared arrays, a log that is filled as reports are applied (14b11ea) | 1,282 | 1,026 | Yes |
| Covers and rows in one array, which is then aligned; tickets fetched in order (5a714dd) | 1,026 | 1,018 | Yes |
| The old leaf is looked for only if the object has left it; a shorter test for convex rings (17fcdfd) | 1,180 | 1,142 | Yes |
| Moving and still objects at the two ends of a leaf's block (4ce3704) | 1,173 | 1,169 | Yes |
| Equal queries are found in a small table of recent ones; tiles fetched in order; hits sifted by the batch (2480806), queries' part only | 1,038 | 1,014 | Yes |
| A search's first batch has 2 × wanted + 16 objects, not + 48 (abb4f6a) | 1,296 | 1,278 | Yes |
| Ids copied eight bytes at a time, since the library's copy reads on into cold lines (c7203ef) | 1,339 | 1,312 | Yes |
| Loops in place of the library's copy for candidates and leaves | 1,339 | 1,345 | No |
| Walks start at the smallest cell around their window | 1,074 | 1,080 | No |
| The table by key reads four words without a branch, not two; the twins' part only | 163 | 183 | No |
| Batches of 1,024, not 256 | 1,296 | 1,318 | No |
| Leaves of 30, or of 78, not 48 (separate JVMs) | 1,017 | 1,060, 1,017 | No |
| The changes of merged snapshots sorted by place, in rounds of 50, 100 and 500 ms | 921, 823, 733 | 941, 810, 736 | No |

The nodes' tight limits on inlining cost the index about 5%, in separate JVMs.

A nearest query that moves now keeps its candidates if its guard, less the move, still holds k. In `rush` that spares 28% of the moves a search, since a rider moves about as far as a busy place's guard reaches. In `fleets` it spares most.

## Wrong guesses

- Flat rows and covers were expected to nearly halve the time, and took a fifth. The old code already overlapped its misses.
- With sorted changes in long rounds most misses are gone, yet the time fell only by what fewer turns explain. So about half is instructions, spread over twenty passes.

## Not built

Each was calculated from the profile at 2 to 3%.

| Idea | Why so little |
|---|---|
| Places in the leaves' lists | It spares searches 1.8 records an update, but a report that stays in its leaf must then find its entry. |
| Searches in batches | Only a sixth of a search waits for a lone miss. |
| Two places judged in one long | It needs 22 operations an edge, against 30. |
| No lists in a grid that nobody searches | Any real fleet starts an area now and then, and each start would rebuild them. |
| A twin that only logs its rows, and applies them late | It needs three reports of each object to gain, which triples its memory. |

## Where it stands

**The aim is missed.** The index takes a quarter less on `rush`, and [202](202-polygons-of-any-shape.md) has the other loads. Its garbage at the full `rush` is about 6 MB/s, from queries that start and leaves that divide.

| ns for each update | Before | After | Floor |
|---|---|---|---|
| One thread, builds paused, at 14b11ea | 1,092 | 798 | 540 |
| In turn in one JVM on a busy machine, at 8c963b8 | 1,610 | 1,228 | |
| Five nodes at the full load, at about 5477d4e | 1,900 | 1,457 (2.9 cores) | |

The last row's figures are single profiles that did not run in turn. On the cluster every part of the profile is about 1.8 times as dear as on one thread, so no one structure is to blame. The floor is measured on one thread too.

| Part | Share | ns of 800 | Floor |
|---|---|---|---|
| Keeping objects in both twins | 13% | 105 | 37 |
| Finding leaves, moving objects between them, and scanning covers | 30% | 240 | 388 with the next two |
| Judging areas, and their turns | 10% | 80 | |
| Turns of nearest queries | 13% | 105 | |
| Searching, listing, and reshaping cells | 19% | 150 | 135 with the next |
| Encoding | 12% | 95 | |
| Other | 3% | 25 | |

So matching is near its floor. The rest of the gap is the table by key, the history, protobuf in place of a copied record, and searches that are exact on the globe.
