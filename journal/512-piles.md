# Nearest queries beside a pile

## How it was found

A crowd shrinks with `--scale`, so small runs hide its cost. I ran the index alone on 40 new seeds of `mixed`, 9401 to 9440, with a fiftieth of the city but the crowd and its riders at their full size.
Most crowds took under 0.7 cores, at 1 to 4 µs for a change of a result. Three seeds took 1.3 cores to over 3, in one region. All three had objects on one coordinate.

Those objects are equally far from a query, so no cover can rule one out. Each new tag in the pile, and each report of an object that any query held, hit every query there. Each hit then worked out several exact distances, to end in a comparison of ids.

| Option | Verdict |
|---|---|
| A pile ignores changes beyond the deepest rank that any query needs | Not built. One query for 100 would spoil it for thousands that want one, and a filter makes ranks useless. |
| Each query remembers a band of ids | Not built. The bands must be drawn anew as the pile grows. |
| **Sort a settle's changes by id, and give each query those up to its last candidate** | `PileSieve`. It keeps nothing between settles, and reads each query's row once. |

Two small changes came with it, and were not timed singly. Objects on one spot are compared without their distances, and an object that has not changed is not offered to a query again.

| Cores, both builds at once on one core | Before | After |
|---|---|---|
| 9426: 19,000 riders who want one car | 3.39 | 0.35 |
| 9401: depots, with reports in step | 1.27 | 0.44 |
| 9420: 4,800 riders who want 44 to 88 | 1.95 | 1.53 |

Most of what is left of 9420 is its results, which change 400,000 times a second. `rush` did not change.

The first version lost a member that moved from nearby to deep in the pile, since its old leaf leaves the hit to the new one. I found that by reading. The random tests had not, so it has a test of its own.
