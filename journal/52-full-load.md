# The full load, bottleneck by bottleneck

## The problem

The goal is p99 freshness of 100 ms on 12 cores and 8 GB. **It was not reached.** The baseline, `b26a2d1`, applied 0.84 to
1.10 million of the 2 million updates a second, with 99% of queries stale. Today all are applied, on 15 to 17 cores, and p99
is 150 to 260 ms on a quiet host and up to 790 on a busy one. [Benchmarks](../docs/benchmarks.md) has the figures. The work on the
[ledger](13-ledger-bottlenecks.md), the [index](22-index-costs.md) and the [gateway](31-reach-and-gateway-cost.md) came first.

All runs here are `benchmarks/local --scale 1`, on a 32-core AMD EPYC VM that holds the five nodes and the bench. Each row is
one run with a seed of its own, unless it says otherwise. No answer was wrong in any.

The VM's host had other tenants, and they mattered more than any change below. "Steal" is the time that the VM's cores waited
for the host's, summed over a run of about 70 s. Four runs with about 100 s of steal or more never
caught up. Single runs can therefore show only large effects.

## Where the cores go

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

## Why the tail is long

The median was 43 to 53 ms in the best runs, and a quiet second had a p99 of 62 to 77. But a request's writes go to all 64 shards,
and a snapshot needs every ledger node. So a pause on any node is felt by all. The five nodes pause about nine times a second
in all, for 10 to 13 ms at the median and up to 30. The ledger threads are 70% busy, so a backlog takes about twice the pause to clear.

## Warming up

When the queries start to join, nodes and bench together take 27 to 33 cores, much of it compiling. With a 20 s warm-up the
backlog reached into the measured time, so the default at large scales is now 40 s. That hides a weakness: **a cold cluster
cannot take the full load at once**. More compiler threads and lower inlining limits did not cure it, in one noisy run each.

A cluster that lacks CPU stays behind. It applies 1.4 to 1.6 million updates a second on the cores that otherwise carry 2, and
the rate swings between about 0.7 and 1.9. Two causes are suspected and neither is proven: the door cuts its share too far
before the hosts' lag responds, and the bench sends tags with every report that follows a refused one.

## What to try next

1. Apply rows on backups later and in bulk, or only at checkpoints. Two of every three applications serve nobody until a failover.
2. Two ledger threads a node, so that a pause's backlog clears sooner.
3. Keep frames and log entries off the heap, so that a pause has little to copy.
4. Steer the door by the trend of the hosts' lag, not by its level.
