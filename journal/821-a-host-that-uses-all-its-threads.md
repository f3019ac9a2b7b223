# A host that uses all its threads

## The problem

A slowed host was 100% busy and over a second late, while it kept 2.1 of its four threads working. Profiles of three real nodes showed two causes.

**Its own thread had work that grows with the load.** In `mixed` 53525 at a fifth of the load, about 42% of that thread's samples were outside any shift, which is 22% of all the host's work. That alone allows no more than 4.5 threads.

| On the host's own thread | Share of it |
|---|---|
| Merging and writing late frames | 18% |
| Passing on the helpers' results, one by one | 9% |
| Parsing and starting queries | 8% |
| Taking orders, and ending queries | 5% |

**It has few regions with queries.** A host of five threads had three or four, and a crowd or a failover is in one.

## Options

| Option | Verdict |
|---|---|
| A host for each thread | Lost in [223](223-one-host-for-a-node.md): three times the messages, and no help in a burst. |
| Regions run ahead of the barrier | Not built. A frame needs all regions at its snapshot, so the longest region sets the pace either way. It would overlap only the host's own work, which can be removed instead. A late host already lengthens its shifts by merging snapshots. Feeds, parts and sessions would all have to be shared between threads. |
| Groups of queries with grids of their own | Lost in [513](513-storms-again.md). Each group matches every change again. |
| **Keep the barrier, empty the host's thread, and share one region's queries** | Built. |

## What was built

- **Results** are packed for their session on the thread that finds them (`Results`). The host copies blocks.
- **Starts, moves and ends** are orders that the region's thread carries out before it settles (`RunningPart`). The host reads only `k` and the map's name.
- **Late frames** are merged and written for several sessions at once (`LateFrames`).
- **Searches and starts get a third of the last snapshot's time.** They had 3 ms and 1,000 starts a turn, however long the turn. At first they got that share in any case. But lateness brings rescues, so a late host never lacks starts, and they could double its turns. The share now comes only out of spare time (`SearchShare`). That loop was reasoned, after `mixed` 53525 had collapsed at the full load, and not isolated in a run.
- **One region's turns and first results** go to the threads that have no region left (`Desks`). Grids and matching stay single, so nothing is done twice.

513 gave up partly because code that seemed only to read wrote to shared caches. Here a desk reaches shared things only through `Errands`, which defers them. `RealHelpers` runs the tests against a full scan on real threads, and hashes all shared state before and after, so such a write fails without needing a race. Reading found two: a scratch array in `SlotLists`, and the head of a `Pile`.

## Figures

The machine was oversubscribed twice over, and real clusters on it said nothing. These are from `benchmarks/index --scale 0.3`, one run each, side by side. Times are the CPU time of the region's own thread.

| | Before | One thread | Four threads |
|---|---|---|---|
| `gates`: cores of the dearest region in its worst tenth of a second | | 1.84 | 1.06 |
| `shortage`: the same | 3.84 | 2.41, 2.85 | 2.91, 3.12 |
| Taking over after `shortage`, µs a part | 15.6 | 17.5 | 12.0, and 6.1 on the others |
| Taking over after `rush` | 20.1 | 21.6 | 18.7, and 7.4 |
| `rush`, ns an update | 1,810 | 1,624 | 1,664, with no helper |

Runs of one build differ by a fifth, so only the gain in `gates` is beyond doubt.

On three real nodes that were short of CPU, with `mixed` 53525 at 0.2, the work outside shifts fell from about 42% of the host's thread to 15%. With this host and several actors for a gateway's queries, one run was fresh from its 13th second on. One run of the build before both stayed over 60% stale.

## What failed

- **More starts in a turn for more threads, and a pressed host's spares in the shift of the others.** Both lengthen a late host's turn, in which it is silent. Starts cannot be put off, and all may fall on one region's thread. Both were removed after gateways had left live hosts 21 to 142 times in runs of `mixed` 53525 at the full load. That they caused it was reasoned, and not isolated in a run.
- **Dropping the buffers of results beyond 1 MB after each shift.** A late host made them anew in every round, which was a tenth of the nodes' garbage. They now go only once they are not needed.

- **Letting late frames wait unmerged for 400 ms,** since merging so short a backlog saves few bytes. It was tried in the session's queue, and then with frames that could still be merged later (fd5d6a5d). Both made `SlowWayTest` move parts on a narrow link, also with 100 ms. `SlowWayBenchmark` recovered no sooner: 2,250 and 2,350 ms against 2,300. So frames are merged at once, as before.
- **Sorting a burst of starts by place,** for the cache, was tried outside the repository. It took 20.0 µs against 21.6 on one thread, and 15.6 against 18.7 on four, in one run each. That is within the noise, and the oldest start would no longer go first.
- I expected hits to foretell a storm's work. Its searches come from few hits, so the last settle's searches count too.

## What is left

- **A start is not cheaper.** In a steady `rush` it takes about 9 µs with its listing. In a takeover it takes 16: filling the grids 4, the search 3.7, areas that catch up 3.5, listing 1.5, making the query 1.2 and encoding 1. Only the searches, the areas and encoding are shared.
- **`shortage` has single settles of 70 to 150 ms** that no helper shortens. Samples in them are mostly in `CoverLists.move` and `Slab.take`: the discs of thousands of queries grow at once, and the one array of all covers is copied to grow.
- Matching, a third to a half of a region's time, is on one thread.
