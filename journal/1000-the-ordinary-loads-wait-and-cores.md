# The ordinary load's wait and cores

**Problem.** `rush` was 7 ms slower than on 0.7.0, at a p99 of 46 to 56 ms, and no cheaper ([971](971-two-regressions-at-the-full-load.md)). A nearly idle cluster took 2.7 cores.

**Result.** About half of the 7 ms, and more of the p99, came from hosts that took too few helpers. The public loops wasted about 0.4 cores. **Half of 0.7.0's cores is missed by far, and so is one core for a light load.**

## One setting at a time

Runs on one VM differ by a core, which is more than any setting gains. So in a trial build all six processes changed a setting every 5 s, by the clock, and the first second of each spell was left out.
Each figure is the mean of the middle three fifths of the seconds, so a p99 here leaves out the worst seconds. Times are in ms. The client's cores include the bench's own.

This is the full load on a 32-core VM, with 0.45 cores withheld and 9 seconds for each row. Cores differ by about 0.5 from noise alone.

| Setting | p50 | p99 | One-shot p99 | Server cores | Client cores |
|---|---|---|---|---|---|
| As in 1179ac69: rounds of 12 ms, bursts, a host's helper for each 4 ms of work | 30.0 | 52 | 45 | 11.5 | 4.2 |
| **A helper for each 1.5 ms** | 26.4 | 41 | 36 | 10.9 | 4.3 |
| No bursts in the client | 26.6 | 50 | 43 | 11.1 | 4.5 |
| Rounds of 10 ms | 25.6 | 46 | 39 | 11.3 | 4.5 |
| Actors leave the shared thread at 85%, not 62% | 34.7 | 77 | 67 | 12.1 | 4.8 |
| 1.5 ms, and no bursts | 25.1 | 51 | 43 | 10.7 | 4.4 |
| Those two, with rounds of 8 ms, as in 0.7.0 | 20.4 | 41 | 37 | 12.7 | 4.6 |
| Those two, with rounds of 14 ms | 31.4 | 50 | 47 | 11.4 | 4.4 |

So those three settings explain all of the wait that 0.7.0 did not have. Two runs on 12 cores of a shared machine, with 12 and 18 seconds for each row, agree:

| Load | Setting | p50 | p99 | Server cores | Client cores |
|---|---|---|---|---|---|
| 0.4, three nodes | 4 ms | 24.4 | 36 | 4.9 | 1.9 |
| | 1.5 ms | 21.2 | 33 | 5.0 | 2.1 |
| | That, and actors leave at 48% | 21.2 | 35 | 4.9 | 2.1 |
| | That, and all actors apart | 21.3 | 34 | 5.4 | 2.0 |
| 0.15, five nodes | As it was, with rounds of 16 ms | 21.2 | 36 | 3.5 | 1.04 |
| | No bursts | 19.9 | 32 | 3.5 | 1.14 |
| | Rounds of 8 ms | 15.2 | 27 | 5.1 | 1.24 |

- **Helpers** come for each 1.5 ms again. The 4 ms of [901](901-how-many-helpers.md) had never been timed at the full load. Entry 1010 has that change.
- **Bursts stay.** They cost 1 to 3 ms, and the client took 0.1 to 0.3 cores more without them. The code without them is the parent of 011d6f2a.
- **62% stays.** It is far better than 85%, and a lower limit gained nothing.

## Public loops

A node with six cores spread its first connections over three loops ([831](831-sockets-on-several-loops.md)). Each loop that has one is woken for its results and for each beat. They now go to half of the loops, which is one on six cores and two on eight. A loop that is half busy still gets no more.

| The public threads' cores, one run for each figure | Three loops | One |
|---|---|---|
| `rush`, the full load | 1.2, 1.3, 1.6 | 0.8, 0.8, 0.9, 1.0 |
| `mixed` 63774 | 1.7, and 0.14 for the busiest | 1.3, and 0.26 |
| `rush` at 0.01 | 0.28, with 1,890 wake-ups a second | 0.21, with 1,140 |

Only the last row differs in nothing else. The other runs with one loop had fewer actors for queries, or no bursts. **On `rush`, the whole cluster's cores do not show the gain beside their noise.**
`mixed` 63774 had a p99 of 145 ms on 14.4 cores, against 237 on 16.6. The price is that a node with six or seven cores has one thread for heavy callers who connect together, as in 0.7.0.

## The light load

This is `rush` at 0.01 on five nodes, from 70 s after the start, with 12 seconds for each row.

| Rounds, ms | p50 | p99 | One-shot p99 | Server cores |
|---|---|---|---|---|
| 8 | 11.6 | 20 | 27 | 2.9 |
| 12 | 14.0 | 25 | 42 | 2.6 |
| 16 | 16.4 | 26 | 57 | 2.1 |
| 20 | 18.4 | 30 | 63 | 2.0 |
| **24, by the rule** | 21.1 | 34 | 76 | 1.8 |

The slowest one-shot queries take three rounds, presumably since they must look further. So long rounds miss the limit of 50 ms for those, which rounds of 8 ms met (K110). Only 12 ms would mend that, for 0.8 cores. The rule stays, since this load's goal is cores at a fresh p99 of 50 ms.

## What stands in the way

**The machines are busy, and no part is large.** The full load has 3.3 cores in the index, 1.3 for applying, and 0.5 to 0.9 for each of eight more stages. No method of ours has over 0.3. Without any index it would still miss half.

**A round costs 13 ms of CPU when it carries almost nothing,** by the slope of the last table, and about 26 at 0.15 of the load. At 83 rounds a second that is 1.1 to 2.2 cores, and the wait allows no longer ones.

**An idle cluster pays 1.2 cores that no round's length changes,** by the same line. A profile after 100 s had 2.3 cores in all: 0.33 for wake-ups, 0.33 for the compiler, 0.52 for sockets and loops, and 0.16 for the log. Every other stage had 0.16 or less.
One core needs fewer messages in a round and fewer timers, which is a new design.

**Memory** is as in [501](501-pauses-and-the-heap.md). A young generation of 512 MB gave a p99 of 48 ms against 54 and 58, but took 11.2 GB against 9 and 10. It was not kept.

## Not tried

- At 0.12 of the load, rereading files makes 15% of the garbage and digests 10%. Neither needs to make any.
- A one-shot query that must look further could be sent at once, and not with the next cut.
- Nodes that were told that they have three cores, not six, took 9.5 cores at 27 and 45 ms in one run. That has fewer threads of every kind, and only the public loops' part was traced.
