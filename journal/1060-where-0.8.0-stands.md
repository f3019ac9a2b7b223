# Where 0.8.0 stands

**Most targets are missed, and no checked answer was wrong.** `rush` takes 0.7.0's cores, and its results are 7 to 10 ms later. Ten fresh mixes all stayed fresh, and two met the waits. `shortage` is worse than on 0.7.0.

## Method

The build is 94c87671. Five nodes and the build's own bench shared a 32-core AMD EPYC VM, on which 60 GB had been written beforehand. Each run measured 15 s after the default warm-up, unless it says otherwise.
Each group of runs had a fresh VM. One more was given back unused, since it withheld 2.1 cores from busy loops. No run was repeated or left out.
[Benchmarks](../docs/benchmarks.md#figures) has every run of this build but those that are listed here. Times are in ms, cores are the servers' and the library's, and steal is in cores.

## Every target

| Target | Figure | Verdict |
|---|---|---|
| `rush`: half of 0.7.0's cores, p99 of 50, 5 GB | 14.0 to 15.8 cores against 14.4 to 15.9, p99 54 to 79, 9.4 to 13.8 GB | Missed |
| `--scale 0.01` on one core | 2.3, of which compilers took 0.6, at a p99 of 35 | Missed |
| `--density 3` on one machine | | Not run |
| Bytes: 184, 63 and 50 | About 187 on the wire and 49 on the disks, by `benchmarks/stages` | Not run with `benchmarks/bytes` |
| TLS and tokens | | Not run |
| JSON | | Not run |
| `roads`: the waits on 2.5 more cores | p99 611, 4.3% stale, 9 more | Missed |
| `roads` with few free cars | | Not run at the full load |
| Every scenario meets the waits | `depots`, `awkward` and `escorts`, of ten. `stadium`, `fences` and `batteries` were not run. | Missed |
| 19 of 20 fresh seeds meet them | 2 of 10. The others missed the one-shot p99, by 4 to 21 ms, and at least two the acknowledgement's. | Missed |
| Those on twice the cores of `rush` | At most 1.7 times | Met |
| With 30% of each thread's time lost | | Not run |
| `overload` | | Not run |
| The backlog of `pulse` | No write refused, but the waits are missed at every beat | Missed |
| A heavy caller | | Not run here |
| Nothing stale in the warm-up | Stale in 3 of 4 warm-ups of `rush`, those with steal, and in 5 of 10 of `mixed`, two of them for under 0.01 city-seconds | Missed |
| The whole load at once: the waits in 10 s | 23 s, 26 s, and over 30 s with 1.3 of steal. 15.5, 15.6 and 23.4 of 60 million writes were refused. | Missed |
| A restart of all: fresh in 15 s | | Not run |
| 80% of a resource | Full links do not recover in the simulation ([1001](1001-why-full-links-do-not-recover.md)) | Not run on processes |
| 45 to 97% of a resource | | Not run |
| A machine lost: nothing stale | Frozen leader 1.6, 1.8 and 0.8 city-seconds, killed ledger node 1.4, 0.1 and 0.5 | Missed |
| A zone cut off among 1,000 nodes: under 2 s | 2.0 city-seconds over 6 s ([1051](1051-the-release-on-many-machines.md)) | Missed |
| A join: nothing stale | 0.0001 city-seconds, and 83 ms at the longest. Drains and stops were not run. | Narrowly missed |
| 45 machines at density 10 | 9.9 of 20 million writes a second (1051) | Missed |
| 5 and 15 machines | 55 and 99% stale (1051) | Missed |
| Growing from 15 to 45 | | Not run |
| 200 machines | p99 258, 1% stale, 33 cores (1051) | Missed |
| 1,000 nodes on them | p99 258, 9% stale, 42 cores (1051) | Missed |
| 1,000 processes: p99 of 500 | 45, with 14,062 answers checked and all 80,000 objects counted | Met |
| 30 minutes | [Fresh after a disturbed start; the heap rose by 1.4%](1071-thirty-minutes.md) | Missed |

The comparison with Redis was not repeated.

## Where the time goes on `rush`

The method and the limit are those of [entry 970](970-where-the-time-goes-on-five-nodes.md). The floor ran on the same VM, and the measured column is the quietest of the three runs beside 0.7.0.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Server cores | 11.5 | 2.05 | 5.6 |
| Library cores | 2.5 | 0.25 | 10 |
| Freshness p50 | 29 | 9.4 | 3.1 |

**The run with the probe lost 2.9 cores to steal,** so its times are long: freshness was 35 and 83, on 12.5 and 2.8 cores. Each cell is the snapshot's age in the typical of 1,088 rounds, and at p99.

| Phase | First | Half | Fourth | Last | Tail | Slowest 5% of tails in which the last node had paused |
|---|---|---|---|---|---|---|
| Committed | | | | 3.0, 9 | | |
| Applied | 5.4, 12 | 6.2, 14 | 6.6, 16 | 7.4, 21 | 0.6, 10 | 53% |
| Fed | 8.3, 24 | 8.8, 28 | 9.3, 29 | 10.1, 36 | 0.4, 10 | 42% |
| Results sent | 11.9, 31 | 13.4, 38 | 14.2, 41 | 15.9, 47 | 1.2, 13 | 79% |
| Published | 12.9, 33 | 14.1, 33 | 14.5, 36 | 15.8, 43 | 0.8, 14 | 74% |

A run with a wall-clock profiler had no steal, and took 11.3 and 2.4 cores. Typical and p99 waits were 28 and 50 for freshness, 22 and 38 for acknowledgements, 22 and 43 for one-shots, and 30 and 54 for first answers.
A write waited 5.0 and 14 for its batch, and 5.3 and 13 for the disks. These are its threads' shares of the time:

| Threads | Computing | Sockets and disk | Waking others | Waiting for helpers | Stopped by the JVM | Waiting for a message |
|---|---|---|---|---|---|---|
| Shared | 39% | 9% | 4% | 0 | 0.6% | 47% |
| Ledger | 32% | 0 | 2% | 2% | 0.4% | 64% |
| Host | 38% | 0 | 0 | 9% | 0.2% | 53% |
| Helpers | 11% | 0 | 1% | 0 | 0 | 89% |
| Public loops | 3% | 2% | 0 | 0 | 0.1% | 95% |
| Sequencer | 3% | 8% | 0 | 0 | 0.4% | 88% |

No node is slower: each was last to publish in 18 to 22% of the rounds. Some node paused during 85% of the slowest 2% of rounds, and 12% of all.

## What stands in the way

- **On `rush`,** no stage takes even a third of the cores, and no thread is full. The wait is that of 83 rounds a second, against 0.7.0's 122. Rounds of 8 ms gave a p50 of 20, for two more cores.
- **In an incident, threads queue for cores, and busy hosts are taken for silent.** On `shortage` they queued for 12.4 s in each second while 11.6 cores idled, and 40 failovers followed. On 0.7.0 it was 4.5 s and none. This was not traced to a commit.
- **A cold start** at the whole load was not profiled in these runs.

## The trials before

Each is one run. The first run on a VM tends to take more cores, and is marked with a star. *Few threads* means two query actors, fewer helpers and no resting of gateways.

| Load | Build | p50, p99 | Stale | Cores | Steal |
|---|---|---|---|---|---|
| `rush` | 1179ac69* | 30, 58 | 0 | 12.0, 2.8 | 0 |
| | The same, with a profiler | 29, 54 | 0 | 11.1, 2.4 | 0 |
| | `-Xmn512m`, at 11.2 GB | 28, 48 | 0 | 10.2, 2.2 | 0 |
| | Three processors for each node, in place of six | 27, 45 | 0 | 9.5, 2.2 | 0 |
| | Two | 27, 50 | 0 | 9.3, 2.1 | 0 |
| | One query actor and one public loop* | 30, 55 | 0 | 10.9, 2.4 | 0 |
| | One public loop and no bursts* | 30, 58 | 0 | 12.4, 2.9 | 0.1 |
| | Earlier helpers, four processors* | 33, 66 | 0 | 13.0, 3.1 | 0.8 |
| 1,000 processes | 1179ac69 | 25, 43 | 0 | 8.2, 0.3 | 0 |
| `shortage` | 0.7.0 | 24, 248 | 0.5% | 14.2, 2.5 | 0 |
| | Few threads | 40, 1,363 | 12% | 15.8, 2.9 | 0.7 |
| | The same build without that | 83, 1,165 | 16% | 16.1, 3.3 | 3.9 |
| | 16,000 wide parts under way* | 378, 3,379 | 55% | 16.2, 2.9 | 5.7 |
| 63774 | 0.7.0 | 62, 992 | 3.4% | 17.2, 2.4 | 0.1 |
| | 1179ac69 | 39, 237 | 0.015% | 16.6, 2.6 | 0.1 |
| | One public loop and no bursts | 31, 145 | 0 | 14.4, 2.6 | 0 |
| | Few threads, no refinement threads in G1 | 40, 1,242 | 7% | 16.0, 2.5 | 0 |
| | 30,000 wide parts, four processors | 73, 4,378 | 30% | 16.4, 2.4 | 0.1 |
| | 16,000 wide parts | 99, 1,466 | 11% | 18.8, 2.8 | 0.1 |
| 30709 | 0.7.0 | 4,429, 18,739 | 77% | 22, 1.9 | 0.3 |
| | As 1179ac69, with a profiler | 3,507, 17,818 | 94% | 22, 2.2 | 0.8 |
| | Few threads | 758, 15,770 | 31% | 22, 2.2 | 0.2 |
| | The same, no refinement threads | 790, 16,179 | 33% | 22, 2.2 | 0 |
| | 30,000 wide parts | 1,600, 16,179 | 99.5% | 23, 2.0 | 0.1 |
| | The same, fewer helpers | 1,766, 17,101 | 99.8% | 22, 1.9 | 0.4 |
| | The same, four processors instead | 998, 9,882 | 90% | 23, 2.4 | 0 |
| | 16,000 wide parts | 1,434, 15,155 | 97% | 23, 2.1 | 0.1 |
| `roads` | A sieve of hits, with a profiler | 1,203, 6,502 | 99% | 22, 2.2 | 0.5 |
| | The same, four processors, no refinement threads | 40, 109 | 0 | 18.3, 2.6 | 0 |
| | A snap for each object | 46, 259 | 0.7% | 20, 2.8 | 0 |
| | The same, four processors | 37, 111 | 0 | 18.4, 2.6 | 0 |

One more run switched rounds and helpers within one cluster, for [entry 1000](1000-the-ordinary-loads-wait-and-cores.md).
**Fewer threads are the best lead that is left.** They saved two cores on `rush`, made `roads` fresh and cut 30709's staleness to a third, but two runs of 63774 with fewer were worse. No run tells the pools apart.
