# The targets for hard traffic

**`shortage` and `gates` met their targets in every run that had the machine's cores. The two hard mixes are much fresher, and miss theirs, as does the cold start. `roads` misses its own, and has no run without steal.** No run whose figures were kept had a wrong answer.

Five nodes and the bench shared a quiet machine of 32 cores, at the full load, for 15 measured seconds unless a row says otherwise. 60 GB had been written beforehand, and each group of runs had a fresh machine.
*Gen* is as in [1180](1180-four-changes-for-a-shortage.md), and steal is in cores. **Some machines were not quiet,** and a run with over 0.5 of steal says little. One more was given back unused, since it withheld 16 cores from busy loops. A star marks a profiler.

## The targets

No row has the three fair pairs that issue 81 asks for.

| Load | Target | Figure | Runs | Verdict |
|---|---|---|---|---|
| `shortage` | Under 0.1% stale, p99 of 250 ms | 0, and 158 to 166 | Three pairs, one spoilt by steal, and a single run | Met without steal |
| `gates` | The same | 0, and 45 to 52 | No pair | Met |
| `roads` | The same | 16 and 99%, and over 10,000 | One pair and a single run, all with steal | **Missed** |
| 30709 | Under 1% stale, on 16 cores | 3.7 to 83%, on 17 to 18 | Three pairs, all with steal | Missed |
| 53525 | The same | 19%, on 18.8 | No pair | Missed |
| Ten fresh seeds | The waits | | None | Not run |
| `overload` | Fresh within 3 s | 3.7 s | No pair, and an earlier build | Missed |
| `pulse` | The same | Stale up to 3 s after the backlog, and never within the waits | No pair | Borderline |
| The whole load at once | 15 s, a tenth refused | 20.5 s, 18% | No pair | Missed |
| `rush` | 50 ms, on no more cores | 50 and 56, on about the same cores for their gen | Two pairs, each with steal in one run | Borderline |

## In turn with 0.8.0

The old build is 2bef6053. Each cell lists the runs in order.

| Load | Build | p99, ms | Stale, % | Warm-up, city-seconds | Cores | GB | Gen | Steal |
|---|---|---|---|---|---|---|---|---|
| `shortage` | Old | 1056, 384, 1677 | 12.7, 0.8, 22 | 0, 0, 2.5 | 15.9, 14.3, 15.7 | 10.6, 10.2, 11.1 | 1.24, 1.08, 1.22 | 0.5, 0, **2.7** |
| | 8db5c9a4 | 158, 166, never, 158* | 0, 0, 99, 0 | 0, 0, 17, 0 | 13.9, 13.1, 13.0, 12.9 | 9.4, 9.3, 13.6, 9.4 | 1.19, 1.07, 1.28, 1.08 | 0, 0, **11.9**, 0 |
| 30709 | Old | Never, 17408, 17408 | 100, 98, 76 | 32, 30, 30 | 21.1, 21.2, 20.4 | 20.1, 16.8, 16.3 | 1.47, 1.48, 1.39 | **2.0, 1.8, 1.4** |
| | 8db5c9a4 | 13210, 826, 515 | 83, 6.9, 3.7 | 29, 9, 14 | 16.7, 17.5, 18.2 | 14.9, 11.9, 12.8 | 1.51, 1.35, 1.53 | **7.2, 0.6, 2.4** |
| `rush` | Old | 89, 46 | 0, 0 | 25, 1.7 | 12.0, 10.3 | 14.9, 9.4 | 1.05, 1.00 | **1.0**, 0 |
| | 23882019 | 50, 56 | 0, 0 | 0, 0 | 10.6, 11.0 | 8.4, 8.4 | 1.04, 1.09 | 0.1, **0.5** |
| `roads` | Old | 10086 | 99 | 31 | 21.1 | 17.2 | 1.27 | **1.6** |
| | 23882019 | 14848 | 99 | 26 | 18.7 | 15.2 | 1.31 | **3.1** |

So `shortage` has two fair pairs, and 30709 and `roads` none. On `roads` both builds were wholly stale under steal, so whether the new one is worse is open. The new build's run with 11.9 of steal refused 5.2 million writes, and the old one's first of 30709 refused 0.9.

## Without a pair

Each row is one run. The first five are of the last build that was timed, and the others of builds from during the work.

| Load | Build | p99, ms | Stale, % | Cores | Gen | Steal | Notes |
|---|---|---|---|---|---|---|---|
| `gates` | 23882019 | 45 | 0 | 10.5 | 1.03 | 0 | Met the waits |
| `roads` | 23882019 | 10598 | 15.5 | 19.5 | 1.12 | **0.8** | 22 city-seconds in the warm-up, and 11 to 27% stale in every second after. Hosts and helpers took 11.3 cores. |
| 53525 | 23882019 | 838 | 19 | 18.8 | 2.43 | 0.1 | 24 city-seconds in the warm-up |
| `pulse` | 23882019 | 470 | 4.4 | 14.0 | 2.12 | 0 | None refused. 10 city-seconds in the warm-up. |
| At once, 30 s | 23882019 | Never | 53 | 19.6 | 1.18 | 0.2 | 11.1 of 60 million refused, fresh from 20.5 s. Compilers took 6 to 9 cores until then. |
| `gates` | f1fcdb71 | 52 | 0 | 12.3 | 1.13 | 0.1 | Met the waits |
| | f1fcdb71* | 50 | 0 | 11.3 | 1.04 | 0 | Met the waits |
| 30709 | 74acc19b* | 1581 | 9.9 | 18.9 | 1.40 | 0 | Fresh up to second 10 |
| | About d4ca8647, with a line of logging | 116 | 0 | 19.3 | 1.48 | 0.3 | 20 city-seconds in the warm-up |
| 53525 | f1fcdb71 | 960 | 48 | 20.4 | 1.96 | 0.4 | The bench took 6.5 cores more |
| | About d4ca8647, likewise | 1728 | 59 | 20.8 | 1.91 | 0 | 18 mirrors closed as too large |
| `overload`, 36 s | Before this work, with logging | Never | 64 | 15.7 | 2.05 | 0 | Still stale 12 s after the burst |
| | f1fcdb71 | Never | 39 | 14.5 | 2.09 | 0.1 | 3.9 million a second meanwhile. Fresh after 3.7 s, and from then on. |
| `pulse`, 30 s | Before this work, with logging | 1210 | 12.6 | 12.9 | 1.61 | 0 | 0.06 million refused |
| At once, 30 s | Likewise | Never | 91 | 24.2 | 1.26 | 0.1 | 20 of 60 million refused, never fresh |
| | f1fcdb71 | Never | 76 | 21.8 | 1.27 | **0.7** | 18 million refused, fresh from 26.6 s |

One machine withheld 6 to 16 cores. Four runs of 30709 there, on three builds, were 99 to 100% stale. The figures of a run of `shortage` and one of 53525 there were not kept, and a profiled `shortage` of 5f9a6f56 was 3% stale.

## What each change gained by itself

This is `shortage`, with three rounds in turn. Rows compare only within their group. Steal was under 0.2, but for 0.7 in the very first run.

| Build | p99, ms | Stale, % | Failovers | Gen |
|---|---|---|---|---|
| **First machine:** 5f9a6f56 | 998, 1402, 966 | 11, 20, 8.8 | 25, 38, 23 | 1.17, 1.18, 1.12 |
| With two actors for queries, change 3 of 1180 | 605, 589, 890 | 3.6, 1.9, 6.8 | 14, 10, 10 | 1.11, 1.07, 1.11 |
| With two helpers instead, its change 4 | 232, 198, 438 | 0.2, 0.2, 1.5 | 0, 0, 0 | 1.07, 1.04, 1.13 |
| **Second:** 4534cc19, which has neither | 954, 1024, 618 | 7.2, 12, 3.9 | 23, 26, 0 | 1.06, 1.09, 1.04 |
| With [no counts of branches](1230-the-storm-of-recompiling.md), for 0.7 to 1 calm core | 448, 480, 314 | 1.4, 1.9, 0.4 | 6, 20, 0 | 1.08, 1.05, 1.05 |
| **Third:** 7acaeecc, with fewer threads and mirrors of whole tags | 541, 1203, 534 | 2.1, 13, 2.9 | 1, 8, 0 | 1.17, 1.12, 1.06 |
| 74acc19b, which adds [mirrors of districts](1220-a-mirror-of-a-district.md) | 1018, 1197, 1363 | 8.3, 11, 9.2 | 9, 9, 16 | 1.13, 1.13, 1.13 |
| That with a trial of the compilers' flags, for no calm core | 650, 1248, 851 | 5.2, 7.9, 6.3 | 7, 16, 9 | 1.12, 1.11, 1.09 |
| **Fourth:** d4ca8647 with no counts of branches | 464, 448, 522 | 1.4, 1.4, 2.0 | 4, 4, 3 | 1.12, 1.11, 1.11 |
| A first [rehearsal](1221-rehearsing-a-shortage.md) instead | 240, 426, 299 | 0.03, 1.4, 0.3 | 0, 0, 0 | 1.14, 1.19, 1.09 |
| That with a common pool of two threads | 653, 752, 1011 | 2.2, 5.7, 10 | 18, 1, 10 | 1.07, 1.21, 1.15 |

- **Mirrors of districts lost by themselves.** Their code was cold, and compilers took 6 to 8 cores in the second in which they opened. They won only with the rehearsal. A rehearsal without them was not run.
- **Change 4 alone did far better than 7acaeecc,** which has both changes in another form, and that is unexplained. The guess was the pool, which that build leaves at five threads. But a pool of two lost all three rounds on the fourth machine. The two builds never ran on one machine.
- **The flags' trial also ran [the whole load at once](1231-the-compilers-at-a-cold-start.md).** 74acc19b refused 26.5, 16.2 and 17.7 million writes, and with the flags 18.2, 15.9 and 12.9. None was fresh in 30 s. Each pair had more steal without the flags, at 3.6, 1.2 and 0.6 against 2.0, 1.0 and 0.5.
- The index's shorter loops and the changes to overloads were not timed singly at the full load.
