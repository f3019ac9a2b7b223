# The compilers at a cold start

**Six flags cut a cold start's refused writes by about a fifth. They do not come near the target of 15 s and a tenth refused.** They are in `jvm/compilers.options`, since 6e67c07d.

## Where the time goes

One node and the bench shared five cores of a busy machine, with `rush --scale 0.15 --at-once`, on Java 17. These are the node's CPU seconds in its first 18 s, most of them under load, by async-profiler. That node counted no branches ([1230](1230-the-storm-of-recompiling.md)).

| Optimizing compiler | Quick compiler | Interpreter | Quick code | Optimized code | Loading and linking | Native code |
|---|---|---|---|---|---|---|
| 8.8 | 4.6 | **7.0** | 7.3 | 6.7 | 2.2 | 3.5 |

- **The interpreter was the surprise.** Its time is spread over 2,100 methods, which wait for the quick compiler. That is one thread, and on a full machine gets a quarter of a core like any other. It took that much for the first 16 s of the load.
- **It made most methods twice.** While the optimizing compiler has a queue, the JVM first makes a form that hardly counts, and later the one that does. Those were 5,600 and 9,000 compilations. So hot code also began to count late.
- **Counting calls costs more than counting branches.** In `benchmarks/index`, an update took 2,090 ns in quick code that counts nothing, and 4,170 in the code that counts all. It took 3,920 without branches, 3,700 without the types of method handles' arguments too, and 2,770 without the calls of inlined methods as well.

## Options

Single runs follow the machine's speed, and could not tell most of these apart. So two clusters ran at once on the same five cores, at `--scale 0.04` for 26 s. Each cell is thousands of writes refused, and the second from which results were fresh. A dash is never.

| The other cluster | It | The chosen flags |
|---|---|---|
| As before | 615, –; 737, – | 538, 20; 589, – |
| The quick compiler inlines as usual | 573, 19; 402, 19 | 355, 16; 371, 16 |
| Inlined calls and types are counted | 572, 18 | 495, 18 |
| Thresholds that rise faster with the queues (`Tier3LoadFeedback=1`, `Tier4LoadFeedback=1`) | 656, 22; 796, 23 | 547, 24; 573, 19 |
| Four times the thresholds for optimizing | 724, 24 | 631, – |
| One optimizing compiler | 564, – | 661, 18 |

The last row is unfair to one compiler, since the other cluster took the share that it left.
`Tier3DelayOn`, which ends the compiling twice, ran only in single runs. In three such pairs it took the quick compiler from 5.1, 5.7 and 5.5 s to 4.2, 3.9 and 4.3.
Less inlining saves that compiler another 0.7 s, and makes its code up to a fifth slower. So nodes that stay with that code do not get these flags. Nor does one with a single core, where they were not timed.

Single runs showed no gain from six compilers, from fewer passes over loops, from a higher threshold for quick code, or from `TieredOldPercentage`.
The quick compiler alone was fresh soonest, at 12 s against 20. But it takes half as many cores again from then on.

## At the full load

Five nodes and the bench ran on 32 cores, in turn with 74acc19b. The bench has the flags too, since the client library is as cold as the nodes. That build also had `MinInliningThreshold=0`, which showed no gain and is gone from Java 21.

| | Million writes refused, of 60 | Stale, % | Cores withheld |
|---|---|---|---|
| Before | 26.5, 16.2, 17.7 | 93, 86, 87 | 3.6, 1.2, 0.6 |
| With the flags | 18.2, 15.9, 12.9 | 87, 84, 58 | 2.0, 1.0, 0.5 |

**The host withheld cores from every run, so this shows only a direction.** None was fresh for good within its 30 s.

## What stands in the way

Each node needs 25 to 30 s of CPU to compile some 4,000 methods, of which none took 2% of that. Five nodes do the same work five times, on 5 to 7 of the machine's cores, while their slow code wants the rest.
No flag of Java 17 keeps compiled code or its counts from one start to the next. Java 25 can keep the counts, in a cache that a training run makes. That was not tried, and nor was an archive of classes, which could save at most the 2.2 s above.

In those runs the five nodes were also paused for 340 to 470 ms a second in all, and grew to 17 to 23 GB. Neither was looked into.
