# The collector and the heap

## The problem

Five nodes at the full load have 8 GB in all, and about 0.8 GB of live data each. One or three nodes must carry a large
load too, so a small fixed heap will not do. An ack has 50 ms, and a pause on any node can spend it.

## Large nodes

`starling bench --scale 1` on five local nodes, JVM 17, a shared 32-core AMD EPYC VM, one run each. These runs came early:
the cluster held all 300,000 queries but applied under a tenth of the offered updates, and other work shared the machine.
They show how memory grows, and overstate pauses. They say little about the collectors' cost at the full rate.

| Flags | Resident MB, by node | Pauses p50, p99, most (ms) | Cores | Updates/s |
|---|---|---|---|---|
| G1, 192 MB young, default growth (commit `064ac1b`) (*) | 2,131 to 3,494 | 52, 418, 597 | 10.8 | 58,000 |
| G1, 192 MB young, growth on demand | 1,352 to 1,511 | 19, 69, 89 | 12.1 | 140,000 |
| Shenandoah, soft limit 1,300 MB | 1,449 to 1,530 | 0.2, 6.9, 20 | 16.3 | 139,000 |

(*) On a machine with over twice as many runnable threads as cores. The other two had 24 cores set aside.

The wrong guess was that a fixed young generation keeps G1 small. While its heap is far below the limit, G1 grows it
whenever collecting takes over 1% of the time. It had committed 9.9 GB for under 1 GB of data, and moved its young regions
into the new space. With `G1ExpandByPercentOfAvailable=0` the heap grows only by what marking finds alive.

G1 was kept: it used a quarter fewer cores, and every JDK has it. Shenandoah's pauses are much shorter, but 40 s into
the run the optimizing compiler still took 1.5 cores on the node that was sampled, against 0.2 with G1. Where waits
matter more than cores, try `STARLING_JAVA_OPTS='-XX:-UseG1GC -XX:+UseShenandoahGC -XX:SoftMaxHeapSize=1300m'`.

## At the full rate

Later, with all 2 million updates a second applied, on a 32-core VM that ran nothing else. One run each, unless there is a
range. A node held 0.6 to 0.8 GB of live data.

| Flags | Resident MB, all five | Pauses a second, all five | Median, longest (ms) |
|---|---|---|---|
| 192 MB young, 30% kept free, adaptive marking | 10,700 to 14,500 | 17 to 19 | 9 to 18, 92 |
| The same with 96 MB young | 12,800 | 35 | 8, 20 |
| The same with 192 MB on JDK 25 | 8,800 | 19 | 10, 29 |
| 320 MB young, 10% kept free, marking at 65%, first heap 1,280 MB | 8,600 to 8,800 | 9 to 12 | 12 to 15, 50 |
| The same with a first heap of 1,200 MB and two malloc arenas (kept) | 7,900 to 8,800 | 9 | 10 to 13, 31 |
| 1,200 MB young, on a busy host | 13,800 | 2 | 22, 48 |

The heap had ratcheted. Adaptive marking starts when the heap is nearly full, the garbage still counts as used when marking
ends, and G1 then adds 43% to keep 30% free. A small first heap also made the warm-up one long series of mixed collections.
So `up` gives its nodes 1,200 MB at the start. A node that is started by itself begins at 384 MB, unless it is given `-Xms`.
The last three rows also have less garbage, since writes are parsed in place.

## Inlining

Those runs showed the optimizing compiler as a node's busiest thread. One node at `--scale 0.08`, with 20 s of warm-up and
20 s measured; the three ran at the same time on 8 cores each, once:

| `InlineSmallCode`, `MaxInlineLevel` | Compiler's CPU in the first 20 s | p99 freshness | Cores |
|---|---|---|---|
| 2500, 15: the defaults | 31 s | 5,376 ms | 1.88 |
| 1000, 9: Java 11's defaults | 13 s | 48 ms | 1.96 |
| 700, 7, and `FreqInlineSize=120` | 7.5 s | 48 ms | 2.00 |

The second was chosen, as the smaller step that cured the lag. With one run, noise may have had a part in the first row,
and at the full load a later pair of runs showed no cost of the lower limits: 16.5 cores, against 16.9 with the defaults.

## Small nodes

A thousand nodes must share 32 cores and 128 GB. Forty idle nodes with the serial collector, one run each on the busy
machine. Memory is the proportional share of two sampled nodes; CPU is the mean of the 32 that are no gateways.

| Each row adds to the one above | MB a node | CPU seconds to start and idle for 10 s |
|---|---|---|
| The serial collector and a small heap | 75, 79 | 4.3 |
| A class archive, and one malloc arena | 68, 71 | 3.4 |
| No optimizing compiler | 60, 60 | 2.3 |
| `ArchiveRelocationMode=0` | 43, 44 | 2.5 |

The archive saved far less than its 21 MB at first. This JVM maps it at a random address and patches it, which left
30 MB of private pages in each process. Only `up` with many nodes drops the optimizing compiler, and never on gateways.

One attempt at 1,000 nodes, with other work on the machine, was stopped after 105 s with 684 started. Starts had slowed
from 11 a second to about 2, as the cores filled up, and the sequencer had changed its leader 17 times. So the idle
nodes' CPU is the limit, not their memory.
