# One model of a load

## The problem

0.3.0 met its goals on the five scenarios that its bench had, and missed them on five other loads of the same size. The bench could not
show that: it had one city, four sets of tags and one period of reports, with each scenario as a branch in the generator. Its oracle knew
only `all`, polygons without holes, and a flat map.

## Options

These were weighed, and only the last was built.

| Option | |
|---|---|
| A generator for each new scenario | Each needs its own reasoning in the oracle, and none gives a load that nobody has thought of. |
| Record what is sent, so that any generator will do | [Too large](70-bench-oracle.md), at 24 MB a second. |
| One set of traits, of which a scenario is a setting and `mixed` a draw | Chosen. A scenario is about ten lines. A report is still a function of the seed, the object and the time. |

`rush` sends the same reports and the same queries as in 0.3.0, and a test holds a hash of them from that release. Only the moments at which
riders start and move differ. The other four old scenarios keep their numbers but not their exact draws.

Marks are the exception to "a function of the seed". A claim's outcome depends on the cluster, so the oracle keeps a log of them, and of the removals that clear them.

## Keeping a draw fair

A draw's results must hold under 10 million members, of which under 4 million change a second. Drawn freely, 100,000 queries with k = 100 pass that alone.

| Option | |
|---|---|
| Draw again until it fits | Large k and large areas would come up only where they are cheap. |
| Give the dearest kinds' seats to one cheap kind | Built first. On seed 1, 42% of all queries then wanted the nearest one or two free cars, which is a kind load. |
| Give them to smaller queries with the same filter, reach and look-ahead | Chosen. |

The estimate comes from 100,000 objects and 300 queries of each kind, before, during and after the incident. It first took 2.5 changes for
each report of a nearest result's member. Of ten seeds that a cluster kept up with, one had 4.16 million changes a second and one 3.93: a rare tag
that comes and goes replaces a member at every report. With that counted, seeds 18 to 37 were all fair at scale 0.02, with 1.1 to 8.4 million members and
1.2 to 3.2 million changes, scaled up. `rush` itself has 9.6 and 2.6 million. At the full scale no cluster has yet kept up with a draw, so the rule is not confirmed there.

## 0.3.0 on the new loads

`benchmarks/suite SCENARIO --build base=… -- --scale 1 --seconds 30`: five nodes and this bench on 23 cores of a 32-core machine, while builds
and tests ran on the other nine. One run each, so the figures are rough. Times are p99 in ms, and "never" means that over 1% were refused or unanswered.

| Load | Updates/s | Freshness p50 / p99 | Ack | One-shot | Writes refused | City-seconds | Cores | Resident GB |
|---|---|---|---|---|---|---|---|---|
| `rush`, with the bench of 0.3.0 | 2,000,000 | 31 / 48 | 37 | 27 | 0 | | 9.6 | 7.4 |
| `rush` | 2,000,000 | 29 / 43 | 34 | 25 | 0 | 0 | 8.3 | 7.3 |
| `shortage` | 1,358,000 | 234 / never | never | 4,070 | 19.3 million | 12.8 | 13.6 | 7.8 |
| `fleets` | 1,304,000 | 1,606 / never | never | 838 | 20.9 million | 24.4 | 16.2 | 9.8 |
| `gates` | 2,019,000 | 269 / 2,035 | 227 | 1,370 | 35,000 | 8.5 | 15.1 | 8.7 |
| `pulse` | 1,886,000 | 102 / never | never | 502 | 3.4 million | 3.0 | 11.0 | 9.3 |
| `depots` | 1,993,000 | 37 / 1,459 | 365 | 611 | 0, and 201,000 unknown | 2.5 | 10.6 | 10.2 |
| `mixed` 1 | 1,734,000 | 429 / never | never | 1,114 | 9.7 million | 24.1 | 17.4 | 10.4 |
| `mixed` 2 | 1,212,000 | never | never | never | 17.3 million | 27.5 | 15.2 | 11.7 |
| `mixed` 3 | 511,000 | never | never | never | 44.9 million | 29.9 | 16.9 | 20.6 |
| `mixed` 4 | 1,481,000 | 458 / never | never | 954 | 18.0 million | 19.5 | 15.7 | 9.6 |
| `mixed` 5 | 1,305,000 | 710 / never | never | 1,312 | 21.1 million | 24.8 | 14.3 | 13.0 |
| `rush --at-once`, 40 s | 1,255,000 | 73 / never | never | never | 29.8 million | 17.4 | 13.0 | 7.7 |

Only `rush` met the waits, so none needed sharpening. `pulse` had a p99 of 296 ms even before its outage. With `--at-once` the waits were met from 21.7 s on.
No checked answer was wrong. After seed 2 the cluster could not answer the final count, which the bench reports as one fault.
Two earlier runs of `depots`, with more members, had 483 and 691 ms.

## What failed

- **The bench paused for 550 ms in `depots`.** The log of safepoints showed 4 ms of collection and the rest in waiting for one thread. The library keeps an
  area's two million members in one array, which seems to have grown into memory that had never been touched. A load with such areas now touches 10 GB first.
  In the next run the bench was at most 137 ms behind.
- **The backlog of `pulse` fell to two of six threads,** because every third slice was cut off and slices are dealt out in turn. The bench fell 1 s behind and dropped
  144,000 reports. Spread evenly, it is 142 ms behind at worst. While millions of writes are unanswered, its collector still paused for up to 40% of the time in the first of those runs.
- **A test took a right answer for a missed fault.** It dropped the farthest member of a circle, which lay 0.4 mm inside the edge, where either answer is allowed.
