# Where the time goes on five nodes

The main job is `rush` at the full load. **It takes 7 times the least CPU, and 2.4 times the least typical wait.**
About half of a report's wait is over before its cut is made. The last node is seldom much later than the others, and the slowest rounds are those that meet a collection.
[Entry 961](961-where-the-time-goes-on-45-machines.md) has the same for 45 machines.

## Method

Five nodes and the bench shared a 32-core AMD EPYC VM, on which 60 GB had been written beforehand. The build was 4d9e6577, and the load `--scale 1 --seconds 15`.
A probe in `Stage.meter` wrote down when each node passed each stage of each round, and the JVMs logged their pauses. The host withheld 0.03 cores.
A second run had a wall-clock profiler, which raised its p99 to 126 ms, so its shares are rough.

## Beside the limit

The limit is *the floor*: the same load through tight Java loops for every stage, plus the messages and syncs of five nodes on real sockets and files. It ran between the two runs.
It leaves out the public protocol, the globe, borders and failover. Its wait is that of a round of 10 ms with two syncs, 4.5 ms, plus the 5 ms for which a report waits for such a round on average. It has no time for the stages' work.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Server cores | 14.1 | 2.11 | 6.7 |
| Library cores | 3.0 | 0.23 | 13 |
| Freshness p50, ms | 23 | 9.5 | 2.4 |

## Phases

These are 1,656 rounds, one every 8.2 ms. Each cell is the snapshot's age in ms, in the typical round and at p99. Of five nodes, the third is half, and 90% is the last, so the tail counts from the fourth.

| Phase | First | Half | Fourth | Last | Tail | Slowest 5% of tails in which the last node had paused |
|---|---|---|---|---|---|---|
| The leader has committed the cut | | | | 2.0, 6 | | |
| The ledger has applied it | 4.0, 8 | 4.5, 8 | 4.8, 9 | 5.3, 14 | 0.3, 8 | 54% |
| A host has all feeds | 6.3, 14 | 6.6, 16 | 6.8, 16 | 7.3, 18 | 0.2, 5 | 19% |
| It has sent its results | 8.8, 18 | 9.7, 19 | 10.2, 21 | 11.0, 23 | 0.6, 8 | 47% |
| A gateway has published them | 9.7, 19 | 10.5, 20 | 10.9, 21 | 11.5, 24 | 0.4, 8 | 46% |

| A single request, ms | Typical | p99 |
|---|---|---|
| A write waits for its batch | 3.9 | 9.8 |
| From a round's start until its batches are on disk | 5.6 | 11.3 |
| Of that, one sync | 1.2 | 5.3 |
| Acknowledgement, in the client | 18 | 32 |
| Freshness | 23 | 42 |
| One-shot query | 18 | 36 |
| First answer | 27 | 46 |

## Computing, sending, disk and waiting

Rounds overlap, so some round is always short of its 90%, and these shares are of the whole time. A thread that is ready but has no core counts as working.

| Threads | Computing | Sockets and disk | Waking others | Waiting for helpers | Stopped by the JVM | Waiting for the next message |
|---|---|---|---|---|---|---|
| Shared, with the nodes' sockets and both gateways | 48% | 10%, all sockets | 5% | 0 | 1% | 37% |
| Ledger | 36% | 0 | 2% | 4% | 0.5% | 58% |
| Host | 49% | 0 | 0 | 8% | 0.4% | 43% |
| Helpers | 15% | 0 | 1% | 0 | 0.3% | 84% |
| Public loops | 7% | 3% | 0 | 0 | 0.5% | 90% |
| Sequencer | 5% | 13% | 0 | 0 | 1% | 81% |

In the first run, the machine spent 15.6 cores in programs and 2.6 in the kernel, and 13.2 were idle. Yet the nodes' threads waited for a core for 3.7 s in each second, over 30,000 wake-ups.

## Why the last were last

- **No node is slower or has more work.** Each was last to publish in 15 to 23% of the rounds. They held 1.53 to 1.67 million objects and 54,000 to 66,000 parts of queries.
- **The slow rounds meet a collection.** Some node paused during 84% of the slowest 2% of rounds, and during 7% of all. The 86 pauses took 7.5 ms at the median and 16 at most. Every host needs every ledger node, so one node's pause delays all.
- There was no fault.

## What follows

No thread is full, and the tail is short, so more threads cannot help. The cores go into what each round costs whatever it carries: with 83 rounds a second instead of 121, a trial build took 11.5 and 2.3 cores, at 26 and 43 ms.
The p99 can fall only with shorter or rarer pauses.

## Again, with longer rounds

One run of ad69f6b8 on another VM, without steal, had 1,122 rounds, one every 12 ms. **It took 10.2 and 2.2 cores, which is 5.3 times the floor above.** The floor and the threads' shares were not measured again.

| Phase | First | Half | Fourth | Last | Tail | Slowest 5% of tails in which the last node had paused |
|---|---|---|---|---|---|---|
| Committed | | | | 1.9, 5 | | |
| Applied | 3.7, 7 | 4.2, 7 | 4.4, 9 | 4.8, 14 | 0.3, 8 | 44% |
| Fed | 5.0, 15 | 5.4, 16 | 5.7, 17 | 6.5, 20 | 0.5, 4 | 19% |
| Results sent | 8.2, 19 | 9.5, 21 | 10.3, 22 | 11.4, 25 | 0.9, 8 | 50% |
| Published | 9.3, 20 | 10.3, 21 | 10.7, 23 | 11.5, 26 | 0.5, 9 | 64% |

Typical and p99 waits were 26 and 48 ms for freshness, 20 and 37 for acknowledgements, 23 and 47 for one-shots, and 31 and 55 for first answers.
The machine spent 11.4 cores in programs and 1.6 in the kernel, and 18.1 idled. Some node paused during 77% of the slowest 2% of rounds, and 6% of all.
