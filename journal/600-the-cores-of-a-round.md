# The cores of a round

## The problem

`rush` at the full load took 11.6 to 12.3 server cores on five nodes, where 0.5.0 takes 9.5 to 10.8 ([500](500-where-the-wait-goes.md)).

## What had become dearer

`benchmarks/stages -- --scale 0.6 --warmup 70`, one run of each build on 20 cores, so both had rounds of 8 ms. Other work starved the newer build's run, which was 18% stale. Its figures are rough.
The last column is one quiet run at the full load, before the changes to threads below. The one before it is from [501](501-pauses-and-the-heap.md), on another machine.

| Cores | 0.5.0 at 0.6 | 55b1d4cd at 0.6 | Full load, earlier | Full load, 8 ms |
|---|---|---|---|---|
| Index | 2.38 | 2.43 | 3.8 | 3.27 |
| Apply | 1.00 | 1.17 | 1.6 | 1.44 |
| Wake-ups | 0.77 | 0.77 | 1.1 | 0.91 |
| Check and pack | 0.27 | 0.56 | 0.85 | 0.72 |
| Feeds | 0.35 | 0.57 | 0.9 | 0.69 |
| Sockets | 0.74 | 0.54 | 0.6 | 0.62 |
| Plan and forward | 0.51 | 0.53 | 0.7 | 0.60 |
| Transport | 0.62 | 0.63 | 0.6 | 0.55 |
| Log and checkpoints | 0.42 | 0.33 | | 0.24 |
| Collector | 0.10 | 0.25 | | 0.13 |
| The library's writes | 0.15 | 0.28 | | |
| The library's results | 0.83 | 0.80 | | |

So the compact encodings cost about 0.7 cores at that load, and give back 0.3 in sockets and disks. The hooks of fences take under 0.2% where there are none.

## One setting at a time

The full load on one 32-core VM, with a warm-up of 40 s, 22 s measured, and seed 60011. Nothing was stale or wrong. The host withheld 0.2 s at most, but 9 s in the first row.
Rows with a star had the shared pauses of [601](601-pauses-at-the-same-moment.md), which add about 2 ms to the p99.

| | Server cores | Library | p50, ms | p99 | Wake-ups a second |
|---|---|---|---|---|---|
| Rounds of 6 ms, as before | 12.9 | 2.55 | 19.4 | 40 | 34,100 |
| 6 ms, with fewer receipts * | 10.8 | 2.17 | 15.3 | 32 | 31,600 |
| 7 ms, and a larger young generation * | 11.1 | 2.25 | 17.5 | 37 | 28,600 |
| 8 ms | 10.4 | 2.15 | 19.1 | 34 | 27,500 |
| 8 ms, three runs * | 10.3, 10.5, 10.6 | 2.12 to 2.17 | 18.7 to 18.9 | 37, 36, 36 | 26,400 |
| 8 ms, the thread shared up to 85%, and fewer helpers half of the time * | 9.8 | 2.10 | 19.2 | 38 | 17,600 |

Some settings were also switched every two seconds within a run. Such a phase varies by 0.3 cores, and each side had four or five.

| Switched | Cores saved |
|---|---|
| A receipt for each half window on a calm link, not for each 16 KB | -0.08 and 0.27, in two runs. Giving them took 0.7% in the profile. |
| A host's helper for each 3 ms of work, not 1.5 | 0.25 |
| No brief turns for copies that feed nobody | 0.03, so they stay |

## What was kept

- **The ledger stays on the rounds' thread until that is 85% busy,** not 60%. It is the best trade by far: half a core, for under half a millisecond at the median and 1 to 2 at the p99. A wake-up costs about 55 µs.
  At 0.3 of the load on ten cores, the host stays there too. In one pair of runs that took the median from 17.1 to 19.4 ms, and saved no cores that could be told from noise. Other work starved a second pair, whose p99 was 216 ms at 60% and 595 at 85%, with 2.6% stale.
- **A collection no longer sends an actor away** from that thread. Its pause made a turn look long. At 60% that cost only 300 wake-ups a second, but half of the pauses would now hit a turn of the ledger.
- **A host rounds its number of threads down,** unless it is over 70% busy. At this load that gives what 3 ms gave, by calculation. A share of 3 ms would have slowed the start of many queries after a loss, since their slices are just as long.
- **Rounds of 8 ms.** This is a real loss: 6 ms take 3.5 off the median and 4 off the p99, for 0.4 cores on a quiet machine. With 6 the p99 is 30 to 32 there, which is about the goal. But that no scenario is dearer than in 0.5.0 comes first. `Pace.LEAST_MILLIS` is the one constant.
- **Less bookkeeping for each sync and cut,** which was 1.5% of the profile. It was not timed alone.

By these figures all of it together takes about 9.6 + 2.1 cores, with a p99 of about 36 ms. That combination was not run.

## What gained nothing

In `WritePathBenchmark`, where applying a row takes 180 ns. The changes of code were switched from round to round in one process.

| | |
|---|---|
| Reading a usual row without any general case, as a bound | 8 ns, or 0.05 cores |
| Groups of 64 rows, which fit the nearest cache | 5 ns more |
| Clearing columns by copying | No change |
| Java's usual inlining, no unrolling, no safepoints in loops, or AVX2 | 176 to 216 ns for 184, one run each |

## What is left

Twice the floor is still half of what the load takes. No method outside the index has 2%. Of the 17,600 wake-ups, the voters have 3,600, the public ports 3,400, the rounds' threads 2,800, the logs 2,600, the hosts 2,600 and their helpers 1,400.

## Memory

It is unchanged, at 8.2 to 8.6 GB a minute into the load. A node has a heap of 1,370 MB, of which 1,165 are old. The collector's tables take 116 more, and classes and code 95.
At a quarter of the load, a full collection left 255 MB of 370 to 420. The rest is what arrays had left behind as they grew in the warm-up. A marking had found it, but G1 frees it over eight collections, and never
in regions that are over 70% live. So perhaps 1 GB in five nodes could be had for longer pauses, which was not tried. 5 GB takes a smaller layout of the data.
