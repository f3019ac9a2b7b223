# The check on 200 machines

`6d769e5` and 0.3.0 ran in turn on [the same machines](260-the-floor-on-many-machines.md), with default flags and no pinned roles. Each column is one run of 30 s,
after 45 to 60 s of warming up. Times are in ms.

| | 0.3.0, 200 nodes | 200 nodes | 1,000 nodes | `mixed`, 200 nodes |
|---|---|---|---|---|
| Freshness p50, p99, p99.9 | 62, 310, 480 | 57, 96, 123 | 115, 211, 398 | 83, 190, 496 |
| Ack p99 | 64 | 60 | 103 | 99 |
| One-shot p99 | 113 | 87 | 235 | 124 |
| Stale | 0.45% | 0 | 0.53% | 0.42% |
| Server cores | 29.5 | 27.2 | 49.7 | 34.2 |
| Their floor | | 2.4 | 3.3 | |
| Messages a second | 83,000 | 51,000 | 68,000 | 50,000 |
| Results checked, none wrong | | 17,957 | 18,310 | 19,304 |

The tail at 200 nodes is a third of what it was. **The cost has hardly moved**, and is far from half of 0.3.0's or twice the floor. Of the 27.2 cores, hosts take 15.7,
gateways 5.2, ledger nodes 3.6, and relays and voters 2.5. [260](260-the-floor-on-many-machines.md#why-we-are-far-above-it) says why.

The seed of `mixed` is 26106. Seed 26014, on a build half an hour older, filled the gateways' query threads: 15% stale, on 48 cores. Both miss the waits.

## Faults

One machine at a time was frozen for 5 s at the full load. The figures are the longest stale spell of any query, and in brackets the mean over all queries, in seconds.

| Fault | 200 nodes | 1,000 nodes |
|---|---|---|
| A machine with regions | None | 0.6 (0.03) |
| A relay | 0.1 (0.003) | 0.7 (0.04) |
| A gateway | 0.3 (0.02) | 0.9 (0.2) |
| A ledger node | 0.25 (0.02) | Hidden by the next row |
| The leader | 1.2 (0.7) | 3.6 (17, over 24 s) |
| A link between a gateway and a ledger node is cut | None | Not tried |
| One zone of three is cut off for 20 to 25 s | 0.65 (0.2) | 2.1 (1.7) |
| Its repair and return | 0.3 (0.02) | 13 (22, not over after 30 s) |

Over all four clients:

| | 200 nodes | 1,000 nodes |
|---|---|---|
| City-seconds in the whole run | 1.3 | 30 |
| Longest stale spell | 1.6 s | 14 s |
| Longest write | 422 ms | 659 ms |
| Results checked, none wrong | 14,962 | 15,297 |

At 200 nodes only the leader's loss shows much. The beat stops with it.

**Among 1,000 nodes there is a second steady state.** After the leader's loss, and again once a lost zone's repair began, freshness had a p50 of 200 to 300 ms and
about 70% of one client's queries were stale. Acks stayed near 110 ms and the cores barely rose. The first spell ended by itself after 24 s, and the second outlasted the load.
Its cause was not found. One lead: with a zone away the round shrinks from 47 to 35 ms, since it goes by the nodes, while fewer gateways do the same work.

Earlier builds lost all regions and refused writes at these points. Between them and this one came [the touched heap, catching up in steps and more patience](262-a-lost-relay-took-all-down.md),
and a limit on the boxes of 128 more than the threads. They were not measured apart.

## Not run

Five and ten times the density, half an hour of load, faults under `mixed`, a machine slowed to a tenth, lost packets, and 1,000 processes on one machine.
The simulation's drills were not fitted again. They show neither a collector nor the cost of catching up.
