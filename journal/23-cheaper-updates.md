# A second round on the cost of an update

## The problem

At the full load the region hosts took 5.8 of 15.4 cores, and no method had over 6% of that. The aim was 3.5 cores. On the test
machine a dependent read from a 1 GB array took 270 ns, and an independent one 13 ns, with 4 to 7 ns for each further line beside it.
So the plan was to touch fewer places, and to leave no read that waits alone.

For each update, `IndexBenchmark rush 0.25` does this much (counted at commit a8bda56):

| Work | Count |
|---|---|
| Looks in a table of query cells; lists that were not empty; covers tested | 3.1; 2.2; 17 |
| Changes judged by an area; by a nearest query | 1.3; 0.8 |
| Turns of queries | 1.7 |
| Members that enter; leave; move | 0.6; 0.4; 0.2 |
| Objects that change cell, grid or labels | 0.2 |
| Searches; records that they read | 0.03; 2.5 |

## What was tried

Each row compares builds that took turns in one JVM, in µs for each update, once. Rows ran under different loads. Under 3% is noise.

| Change | Before | After | Kept |
|---|---|---|---|
| Query cells of one size in a table, for each size in use, in place of trees (commit 4d81773) | 1.97 | 1.87 | Yes |
| That, with plain grids, objects refiled in batches, and results encoded after one fetch (commit a8bda56) | 1.86 | 1.39 | Yes |
| Batches of 256, not 64 and 128, and twice the buckets | 1.73 | 1.66 | Yes |
| `ahead`: cells of at least 360 m, and larger ones serve more slices (commit 42c56fb), two seeds | 2.69, 2.46 | 2.61, 2.30 | Yes |
| Lists cut into runs of four covers, so that no loop's end is mispredicted | 1.39 | 1.42 | No |
| Small polygons in one flat array, to dismiss a move before its query is fetched, two seeds | 1.53, 1.77 | 1.60, 1.78 | No |
| Cells of half the size for areas | 1.68 | 1.70 | No |
| Blocks of 30 objects, not 62 | 1.31 | 1.31 | No |
| One spare candidate fewer | 1.48 | 1.46 | No |
| A query listed anew when its cover is 15% too wide, not 40% | 1.32 | 1.36 | No |

A plain grid keeps no places, so a report that stays in its cell does not touch it, and a search reads records instead. With 36
updates for each search that pays: applying reports fell from 0.45 to 0.25 µs, and searches did not get dearer.

A host also settles each region right after its rows, not after those of all its regions (commit 2343d39). That was not measured alone.

## Wrong guesses

- Removing the walks down the query trees was expected to halve the matching, and saved 5% in all. A list's cost is its covers.
- Stores whose address depends on a test were suspected of stalling the scan. Alone, such a loop took 2.9 ns a cover, against 2.5.
- The nodes' lower inlining limits cost the index under 2%.

## The choice, and where it stands

In three later pairs `rush` went from 2.14, 1.90 and 1.98 µs to 1.57, 1.44 and 1.44. On five nodes at the full load the hosts
took 4.5 cores in one run, so **the aim is missed**. A fifth of that is outside the index: frames, sockets and waking up. On `ahead`
they took 7.9 cores before commit 42c56fb. Ten threads were then 79% busy, and p99 freshness was 170 ms.

A safe distance that lets an object skip the query lists was again not built. By calculation, edges of areas lie about 10 m apart in the
hotspots, where most covers are tested, and a still object's noise is 3 m. Elsewhere the lists are short already.

What to try next: all of a query's state in one flat array, since fetching it is 5 to 9% of the time; and letting an object remember
the look-ahead queries that hold it, in place of following its old track.

## Long steps

Steps of 9 to 10 ms in `stadium` and `awkward` were measured on a busy machine. On a quiet one the same benchmark has 1 to 4 ms, so the
index was left as it is. Query cells smaller than 45 m did not help the crowd: `stadium 0.05` took 2.3 µs an update, and 2.4, 2.5 and
2.8 with cells of a half, a quarter and an eighth of that.
