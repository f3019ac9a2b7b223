# The parallel stages at the full load

The gateway, the hosts and the ledger now use several threads, and late writes make only nearby results stale. These runs show what that gained and cost.
**`rush` takes more cores than on 0.7.0, and once broke down. The hardest mix now gets writes refused, and three fresh mixes were mostly stale.** 1,000 nodes on one machine serve. No checked answer was wrong, and every run is here.

## Method

Five nodes and the bench shared a 32-core AMD EPYC VM with 128 GB, which ran nothing else. As in [entry 756](756-what-the-fixes-of-0.8.0-cost.md), 60 GB were written beforehand.
Each run is `benchmarks/local --nodes 5 --scale 1 --seconds 15 --scenario NAME --seed N`, with the metrics read twice meanwhile.
A letter names the VM, so compare closely only within a letter. Times are in ms. Steal is in cores, as the mean and the worst second.

## Rush

Each release had its own bench, and that of 0.7.0 does not give steal. "Waited" is how long the VM's CPUs waited for the host's in the whole run.

| VM | Commit | p50 | p99 | p99.9 | Ack p99 | Stale | Server cores | Library | GB | Steal | Waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| D | 5616431c | 21 | 38 | 51 | 29 | 0 | 12.7 | 2.5 | 9.0 | 0.01, 0.02 | 1 |
| F | 0.7.0 | 26 | 52 | 62 | 38 | 0 | 13.2 | 2.6 | 8.4 | | 16 |
| F | f91c46a4 | 415 | **9,727** | 14,438 | 114 | **62%** | 18.4 | 2.7 | 17.5 | 1.59, 2.27 | 57 |
| F | 0.7.0 | 25 | 49 | 62 | 36 | 0 | 13.1 | 2.6 | 8.8 | | 19 |
| F | f91c46a4 | 26 | 48 | 61 | 37 | 0 | 14.7 | 2.9 | 9.1 | 0.43, 1.82 | 12 |
| F | 0.7.0 | 23 | 46 | 58 | 32 | 0 | 12.5 | 2.4 | 8.6 | | 1 |
| F | f91c46a4 | 25 | 49 | 60 | 37 | 0 | 15.3 | 3.2 | 15.1 | 0.04, 0.13 | 8 |

The two fresh runs on F took 12 and 17% more server cores than the median of 0.7.0, for the same waits.
Helpers took about 0.9 cores more, the shared thread 0.7 and the public loops 0.7, and the ledger's own thread 0.4 less. The 15.1 GB are not explained.

The run that broke down left 0.07% of its writes unapplied, and one of the client's watch threads took 0.85 of a core. It had the most steal, but 0.7.0 never met as much here, so steal is not proved to be the cause.

## The hardest mix

Seed 53525 of `mixed` needs more than this machine. Every run was over 99% stale, so the question is what happens to the 2,008,694 writes a second.
Before these runs, 550dadf6 had applied them all in three runs, and 4b9546d9 only 0.8 to 1.0 million. On each VM, all runs had the newest commit's bench.
Seals and failovers are lines in the nodes' logs, and each of a gateway's actors logs its own failovers.

| VM | Nodes | Million writes/s | Results/s | Server cores | GB | Seals | Failovers | Steal |
|---|---|---|---|---|---|---|---|---|
| A | 0b4b2fb4: local staleness | 1.29 | 153,000 | 23.6 | 30 | | | 0.40, 0.66 |
| A | 343f5190: parallel ledger and hosts too | 0.29 | 34,000 | 21.4 | 61 | 97 | 149 | 0.05, 0.18 |
| A | The same, with a profiler | 1.03 | 55,000 | 22.6 | 59 | | | 0.29, 0.78 |
| A | The same | 1.12 | 38,000 | 22.6 | 56 | | | 0.04, 0.09 |
| B | a48379e4: only several query actors | **2.01** | 274,000 | 24.0 | 31 | 0 | 0 | 0.01, 0.02 |
| B | 4d9bacc2 | 1.36 | 73,000 | 22.5 | 56 | | | 0.01, 0.03 |
| B | The same, with a full collection | 1.76 | 120,000 | 23.1 | 52 | 14 | 54 | 0.04, 0.06 |
| C | 447d87d0: just before local staleness | **2.01** | 8,800 | 18.2 | 17 | 0 | 0 | 0.60, 2.99 |
| C | 1867ec1d, with a profiler | 0.78 | 40,000 | 22.2 | 55 | | | 0.08, 0.12 |
| C | The same, with each actor on its own thread | 1.93 | 70,000 | 23.8 | 51 | 0 | 132 | 0.10, 0.18 |
| C | 1867ec1d, with a client that names no writes | 1.58 | 68,000 | 23.4 | 56 | 31 | 74 | 0.01, 0.02 |
| D | 5616431c: long turns stay apart | 1.66 | 117,000 | 23.1 | 35 | 0 | 21 | 0.22, 0.58 |
| D | The same, with each actor on its own thread | 1.49 | 120,000 | 23.2 | 33 | 3 | 6 | 0.69, 1.19 |
| E | 98ea3c5e: shorter turns of late hosts | 1.35 | 86,000 | 21.6 | 33 | 0 | 52 | 1.37, 2.68 |

An empty cell was not read, and a 0 means that the line was not among the logs' seven most frequent, so there were at most five.

**The first guess was wrong.** The old generations held 33 to 44 GB, so the collector was blamed. But its longest pause was 154 ms, and only 12.6 GB were alive.

**One cause was the shared thread,** which also has the sockets. Under overload, hosts ran there for 38% of its samples, and so gateways missed cuts and were sealed.
A long turn should have kept such an actor apart, but any turn with a collection in it was excused. Commit 7f5f18d1 ended that, and all but a few seals with it.

**The rest is open.** Refusals begin near the warm-up's tenth second, with 47,000 queries, as the machine fills. Now that no write is unknown, they look like the client's rule for a lasting backlog, but their reasons were not read.
Where it was read in such a run, the client's write thread took about half a core, and under 0.35 in the two that refused nothing. Nor is it known why 447d87d0 delivered so few results while its query threads idled.

## Other loads

One run each, of 98ea3c5e or of f91c46a4, which only formats it. Every write was applied unless the row says otherwise.

| VM | Load | p50 | p99 | Ack p99 | One-shot p99 | First answer p99 | Stale | Server cores | Library | GB | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| E | `shortage` | 28 | **1,087** | **117** | **857** | **1,254** | **6.6%** | 16.6 | 2.9 | 14.7 | 0.03, 0.05 |
| E | `gates` | 27 | 73 | 50 | **70** | 72 | 0 | 16.4 | 3.1 | 10.3 | 0.01, 0.04 |
| G | `mixed` 63772 | 492 | **2,457** | **145** | **1,804** | **1,932** | **65%** | 20.8 | 2.6 | 14.5 | 0.76, 1.63 |
| G | `mixed` 63773, 1.38 million writes/s applied | 5,887 | **never** | **never** | **700** | **never** | **99.6%** | 20.1 | 2.7 | 25.0 | 0.47, 0.87 |
| G | `mixed` 63774, 1.99 million applied | 1,375 | **14,745** | **467** | **3,686** | **4,915** | **93%** | 20.7 | 2.3 | 24.2 | 0.02, 0.16 |

The seeds count from 0xf91c. Whether their loads were fair was not read, and 0.7.0 was not run on them. But of 19 earlier seeds on 0.6.0 and 0.7.0, only one broke down, so this is probably a regression.
No thread of the nodes averaged over 0.57 of a core, and their helpers took 4.6 to 7.2 cores. The client's busiest watch thread took 0.74 to 0.78, as it took 0.85 in the `rush` that broke down, so look there too.

In `shortage`, gateways logged 33 times that a host did not answer. No thread took over 0.75 of a core.

## 1,000 nodes on one machine

`benchmarks/crowd --nodes 1000 -- --scale 0.02 --seconds 20`, one run of 8d742264, without steal and with no memory written beforehand.
The nodes started in 161 s, took 96 GB, and used 3.3 cores while idle. Under the load they used 7.9, with 62 regions on 16 nodes and one leader throughout.
All 40,000 writes a second were applied, and nothing was stale. Freshness was 23, 41 and 64 ms at p50, p99 and p99.9. The p99 was 34 for acknowledgements and 60 for one-shots.

## Not run

No fault, no drill of the ledger, no flood of named writes, no single node, and no comparison of each change with its parent on `rush`. That comparison is the next step.
