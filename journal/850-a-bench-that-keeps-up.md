# A bench that keeps up

## The problem

At the full load the bench said that its generator was late in 17 of 18 runs of `mixed` 53525, `shortage` and `gates`, and it called seven of those loads unfair. Such runs say little about the cluster.

## What was found

These runs had three nodes and a quarter of the load, on eleven cores of a shared VM. Each is a single run.

| Suspect | Finding |
|---|---|
| The collector | **The main cause.** In `gates`, pauses took 140 to 350 ms. Each copied about 100 MB, where a quiet one copies 15. |
| What survived | The pages of `WriteBuffer`. It kept 64 for reuse, which is 64 ms of one thread's batches. Once outcomes took longer, every batch made a new page of about 200 kB, which lived until the next collection. So a late cluster made the bench later, and would any user's program too. |
| Untouched memory | That garbage carried the heap past the part that the bench had touched beforehand. In `shortage`, copying 25 MB then took up to 94 ms. On touched memory, 15 MB take about 8. |
| One thread | A reporting thread took 0.4 cores for 500,000 reports a second under a profiler, and was given up to 1,100,000. |
| The thread that moves queries | It took 0.12 cores at a quarter of the load, and nobody measured its lateness. |
| Listeners | With many unfinished probes, every result missed the cache twice, took a lock and read the clock. |
| Incidents, and the oracle | Wrong guesses. Incidents are closed formulas, and the oracle rests for the first 90 s. |

## What was changed

- Pages go back to a pool when their last reader is done, however late that is.
- The bench touches twice as much of its heap, has three reporting threads for each client, and one for every 110,000 queries.
- A listener holds the least snapshot that any of its probes waits for, and looks no further before that.
- Late queries count towards `clientWasLimit` too. A run names its busiest threads, its pauses and the host's steal.

| `shortage` at 0.25 | Before | After |
|---|---|---|
| Seconds of 12 with a late generator | 8 | 0 |
| Longest lag, ms | 153 | 12 |
| The heap after 34 s, MB | 1,990 | 910 |
| Stale share | 34% | 0 |

The changes were not timed one by one, and the machine was busier during the first run. With 1.6 cores withheld by the host, the mended bench was still late by up to 155 ms.
A concurrent collector was not tried again, since [it lost before](61-client-cost.md).

## The unfair loads

The guess was that lateness inflated a count. It does not. A scan of a quarter of the full fleet, without any cluster, gives `gates` 9.99 million members after 44 s and `shortage` 9.72 to 9.76, for two seeds. The limit is 10 million.
So the named scenarios lie on that limit by themselves. Which count the seven runs passed is not known, since their figures were not kept.

For 53525 there is a second suspect, which was only calculated. `Budget` ignores marks, and 129,000 of that draw's queries want claimed objects, so its changes come to about 4 million a second.
Mending that would change what a seed draws, so it stays. The manual now says that only a draw of `mixed` may be set aside as unfair.
