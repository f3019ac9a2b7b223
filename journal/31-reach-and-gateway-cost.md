# How far a nearest query reaches, and where a gateway's time goes

## The reach

A nearest query's plan covers a circle. Too small a circle costs a second round, or a stale moment when the k-th
neighbour drifts out. Too large a one adds parts. The reach is the k-th distance times 1 + m / sqrt(k), plus 20 m, and a
wider plan is begun when the distance passes the reach divided by 1 + t / sqrt(k).

The margins were compared in a throwaway variant of the gateway's simulated test: 200,000 objects spread evenly over 16
regions, 100,000 reports a second, 12,000 queries for the 5 nearest of the 30% that are free, and 1,800 of them replaced
each second. These are counts over 15 simulated seconds, for one seed.

| m | t | Queries with several parts | Installs for each watch | Changes from regions a second | Stale share |
|---|---|---|---|---|---|
| 1 | 0 | 10.3% | 1.12 | 38,311 | 0.0002% |
| 2 | 0.5 | 12.8% | 1.15 | 39,357 | under 0.0001% |
| 3.4 | 1 | 16.1% | 1.19 | 41,078 | under 0.0001% |
| 8 | 2 | 26.7% | 1.31 | 46,193 | under 0.0001% |

The first guess, 3.4 and 1 (commit 641ba5e), came from the spread of the fifth distance among random points, and was
more careful than it need be. The only part of a query searches its whole region, so most queries never depend on the
margin. 2 and 0.5 were kept: a city is less even than this test, and the smallest margin was the only one to go stale.

## The time

On five real nodes the gateways used 1.13 cores while they sent only 41,000 results a second. A profile of one showed
that its own work was the smaller part: waiting on epoll, sending and waking other threads took about a quarter, and
encoding and sending one-shot answers an eighth. Since commit 6c147fd, a request that has to wait for a cut does not
wake the gateway, and a drop travels with the next install.

In the simulation the time went to cache misses: a change leads from a table to its part, its plan and, for several
parts, the merged members. `Prefetcher` walks 64 changes level by level first, so that the misses overlap. Both builds
ran at once on a busy machine, once each, and the times include the watches and the timing itself.

| Gateway time for each change | Without | With |
|---|---|---|
| Plain queries, 13% with several parts | 1,462 ns | 1,283 ns |
| Looking 10 to 60 s ahead, 94% with several parts | 3,634 ns | 2,853 ns |

Those runs used the serial collector, which hid a mistake. Under G1, which nodes use, the same prefetcher made things
worse. The likely cause is that it stored references in a long-lived array, and G1 puts a memory fence after such a
store. With no such stores in the prefetcher, the list of touched plans, the held pieces and the netting, plain queries
took 772 ns a change under G1, against 997 ns with no prefetcher and 1,161 ns with the first one, which commit 66d4e47
holds (one run each, at once).

Most changes now [avoid these objects altogether](34-shortcuts.md).
