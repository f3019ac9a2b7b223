# What started a stall, and what kept it going

## How it was looked at

Five nodes ran on 20 pinned cores of a 32-core machine that had other work too. Every 2 s a script read each thread's CPU time, the
collectors' pauses, and the gateways' counters. So the times below are noisy single runs, and the counts are what to trust.

## The loop

`fleets` 4105 at the full load, on 80b82a9. Pauses are summed over the five nodes.

| Second | Queries | Compiler, cores | Paused, ms/s | Failovers/s | Plans placed again/s | Collector, cores |
|---|---|---|---|---|---|---|
| 9 | 3,700 | 7.1 | 245 | 2.3 | 1,400 | 0.8 |
| 13 | 43,000 | 4.6 | 1,614 | 16.5 | 38,000 | 2.9 |
| 22 | 186,000 | 3.6 | 1,465 | 4.5 | 92,000 | 4.4 |
| 41 | 300,000 | 0.7 | 1,148 | 1.8 | 174,000 | 6.3 |
| 56 | 300,000 | 0.5 | 646 | 0 | 63,000 | 5.0 |

1. **A kick** makes one node pause or lag for over 110 ms. Cold code and a growing heap did so in the warm-up. In `shortage` at 0.7,
   attaching the profiler was enough, since that throws compiled code away: the run was healthy until that second.
2. **Every gateway moved all that host's parts at once,** and later brought them back at 11% a second, whatever the state of the hosts.
3. **Each placing stored new objects in old ones** at the gateway and the host. Refinement and copying took 5 to 7 cores, the next node
   paused, and its parts went to the first. No host ever evicted a query, so the shedding played no part.

Far queries' parts were my first suspect. They were not the cause on five nodes: 2.1 parts for each query when all was well.

## What was changed, step by step

| Step | `fleets` afterwards |
|---|---|
| [No objects for a placing](211-flat-parts.md), and parts leave only while the twin is ahead and has room (51681a7) | Full load: the collector fell to 2.5 cores and placings to 20,000 to 50,000 a second, but it stayed stale for 45 s. |
| The three faults below (4ba0419) | At 0.7: stale while the compiler took 5 to 7 cores, and fresh within 4 s of its end. |
| With the rest of the system as of c2ebd62 | At 0.7: stale for about 4 s of the warm-up. Then p99 58 ms. |

The first step had three faults of the very kind that it was to cure. Together they were half of the gateway's profile.

| Fault | Share | Remedy |
|---|---|---|
| 20,000 border queries rested, because their backlogs waited too long for a late host. Each review tiled 3,000 of them in vain. | 26% | A nearest query folds its backlog into its members and keeps its parts. A review ends after 100 failures. |
| Each cut looked for a refuge for every part of an avoided host, also when there was none | 13% | That is decided for each region first. |
| Each cut looked for a quicker twin for 200 one-shot queries | 10% | 32, and only if their host had missed a cut. |

It also still sloshed, at 30,000 to 45,000 rescues a second: among hosts that pause in turn, some twin is always ahead just now.
Comparing with the twin's [recent worst](212-one-test-for-a-late-host.md) brought that to 1,000 to 15,000.

`shortage` 4104 at 0.7 went from 10.1 city-seconds and 6.2 million refused writes to 0.35 and none. The first figure includes the
profiler's kick, and the second the other changes of that hour. What is left of it is real work: 20,000 riders in one district need
three parts each and about three times the changes that they are sent, and the district's host is late for a second or two.

## Other callers

Of the cases of heavy neighbours, in one run at efa2d35, `star`, `islands`,
`many-outlines` and `city-wide-watches` held. `streams` gave the bystander 14 stale lines. Its 9,000 streams cost the gateway 0.4 cores,
the public threads 1.9, and refinement 0.6.

300 streams that each asked for 8,000 members got them all within a second, since the pace of first results was each stream's own, and
copying those 500 MB paused the node. All streams now share one pace, and a bystander's worst wait fell from over a second to 0.19 s.

At 31773f9, on a machine with twice as many runnable threads as cores, `streams`, `city-wide-watches` and `new-ids` held, and
`many-outlines` gave the bystander two stale lines. `fat-tags` was not run.

## Not built

**A coarser layer of regions for rare labels.** On five nodes a far query has about five parts, and guards that stay put cost the
gateway nothing. With 2,000 boxes, a tag that 800 objects have would take some 20 to 40 parts for each query, and one that nobody has
all 2,000. That is calculated. The layer would need the ledger to count labels and feed by them.

**Keeping the old parts until the new have answered.** A host that was only paused would then lose nothing. But a plan would have two
sets of parts, and the twin would do the same work, which is the cost that matters.
