# Where the wait goes

## The problem

`rush` at the full load had a p50 of 26 ms and a p99 of 52 to 61, for a goal of 30. The servers' histograms explained only 19 of the 26.

## How it was found

A throwaway build wrote every turn, sync, stage, frame and probe of all six processes to shared memory, on one clock. It read its constants from there
too, so one run could change a setting every two seconds and compare them on the same cluster. Probes that were due near a collector's pause were told from the others, the *calm* ones.

Runs at a fifth of the load on ten cores were of no use: threads waited for cores, and a setting's effect drowned. In one series at the full load the host withheld half of the CPU time.

## One setting at a time

Five nodes on a 32-core VM, where the host withheld under 3 s in each run. Each cell has two runs of 4.5 s, with tracing and the collector's detailed log on,
and a young generation of 64 MB ([501](501-pauses-and-the-heap.md)). Cores leave out the compiler. No answers were checked in these runs.

| | p50, ms | p99 | Calm p99 | Server cores |
|---|---|---|---|---|
| Rounds of 8 ms | 20.8, 20.0 | 41, 37 | 29, 28 | 10.3, 9.8 |
| Every actor on a thread of its own | 22.1, 20.3 | 42, 37 | 31, 28 | 11.3, 10.5 |
| That, and results linger 0.3 ms and not 3 | 19.7, 19.1 | 35, 35 | 26, 26 | 11.0, 10.5 |
| *Each of the following is on top of that row* | | | | |
| A host's helper for each 0.7 ms of work, not 1.5 | 19.4, 19.0 | 35, 35 | 26, 25 | 11.0, 10.8 |
| The copies that feed are applied on several threads | 19.3, 19.0 | 34, 37 | 26, 26 | 11.2, 11.0 |
| The client waits for 2,000 writes, not 512 | 20.4, 19.8 | 35, 39 | 27, 27 | 10.7, 10.4 |
| Rounds of 6 ms | 16.9, 17.2 | 31, 34 | 23, 27 | 11.9, 11.8 |
| Rounds of 4 ms | 15.7, 15.3 | 31, 32 | 24, 24 | 13.0, 12.8 |

With rounds of 8 ms, the median report waited 4.9 ms for its round. The cut came 3.7 ms later. From there it took 0.9 to the commit, 2.1 until the last ledger node had sent its feeds,
0.5 to the hosts, 3.2 in the index, 1.7 at the gateway and 2.4 to the listener.

## What was kept

- **A full request leaves the client at once.** The client looked for writes only every 3 ms, however many there were. That was half of the missing time: at 0.4 of the load, the wait for a round fell from 8.2 to 5.2 ms.
- **Results linger 60 µs for each host,** and 3 ms at most. The other half was a gateway that waited for its slowest host, and then gave the client a whole round at once. Three times the frames cost next to nothing.
- **Rounds of 6 ms where a host has six cores or more.** They take 2.5 ms off the p50 and 1 to 4 off the p99, for about one core. With fewer cores that one is needed for the load. At 4 ms the syncs no longer fit a round.
- **The ledger's side work comes in brief turns.** Copies that feed nobody, checkpoints and digests each held the thread for 1 to 4 ms, and every hop waits for the slowest node. The first alone gained 0.5 ms to the cut in one run, which is within the noise. The others were not timed alone.

Threads of their own were a wrong guess: a shared thread seldom makes a message wait for longer than a wake-up does.

## All together

One run of 50 s at half the load on 20 cores, with rounds of 6 ms, tracing on and 2 s withheld: p50 13.8 ms, p99 27.4 and p99.9 38.4, on 9.2 + 1.4 cores and 5.6 GB. None of 42,506 checked answers was wrong.
Three runs at the full load, in turn with 2b4bb6ea, gave no figures: the host withheld 570 to 990 s from each, and both builds timed out. In three others, with 91 to 223 s withheld,
the p50 was 18 to 20 ms and the p99 90 to 282, on 11.9 to 12.8 server cores and 8.6 to 10.3 GB. So the goal of 30 ms is not shown at the full load.

## What is left

The nodes' threads were ready but not running for 4.5 s of every second, beside 10.5 of running, on a machine that was half idle. That is 130 µs for each wake-up. `benchmarks/stages` now prints it.
Not built: applying a cut before its commit, which needs an undo for 0.9 ms; and feeds from two copies at once, which would hide a node's pause for twice the bytes.

## TLS and JSON

One run each at 0.15 of the load on ten cores, with 16 s withheld over both: 5.4 cores with the library in plain, and 5.5 with TLS and a token. None of 47,000 checked answers was wrong. At that load the rounds' own cost
hides most of the cipher's, so this says little about the full load. `benchmarks/json` on two busy cores was within its allowance in all four rows, with 52%, 18%, 87% and 79% of it.

## Beside the release

`benchmarks/local --scale 1 --warmup 40 --seconds 14`, in turn, with seeds 56401 to 56403. Each build ran its own bench. Nothing was stale, refused or wrong.

| | 0.5.0 | 17e059fe |
|---|---|---|
| p50, ms | 29, 25, 26 | 18, 17, 17 |
| p99 | 106, 49, 60 | 89, 45, 37 |
| p99.9 | 146, 62, 80 | 153, 58, 48 |
| Server cores | 10.8, 9.5, 9.8 | 12.3, 11.6, 11.7 |
| Library cores | 2.1, 1.9, 2.0 | 2.4, 2.3, 2.4 |
| Seconds that the host withheld | 58, 4, 7 | 45, 22, 9 |

The wait is shorter in every pair, and costs about a fifth more cores.
