# The compiler on one core

## The problem

176 hosts of one core took 19 of 39 cores on 200 machines. Their profile is flat: the index has a third to a half, and the rest is Netty, protobuf and our own plumbing,
which run once in a round on cold caches. [260](260-the-floor-on-many-machines.md) had turned the optimizing compiler off for them, since it took minutes to pay.

That slowness comes from its thresholds. A method that runs 62 times a second needs 80 s to reach 5,000 calls, and until then it runs in the form that counts, which is the slowest.

## Options

Variants ran side by side on four or five hosts each, in a cluster of about 25 processes on ten cores, at `--scale 0.125` in rounds of 16 ms. So each host had the work of one among 200 machines.
The figures are ms of CPU a second. The host withheld 1 s from each run.

| Run | Flags | The rounds, 30 to 45 s into the load | At 60 to 75 s | Compiling then | Compiling so far, s |
|---|---|---|---|---|---|
| 1 | The first compiler alone | 80 | 94 | 2 | 0.6 |
| | With inlining of up to 90 bytes, as before | 77 | 80 | 5 | 1.7 |
| | And the serial collector, with 8 MB for young objects | 72 | 76 | 4 | 1.5 |
| | Both compilers, optimizing after 600 calls, at the lowest priority | 66 | 56 | 41 | 8.5 |
| 2 | Both, with the usual thresholds | 75 | 76 | 82 | 7.0 |
| | **Both, optimizing after 600 calls** | 51 | 56 | 28 | 9.2 |
| | And no traps for untaken branches, so that a failover deoptimizes nothing | 58 | 64 | 23 | 9.5 |
| | Or no unrolling and vectors | 58 | 59 | 26 | 8.7 |

Then four hosts each had one real core, and one was frozen at 64 s. One run each, in turn, with 2 s withheld. None of 67,000 answers was wrong, and nothing was stale.

| | Before | Optimizing early |
|---|---|---|
| The rounds of two hosts, ms a second | 79, 89 | 56, 65 |
| Worst second's p99 in the warm-up, ms | 134 | 256 |
| The same at the freeze | 286 | 203 |

A thread that wakes gets its core from the compiler soon enough, so no priority is needed. The flag for that also warns every user but root, and would starve the first compiler too.

## On 200 machines

One run at the full load, whose answers were not checked. The variants ran side by side, and were measured about 90 s after the load began. The figures are ms a second for each machine.

| Flags | Machines | The rounds | Compiling | All |
|---|---|---|---|---|
| As before | 44 | 92 | 2 | 102 |
| Optimizing early | 90 | 66 | 13 | 86 |
| And the serial collector | 42 | 63 | 9 | 79 |

The serial collector was not kept, since a node with one core may have a large heap, and would stop for all of it.

The p99 was 80 to 90 ms in most odd seconds, and 100 to 140 in even ones. No timer of ours was found to do that. On the small machines, the collector's pauses that began 0.8 s after an even second took 12 ms
at the median and not 4, and 29 of the 38 longest began between 0.75 and 0.9 s. Our threads stand still in a pause, so we take it that something outside the nodes used all machines at that moment. It was not identified.

## What it costs

About 7 s more of compiling, which a host earns back in five minutes. A run that ends a minute after the load began shows no gain.
Where 16 such nodes and eight large ones compiled on the same ten cores, results were late or stale for 25 s of the warm-up. Nodes that share cores should be small ones.

## Small nodes

Among 1,000 nodes five or six share a core, which would then compile for 45 s, and earn that back in ten minutes. So they keep the first compiler. With nine hosts for each variant, in rounds of 47 ms:

| Inlining of up to | The rounds, ms a second | Compiling, s |
|---|---|---|
| 35 bytes, as usual | 23.3 | 0.7 |
| 50 | 22.2 | 0.8 |
| 90, three levels deep | 22.1 | 1.1 |
| 90 | 21.3 | 1.6 |

Among 1,000 real nodes, inlining of up to 50 bytes gave 0.256 cores a machine against 0.273, and a quarter of the thresholds 0.252. But a mere larger first heap gave 0.257, so that is within the noise.
Both would lengthen the cold start, and neither was kept.
