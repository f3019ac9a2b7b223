# Threads for lasting work

**`roads` was slower than on 0.8.0 mostly because a host could use only three of its node's six cores. It now gets twice as many threads as it has lately used cores.** That takes back most of the loss, for about one more core in twenty. On a machine that is short of cores, `roads` goes stale as it did on 0.8.0.

## The problem

[Entry 1190](1190-threads-on-five-machines.md) gave a ledger and a host half of their node's cores each, which helps in a shortage. In three quiet pairs, `roads` then had a p50 of 93, 60 and 82 ms against 50, 36 and 36 on 0.8.0, and a p99 of 243, 138 and 154 against 146, 102 and 98.
Under `roads` a host uses about 2.2 cores for good, and under `rush` under one. Three threads that idle between shifts are then nearly full: each host's own thread took 0.84 cores, against 0.6 on 0.8.0, while 7 to 10 of the machine's cores were idle.

## The rule

A crew already had twice as many hands as `--hosts`, because helpers idle between shifts. The same factor now applies to the cores that it has used, with a memory of 3 s, which it already reports to the manager. So the half binds a burst, and yields to a load that lasts. It adds no timer or threshold.

## The runs

Five nodes and the bench shared 32 cores, at the full load, for 15 measured seconds. *Half* and *rule* are one build with a switch. Each machine's runs are in order, and none had a wrong answer. [Gen](1180-four-changes-for-a-shortage.md) shows how slow the machine was, and steal is in cores.

| Machine | Build | p50, ms | p99 | Stale, % | Cores | Gen | Steal |
|---|---|---|---|---|---|---|---|
| First | 0.8.0, with a profiler | 193 | 739 | 9 | 21.5 | 1.10 | 0 |
| | Half, with a profiler | 180 | 11,008 | 12 | 20.2 | 1.17 | **0.6** |
| | All cores for ledger and host | 448 | 1,792 | 60 | 22.2 | 1.13 | 0 |
| Second | 0.8.0, after steal in its warm-up | 410 | 3,162 | 52 | 20.8 | 1.02 | 0.1 |
| | Rule | 43 | 113 | 0 | 19.0 | 1.03 | 0 |
| Third | Half | 59 | 126 | 0 | 18.6 | 1.07 | 0 |
| | Rule | 67 | 216 | 0 | 20.5 | 1.16 | 0.4 |
| | 0.8.0 | 62 | 182 | 0 | 20.2 | 1.16 | 0.5 |
| | 0.8.0 | 582 | 3,430 | 73 | 21.3 | 1.12 | **0.5** |
| | Rule | 2,010 | 9,165 | 99 | 21.7 | 1.18 | **1.0** |
| | Half | 112 | 477 | 1.1 | 20.1 | 1.14 | 0.2 |
| | Rule | 42 | 110 | 0 | 19.6 | 1.08 | 0 |
| | Half | 48 | 124 | 0.01 | 17.4 | 1.01 | 0 |
| | 0.8.0 | 37 | 96 | 0 | 18.9 | 1.03 | 0 |

Five more runs lost 2.8 to 8 cores to steal, and were 99% stale on every build.

**In the order of the runs, the rule won only one of three rounds against the half.** It had the most steal of the two in both that it lost. So the choice rests on runs of like gen, which is weaker than three fair pairs:

| Gen | Half | Rule | 0.8.0 |
|---|---|---|---|
| 1.01 to 1.08, no steal | 59 and 126, 48 and 124 | 43 and 113, 42 and 110 | 37 and 96 |
| 1.14 to 1.16, steal of 0.2 to 0.5 | 112 and 477 | 67 and 216 | 62 and 182 |

With the rule, `shortage` had a p99 of 143 and 240, and was 0 and 0.06% stale, on 12.1 and 12.6 cores. With the half, one run had 237, 0.05% and 12.7. Gen was 1.01 to 1.04, without steal.
`rush` was not run again. Its hosts use about 0.75 cores in the calm seconds of `shortage`, and the rule grants nothing below 1.5.

## What it costs, and what is left

- Helpers wake more often, so `roads` takes about one more core, as on 0.8.0.
- When the machine has no cores to give, more threads only queue. The half may be better there: 12% stale at a steal of 0.6, though with a p99 of 11 s. Five nodes on one machine each count on six cores that they do not have.
- About 5 ms at the median and 15 to 35 at p99 remain against 0.8.0, and are unexplained. A profile showed no new dear method in the search by road. Both runs without the compilers' flags and the rehearsal were lost to steal, and the number of actors for queries was not varied.
- Lifting the half altogether would give up what it gains in a shortage.
