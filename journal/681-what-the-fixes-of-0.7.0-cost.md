# What the fixes of 0.7.0 cost at the full load

`benchmarks/local --nodes 5 --scale 1 --seconds 20` ran on 0.6.0 and on b098676b in turn, on a 32-core EPYC machine that ran nothing else.

| | 0.6.0 | With the fixes |
|---|---|---|
| p99 of freshness, in ms | 43.8, 37.8, 43.8 | 41.2, 42.0, 47.2 |
| The servers' cores | 11.5, 9.6, 9.8 | 11.5, 10.6, 10.8 |
| Seconds of CPU that the host withheld | 146, 1, 9 | 12, 1, 8 |

No result was stale in any run, and none of about 25,000 checked answers in each was wrong. The two quiet pairs suggest one more core. Which fix takes it was not measured.

The same runs were repeated on d4492455, after the fixes of crashes, holes and hangs.

| | 0.6.0 | With the fixes |
|---|---|---|
| p99 of freshness, in ms | 40.8, 44.0, 40.0 | 42.8, 36.4, 39.2 |
| The servers' cores | 11.0, 10.0, 10.5 | 10.5, 11.2, 10.7 |
| Seconds of CPU that the host withheld | 3, 1, 1 | 0, 2, 1 |

Again nothing was stale or wrong. These differences lie within those between runs.

The last runs were on 7de3450c, which has all the release's fixes.

| | 0.6.0 | With the fixes |
|---|---|---|
| p99 of freshness, in ms | 39.4, 38.4, 42.6 | 50.0, 42.2, 40.4 |
| The servers' cores | 11.0, 9.9, 10.3 | 11.8, 10.2, 10.8 |
| Seconds of CPU that the host withheld | 2, 1, 5 | 80, 21, 1 |

Nothing was stale or wrong. The fixes took about half a core more in each pair. The slowest run is also the one that the host disturbed most.
