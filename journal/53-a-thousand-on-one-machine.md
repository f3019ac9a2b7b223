# A thousand nodes on one machine

## The problem

The first start of 1,000 nodes on 32 cores never ended ([51](51-collector-and-heap.md)). In a later start of 200, the
idle nodes took 4.3 cores between them, and woke 14,700 times a second.

The wrong guess was that a wake-up costs 10 to 20 µs, as it does in a busy process. Among a thousand JVMs the agent's
thread took over 400 µs for each. Little of that was in the kernel; interpreted code and cold caches are the likely
causes. So what counts is how often a node wakes at all.

## Options

Each row is one run of `starling up --nodes 1000` and `starling bench --scale 0.02`, on JVM 17 and a 32-core AMD EPYC
VM with 128 GB. Other work kept up to ten cores busy, so two runs were held to the other 22. Each row adds to the one
above, and names the commit in which its change landed. Cores and warm-ups differ, so no gain is one change's alone.

| | Cores given | Start | Warm-up | Freshness p50, p99 | Stale | Cores used | Messages/s |
|---|---|---|---|---|---|---|---|
| Fewer timers, three ledger nodes, region nodes at the lowest priority; hosts get every cut, 64 ms apart (`5982027`) | 22 | 123 s | 40 s | never; 90% of writes refused | 99% | 20.2 | 62,000 |
| Cuts 20 ms apart, hosts fed every 200 ms (`9ee5d10`) | 32 | 80 s | 50 s | never; see the second bug below | 99% | | |
| That bug fixed, and changes kept for longer (`2707d3d`) | 22 | 81 s | 120 s | 408, 954 ms | 76% | 18.4 | 138,000 |
| Cuts 25 ms apart, changes of the map gathered, fewer regions, no trust in timings (`4f5badf`) | 32 | 84 s | 150 s | 245, 493 ms | 3.7% | 17.6 | 143,000 |

The last run was measured for 25 s. It applied all 40,000 updates a second, with an ack p99 of 137 ms, and none of
48,919 checked answers was wrong. The nodes' resident memory added up to 92 GB, which counts shared pages many times;
the whole machine had 55 GB in use as the run ended. A region node took 12 ms of CPU a second.

Slowing the cuts themselves was not built. It takes three of them to prove a result fresh, so at 200 ms every result
would be marked stale. Between feeds a cut reaches only 11 nodes.

## JVM flags

Four clusters of 111 nodes ran at once, on 22 saturated cores. CPU is a region node's, over 8 s about 35 s into a load.

| | ms a second | ms since its start |
|---|---|---|
| The quick compiler only | 24.7 | 1,704 |
| With huge pages | 15.9 | 1,705 |
| With huge pages, and compiling four times sooner | 15.5 | 1,618 |
| No compiler | 37.7 | 2,139 |

The totals show no gain from huge pages, so they were left out. Compiling sooner was kept, though its gain may be noise.

## What failed

- **Elections fed on themselves.** The first run had 11 or more in a row, and few leaders lasted a second. A new leader
  connects to every member at once, which is the likely cause. Raft's timers now stretch with the cluster.
- **A wrong answer.** Changes that waited for the next feed could be sealed as a shard's contents, at a later snapshot.
  One of 100 simulated seeds with feeds every 200 ms found it. After the fix 200 such seeds broke no promise but one: 27
  took longer to recover from a lost node than the usual limits allow. That is why the committed simulation lacks the mode.
- **Hosts that never heard again.** A session whose changes were all gone was ended before the next feed could say so.
- **Waiting for a core looked like slowness.** In the third run work was taken from nodes 126 times, and only 864 owned
  regions. In a crowd, stragglers are no longer looked for, and regions are weighed by objects and queries alone.

## What still missed then

- The p99 has 7 ms to spare, in one run, and the worst 10 s had 518 ms. It was still falling at the end.
- The first two minutes under load are bad: writes are refused at times, and most results are stale, while one region
  splits into 1,400 on JVMs that are still compiling. The bench's default warm-up is far too short for that.
- The bench counted regions on 981 of the 989 region nodes, and the busiest at 4.6 times the mean, against a goal of 3.
  By the balancer's weight, objects and ten times the queries, it was 1.6 times; by objects alone, 4.6 times.
- 93% of the queries span borders, since a region holds about 56 objects.

## With relays across machines, it got worse

[The new relays](56-relays.md) apply here too. Other work kept four of the 32 cores busy in both runs (`b700a09`).

| Warm-up | Freshness p50, p99 | Stale | Cores used | Messages/s | Busiest over mean | New regions in 20 s |
|---|---|---|---|---|---|---|
| 90 s | 283, 701 ms | 26% | 15.5 | 25,000 | 8.4 | 879 |
| 150 s | 270, 714 ms | 23% | 13.5 | 25,000 | 6.2 | 540 |

Messages fell by five sixths, but the p99 rose from 493 ms. A relay is a region node at the lowest priority, so a result queued for a core three times. Without relays (`6cf4a09`), one run with all 32 cores had p50 245 and p99 509 ms, 8% stale, on 16.7 cores. So a crowd uses none.

The map still did not settle: that run placed 797 regions in 20 s. We guessed that small regions emptied by chance, which was wrong.

## A map that settles

A region's weight counted every query that reached into it. Both halves of a small region keep most of those, so a split hardly lightened it, and splits went on until regions had no objects. Since `96f198f` a query counts only at its centre. The limit in a crowd is now twice a host's share, and it is the hosts with nothing that get regions split.

Three more faults showed once the map stood nearly still:

- **A move stalled every gateway for one feed** (`6d236ec`). About one second in ten had 8% stale and a p99 of 450 ms. A host whose regions changed opened new sessions at once, which passed over the snapshot that was on its way. It now opens them just after a feed.
- **Regions were only ever halved** (`d2be054`). A host reports many lines for 2 s, and in a crowd a region takes longer to be measured. `SettlingTest` had passed by the luck of its seed: of 30 others, 22 were still changing after 40 s. Now one is. Keeping idle hosts back for the large regions was tried too. Alone it left 18, and it added nothing to the lines.
- **The class archive lacked the regions' classes** (`b5f44bb`). The bench had always refused its rehearsal's options, unseen. Each node also built protobuf's descriptors at its first query, to hash a filter (`da0ddfd`).

Each row is one run of `starling up --nodes 1000` and `starling bench --scale 0.02 --warmup W --seconds T --seed N`, with all 32 cores. All 989 region nodes were loaded at the end of each, and no answer was wrong.

| Commit | W, T, N | Freshness p50, p99 | Stale | Cores | Busiest over mean: CPU, wall clock |
|---|---|---|---|---|---|
| `96f198f` | 100, 30, 7101 | 162, 358 ms | 0.6% | 8.7 | 1.3, 5.6 |
| With the change of `6d236ec` | 70, 50, 7102 | 153, 266 ms | 0.1% | 7.9 | 1.4, 5.3 |
| `d2be054` | 8, 45, 7103 | 211, 5,811 ms | 25% | 16.6 | 1.4, 4.8 |
| `b5f44bb` | 8, 32, 7104 | 199, 3,021 ms | 19% | 16.4 | 1.7, 5.1 |
| The same, compiling at the JVM's usual thresholds | 8, 32, 7105 | 248, 2,867 ms | 27% | 20.6 | 1.6, 4.0 |
| `b5f44bb` | 40, 30, 7106 | 158, 318 ms | 0.3% | 9.5 | 1.5, 5.0 |
| `b5f44bb` | 40, 30, 7107 | 160, 304 ms | 0.3% | 9.6 | 1.2, 5.8 |

These ran on a quieter and perhaps faster host than the earlier tables, so the fall from 509 ms is not all the code's.

**The first 20 s under load still miss**, and so does a run with the bench's default warm-up of 8 s. All cores are then busy, and in a profile a third of the time was the quick compiler's, doing the same work in 989 processes.

## Which thread is the busiest

By the wall clock the busiest thread does five or six times the mean, so `e8f1eba` added CPU time to the status. All hosts wake at the same feed, and the wall clock counts their wait for a core. In eight samples of the last two runs, a thread's busy share had a correlation of 0.04 to 0.10 with its objects, and at most 0.12 with its own share 4 s before. So there is no one host that the balancer could relieve. By objects the fullest had 2.0 to 2.2 times the mean.

Half way through run 7102 the region nodes were put under `SCHED_BATCH`, so that they would not preempt each other. The ratio stayed between 5 and 6.
