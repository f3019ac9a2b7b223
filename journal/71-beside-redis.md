# Beside Redis

## The problem

The first comparison was void: at scale 0.05 Redis kept up with neither polling period, on 2.8 and 6.0 cores. A server
that falls behind uses less CPU than its work needs, and one that catches up uses more. So a run counts only if reports
and polls are both within 3% of what is due.

## What Redis was given

| Change | Why |
|---|---|
| Strips of equal cost, not of equally many objects | An area's poll costs by its members, so the strips with hotspots had the most work, and a server has one thread. |
| 16 partitions instead of 5 | No server is then over about half busy. |
| A thread for each 300,000 objects | One thread sent 333,000 to 467,000 reports a second, while the busiest server used 0.35 cores or less. The limit was the driver's. |
| `WITHHASH` instead of `WITHCOORD` | One integer instead of two printed doubles for each member. |
| Batches of a fifth of the polling period | Fewer syncs and longer pipelines, which Redis's readers pay for in freshness. |

These were not measured one by one.

## The size

Starling's cost has a fixed part, and Redis's has almost none, so the size decides the ratio. Each period therefore runs
near the largest size that Redis carries on 28 cores. Redis alone, one run of 6 s each:

| Polled every | Scale | Partitions | Cores | Kept up |
|---|---|---|---|---|
| 500 ms | 0.4 | 16 | 20.0 | Just: 97% of the polls |
| 500 ms | 0.5 | 20 | 21.0 | No: 68% of the polls |
| 100 ms | 0.14 | 16 | 19.5 | Yes |
| 100 ms | 0.17 | 20 | 20.4 | No: 84% of the polls |

The first compared runs were a step smaller, so that a busy host would not void them:

| Polled every | Scale | Commit | Redis, cores | Starling, cores | Ratio |
|---|---|---|---|---|---|
| 500 ms | 0.36 | `9e8dfda` | 19.3 | 5.9 | 3.3 |
| 100 ms | 0.13 | `4387db1` | 19.0 | 3.7 | 5.1 |

[The later figures](289-the-figures-up-to-0-3-0.md#beside-redis) are from a faster machine, with all 32 cores, so their better ratios are not the
code's alone. There Redis had room at these sizes, and the 100 ms ratio was 7.1, short of the goal of 8. Only then was scale 0.18 tried,
once, and it gave 8.2. The manual has both. The largest size that Redis carries on that machine was not sought.

## What was not tried

A key for each tile would make Redis's sorted sets smaller, and an area could be kept current by the writer instead of
being polled. Both move the index into the application.
