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

## What still misses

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

The map still does not settle: that run placed 797 regions in 20 s. Perhaps small regions empty, and their hosts are given new ones.
