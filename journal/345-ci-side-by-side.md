# CI runs its linters first, and its tests side by side

## The problem
`.ci/run` took 38 minutes on 32 cores, doing one thing at a time. It refused two submissions: one for a test that failed
by chance, and one for a lint warning that showed after 20 minutes, since a module was compiled only after the tests of
those before it.

## What it does now
1. **Linters.** Maven builds everything with Error Prone and NullAway and runs no test. `.ci/lint.d/` runs beside it.
2. **Tests.** `./mvnw verify` runs beside `.ci/extra.d/`, with one step at once for every six cores.

| Tests | At once | Why |
|---|---|---|
| api, model, index, cluster, bench | A thread for each core, down to single seeds | They share no state, and one JVM compiles the hot code once. |
| server, cli | A JVM for every four cores | They have real sockets and threads, and limits that follow the heap. |
| End to end | A test for every four cores | Each starts nodes, and often Kafka. |

Maven starts a module only when those that it depends on have passed. So the simulations have ended before the tests of
`server` and `cli` begin, and cannot starve them. The scripts do run beside the simulations, so Maven runs under `nice`.

All of this follows the number of cores. Memory comes in at one place: `.ci/run` keeps to one core for each GiB.

Each kind of test has its own ports, since a port that was free a moment ago is not free for a node that restarts:
10,000 and up for `server`, where a JVM owns a block by listening on its first port; 20,000 and up for the scripts, a block
each; and 25,000 and up for the end-to-end tests, whose one JVM hands them out in turn.

## Times
No figure is from an idle machine. "Before" is each step as it was, with seven to eleven steps running at once at a load
of up to 100, so the sum exceeds 38 minutes. Its modules are the sums of their tests' times. "In parts" is three runs
beside light to heavy other work. In "whole", other work took about 60% of the machine's CPU, at a higher priority.

| Step, in seconds | Before | After, in parts | After, whole |
|---|---|---|---|
| Java's build with its linters | among the tests | 130 | 144 |
| The other linters, beside it | not timed | 7 to 17 | 9 to 19 |
| api, model, index | 113 | 23 | 45 |
| cluster | 1,478 | 150 | 208 |
| server | 156 | 29 | 32 |
| cli, with the end-to-end tests | 765 | 144 | 161 |
| bench, beside cluster | 60 | 100, in one thread | 34 |
| balancers, beside Maven | 190 | 144 | 196 |
| clients | 162 | 174 | failed early, see below |
| map | 124 | 116 | 151 |
| examples | 103 | stopped for want of a download | the same |
| **All** | **2,280** | **about 480** | **597** |
| CPU that the host withheld | not noted | about 45 in the second run | 57 |

The whole run took 5,100 s of CPU and 10 GB at its peak. With `clients`, and before the simulations' young generation was
capped, the peak was 21 GB. With 32 threads and the 6 GB of heap that a machine of 24 GB gives them, the simulations
kept at most 1.6 GB alive. On two cores the linters take 330 s.

Two simulated tests that were broken at the time failed with the same figures whatever ran beside them.

## What was tried and dropped
- **Flags for Maven's JVM.** The linted build took 132 s as it is, 138 s with the parallel collector, and 170 s without
  the optimizing compiler. It is a chain of six modules, each compiled by one thread.
- **A JVM for each group of simulation classes.** Eight took about 2,600 s of CPU, against 2,050 s for 32 threads in one.
  They also cannot divide a class, and `CutterTest` alone took 181 s.
- **An end-to-end test for every three cores** passed in 90 s, but with up to 95 runnable threads. `IngestIT` alone takes
  75 s, so four cores cost little.
- **Scripts that only seemed independent.** Two called apt at once, so `.ci/need` now takes a lock. `examples` rewrote a
  jar while the build for `clients` read it, so it now waits for that build.

Running the end-to-end tests beside the simulations was not tried. It might save a minute or two, and is the likeliest
way to get failures by chance.

## Tests that depended on timing
| Test | Was | Is |
|---|---|---|
| `IntakeTest` | Slept until lines had piled up or a write had arrived, and took a quiet second for a full socket. | Waits for the delivery, or for 100 turns of the node in which it takes nothing. |
| `BalancerTest`, slow and lossy links | The real clock | Each message of the link moves a scripted clock. |
| The patience of both clients' streams | Under 2.5 s | Under 25 pings, which come every 100 ms. |
| `balancers` | Slept while `verify` started, and timed two recoveries. | Sees `verify` write first. The same limits leave out stalls of the machine. |

The other sleeps in `balancers` are the faults themselves: a frozen node, a slow load and a pause in a stream.
nginx and HAProxy have only the real clock.

## Whole runs on the merged code

On 9876e309 it passed in 406 s on 32 cores, beside a few small clusters: 133 s for the linters, and 270 for the tests.

On 2ed95b63, at a load average of 140, `balancers` failed: nginx gave 502 for a chunked load, which it never repeats. A starved node that stands by hangs up,
which would explain it, but the nodes' logs were not kept. The test is unchanged, and still needs CPU to spare.
