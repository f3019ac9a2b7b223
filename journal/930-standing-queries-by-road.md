# Standing queries by road

A part by road already had all the upkeep of a standing query ([860](860-ranking-by-road.md)). What was missing was the way out to subscribers, the change of maps, and a cost that the full load can bear. The last is not reached.

## The way out

| Question | Options | Chosen |
|---|---|---|
| Who turns spans into costs? | Each client; the gateway, in a new field of the packed report; the gateway, in the labels | The labels. No reader changes its layout, and only the order needed a line. The price is that no move by road is lean. |
| How does a result name its map? | In each member; in a receipt; in the reset | The reset, as a *heading*. An empty result has no member, and a receipt is not ordered with merged results. |
| How do plans get a new map? | Through `Migration`; by their own sweep | A sweep over the streams that have such queries, a hundredth every 100 ms. It asks the name anew each time, so it also finds a watch that was checked just before the change, and one whose map is deleted. |
| Does the old plan run until the new one has a result? | Yes; no | No. The gap is that of any placing, which stays fresh. Two plans would double the trees. |

A guard that stays where it was when its rider moves would be wrong by road, since a step can change every way. All parts start again.

## Spans as tight as their trees

A span was the cost times the map's top speed, which reaches two to three times as far as the tree does. 860 proposed that a part should return its ring's radius besides. Instead the radius *is* now the span: rings depend only on the map and the rider, so all regions find the same.
The cost rides in the double's lowest 25 bits. Neither the gateway's certificates nor the messages between nodes changed.

## Where the time goes

`benchmarks/index --scenario roads --scale 0.1`, in cores. The machine was shared and its load varied by half, so only runs side by side compare, and each pair ran once.

| Change | Before | After |
|---|---|---|
| Spans bounded by each ring's speed, leaves ranked one by one, a great-circle test before the tree, and prefetching of trees | 1.20 | 1.10 |
| A small tree grows in its thread's memory, and is kept as one array | 1.34 | 1.00 |

`rush` took 0.26 there, in a run next to 0.84 for `roads`. I expected most from the tighter spans, and they gave least. The time was in misses of the cache: query, ruler, tree and three arrays for each hit.

Counts at a twentieth of the load show what is left:

| Each second | `rush` | `roads` | `roads_scarce` |
|---|---|---|---|
| Turns of nearest queries | 74,000 | 235,000 | 336,000 |
| Of the objects measured: within the guard | | 30% | 42% |
| On an edge of the tree, but too dear | | 22% | 5% |
| On no such edge | | 48% | 53% |
| Objects read, and snapped, by a search | | 125, 53 | 86, 33 |
| Arcs of a tree | | 29 | 840 |

**What stands in the way** is that a query is listed under a disc. A rider on a quiet street beside a full one, or near a fast road, has hundreds of objects in the disc that are on no way to it.
The study's lists on edges would remove those hits and reads, at the price of snapping every report, and of a second kind of listing in the matcher. That was not built. A filter of 128 bits for each ticket would drop about half of the turns, by the counts above, and was not built either.

With a hundredth as many free cars, two thirds of the time go on growing trees, at about 200 ns an arc, for riders who move every 7 s. No tuning closes that gap. It needs ways that do not start from nothing, such as hub labels.

## A shortage

Arcs settled for one query with k = 5, in the simulation: 12 boxes on three nodes, in a town of 10 km, with a query every 10 ms.

| Matches | One tree needs | Before | No part without a reach, small steps | Guesses that rise slowly, half the margin | Trees shared in a node |
|---|---|---|---|---|---|
| 1,846 | 94 | 2,692 | 3,289 | 407 | 401 |
| 134 | 1,434 | 17,261 | 14,841 | 9,753 | 7,387 |
| 20 | 10,277 | 91,624 | 89,628 | 80,554 | 47,195 |

I blamed the parts that search without limit. They mattered only for 300 queries at once, where the second column's 20,078 and 106,742 fell to 10,067 and 71,674.
The larger fault was the guess: one rider whom nobody can reach left the query's limit as the guess for all riders within 12 km.
A shared tree never changes, and whoever needs more grows a copy, so regions take no lock. Each node still grows its own.

On real processes: three nodes of one core each, with Porto Alegre, one run each on a busy machine.

| One-shot queries by road | cd2be75e | Now |
|---|---|---|
| 134 matches, 1,000 a second: answered of 10,000 | 1,205 | 7,617 |
| 20 matches, 1,500 a second: answered of 30,000 | 979 | 2,741 |
| A batch of 10,000, with plenty | Timed out at 5 s | 3.6 s |
| A batch of 1,000, with 134 matches | Timed out | 2.2 s |
| A batch of 300, with 20 matches | Timed out | 2.6 s |
| Standing queries stale beside 1,500 a second in a shortage | 2.4% | 1% |

So K68 is smaller, and K74 is not mended: its 70 to 85% did not come back with either build, but 6,000 a second with plenty left standing queries stale for 8% of the time, and none by great circle. The searches take the whole core.

## The full load

The target was the waits on 2.5 cores more than `rush`. **It is missed.** These are `bench`'s runs, all with the profiler on. `rush` took 3.7 cores in the index.

| Build | Median wait | Stale | Cores in the index |
|---|---|---|---|
| The first | 1,395 ms | 99% | 14.0 |
| Later | 528 ms | 74% | 13.0 |
| The last | 666 ms | 91% | 12.4 |

An overloaded index takes all the cores that it can get, so the last column understates both the cost and the gains. The top frames are now those that snap an object and read the map of 65 MB (`letsStop`, `RoadMap.cell`, `Snapper.measure`), which I take for cache misses.
Not tried: a larger cache of snaps, lists on edges, and the filter for each ticket.

At a fifth of the load, `roads` stayed fresh on 7.4 cores against 4.6 for `rush`, with no wrong answer, and `roads_scarce` was stale for 62% of the time.
