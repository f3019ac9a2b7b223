# A lost leader, hop by hop

A frozen leader of five cost 1.3 to 4 city-seconds at the full load, and some queries were stale for 8 s ([464](464-the-full-load-with-flow-control.md)). The target is none. **It is still missed.**
The budget for placing plans was the suspect, and is innocent: the gateways place all of a dead host's parts within a tenth of a second.

## The timeline

`benchmarks/fault-timeline` prints the nodes' counters and threads for each tenth. The first run had half the load on 20 cores, with a profiler and the JVM's log of classes. The second column is of three runs at the full load.

| Seconds after the freeze | Before | After | Why it took so long | What changed |
|---|---|---|---|---|
| Elected | 0.11 | 0.11 | | |
| First cut | 0.23 | 0.15, in a smaller run | The new leader loaded and linked 170 classes and lambdas. | Each voter plays a leader's first cuts once, against itself (`Rehearsal`). |
| Feeds turn | After that cut | 0.1, in `SourcesTest` | No copy is ahead while the cuts pause. | The source is probed too, and left if only the other copy answers. |
| The dead gateway is sealed | 0.31 | 0.22 to 0.29 | | |
| Healthy gateways are sealed | One, and three in another run | None | The election's pause counted against any that answered late. Their refused writes then made all results stale. | A new leader first blames only the lost one, and those near it that have not answered. |
| The client leaves the dead gateway | 1.1 | 0.13 | It waited until another stream was fresh and ahead. | It leaves one that is mute while most others speak. [413](413-leaving-a-dead-node.md) had tried that, but the next row hid the gain. |
| The last query is fresh | 3.3 | About 1.8 to 2.5 | [A late host sent 64 KB in a turn](bugs/bug-late-host-stays-late.md). | It sends what the link has shown that it can carry. |

## At the full load

These ran on one 32-core VM, on 48467f4b with the feeds' change. The host withheld under 5 s from each. The timeline's own polling takes about a core. No checked answer was wrong.

| Fault | City-seconds | Longest spell, s | Longest write, ms |
|---|---|---|---|
| The leader is frozen | 0.73, 1.02 | 1.5, 1.4 | 403, 442 |
| The same with `PerMethodTrapLimit=0` | 0.60 | 1.3 | 451 |
| Another node is frozen | 0.34 | 1.3 | 192 |
| A node has a tenth of its CPU | 0.98 | 4.4 | 190 |
| A link is broken one way | 0.005 | 0.2 | 98 |

One run went on through the repair at 8 s, and nothing was stale then. The changes were not measured one by one at this load.

## What is left

Some 110,000 parts must start between 0.13 and 0.43 s, and they took until about 1.3 s. The machine was full meanwhile. The hosts had 7 cores in place of 2.5, the compilers 5 and the client 6 in place of 3, and a dozen threads waited for a core.
The compilers are busy with code that has only now turned hot, so forbidding them to speculate changes little. In the second half of the spell the nodes were on time again, which points at the client's own backlog.

Over half of the time for starting went on the fifth of the queries that are areas, since those resume from an earlier snapshot. A fifth went on filling the spare twins' grids. These changes followed from the profiles.

| Change | Why |
|---|---|
| `Past` keeps lists in its tiles. | It sorted all changes again whenever they had grown by a sixteenth. |
| The client looks at queries without a gateway only once the oldest may be stale, and fetches queries in groups. | It passed over 20,000 of them every 10 ms. |
| A host that alone is silent is left, however late its twin is. | A lost node stops the twin's feed too. That lateness counted double as doubt, so parts moved after 0.3 s. |
| A host that has been left is judged without the memory of the rush that followed. | A slow host kept a tenth of all queries stale for 4 s, presumably just under the raised limit. |

Three small runs on ten cores followed, from which the host withheld 402 s in all. A slow node of five cost 0.001 city-seconds, a frozen leader of three 2.6, and one of five 5.3. That last cluster was stale before the fault.
It shows a weakness that is left: while results are stale anyway, neither the cutter nor the client leaves a dead gateway for over 2 s.

Letting both twins run every query would need no starts for a lost host. It was not built: it doubles the index's cores all the time, and does nothing for a lost gateway.

## The outside checker's ten seconds

[472](472-histories-under-caps.md) saw results stale for 10 to 15 s at every fault. That is owed. Its writers drop refused writes, and some use each id only once. In the record of its last run, each of the six faults left at least four writes that nothing made good within 10 s.
Its recovery of 50 s had results stale for 25 s. The nodes' logs are gone, so the changes of leader remain unexplained.
