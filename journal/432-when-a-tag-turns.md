# When a tag turns rare or common

## The roofline

In `shortage` the free cars of one district fall by a factor of 3,000 within seconds, and later come back. Each time, a rider's five nearest turn over ln 3,000 = 8 times.
With about 50,000 riders there, that is 4 million members that enter or leave, beside the usual 2.8 million a second. Most come in a few tenths of a second, and in two or three regions.
So even exact answers at every snapshot would double the whole cluster's results for a second. The only way below that is for those riders to skip snapshots.

At half the load, on three nodes and 16 cores, the whole city was stale for 2.4 s in all. Nearly all of that came when the cars came back, which I had not expected.

## What was found, in order

| Change | Why | Result |
|---|---|---|
| A query whose guard has closed in is put off if the settle's budget is spent. Objects that are new to a grid flood a leaf sooner. | One search later replaces many steps. | The cars' going had a p99 of 120 ms in its worst second, not 760. Their return got **worse**: 3.5 city-seconds. That build also had other changes to sessions. |
| A query is listed tightly after it has been hit in vain | A listed disc may be 1.4 times its guard. For a part 1.5 km from its region, that slack held thousands of returning cars. Its guard hardly shrinks, so it was never listed anew. | In the index alone, with far parts added, the dearest region took 0.30 of a thread two seconds after the return, not 0.98. |
| Needless parts end without waiting for their hosts to be at ease, sooner the more they waste, and without starting the last one again | They were kept for as long as they made the hosts late. | With the last row: 0.08 city-seconds, and a p99 of 145 ms, not 1,286. |

These are single runs, and the host withheld 22, 0 and 4 s of CPU from them. Tight listing costs `rush` about 2% in the index: 1,708 ns an update against 1,670, taking turns in one JVM.

My first guess was that searches from the middle of an empty district are slow. They take about 7 µs, and are a third of the extra work while the cars go. Compiled code that is thrown away shows too, but only in a quarter of the samples for 100 ms.
