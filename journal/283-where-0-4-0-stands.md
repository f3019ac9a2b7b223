# Where 0.4.0 stands

Five nodes on one 32-core machine, at the full load. No checked answer was wrong. "Withheld" is how long the cores waited for their host in a run, in seconds, summed.

## `rush`, in turn with 603d8c6

The floor was 2.31 cores between these runs. Each build ran with its own bench, whose share of the library's time [has fallen](280-seeing-the-gap.md).

| Seed | Build | Freshness p50 / p99 / p99.9 | Ack p99 | Stale | Server cores | Library | GB | Withheld |
|---|---|---|---|---|---|---|---|---|
| 8801 | 603d8c6 | 73 / 5,197 / 7,322 | 101 | 30% | 12.6 | 2.9 | 10.5 | 19 |
| 8801 | f18e9df | 26 / 61 / 106 | 39 | 0 | 10.4 | 2.0 | 8.1 | 23 |
| 8802 | 603d8c6 | 58 / 108 / 124 | 84 | 0 | 11.2 | 2.5 | 7.5 | 18 |
| 8802 | f18e9df | 29 / 56 / 67 | 42 | 0 | 10.7 | 2.2 | 7.8 | 22 |
| 8803 | 603d8c6 | 69 / 118 / 138 | 88 | 0 | 11.9 | 2.6 | 7.6 | 17 |
| 8803 | f18e9df | 27 / 50 / 61 | 37 | 0 | 10.1 | 2.1 | 7.8 | 2 |

The waits halved, and the cores fell by only 14%. The guess was a third of the cores. Rounds now come every 8 ms and not every 20, and that took back much of what the stages gained:
with the beat alone (3d8db59) the servers took 15.9 cores, in the one run of three that kept up. The profile of what is left is flat, and much of it waits for memory.

With the rewrite half done (c6897af), and again at 2e6457a, the host withheld 250 to 1,500 s from each run. Every run of those twelve stalled, the three of the old design too.

The last change of code (d05f03f, which leaves a silent host sooner) ran in turn with the commit before it, with a warm-up of 33 s. Before: a p99 of 54, 90 and 66 ms.
After: one run 99% stale, then 68 and 51. The stale run had 53 s withheld, and took twice as long as the others. Whether the change had a part in it is not known.

## Twenty fresh seeds of `mixed`

At 547a993, with `--warmup 32 --seconds 16`, one run each. Later commits changed the pace of first results and the size of long rows. Only 7304 and 7310 met the waits.

| Seed | Freshness p50 | p99 | Stale | Refused | Server cores | GB | Withheld |
|---|---|---|---|---|---|---|---|
| 7301 | 749 | 14,438 | 75% | 0 | 18.1 | 18 | 107 |
| 7302 | 6,451 | never | 97% | 972,000 | 19.0 | 27 | 58 |
| 7303 | 68 | 162 | 0.3% | 0 | 17.9 | 15 | 4 |
| 7304 | 27 | 46 | 0 | 0 | 10.7 | 8.5 | 1 |
| 7305 | 1,754 | 8,858 | 97% | 0 | 17.8 | 18 | 3 |
| 7306 | 576 | 1,408 | 82% | 0 | 16.7 | 19 | 2 |
| 7307 | 27 | 83 | 0 | 0 | 12.1 | 6.5 | 1 |
| 7308 | 3,482 | never | 99% | 6,809,000 | 16.2 | 34 | 12 |
| 7309 | 576 | 15,258 | 51% | 0 | 20.1 | 18 | 8 |
| 7310 | 32 | 71 | 0 | 0 | 11.8 | 8.2 | 5 |
| 7311 | 1,478 | never | 66% | 11,000 | 16.9 | 29 | 7 |
| 7312 | 966 | 1,107 | 0 | 0 | 17.3 | 9.2 | 2 |
| 7313 | 269 | 656 | 0.1% | 0 | 15.5 | 11 | 34 |
| 7314 | 32 | 58 | 0 | 0 | 10.5 | 6.0 | 1 |
| 7315 | 32 | 266 | 0.1% | 0 | 14.7 | 12 | 5 |
| 7316 | 3,456 | 13,824 | 98% | 43,000 | 19.4 | 27 | 26 |
| 7317 | 36 | 96 | 0 | 0 | 13.2 | 9.2 | 7 |
| 7318 | 75 | 148 | 0 | 0 | 14.3 | 10 | 3 |
| 7319 | 35 | 72 | 0 | 0 | 11.5 | 11 | 18 |
| 7320 | 438 | 12,698 | 28% | 0 | 20.5 | 23 | 17 |

The nine that stalled left a third of the machine idle, so one thread probably sets their pace. On 200 machines it was a gateway's query thread. They were not profiled, and 603d8c6 was not run on these seeds.
