# Where the time goes in a shortage

**Before, `shortage` filled the machine for four to six seconds, and snapshots queued at the hosts. Now it does so for one or two.** The p99 fell from about 1,000 ms to about 160, and nothing is stale while the machine has its cores.
It still takes six times the least CPU. [Entry 1271](1271-the-targets-for-hard-traffic.md) has every run.

## Method

Five nodes and the bench shared a quiet machine of 32 cores, at the full load, for 15 measured seconds. *Before* is 5f9a6f56, and *after* is 8db5c9a4, on different machines of one kind.
Free cars vanish from second 4.5, and return from 10.5. *Calm* is the time up to 4.5, and the *incident* from there to 12. Threads' times are the kernel's, and ages are from each node's histograms.

Each column is one run, in which the metrics were read every second. Before, that run was the worst of three, at 20% stale against 9 and 11. After, it also had a profiler. Steal was 0.07 and 0.01 cores, and [gen](1180-four-changes-for-a-shortage.md) 1.18 and 1.08, so the later machine was a twelfth quicker.

## Beside the limit

The limit is the floor of `rush` from [1060](1060-where-0.8.0-stands.md), and was not measured again. It leaves out the 30,000 riders who pour in, so it is somewhat low.

| | Limit | Before | After |
|---|---|---|---|
| Server cores | 2.05 | 16.2 | 12.9 |
| Library cores | 0.25 | 2.8 | 2.6 |
| Freshness, typical and p99, ms | 9.4 | 40, 1,402 | 30, 158 |
| Acknowledgement, p99 | | 144 | 58 |
| Stale | 0 | 20% | 0 |

## Phases

Each cell is a snapshot's age in ms, typical and at p99, on the middle node and then on the last. Of five nodes, 90% is the last.

| Phase | Calm, before | Calm, after | Incident, before | Incident, after |
|---|---|---|---|---|
| Committed, on the leader | 2.3, 6 | 2.1, 5 | 2.7, 38 | 2.3, 8 |
| Applied | 4.9, 11; 4.9, 13 | 4.8, 11; 4.9, 13 | 6.7, 55; 7.0, 59 | 5.2, 19; 5.2, 21 |
| Fed | 6.3, 19; 6.4, 20 | 6.1, 18; 6.2, 25 | 7.6, **462**; 9.4, **757** | 7.1, 67; 7.2, 85 |
| Results sent | 10.8, 24; 11.1, 27 | 10.6, 24; 10.8, 34 | 12.8, 652; 17.2, 791 | 11.8, 84; 12.6, 121 |
| Published, from one of two twins | 11.3, 23; 11.4, 25 | 11.3, 23; 11.5, 23 | 13.6, 409; 14.1, 414 | 12.0, 50; 12.3, 58 |

The ledger keeps up in both. The step is from *applied* to *fed*, which includes the wait for a host to take a feed up.
**The last node is last for its host's backlog.** It is one node in both *fed* and *results sent*, and it is no later than the others at *applied*, or when calm. That its boxes hold more of the district is likely, and was not counted.

## Computing and waiting

| Cores | Calm, before | Calm, after | Incident, before | Incident, after |
|---|---|---|---|---|
| All nodes | 11.8 | 11.1 | 17.9 | 14.1 |
| Helpers and hosts | 4.6 | | 6.7 | 5.1 |
| Rounds, queries and writes | 2.6 | | 3.7 | 3.7 |
| Ledger | 1.7 | 1.7 | 1.6 | 1.6 |
| Compilers | 0.7 | 0.6 | 2.9 | 1.1 |
| Collector | | | 1.0 | 0.4 |
| The bench | 3.9 | | 4.9 | 4.2 |
| The machine in the kernel, mostly sending and waking | 1.8 | | 1.9 | 2.0 |
| Waiting for the disk | 0.1 | | 0.1 | 0.1 |
| Idle | 15.9 | | 8.8 | 13.3 |
| Threads that wait for a core | 4.0 | | 17.1 | 5.4 |
| Paused, in ms a second | 41 | | 218 | 92 |
| New plans a second | 177 | 171 | 28,230 | 18,020 |

Empty cells were not kept, or are too small to have been printed. In two other runs, the calm seconds after took 10.5 and 11.5 cores, and the incident 15.5 and 15.3.

| By second | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|
| Nodes' cores, before | 13 | 16 | 22 | 21 | 21 | 21 | 21 | 20 |
| Compilers of those | 1 | 2 | 5 | 4 | 4 | 3 | 3 | 2 |
| Stale, % | 0 | 0 | 44 | 61 | 68 | 93 | 27 | 0 |
| Nodes' cores, after, in another run | 11 | 18 | 20 | 15 | 16 | 17 | 13 | 11 |
| Compilers of those | 0 | 3 | 3 | 1 | 1 | 1 | 1 | 1 |
| p99, ms | 78 | 224 | 192 | 64 | 67 | 68 | 62 | 44 |

## By stage

These are a profiler's samples, in the stages of `benchmarks/stages`, for seconds 3 to 12. **The column before is rough.** Its run lost 0.7 cores to steal, and many more in its warm-up, so its calm seconds were not calm and are left out.

| Cores | Incident, before | Incident, after | Calm, after |
|---|---|---|---|
| Index | 5.6 | 4.5 | 3.4 |
| Plan and forward | 2.1 | 1.4 | 1.0 |
| Apply writes, and feeds | 2.4 | 2.1 | 2.1 |
| Compiler | 1.6 | 1.1 | 0.5 |
| Collector | 0.7 | 0.4 | 0.2 |
| Sockets, transport and wake-ups | 2.6 | 2.1 | 2.0 |
| Public protocol, check and pack | 1.4 | 1.3 | 1.2 |
| The rest | 1.1 | 0.8 | 0.7 |

## What stands in the way

- **A p99 of 100 ms is missed in two seconds, 7 and 8,** in which the district's mirrors open. The nodes then take up to 21 cores, of which 3 or 4 compile.
- **Four fifths of the incident's cores are those of the calm load.** No method has over 0.3 cores, so no single mend is left there.
- **There is little slack.** The nodes and the bench take 20 of 32 cores over the incident, and about 25 at its peak. With 12 withheld, the new build was wholly stale.
