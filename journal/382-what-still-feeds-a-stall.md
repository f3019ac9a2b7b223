# Counting what still feeds a stall

**Problem.** The causes of the stall had been ranked by reading. Nothing counted a link's bytes, and neither the simulation nor the fault bench could make a resource short.

**Instruments.** Nodes count their bytes by kind and traffic. `benchmarks/faults --short` caps links, disks or CPU at 1.25 times what the build's busiest node needs, and `Shortage` does so in the simulation.
Disks are capped by a preloaded library and CPU by stopping the process, since control groups need privileges.

## What the counts showed

| Found | How much | What was done |
|---|---|---|
| Checking debts | 15 to 27 MB/s, beside 7 of live traffic (simulated) | The audit rests while results are stale anyway. |
| A ledger node's report listed each uncommitted batch. Late cuts made it longer, and it is urgent, so it filled the leader's link. | Up to 1.7 MB/s, from 0.25 (simulated) | It lists runs, and asks for missing steps once. After a pause of 3 s, results had stayed stale. Now they never are. |
| A slice of a checkpoint held up the leader's sync on a disk of 2.5 MB/s | One election, presumably for that | Slices follow the disk's speed. That was not run again on real processes. |
| Queries are placed again although both twins are as short | 66,000 in one squeeze, of 60,000 queries | The last run had 659 in a squeeze, but still 17,000 after a pause. |

**Tried and dropped.** Sending the questions about debts as repair once results are stale left 7 MB of them in a squeeze. But a test then found results fresh while a write was missing, so it was not landed.

## Real processes

Five nodes and the bench shared eight cores, which were nearly full during faults. Each row is one run without retries, and no checked answer was wrong.
The targets are fresh within 3 s, 36% applied in a squeeze to 45%, and no new leader.

| Build | Short of | Scale | Fault | Applied meanwhile | Fresh after, s | New leaders | Withheld, s |
|---|---|---|---|---|---|---|---|
| Without flow control of writes | Links | 0.1 | Pause, 4 s | 100% | Over 20 | 0 | 18 |
| | | | Squeeze, 4 s | 0% | 19 | 1 | |
| With it, and patient voters | Links | 0.1 | Pause, 5 s | 100% | 6.6 | 0 | 9 |
| | | | Squeeze, 5 s | 9% | 9.8 | 0 | |
| With resting debts too | Disks | 0.1 | Pause, 6 s | 100% | 7.1, for 0.04 city-seconds | 1 as the cap began | 3 |
| | | | Squeeze, 6 s | 61% | 6.4 | 0 | |
| | CPU | 0.1 | Pause, 6 s | 100% | 1.0 | 0 | 5 |
| | | | Squeeze, 6 s | 0% | 11.7 | 1 | |
| With short reports, and the dropped change to debts | Links | 0.2 | Pause, 5 s | 99% | 5.0 | 0 | 6 |
| | | | Squeeze, 5 s | 21% | 5.2 | 0 | |
| aabf54a3 | Links | 0.2 | A gateway's pause, 3 s | 100% | 7.1 | 0 | 2 |
| | | | Squeeze, 3 s | 23% | 3.6 | 0 | |
| | Links, at 85% use | 0.15 | Pause, 3 s | 100% | 10 | Not recorded | 0 |

So each stall now ends, but most end later than the target. A squeeze of CPU is the worst case: no write applied, and the cause was not found.

## Timers and judges

| | Before | After |
|---|---|---|
| Sending a chunk of an image again | A patience between two limits, which doubled and decayed, and a second one at the source | None. A reminder's answer proves a loss. |
| Stranding a copy | 2 s behind, and stuck for 400 ms | Bytes, or 4 s without progress |
| Dropping messages | Two limits, unknown to the sender | One, with notice |
| A debt's grace after a pause | Two constants | None |
| The links | None | Two queue times, two memories, a probe, and three constants for the rests of repair. None sends anything again. |
| Elections, disks and `status` | | Four constants |

So the number of constants rose. Those that take late for lost are gone.
