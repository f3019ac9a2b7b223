# Faults while the load takes 80% of a resource

These are all runs of `benchmarks/faults --short` behind [580](580-what-a-restart-sets-off.md). Five nodes and the bench shared ten cores, so the scale is 0.15 and not a quarter. The faults of a row followed each other in one cluster.
A squeeze leaves 45% of the need. No write was retried, unless a row says so, and no checked answer was wrong.

Each figure is the seconds from a fault's end to the last tenth of a second with any stale query or failed write. The target is 3. Pairs are for faults of 3 and 10 s, and each was watched for 15 to 32 s, a burst for 9.

| Build | Short of | Withheld, s | Pause | Leader's pause | Squeeze | Kill and restart | Twice the load for 10 s |
|---|---|---|---|---|---|---|---|
| 506b8d26 | CPU | 2 | 0, 0 | 0, 0 | 2.3, 2.2 | 0, **18** | |
| Soon after it, with retries | Links | 14 | | | | **21**, 0, **17**, each of 3 s | |
| f4a4c4eb | Disks | 3 | 0, 2.6 | 0, 1.6 | 2.4, 2.2 | **13**, **4.0** | |
| 261adf83 | Links | 3 | | 2.4, 2.4 | 2.6, **5.3** | 0, 0 | |
| With 1cdba507 | Disks | 0 | 0, of 10 s | 0, of 10 s | | **11**, of 10 s | |
| The same | Links | 2 | | | | **18**, **25**; the leader **21**, **15** | |
| The same; a run each | Disks, links, CPU | 0 | | | | | 0.7, **4.1**, 0 |

So 23 of 35 cases met the target: all 12 pauses, 5 of 6 squeezes, 2 of 3 bursts and 4 of 14 restarts. The 18 under CPU and the 11 under disks were at most a thousandth of the queries for 0.2 s.
The last four restarts cost 1, 12, 18 and 9 city-seconds. The third came while the node of the second had no regions yet.

Squeezes of 10 s applied 83% under CPU, 64% under disks and 40% under links. Copies were whole within 26 s, except that one restart under CPU was not whole when the next fault came after 15 s.
Most builds had added logging, and two also sampled the stacks of long turns.

## Earlier runs, all short of links

| Build | Scale | Withheld, s | Faults and their lengths | Fresh after, s |
|---|---|---|---|---|
| 55b1d4cd | 0.2 | 1 | Kill 10; squeeze 10 | 24; 3.6 |
| The same | 0.2 | 4 | Kill 4, 10; pause 4, 10 | 13.5, 1.8; 5.5, 6.2 |
| With the changes to heap, batches and repair | 0.15 | 11 | Kill 10, 3; squeeze 10, 3 | 13, 0; 3.1, 2.1 |
| The same | 0.15 | 6 | Squeeze 30 | 2.7 |
| And to cold gateways | 0.15 | 2 | Kill 10, 4, 10, 4 | 18, 21, 20, 23 |
| And a smaller share for results | 0.15 | 1 | Squeeze 30, 10, 4 | 4.1, 4.3, 2.4 |

## `pulse`

One run at scale 0.08, with no tight cap and 13 s withheld, refused nothing and had nothing stale. The bench found the waits met again 0.1 s after the backlog's end, whose worst second had a p99 of 275 ms. The full load was not run.
