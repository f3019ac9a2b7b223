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

## At the full load

A timeline showed hosts 200 to 300 ms behind before many queries were put off, so that the gateways moved all their parts away. So I tried charging each such query three times its recent cost (ebbe0688, since reverted), which puts off 7 to 27 times as many.
The two took turns on five nodes of a 32-core VM, with 40 s of warm-up and 20 measured. No answer was wrong.

| | afd35747 | With the higher charge |
|---|---|---|
| CPU withheld by the host, s | 418, 1, 3 | 95, 0, 1 |
| Stale share | 89%, 0.64%, 0.65% | 0.71%, 0.48%, 0.81% |
| p99, ms | 21,094, 262, 280 | 325, 230, 330 |

It made no difference that these runs can show, so the simpler rule stays. The run with 418 s withheld stalled in its warm-up, and never recovered.

**`shortage` is still not fresh.** Each turn leaves the district about a second late, while the machine has idle cores. One region's thread is the limit, so the next step is to share a storm's queries among the twins at once, or to search on several threads.

The same comparison ran these once each.

| `mixed` | Withheld, s | Stale | p99, ms | Server cores | GB | |
|---|---|---|---|---|---|---|
| 7302 | 1 | 0.001% | 120 | 12.2 | 9.7 | |
| 7312 | 2 | 0.011% | 201 | 18.4 | 13.7 | With the higher charge. The generator was late in 13 s, and a client thread full in 4. |
| 9201, new | 1 | 0 | 58 | 11.2 | 8.3 | |
| 7305 | 14 | **71%** | 20,480 | 19.9 | 26.7 | With the higher charge. It stalled in the warm-up. |
| 9202, new | 5 | **40%** | 9,421 | 19.7 | 25.5 | The same |
| 7316 | 274 | **100%** | never | 18.0 | 25.4 | Too disturbed to say anything |

7305 and 9202 both look ahead within their own fleets. Why they stall is not known, nor whether the higher charge had a part in it.
The index alone takes 8 to 10% less on both than it did. At a fifth of the load, 7305 stalled in its warm-up too, but then stayed fresh, with only 400 widenings and narrowings a second.
Its index took 1.6 cores there, which would be 8 at the full load. So the likeliest cause is that the machine has too little left to recover from a stall.
