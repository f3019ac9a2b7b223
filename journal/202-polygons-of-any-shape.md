# Polygons of any shape, and other hard loads

## The problem

Half of 16 fresh seeds of `mixed` cost the index over twice what `rush` does. In most, a third to a half of that was tests on polygons.
One with more than 16 corners or with a hole was a tree behind four references, so a test waited for about ten misses in turn. And a thin one, or one with a hole, has no inscribed circle: seed 19 had 25 hits an update, of which 2.5 changed a result.

## Options

| Option | Verdict |
|---|---|
| Edges in bands of latitude | A ray crosses every band twice, and a jagged outline puts hundreds of edges in each. Not built. |
| A fine raster alone | Hits lie near edges, since most are crossings. It takes 1 kB an area to halve the tests. Not built. |
| A raster for each leaf and area | 64 tests for each cover would make a takeover last seconds. Not built. |
| Edges in sectors around the middle, after stretching the polygon round | Three reads, which a batch overlaps. Built. |

Sectors work on corners rounded to 15 bits, and leave a place within three units of an edge to the tree. So they are exact.

## Trials

Each is one run, in ns for each update, at scale 0.07 to 0.15 on a busy machine. The first row ran side by side, and the others in turn in one JVM.

| Change | Seed: before, after |
|---|---|
| Sectors, and circles judged from their rows (3c8e225) | 2: 1,808, 1,234. 6: 2,072, 1,520. 4: no gain. |
| A raster of 32 by 32 before the sectors (6c749e3) | 11: 4,740, 3,410. 19: 2,067, 1,739. 21: 1,846, 1,469. |
| Leaves that a thin polygon misses get no cover; hits are sifted by the batch (2480806) | 11: 3,126, 2,866. 19: 1,704, 1,538. |
| A strip in a thin polygon's cover (f9158b3) | 11: 2,675, 2,571. 19: 1,531, 1,327. |
| One spare candidate fewer (5a07bc6) | 11: 2,571, 2,395. 18: 1,695, 1,627. `rush`: no change. |
| A query that has run short searches for more spares, and may keep more (3e9adba) | The crowd of `gates`: 6,358, 4,940. `shortage`: 1,958, 1,885. `rush`: no change. |
| A result's steps are netted in a table, not sorted (2e6457a) | The crowd of `gates`: 3,888, 3,768. 20: 2,411, 2,344. |
| A grid's filling is priced by its rarest tag | `fleets`: no change. The new grids cost what the hits in vain did. |
| Up to 1,024 tiles for a small grid | `fleets`: 2,017, 2,058. Not kept. |
| Leaves of 32 objects | 3 to 4% less on two seeds, and 4% more on `rush`. Not kept. |

Three more came from profiles, and were not timed alone.

- Where a crowd's tags flicker, dividing and joining leaves took a sixth of the time, to list each query afresh. A nearest query's cover is now handed on as it is (5af2c1d).
- In `fleets`, looking into one mismatch in 8 took 9%. It is now one in 64.
- Buffers shrank after each burst, and grew at the next: 50 to 140 MB/s of garbage at a sixth of the load. They now wait.

## Being late

`rush` costs 1,121 ns an update in rounds of 10 ms, 921 in 50, 823 in 100 and 733 in 500. Those ran side by side. Searches for queries that start do not merge, and are a quarter of the last figure.
A pile that changes its tags, or a tag that turns common, costs each nearest query one search at most in a settle. An object whose new labels lead to the same grids, as when a mark expires, stays in its leaves.

## Each load's roofline

The floor's 540 ns for `rush` divide roughly into 37 for the objects, 150 for each grid that a report must visit, 175 for each member that changes, and 2,900 for each part that starts.
The third column applies those prices to each load's counts. The measured figures are of builds in turn on a busy machine, at scale 0.12 and commit 8c963b8, where all times are about 1.5 times those of a quiet one.

| Load | Grids, members, starts for each update | Floor, ns | Before | After | The largest gap |
|---|---|---|---|---|---|
| `rush` | 1.3, 1.4, 0.021 | 540 | 1,610 | 1,228 | See [201](201-flat-arrays-in-the-index.md) |
| `pulse` | 1.3, 1.4, 0.021 | 540 | 1,608 | 1,232 | The same |
| `awkward` | 1.3, 1.7, 0.021 | 590 | 1,781 | 1,352 | Finding a candidate among a hundred |
| `depots` | 1.3, 2.0, 0.009 | 600 | 1,361 | 1,122 | Piles |
| `shortage` | 1.3, 1.7, 0.025 | 610 | 2,165 | 1,749 | Searches while the free cars vanish |
| `fleets` | 2.0, 0.8, 0.031 | 570 | 1,974 | 1,525 | Deep, cold grids over many towns, and hits that fail a filter |
| `gates` | 1.3, 3.8, 0.026 at scale 0.25 | 970 | 3,617 | 3,161 | Searches with a large k. The crowd does not shrink with the scale. |
| `ahead` | 1.3, 1.4, 0.041 | 590 | 2,855 | 2,544 | A free car is in about six grids, and a search reads 270 records |
| `mixed` 31, 32, 33, 34 | | | 1,921, 1,265, 1,412, 1,252 | 1,279, 1,050, 1,222, 1,170 | |

The members of `awkward`, `depots`, `shortage` and `gates` are estimated from their bytes. `fleets` grows dearer with the scale, as far queries get more parts: it took 2,926 ns at the full load.
Seed 11 lies on the 180th meridian, where a disc that crossed it was covered by a whole band of latitude. Covers now count longitude in units that fill an int, so differences wrap by themselves: 2,302 to 2,044 ns, and no change on `rush`.
Before that, at scale 0.12 on eight busy cores, 6% of its query-seconds were stale.
