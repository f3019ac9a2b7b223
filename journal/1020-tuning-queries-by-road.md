# Tuning queries by road

`roads` was stale for 74 to 91% of the time at the full load ([930](930-standing-queries-by-road.md)). **Tuning took an eighth off the index's CPU. A query by road still costs it nearly three times one by great circle.**
At the full load it was then 0.7% stale on 20 cores, in one run, and still misses the waits.

## Method

`benchmarks/index --scenario roads --scale 0.2`, on a shared machine whose cores differed by a quarter from run to run.
So each figure is the queries' time divided by the time for objects and spares in the same run, which no change touched. Two runs of one build mostly differ in that by 2%.

## Where the time went

The index took 1.73 cores, against 0.55 for `rush`.

| Part | Share of the queries' time |
|---|---|
| Turns, without their searches | 45% |
| Searches, of which a tenth grows trees | 33% |
| Matching and listing | 16% |
| Across those: snapping, and costs from a chart | 18% and 11% |

Each second had 1.2 million hits in 940,000 turns, from about 120,000 reports of free cars. Of the objects measured, 26% were within the guard, 16% too dear, and the rest beyond the tree. A search read 123 objects to keep 8.
No frame had over 6%. Nearly all the larger ones wait for memory, at about 40 ns a line even in loops that fetch ahead.

930 names `letsStop` as the top frame. That was the profiler's error without `-XX:+DebugNonSafepoints`: it runs only for riders, and those samples were in the snaps of objects.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Four times the entries in the cache of snaps, which are found by place | 19.3 | 18.8 | With the next |
| Also found by object, so that a report replaces its own snap and no other | 20.1 | 18.7 | Yes |
| The larger cache, once entries are found by object | 18.4 | 17.0 | Yes |
| Four small ones together: a flat lower bound for the great circle, a bit for the rider's edges, no measuring of a road that cannot suit the heading, and fetching the road and more of the chart | 18.7 | 17.8 | Yes. Each alone is 0 to 1.5%, which is noise. |
| **All that was kept**, twice each, side by side | **19.2, 19.7** | **16.9, 17.3** | |
| Fetching the map's cells, lists and segments for a batch of snaps (ddcb0bff) | 17.5 | 17.8 | No |
| A sieve that drops the hits of objects on no arc within the guard, by 256 bits for each ticket (f8481690) | 17.4 | 17.1 | No |
| Fetching only the chart's lines for the object's edge | 17.0 | 17.2 | No |
| Five times the hits before a query searches again, in rounds of 500 ms | 16.2 | 16.2 | No |
| One or two candidates fewer, or less room for them | 18.2 | 17.8 to 18.3 | No |
| Rings half as wide | 18.2 | 18.4 | No |
| No tight listing after vain hits | 18.7 | 18.7 | No |

Rows compare only within themselves. Those that were not repeated ran once.
The cache now takes 384 to 768 bytes for each query. `roads_scarce` gained nothing, since over 40% of its time grows trees. So K68 is as it was, and K69 was not worked on.

I expected most from the sieve, as 930 did. Its first form dropped a third of the hits. But each hit still reads two lines, every old place needs a snap too, and that work falls to the region's own thread, where no helper can share it.

## On real processes

One run each. Three nodes had 12 cores of the shared machine, and five had a machine of 32.

| Build | Nodes, scale | Freshness p50, p99 | Stale | Server cores | Client cores | Failovers |
|---|---|---|---|---|---|---|
| 1179ac69 | 3, 0.35 | 26, 47 | 0 | 7.3 | 1.5 | 8, in the warm-up |
| Now | 3, 0.35 | 29, 68 | 0 | 7.5 | 1.75 | 7, in the warm-up |
| 1179ac69 | 3, 0.42 | 79, 192 | 0.002% | 9.1 | 1.9 | 12, in the warm-up |
| Now, with a lower price for known snaps and the later search | 3, 0.42 | 290, 2,074 | 38% | 9.4 | 2.1 | 21 |
| With the sieve, and a profiler | 5, 1 | 1,203, 6,502 | 99% | 22 | | 146 |
| With the sieve, 4 processors for each node in place of 6, and no threads for G1's refinement | 5, 1 | 40, 109 | 0 | 18.3 | | 0 |
| Now | 5, 1 | 46, 259 | 0.7% | 20 | | 12 |
| Now, with 4 processors for each node | 5, 1 | 37, 111 | 0 | 18.4 | | |

**These runs do not isolate the gain.** The client's work is about the same in each pair, so its cores suggest that the machine was a sixth and a tenth slower in the second run. At 0.42 the cores were full with either build.
At the full load, 1179ac69 was not run beside them. All the runs there that were 74% stale or more had a profiler on, so it may have caused much of that.

## A killed host and a replaced map

`benchmarks/faults kill:regions -- --scenario roads --replace-map --scale 0.15`, with five nodes on 12 cores, once each.

| Build | Checked | Wrong | Longest stale | City-seconds | Fresh after |
|---|---|---|---|---|---|
| 1179ac69 | 14,667 | 0 | 5.1 s | 2.2 | 11 s |
| 76f06eb9 | 15,511 | 0 | 2.4 s | 1.2 | 11 s |

The answers are right, but the target of no stale query is missed. Neither run was fresh in the 2 s before the kill, and neither met the waits afterwards.

## What stands in the way

- **A second steady state.** Once a full machine makes a host late, its queries move to the twin, which has no snaps and no trees. A part then takes 43 µs to start, and the starts make the twin late. That loop is reasoned from the failovers, and was not isolated. The two rows with the sieve are one build on both sides of that edge.
- **The disc.** The target leaves the index 2.5 cores more than `rush`, or 0.5 at this scale. It takes about 1.0 more. Three in four hits, and nearly all the objects that a search reads, are there only because cells know no roads. Lists of objects and queries on edges would remove both, and are still not built.
