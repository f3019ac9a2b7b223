# The storm of recompiling

**No flag ends the storm for free.** `PerMethodTrapLimit=1` halves the methods that an incident discards, costs no cores, and is kept (6e67c07d). Counting no branches ends the traps, but costs 0.9 cores in calm seconds, and a rehearsal did better.

## What traps

One node ran `shortage --scale 0.15` on five cores of a busy machine, on Java 17, with JFR's events for compiling and deoptimizing.

In the 15 measured seconds, 207 optimized methods trapped. **180 of them met a branch that had never been taken** (`unstable_if`). The rest were checks of loops, classes and nulls.
There is no culprit. The worst line had 9 traps, and the worst package 26. Many are in protobuf's messages, the JDK's collections, fastutil and gRPC, where we cannot move a rare path.
Nor are the units large: a recompile took 20 ms on average, and the dearest method 260. Of the compiler's 6.4 s, half went on methods that it had never compiled before.

## What the JVM offers

This is from the JDK's `parse2.cpp`, `deoptimization.cpp` and `compilationPolicy.cpp`.

- A branch whose count is zero is left out, unless its method has had too many traps of that kind. The compiler's other guesses share that limit, and losing those is the likely price of a limit of 0.
- The only other switch in `path_is_suitable_for_uncommon_trap` is `-XX:-UseInterpreter`, which is meant for `-Xcomp`. It was not tried.
- After such a trap, `reprofile` makes the method count from the start again, in its slowest compiled form.

That leaves a lower limit, or no counts of branches at all.

## Options

The index's cost is from `benchmarks/index`. The variants ran at once, in most trials changing cores five times a second, since the cores of a busy machine differ by a tenth.

| Flags | Methods discarded, in each run | Compiling them again, s | The calm index |
|---|---|---|---|
| None | 205, 195 | 3.3 | |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 7 | | +17% |
| The first of those, with `-OmitStackTraceInFastThrow` | | | +11% |
| `-C1ProfileBranches`, `-ProfileInterpreter` | 13 | 0.15 | +4 to 8% |
| **`PerMethodTrapLimit=1`** | 87, 112 | 1.0 | −1 to +2% |
| That, with the flags of [1231](1231-the-compilers-at-a-cold-start.md) | 83, 118 | | −4 to +2% |

With a limit of 1, a method that has trapped once keeps all its branches. Many do that in the warm-up, and the steady loops that never trap keep their best code. On Java 25 the last row also cost the index nothing.

## At the full load

`shortage` ran on five nodes of a quiet machine of 32 cores, in turn. No answer was wrong. The second comparison is on a later build, whose mirrors take more new branches, and has the flags of 1231 too.

| Build | p99, ms | Stale, % | Calm cores | Compilers' cores in the incident | Gen |
|---|---|---|---|---|---|
| 4534cc19 | 954, 1024, 618 | 7.2, 11.7, 3.9 | 10.6, 10.6, 10.1 | 2.6, 2.6, 2.5 | 1.06, 1.09, 1.04 |
| Counting no branches | 448, 480, 314 | 1.4, 1.9, 0.4 | **11.6, 11.3, 11.1** | 1.0, 1.1, 1.0 | 1.08, 1.05, 1.05 |
| 74acc19b | 1018, 1197, 1363 | 8.3, 11.0, 9.2 | 10.9, 11.2, 10.6 | 3.8, 3.8, 3.1 | 1.13, 1.13, 1.13 |
| A limit of 1 | 650, 1248, 851 | 5.2, 7.9, 6.3 | 11.2, 10.5, 10.6 | 3.5, 3.6, 3.2 | 1.12, 1.11, 1.09 |

**The limit takes a third off the stale share, and hardly lightens the compilers.** The wrong guess was that halving the traps would halve their work, as it had seemed to on one small node.

Counting no branches then had the longer p99 in all three pairs against a rehearsal at each node's start (33da1a46), which puts the rare branches into the counts. It was 1.4, 1.4 and 2.0% stale on d4ca8647, against 0.03, 1.4 and 0.3%, with p99s of 448 to 522 ms against 240 to 426. So branches stay counted. Neither build had the kept flags.

## What stands in the way

Without counts, the compiler takes every branch for an even one. A profile of a calm node showed no place to mend: the cost is spread over all packages.
Larger limits on inlining won back half of it or more in the index, for 40 to 65% more compiling. Plain block order, no conditional moves and no safepoints in loops won back nothing.
What is wanted is counts that steer the code but never remove a branch, and the JVM has no such setting.

## The two flags of [1180](1180-four-changes-for-a-shortage.md)

Neither is taken. These are two runs each of the small `shortage`, on top of the kept flags, so they would show only a large gain.

| | p99, ms | Paused in 16 s, ms | Resident MB |
|---|---|---|---|
| As kept | 169, 458 | 123, 201 | 1,015 |
| One optimizing compiler | 235, 544 | 185, 221 | |
| A young generation of 512 MB | 382, 243 | 91, 72 | 1,564 |

One compiler was still busy with the warm-up when one of its runs was measured. The larger generation halves the time paused, as before, but not the longest pause, and memory is already twice its target.
