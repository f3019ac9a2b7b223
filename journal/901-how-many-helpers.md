# How many helpers a host takes

## Too many at ease

A host took a thread for every 1.5 ms of work, so in `rush` nearly all its helpers woke in every round, each on cold caches.
Runs differ by more than such a change gains. So one run switched the rule every half second, on all nodes at once, and summed the CPU time for each rule. It was `rush` at 0.45, on three nodes and 12 cores.

| Work for each thread | Threads in a round | The regions' cores | All the nodes' cores | Time to answer, ms |
|---|---|---|---|---|
| 1.5 ms | 3.7 | 2.02 | 5.75 | 3.8 |
| **4 ms** | 1.3 | 1.89 | **5.46** | 5.9 |
| One thread | 1 | 1.85 | 5.40 | 6.5 |

So it is now 4 ms. That falls to 1 ms as the shifts go from half of the last 40 ms to 85%. The old test for a busy host had a memory of 700 ms, which is longer than a storm.

A second such run had the final rule, on a machine that other work slowed. It broke down in its warm-up, under both rules alike, and was 12% stale.
Once it was calm, hosts took 2.7 threads against 3.7, and the nodes 6.27 cores against 6.36. So **the gain is 5% at best, and fades as hosts fill.** It was not timed by itself at the full load.

## Sharing more of a region lost

In a storm a host was busy throughout on about 1.2 of its four threads ([900](900-what-hard-loads-make-a-host-do.md)). Matching, listing and the other work of one thread were 35% of the storm.
In 5ca9f536 a region first noted all its visits, and skipped those in flooded leaves. Helpers then compared them with the covers, and found the leaves for new listings. That commit also took helpers sooner.

| One run each, unless two figures are given | Without | With |
|---|---|---|
| The index on one thread, three loads | | From 3% cheaper to 2% dearer |
| On three threads, the own thread's ns an update: `mixed` 63777 | 2,010, 2,280 | 1,780, 2,010 |
| The same for `gates` | 3,160 | 2,860 |
| `shortage` at 0.32 with five large boxes on 12 cores: stale | 5% | 24% |
| At 0.27, seed 1: p99, ms | 245 | 3,917, and 36% stale |
| Seed 2 | 226 | 100 |
| The full load, `shortage`: stale | 29% | 15% |
| `mixed` 63774 | 28% | 52% |

The run that broke down at 0.27 began with a turn of 264 ms, about half of it for a needless ranking of queries. With that mended, seed 1 had a p99 of 122 ms.
So it may help where cores are idle. But at the full load the helpers wait for cores in an incident, and the runs differ more than the builds do. e5ae3c45 took it out, and kept only the rule above.
It deserves another try once an incident no longer fills the machine.
