# Why watches still miss their budgets

On `rush`, planning and forwarding should take 0.4 cores, and the whole client library 1.0. With rounds of 8 ms they took 1.1 and 2.6. Among 45 machines, hosts send 109,000 frames a second, and all messages together should be 80,000. **None of the three is met.** This is what was tried, and what stands in the way.

## The gateway

`shortage` at a scale of 0.3, on three nodes, took 0.55 cores for 585,000 results a second:

| Work | Cores |
|---|---|
| Reading entries and copying them into frames | 0.18 |
| Plans with several parts | 0.12 |
| Progress, and handing frames over | 0.07 |
| Starting and moving queries | 0.08 |
| One-shot queries, and each round's fixed work | 0.10 |

A result of one part is already only copied. Its time is two or three cache misses. No step alone is worth a tenth of a core at the full load.

| Trial | Result |
|---|---|
| Wait half a round for a stream's other hosts, for one frame a round in place of two or three (2ab87781) | At the full load, one pair: 13.9 + 2.6 cores against 13.7 + 2.7, and a p99 of 70 ms against 50. The public loops saved 0.2 cores, and nothing was gained in all. |
| Actors for queries that leave the shared thread take only as many threads as they need (c3e9e0f4, 41409e2d) | With 30% of the threads' time withheld, one node's actors woke 427 times a second in place of 695, on 0.12 cores against 0.13. On a quiet `rush` they never leave the shared thread. |

The second is worth a trial on machines whose hosts withhold cores. There, one actor for each gateway took 62 cores against 74 ([961](961-where-the-time-goes-on-45-machines.md)), but that one was too few.

## The client

In the same run the watch threads took 0.63 cores:

| Work | Cores |
|---|---|
| Fetching and changing members | 0.20 |
| Fetching each query and its listener | 0.05 |
| Reading changes | 0.06 |
| The bench's listeners | 0.09 |
| Sockets, gRPC, progress and the rest | 0.23 |

So results that stay packed until they are read could save a third at most. They were not built, by this count of cache lines. A change touches about three today: its block's head, a cell and a slot.
A log must be folded at some time, and then each change is one line of the log and, if 2 s of them fold together, 1.2 of the block. It is also read twice, since `size()` is known with each result.
The log wins only if it lasts until most riders' next move, which is 8 s or 500 MB. A listener that reads its changes would gain nothing even then.

## Sessions

| Option | Why not |
|---|---|
| One message for all of a gateway's sessions | Those of a turn already share a packet. The count would fall, and each session's work would stay. |
| Fill one actor before the next gets a stream | At ten times the load a gateway has 164,000 queries, which fill all five anyway. At a light load it would help, but a stream cannot change actors, so those opened at night would share one thread by day. |
| Fewer actors | Hard queries take 25 µs a second each, or four cores of such a gateway. |

What is missing is a way to pass a stream to another actor while its parts stay where they are. The hosts would have to move them between two sessions at one snapshot. Actors could then follow the load.
