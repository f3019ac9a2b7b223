# The full load, bottleneck by bottleneck

## The problem

The goal is p99 freshness of 100 ms on 12 cores and 8 GB. The baseline, `b26a2d1`, applied 0.84 to 1.10 million of the
2 million updates a second, with 99% of queries stale. A first round of work on the [ledger](13-ledger-bottlenecks.md), the
[index](22-index-costs.md) and the [gateway](31-reach-and-gateway-cost.md) got all of them applied, on 15 to 17 cores, with a p99
of 150 to 790 ms (`1192157`). A [second round](#the-second-round) reached the goal on a quiet host.
[Benchmarks](../docs/benchmarks.md) has the figures.

All runs here are `benchmarks/local --scale 1`, on a 32-core AMD EPYC VM that holds the five nodes and the bench. Each row is
one run with a seed of its own, unless it says otherwise. No answer was wrong in any.

The VM's host had other tenants, and they mattered more than any change below. "Steal" is the time that the VM's cores waited
for the host's, summed over a run of about 70 s. Four runs with about 100 s of steal or more never
caught up. Single runs can therefore show only large effects.

## Where the cores went

From `benchmarks/threads` and `perf`, in a run that took 15.4 cores:

| Threads | Cores | Most of it |
|---|---|---|
| Region hosts | 5.8 | Matching moves to queries. No method has over 6%. |
| Ledger | 3.4 | Reading and applying each row on three copies; 14% kernel |
| Query gateway | 2.1 | Fetching each changed query's state, and splicing frames |
| Public port | 2.0 | A third kernel, with 10,000 wake-ups a second; a quarter parsing and packing |
| Log, router, collector, compiler, sequencer | 2.2 | |

The guess was that wake-ups and system calls were the waste. The kernel has 2.3 cores in all, so even none of it would miss 12.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Cuts every 16 ms, not 10 | 16.5 cores, p99 294 ms (25 s of steal) | 15.5 cores, 178 ms | Yes: up to 15 ms, as hosts get busy |
| The same, 15 against 10, later | 16.5 cores, 194 ms | 16.1 to 16.3 cores, 163 to 182 ms (three runs, other flags varied) | |
| Cuts every 20 ms, and four hosts a node | | 16.4 cores, 246 ms | No |
| Parse writes in place, into one builder (`2e45c08`) | Public threads 2.2 cores | 2.2 to 2.3 | Yes, since a refused request is no longer parsed |
| Backups in slices of 1,000 rows, not 8,000, and primaries first at a new cut | Ack p50 54, 55 ms; p99 131, 166 | p50 39, 49 ms; p99 100, 134 | Yes. A third pair, with over 100 s of steal, both fell behind |
| The bench on G1, or the parallel collector | Shenandoah: 7.8 to 8.0 client cores, pauses under 8 ms | 7.8 and 7.3 cores, pauses up to 43 ms | No |
| The bench with 6 watch threads, not 13, and the nodes' inlining limits | Writes refused during the warm-up in 4 of 5 runs | In 0 of 5 | Yes |
| Data in memory (`/dev/shm`), to see the disk's part | p99 162 ms, ack 99 | 136, 78 | Only a probe |
| JDK 25 | p99 162 ms, ack 99, one-shot 81 | 124, 73, 53, on the same 15.4 cores | Either runs |

Each message is also sent at once now, not at the end of its actor's burst. That was not measured alone.

## Why the tail was long

The median was 43 to 53 ms in the best runs, and a quiet second had a p99 of 62 to 77. But a request's writes go to all 64 shards,
and a snapshot needs every ledger node. So a pause on any node is felt by all. The five nodes pause about nine times a second
in all, for 10 to 13 ms at the median and up to 30. The ledger threads are 70% busy, so a backlog takes about twice the pause to clear.

## Warming up

When the queries start to join, nodes and bench together take 27 to 33 cores, much of it compiling. With a 20 s warm-up the
backlog reached into the measured time, so the default at large scales is now 40 s. That hides a weakness: **a cold cluster
cannot take the full load at once**. More compiler threads and lower inlining limits did not cure it, in one noisy run each.

A cluster that lacked CPU stayed behind, and its rate swung between 0.7 and 1.9 million a second. [The door](54-overload.md) was one cause.

## The second round

A profile of allocations showed 2.7 GB of garbage a second, and the collector's log showed 110 MB copied in each pause.
So the rule became: allocate little for each update, and let nothing of it live for seconds.

| Threads | Cores before | After | What did it |
|---|---|---|---|
| Region hosts | 5.8 | 4.4 | [Cheaper updates](23-cheaper-updates.md) |
| Ledger | 3.4 | 2.2 | [Larger groups](13-ledger-bottlenecks.md), a history in a ring, and [one timetable](14-one-timetable.md) |
| Query gateway | 2.1 | 1.1 | [Shortcuts](34-shortcuts.md) |
| Public port | 2.0 | 1.4 | Writes packed from their bytes, and one-shot queries on a stream |
| The rest | 2.2 | 1.7 | Less to collect |

Once the nodes' pauses were short, the tail that remained was [the bench's own collector](61-client-cost.md).

Each row below is one run, or two where it has two figures, on a host with under 18 s of steal. Compare rows of one commit only.

| Commit | Setting | Cores | Freshness p99 | Ack p99 | Kept |
|---|---|---|---|---|---|
| `01bc6b1` | Default: cuts every 14 ms or so, three hosts a node | 12.8 | 72 | 47 | Yes |
| | Cuts every 16 ms, on the ledger's timetable | 13.9, 12.8 | 133, 75 | 68, 49 | No |
| | Every 24 ms | 12.6, 11.9 | 99, 82 | 60, 56 | No: acks miss 50 ms |
| `d0b0fac` | Default | 10.9, 10.8 | 55, 75 | 41, 46 | |
| | Two hosts a node | 9.8 | 55 | 42 | No |
| | One public thread a node, not two | 10.9 | 65 | 46 | No |
| | `PerMethodTrapLimit=1` | 11.0 | 58 | 43 | No: it cures nothing |
| | `PerMethodTrapLimit=0` | 11.8 | 66 | 46 | No |

- The guess was that a cut just after the timetable's reports would save 3 ms. It saved nothing. The trial is in `dba44cb`.
- Two hosts a node are a core cheaper on `rush`, but ten threads were 79% busy on `ahead`, with a p99 of 170 ms. A cluster that
  packs its regions onto fewer threads while they have room would get both. It is not built.
- A fault takes branches that never ran, and the compiler then discards the hot loops: it took 2.8 cores just after a node was
  lost. A trap limit of 0 cut that to 0.5, but costs a core all the time. At a limit of 1 it took 4.6. With a node paused, the longest stale spell was 1.6 and
  1.8 s at a limit of 0, and 1.7 and 1.8 s at 1. A first heap of 1,360 MB, touched ahead and with no preventive collections, gave 1.9
  and 9.1 s.

**The host still matters more than any setting.** With 300 to 460 s of steal, a sixth of the machine, five runs near `08ef13a`
carried the load on 13 to 14 cores with a p99 of 240 to 680 ms, and a sixth fell behind.

## The host and the harder loads

On the [slow machines](289-the-figures-up-to-0-3-0.md), the host's other tenants hide any difference between versions. The first three rows
ran in turn with the runs of `79885ad` in the manual, on the same seeds. Times are p99 in ms.

| Commit | Scenario | Steal, s | Freshness | Ack | Cores | `79885ad`: steal, freshness |
|---|---|---|---|---|---|---|
| `88ed794` | `awkward` | 76 | 73 | 50 | 13.2 | 236, 290 |
| `88ed794` | `ahead` | 265 | 710 | 267 | 18.1 | 105, 206 |
| `88ed794` | `overload --burst 3.5` | 207 | Fresh again after 2.1 s | | 13.7 | 50, 1.9 s |
| `7bb0804` | `ahead` | 7 | 76 | 51 | 15.8 | |
| `7bb0804` | `ahead` | 64 | 113 | 68 | 17.9 | |
| `e76eb3f` | `awkward` | 112 | 98 | 66 | 14.0 | |
| `e76eb3f` | `stadium` | 99 | 70 | 54 | 12.6 | |

In each of the three pairs the run with more steal was the worse, whichever version it was. So they neither show nor rule out a change.
The one pair of `rush` on a quiet host (seed 31203) gave 67 ms on 12.4 cores for `88ed794`, and 60 ms on 11.4 for `a7cbbd2`.
