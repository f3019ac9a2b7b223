# Why a hard mix stays stale, and a queue that only looked like the cause

`mixed` 30709 is over 90% stale at the full load. **It still is: it needs about all the CPU of a 32-core machine, and its profile is flat.** Five remedies lost. What was kept is a quicker `rush`.

## Method

Small runs had three nodes on 12 cores of a busy machine. At a scale of 0.3, runs of one build were from 0 to 20% stale as the other work came and went, so only their counts and shares mean much.
Full runs had five nodes and the bench on a 32-core VM, one run each. No checked answer was wrong.

## The load

Three fifths of its queries want a free vehicle of their own fleet within 20 km, and a vehicle is free for about one report. So a query has 6.3 parts, and one plan in nine widens each second.

| Share of the nodes' CPU | At 0.36, 7% stale | At 0.5, 99% stale |
|---|---|---|
| Matching changes against grids | 10% | 11% |
| The rest of the index | 14% | 13% |
| Gateways' plans and streams | 17% | 9% |
| Compilers, 30 to 45 s after the start | 11% | 18% |
| G1 refining cards | 7% | 4% |
| Applying writes | 6% | 8% |

No method has over 2%. **Of these, only the compilers' share grows much in a collapse.** The cards are dirtied mostly where parts start.
The first column took 9.2 cores, which at the full load makes 25, and 5 more for the bench.

## What lost

| Trial | Result |
|---|---|
| Half as many actors and helpers, 4 ms for a helper even when busy, and gateways that never rest | 30709 was 30 and 33% stale, against 93% with a profiler and some steal. Threads waited 13 s a second for a core, not 31. But 63774 was 7% stale against 0.015%, and `shortage` 12%. The 33% and 63774 also had the G1 flags below. The changes were not tried singly, so fewer actors alone may still gain. |
| A higher limit in `Expeditions` (1807fe7f) | See below. |
| A plan that was short of k in the last 10 s keeps its reach (a88e2fb6) | 228,000 and 207,000 widenings in 20 s at 0.3, against 199,000 without. A scripted rider did keep its parts. I did not find out why the real ones gained nothing. |
| Threads refine their own cards, by G1's flags | The collector seemed to take half as much at 0.22, but that run was calmer. At the full load, 33% stale against 30%, on the same cores. |
| Fetching the grids that look ahead in batches (bbcdca57) | In two pairs of `benchmarks/index`, 4% dearer and 9% cheaper, the second with a profiler. By the profile it saves under 1% of a node. |

### The queue

In the runs with fewer threads, snapshots were published at an age of 92 ms, and 246 at p99. Yet the p99 of freshness was 16 s. A log line at 0.3 showed up to 8,500 plans waiting in one actor's `Expeditions`.
That allows 4,000 parts under way, so it starts at most that many in each delay of the hosts. I took it for a needless limit, since six cores idled on average.

With 30,000 the queue stayed under 800. But at the full load the hosts then fell behind instead: they were fed at 250 to 790 ms, and three runs were 90, 99.5 and 99.8% stale. Those runs also had the kept reach and the helpers' new threshold.
At 0.3 with 16,000, hosts ended more queries in the warm-up, and the stale share was no better. **So the queue is how this load is shed**, and it seems to protect the other queries. The limit stays.

## Kept: a helper for every 1.5 ms

[Entry 901](901-how-many-helpers.md) chose 4 ms, to save up to 5% of the cores. Two runs of `rush` switched the threshold every few seconds.

| | 4 ms: p50, p99, server cores | 1.5 ms |
|---|---|---|
| The full load | 30.0, 52, 11.5 | 26.4, 41, 10.9 |
| The same, with a trial in the client's sending | 26.6, 50, 11.1 | 25.1, 51, 10.7 |
| Three nodes at 0.4 | 24.4, 36, 4.9 | 21.2, 33, 5.0 |

So a result comes 1.5 to 3.6 ms sooner, on about the same cores. The rule that lowered the threshold to 1 ms for a busy host went, since such a host's shifts take all its helpers at either value. That was reasoned and not timed.
The threshold was not timed by itself on a hard mix. One run of 63774 had it together with three of the trials, and was 30% stale.

## What stands in the way

A query whose matches are rare has a part in every box within its limit, and starts them all again whenever it moves. At 0.22, such queries and their one-shot kin made nine tenths of 47,000 starts a second.
Fewer parts need another design: a gateway that follows a rare filter once, and answers from its own index ([911](911-what-a-late-host-or-reader-costs-a-gateway.md)).

Not tried:

- Two fifths of the widenings are a `FilterScout` finding a match in a further box. It forgets a box after 5 s, and a longer memory had no run of its own.
- `PartTable` could keep a part's route as a number, and a host could reuse its `HostedPart`s. That is a fifth of the dirty cards.
- In the warm-up of a hard load, gateways rest in turn, and each rest starts a third of the queries again on three nodes.
