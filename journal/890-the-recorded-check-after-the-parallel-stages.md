# The recorded check after the parallel stages

An independent test, run by a model, recorded what clients sent and got back on f91c46a4. It applies the rule of [local staleness](870-checking-local-staleness.md). Four clusters ran side by side on six cores each, while CI's tests used the same machine. It ran once, and **exited with 1**.

| Nodes | Writes applied | Checks | The Java subscriber was fresh | Verdict |
|---|---|---|---|---|
| 3 | 99,836 | 753,774 | 35% of the time | No violation |
| 3, with a crowd | 162,711 | 1,178,020 | 37% | No violation, but no time for two faults |
| 5 | 108,032 | 819,672 | 29% | One flag, and no time for two faults |
| 5, with a crowd | 113,648 | 824,413 | 36% | Two flags |

No acknowledged write was lost, and no answer was inexact. Subscribers were stale for two thirds of the time, so the run proves little about freshness.

## The three flags

Each says that an outage of about 1.1 s was not taken off the marks' clock. The check takes any second between two applied writes for an outage, on the premise that every gateway gets several writes a second.

All three lie in the first seconds, when one loader sent 1,000 objects at a time to cold nodes, and each such request took 0.9 s. So the premise did not hold, and no mark is named. In one cluster the leader sealed a log within the gap, so it was making cuts.
That points to a false alarm. It is not proved, since nobody watched the cuts at that time. The check was neither changed nor run again.
