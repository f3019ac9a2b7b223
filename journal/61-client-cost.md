# What the client costs

## The problem

At the full load the client library took 5 to 6 cores, against a goal of 2. The bench shares the machine with the cluster,
and every wait ends in it, so its own delays were in all the figures. **The goal is still missed: it takes 2.8 to 3.1.**

Each row is one run of `benchmarks/local --nodes 5 --scale 1 --warmup 40 --seconds 20` with a profiler, on 28 cores of a shared
32-core VM. The servers changed between the rows too, so only the client's columns compare.

| Commit | Collector | Results/s | Library cores | Bench cores | Garbage, MB/s | p99 freshness, ms |
|---|---|---|---|---|---|---|
| `1192157` | Shenandoah | 1.1M, overloaded | 5.7 | 8.2 | 3,000 | never |
| `b563257` | Shenandoah | 1.7M | 3.7 | 5.4 | 580 | 541 |
| `4fbbf99` | G1 | 1.7M | 3.1 | 4.5 | 660 | 96 |
| `cdc2ccf` | G1 | 1.7M | 3.0 | 4.3 | | 68 |

Two other runs with nearly the last row's client gave 2.8 and 2.9. The first row counts the bench's callbacks as the library's, and leaves out the calls that start and move queries. The
others do neither, but for a few instructions in each listener.

## Cache misses

On that machine a random read of a 1 GB array took 300 to 800 ns alone, and 8 to 25 ns among many. A change to a result reads
about thirteen cache lines, most of them found through the one before.

| Change | Why |
|---|---|
| Members lie in slots of one size | A change writes a slot without reading it, a leaver stays readable without a copy, and nothing is compacted. Those copies were a quarter of the watch threads' garbage. |
| Changes are taken apart first, 128 at a time | Their keys are then known, so each level of memory is fetched for all in one loop. |
| The fetching loops do nothing else | Misses overlap only within the processor's window of instructions. Alone this gave no gain that showed above the noise: 500 to 580 ns a result before, 430 to 860 after. |
| `WriteBuffer`, and no second copy of a request | A `Write` object and its id, decoded and encoded again, were most of the callers' garbage. |
| Small one-shot queries share a stream | A gRPC call for each took 0.46 cores at 5,000 a second, and the stream takes 0.19. |

The guess was that overlapped misses would be nearly free. Under the full load they still take about 35 ns a line, and fetching
is 40% of the watch threads' 1.9 cores. So only fewer lines help now.

## The collector was the tail

With the garbage cut to a fifth, quiet seconds had a p99 of 60 to 80 ms, and every 15 s came one of 360 to 650. Each was a
Shenandoah cycle, which took about four core-seconds to walk the results. G1 had lost earlier, at 3 GB of garbage a second.
Now it won, with three short pauses a second. Its profile and log showed three more causes of delay. With them removed, the
latest batch of a steady second went out about 7 ms late, not 15:

- **Old objects that point to young ones.** Each move stored a new definition in an old query. It is now copied in place.
- **First touches of memory** in a pause. The bench touches its heap before it starts.
- **Giving the heap back** early in the warm-up, and then stopping for 656 ms to take it again.

## What to try next

1. One array for a result's state, keys and members, found straight from its number. That would leave about seven lines,
   and by calculation save 0.4 cores. It would spread one query's state over packed fields, so it was not built.
2. A log of changes for each result, folded in only when it is read or grows long. That should reach the goal, but a
   subscriber would no longer hold the result when its listener is called, and the measures would flatter.
