# Where the index spends its time

## The problem

The budget was 1.5 µs for each update, or 3 cores. The first exact build (commit ba4b6c3) took 2.5 to 3.5 µs in
`IndexBenchmark rush`, on a busy machine. Its profile was flat, and mostly cache misses.

## What was tried

Each row compares two builds that ran at the same time, in µs for each update. Rows ran under different loads.

| Change | Before | After | Kept |
|---|---|---|---|
| Fetch query lists and cells in batches, scan them without branches, keep a small polygon as one array (commit a1ed48f) | 3.34, 3.55 | 2.65, 3.01 | Yes |
| Fewer spare candidates, and somewhat larger query cells (commit f3e9075) | 2.56 | 2.37 | Yes |
| Transparent huge pages | 3.50 | 2.96 | A JVM flag |

The same pair of builds could differ by 4% in one run and not at all in the next, so smaller gains cannot be told from noise.
These were all within it: larger batches, smaller query cells, giving queries their turns in handle order, and fetching ids or
records early. Two early fetches stayed: that of ids, and that of the changed records before matching, because a profile of
five real machines had 5% of the region threads' time on that one read. Its gain there has not been measured.

## A rider on another continent

A query is listed under an ellipse around its guard circle. For a circle thousands of kilometres wide that ellipse held the
whole fleet, so each report paid for an exact distance to each such query. With one rider in a thousand abroad
(`IndexBenchmark abroad 0.1`) an update cost 3.68 µs, against 2.56 in `rush`. Such queries are now kept in a plain list and
tested by the chord between unit vectors: 2.43, against 2.37. The same list serves the poles and the 180th meridian.

## Three slow cases

Each has a scenario in `IndexBenchmark`. These are µs for each update, one run each, before and with commit 26e6061. The
changes reported were equal in number. `rush` took about 2.

| Scenario | The cause | The remedy | Before | After |
|---|---|---|---|---|
| `picky 0.1`: 1% of the riders want two common tags that 0.01% of the fleet has together | A search read the whole region, and every free car then hit the query. | Count the matches by label set, and list the query under its whole filter. | 6.0 | 2.5 |
| `roads 0.1`: 100 corridors of 5 km by 40 m | Every change within 2.5 km was a hit. | Up to 32 small covers. | 3.1 | 2.4 |
| `combs 0.02`: ten combs of 2,500 teeth | Every band of latitude held all 5,000 edges. | Bands of longitude. | 92.6 | 3.4 |

## Shorter walks

A city lies about 14 levels below the root of the query cells. Commit 224a6e4 remembers, for each tile of about 3 km, the
first cell on the way down that lists anything. Side by side, `ahead` fell from 4.22 to 3.80 µs. On `rush` the gain cannot
be told from noise: 2.04 to 1.95 in that run, and 1.95 to 1.66, 1.69 to 1.91 and 2.11 to 1.58 in three later pairs.

## Where it stands

The budget is missed: 2.1 to 2.6 µs at the full load, on the busy machine. The benchmark has not run on a quiet one.

| Share of `rush` | Work |
|---|---|
| 32% | Finding the queries that cover each change |
| 17% | Applying reports to the records and grids |
| 12% | Searching, for new nearest queries and those that run short |
| 9% | Re-ranking and encoding nearest results |
| 8% | Judging and encoding areas |
| 8% | Fetching queries into the cache |
| 5% | Listing and unlisting queries |

[The second round](23-cheaper-updates.md) starts from here.
