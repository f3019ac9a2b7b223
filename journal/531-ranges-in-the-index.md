# Ranges in the index

The index knows an object's labels by one number, and its log, its history and its shortcuts all compare that number. Values in a column beside the table would have needed a second
old state in each of them. Instead, an object with fields has a record that never changes, and its labels are that record's number. So a new value was exact from the first run, as a change of labels.
The price is two cache misses for each report and twin, and two seconds of old records.

## Selections

Queries have bounds of their own, so a grid for each range would serve one query. Waste is therefore charged to a wider range, at round ranks of a sample of 1,024 objects, and coarse ranges come first.
In `batteries` a region settles on 10 to 13 grids for 11,000 to 22,000 queries. In `RareRangesTest`, 400 queries that 0.5% pass cost under 1.5 times as much as with a tag, at the index's fixed prices.

## Cost

These are `benchmarks/index` at scale 0.25, in ns for each update. The machine was busy, and `rush` itself took from 1,140 to 1,950, so only the last step was compared side by side. The steal time was not noted.

| Step | Before | After | Commit |
|---|---|---|---|
| A bit in an area's cover says that it has ranges, so other areas do not hear of values | 2,230 | 1,900 | cfd16f68 |
| A sieve tests hits against flat bounds. Each had cost three misses in its query's own filter. | 3,770 | 3,290 | 794a50db |
| Six bits in place of that one say where the bounds lie | 3,060, 3,180 | 2,960, 3,100 | 868abd5f |

The first row is for a load whose queries had no ranges at all. I had forgotten to add them, and noticed only because the count of changes was that of `rush` three times running. `ScenariosTest` now counts them.
I had expected twice as much from the last row. The index now takes 1.6 to 1.9 times as long as in `rush`, also with rounds of a second. The excess is spread over the records, the sieve, the routes and wider searches.

## The full load

Five nodes on 32 cores, in turn, with seeds 4511 to 4513. `rush` ran on 2aa1274c and `batteries` on f966ddb9, which have the same server. No answer was wrong.

| | Cores | GB | p50, p99 in ms | Stale | The host withheld, s |
|---|---|---|---|---|---|
| `rush` | 12.4 | 10.3 | 18, 282 | 1.3% | 223 |
| | 12.8 | 8.7 | 20, 150 | 0 | 149 |
| | 11.9 | 8.6 | 18, 90 | 0 | 91 |
| `batteries` | 16.1 | 14.8 | 3,866, never | 100%, and 23% of the writes did not apply | 160 |
| | 17.1 | 11.9 | 25, 47 | 0 | 26 |
| | 18.8 | 18.6 | 1,946, never | 97%, and 9% of the writes did not apply | 167 |

The goal was to meet the waits on 1.3 times the cores of `rush`. The one quiet run met them on 1.39 times. **The other two collapsed, under a loss of CPU time that `rush` survived.**
I do not know why. The index alone gets hardly dearer when it is late, so my guess is that a host's thread was at its limit and had no slack to catch up with. The seed may matter too.

A profile at scale 0.25, before the last two steps, had the excess in the index (1.1 cores), applying writes (0.2), the gateway's thread for queries (0.2) and feeds (0.15).
About 2% of all time goes to copying and comparing each row's field names, which one shared copy for a run would save.
