# What the first fixes of 0.9.0 cost

**They cost `rush` nothing that shows. On `escorts` the p99 was 3 to 9 ms longer in each pair, on about 4% more cores.** The old build is bd69fa36, which has the speed of 0.8.0, and the new one c9d6b762.

Five nodes and the bench shared a quiet machine of 32 cores, at the full load. The builds ran in turn, with at most 0.06 cores of steal. No result was stale in the 15 measured seconds, no write was refused, and no answer was wrong.
*Gen* is as in [1180](1180-four-changes-for-a-shortage.md). The 4% are of the cores divided by it.

| Load | Build | p50, ms | p99 | Ack p99 | Server cores | Client library | GB | Gen |
|---|---|---|---|---|---|---|---|---|
| `rush` | Old | 26, 26, 26 | 43, 43, 42 | 34, 33, 33 | 10.1, 9.7, 10.0 | 2.19, 2.11, 2.19 | 8.6, 8.5, 8.5 | 1.01, 0.96, 0.97 |
| | New | 27, 26, 28 | 43, 43, 45 | 34, 34, 36 | 10.0, 10.1, 10.5 | 2.20, 2.20, 2.25 | 8.5, 8.6, 8.6 | 0.99, 0.99, 1.02 |
| `escorts` | Old | 28, 27, 30 | 49, 44, 53 | 38, 35, 41 | 11.8, 10.6, 12.8 | 2.45, 2.21, 2.64 | 10.0, 8.7, 9.0 | 1.04, 0.98, 1.13 |
| | New | 27, 27, 30 | 52, 53, 56 | 40, 42, 44 | 11.4, 10.9, 13.5 | 2.40, 2.24, 2.76 | 9.3, 9.1, 9.7 | 1.00, 0.96, 1.11 |

The warm-ups of `escorts` had 1.2, 0 and 0 city-seconds on the old build, and 0.01, 0.2 and 1.3 on the new.

## Where the difference comes from

031fe3c8 makes a `Trail` for each move of a centre, and each turn of a stream walks the open ones twice. Three more pairs of `escorts` set it against its parent, with no stale result in the measured time and no wrong answer.

| Build | p99, ms | Server cores | GB | City-seconds in the warm-up | Gen |
|---|---|---|---|---|---|
| Its parent | 51, 47, 47 | 11.9, 11.2, 11.3 | 8.6, 8.9, 8.8 | 0, 0, 0 | 1.04, 1.00, 1.01 |
| 031fe3c8 | 52, 45, 48 | 13.1, 11.3, 11.5 | 10.0, 9.6, 8.9 | **1.7, 1.1, 0.8** | 1.04, 0.98, 1.01 |

So it takes 1 to 10% more cores, which may be all of the 4%. **It also makes the warm-up stale for about a city-second.** It counts a centre's lag in the 500 ms, so those marks may be ones that were missing before. That was not checked.
It does not explain the longer p99, which may be noise: the old build alone ranges over 9 ms.

An attempt to profile both builds failed: no recording was read, and three of the four runs were 9 to 11% stale with the recorder on, two of them on the old build.
