# Hard loads surveyed

## At the full load

55b1d4cd ran each load once, on five nodes of a 32-core VM, with 40 s of warm-up and 20 measured. A profiler was attached and every node was scraped each second, on a slow machine: the calm part of `shortage` had a p99 of 45 ms. No answer was wrong.

| Load | Stale | p99, ms | Server cores | Of them the index | Parts | Withheld, s |
|---|---|---|---|---|---|---|
| `ahead` | 0 | 167 | 19.2 | 7.9 | 589,000 | 17 |
| `gates` | 0.0001% | 108 | 17.2 | 5.4 | 339,000 | 11 |
| `fleets` | 0.002% | 182 | 18.1 | 6.2 | 540,000 | 115 |
| `shortage` | 14% | 1,984 | 17.4 | 5.4 | up to 473,000 | 19 |
| `mixed` 9501, new | 34% | 16,896 | 20.6 | 5.7 | up to 907,000 | 8 |
| 9502, new | 2% | 547 | 19.0 | 7.1 | 388,000 | 14 |
| 9503, new | 67% | never | 21.0 | 7.9 | 501,000 | 26 |
| 9413 | 37% | 1,222 | 19.9 | 5.6 | 363,000 | 30 |

The bench took 4 to 6 cores more. In every stale run the busiest host's thread was 99% busy, on about a core and a half of index for each node. [611](611-hosts-that-are-all-busy.md) and [612](612-how-far-to-look.md) answer that.

## The index gave nothing

Profiles of hosts and gateways on eleven seeds at an eighth of the load were flat. No method had over 6%.

| Guess | What a count or a trial showed |
|---|---|
| Areas for one fleet are judged for all fleets' objects, since the sieve counts no waste | 0 to 4% of their hits fail the filter, in four loads. |
| A store whose place depends on the last cover holds up the scan | 3.3 ns for a cover, and 2.9 with a mask of bits and no store. |
| Tiles are too coarse where a region has many towns | True: 6.3 steps down for a visit in `fleets`, and 2.3 in `ahead`. A second table of fine tiles would save about 2% of the index, by calculation. Not built. |
| Safepoints in counted loops slow the short ones | `rush` took 1,147 and 1,150 ns an update without them, and 1,117 and 1,135 with, all at once on one core. |
| Classes by heading would pay for look-ahead | An update in `ahead` scans 35 covers, and a search reads about 130 objects. Both go mostly with the size of a leaf, and more classes make leaves wider. Not built. |

So the index in `rush` is as dear as it was, and speed classes gain no more than they did.
