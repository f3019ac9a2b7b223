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
