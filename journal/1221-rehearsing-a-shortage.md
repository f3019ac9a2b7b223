# Rehearsing a shortage

[Mirrors of districts](1220-a-mirror-of-a-district.md) won in a warm replay and lost on real nodes. **A node now plays three small shortages when it starts, so that its optimized code has those branches.**
With both, `shortage` was 0.03 to 1.4% stale at a p99 of 240 to 426 ms, where it had been 2 to 13% at 534 to 1,203. **That meets the target of 0.1% and 250 ms in one run of three.**

## Every run

Five nodes and the bench shared a quiet machine of 32 cores, at the full load, for 15 measured seconds. No answer was wrong, and steal was at most 0.11 cores. The builds of each group ran in turn, and the groups half an hour apart. *Gen* is as in [1180](1180-four-changes-for-a-shortage.md).

| Build | p99, ms | Stale, % | Cores | Compilers | Queued | Failovers | Gen |
|---|---|---|---|---|---|---|---|
| Before districts (7acaeecc) | 541, 1203, 534 | 2.1, 13, 2.9 | 14.9, 14.6, 13.8 | 1.9, 2.0, 1.6 | 7.0, 8.7, 6.2 | 1, 8, 0 | 1.17, 1.12, 1.06 |
| Districts alone (74acc19b) | 1018, 1197, 1363 | **8.3, 11, 9.2** | 15.3, 15.4, 14.6 | 2.4, 2.5, 2.1 | 8.9, 9.1, 7.8 | 9, 9, 16 | 1.13, 1.13, 1.13 |
| **The second group** | | | | | | | |
| Districts, on a JVM that counts no branches (d4ca8647) | 464, 448, 522 | 1.4, 1.4, 2.0 | 14.5, 14.7, 14.5 | 1.3, 1.2, 1.2 | 5.9, 6.1, 6.2 | 4, 4, 3 | 1.12, 1.11, 1.11 |
| **Districts and a first rehearsal** | 240, 426, 299 | 0.03, 1.4, 0.32 | 14.2, 14.7, 13.9 | 1.5, 1.5, 1.5 | 5.4, 6.5, 5.7 | 0, 0, 0 | 1.14, 1.19, 1.09 |

The rehearsal without districts was not timed. Calm seconds took 10.6 to 11.8 cores with it, 10.6 to 11.2 without, and 11.5 to 11.7 on the JVM that counts no branches.
`gates` met the waits in both its runs, at a p99 of 50 and 52 ms, with districts and before the rehearsal (f1fcdb71). Each actor had opened a mirror in the warm-up. It was not timed without them, so their share in that is not known.

## Where the time goes

The cars go from second 4.5 to 8, and return from 10.5.

| p99 in ms, by second | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|
| Before districts, one run | 55 | Never | 1,101 | 400 | 781 | 392 |
| Districts alone | 234 to 323 | Never | Over 1,350 | 650 to 1,000 | 330 to 420 | 160 to 290 |
| With the rehearsal | 72 to 110 | 352 to 659 | 318 to 595 | 118 to 262 | 126 to 214 | 55 to 96 |
| **The compilers' cores** | | | | | | |
| Before districts | 1 | 2 | 5 | 3 | 4 | 3 |
| Districts alone | 1 | 6 to 8 | 5 to 6 | 4 to 5 | 3 to 5 | 2 to 3 |
| With the rehearsal | 0 to 2 | 4 | 3 | 2 | 1 to 2 | |

## The cause

A mirror's source is a circle with moves and included values, which that load never has. Its index has another sink and another room than a host's. So opening one discarded the hosts' encoder, their sieve of areas and their listing, and most of the gateway's turn. The hosts fell behind, 49,000 queries were rescued, and each of those steps took new branches again.

Two real nodes ran `shortage` at a scale of 0.08 on five busy cores, and recorded what they discarded. These are single runs.

| | Methods that a node lost in the shortage | In the second when the mirror opened | Worst second's p99, ms |
|---|---|---|---|
| No rehearsal | 320 | 150 | Never |
| The first, with four shortages | 100 to 130 | 20 | 765 |
| The one that is kept, with put-offs and a slow reader, and the flags of [1230](1230-the-storm-of-recompiling.md) | 20 to 45 | 5 to 10 | 235 |

## The design

A real gateway, three real hosts and a real feed run on one thread, by a clock of their own. They have 4,096 objects and 1,350 queries. The tag goes slowly once, and twice at a stroke, after which a host stalls. Each shortage has fresh actors, since a branch counts only once its method is being profiled.

It takes that thread for 4.6 s, and about 13 s of CPU with the compiling, much of which the node would do anyway. The node serves meanwhile. [981](981-cold-code-and-withheld-cores.md) rejected a rehearsal that would compile everything before a start. This one only has to leave its counts.
Nodes with under four cores or 1 GiB, or without the optimizing compiler, skip it. **What it does to a cold start under the whole load was not timed for this entry.**

| Alternative | Why not |
|---|---|
| Count no branches at all | Its p99 was longer in all three pairs, and it was staler in two, and costs up to a core in every calm second. |
| Give the source and the mirror the branches of ordinary queries | The list had 150 sites in one second, and lateness added as many that have nothing to do with mirrors. |
| Take districts out again | The storm's own branches are new too, and its queue at the middle hosts would stay. |

## What stands in the way

- **Seconds 7 and 8.** The district's riders search again at its few hosts until they widen or are put off, and the compilers still take 3 to 4 cores. That was measured with the first rehearsal, which had no put-offs.
- The rehearsal has no sockets, ledger, public port or planner, and no query that looks ahead, has fields or goes by road. Those still lose their code at their first incident.

**The next step** is to take all the district's riders into the mirror as soon as it is ready. In the replay, at a strain of 2, that cut the query-seconds over 100 ms from 34,000 and 31,000 to 4,800 and 1,300, for 4% more CPU. It has not been timed on real nodes, and a crowd whose tag flickers might then change sides again and again.

## The next thing to time

Commit 217621a71 takes all of a district's riders into its mirror as soon as the tag is running out, and not as each has to widen. In the replay, the query-seconds over 250 ms fell from 3,100 and 2,900 to 120 and 60, for 3% more CPU.
It has never run on real nodes, and may make the mirrors of `gates` come and go. So the next commit takes it back, until pairs of both loads have been run.
