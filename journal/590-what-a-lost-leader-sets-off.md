# What a lost leader sets off

[576](576-the-drill-of-a-lost-leader.md) left the drill failing for an unknown reason, and suspected parts that start more than once. `--trace 100` now counts the starts at each host in each tenth of a second.
That was one cause of three. **The drill on four cores still fails, and real nodes still miss the target.** Drill figures below are simulated milliseconds in which any query was stale.

## The client fled in circles

In seed 1, 187 parts started in the tenth after the election, as they must. The gateways that took them in were then silent for 90 to 140 ms, so the clients left those too. Their queries made the next ones late, 22 flights in all.

| Rule, on eight cores | Seeds 1 to 5 and 8 |
|---|---|
| A silence counts only after twice the stream's last round trip | 867, 1,024, 938, 156, 661, 150 |
| For 0.6 s after a flight, no gateway is left that outlived the lost one and has spoken within 300 ms | 0, 180, 58, 148, 48, 129 |

The first rule changes nothing here, since the last round trip predates the rush. It is kept for full links, where real clients left live gateways after 131 to 161 ms of silence. Its gain there was not measured.
All flights that the second rule left were by clients with no query at the lost gateway. So an empty stream that falls mute now counts as a flight too.
The price is that a second gateway which dies within that time is left after 300 ms, not 130.

## A broken link to the leader

A gateway that hears no cuts holds up all pongs until it is sealed, after 200 ms. Only then did the client begin to count its 120 ms of leeway and 90 of lag. Now the wait counts towards the leeway.
Of nine drills on eight cores, three had spells of about 190 ms before, and none after. In one, a client now also left the link's other end.

## One host inherited most

Three of the lost host's four boxes had their spare on one host, which started 92 of 186 parts. A host that is busy while the map is drawn gets no spares, and nothing corrected that.
A real run looked alike: three heirs had finished starting after 1.0 s, and the fourth after 2.1 s.

`Levelling.spreadSpares` now moves a spare when its host would inherit two more boxes than another. It counts boxes, since costs are noisy and would keep it moving. The 92 became 69. By itself that changed no drill's result.
Its first version also stripped a host that was about to restart, which has nothing but spares. A real rolling restart showed that.

## Four cores are too few

At the model's prices, a start takes 23 µs over all threads, 9 of which somebody waits for. The drill's 175,000 starts, the election's backlog and the usual load need 7.3 core-seconds between 0.14 and 0.44 s, when the first result expires.
Four machines of four cores have 4.8. Even the awaited part is 4.9, so no order of the work can pass.

The drill is also coarse. Its clients have 75 queries, and so streams to only three gateways, and its hosts start all parts in one turn.

| Seeds 1 to 6, four cores | Longest spell |
|---|---|
| As landed | 0, 326, 444, 281, 521, 390 |
| Clients balance even a few queries, and gateways ask a silent host 25 ms sooner | 30, 168, 120, 232, 527, 227 |
| That, with streams to all gateways | 76, 214, 196, 180, 567, 501 |

Neither was kept. The test keeps its limits and is still expected to fail. A second one has the eight cores that the sizing guide advises, and 150 queries for each client. Seeds 1 to 8 had nothing stale there, and writes of 274 to 305 ms.

## Real nodes

A profile at 0.55 of the load showed one plain waste. Each gateway took 40 to 90 ms to count the entries of the rescued watches, in messages too short to be over the limit. That is gone.

These runs of `benchmarks/fault-timeline freeze:leader` had the full load on one 32-core machine, in this order. The trial had all changes but the two for empty streams and round trips, and also that of [592](592-starts-in-a-backlog.md). No checked answer was wrong.

| | City-seconds | Longest spell, s | Longest write, ms | Seconds that the host withheld |
|---|---|---|---|---|
| 55b1d4cd | 0.24 | 1.1 | 502 | 129 |
| Trial | 3.2 | 3.9 | 518 | 209 |
| 55b1d4cd | 4.3 | 5.2 | 746 | 257 |
| Trial | 0.51 | 1.7 | 490 | 222 |
| Trial, with `ThreadPriorityPolicy=1` and `CompilerThreadPriority=7` for nodes and bench | 0.17 | 1.3 | 435 | 83 |

So much was withheld that they show no gain and no loss. Two limits are clear, though.

- **The compilers.** Within 1.5 s each node throws away 120 to 150 optimized methods, and the four survivors' compilers take up to six cores. With `PerMethodTrapLimit=0` they took as many. A lower priority was not kept, since it has one run and might starve a cold node's compiler.
- **The client.** In two runs that were short of cores, nearly all results stayed stale for 0.4 and 3 s after the servers were on time again. The client's one thread for results seems to have been working off its backlog. A gateway merges only once megabytes wait, which is seconds of results.

## Where that leaves each fault

`benchmarks/faults FAULT -- --scale 1 --warmup 28` ran once for each row on 52d49f3d, with seeds 59031 to 59035. The host withheld about 1 s from each, and none of 109,723 checked answers was wrong. **Every row misses the target.**

| Fault | City-seconds | Longest spell, ms | Longest write, ms |
|---|---|---|---|
| `one-way:gateway-ledger` | 0.07 | 719 | 109 |
| `freeze:leader` | 0.44 | 1,227 | 544 |
| `slow:regions` | 0.78 | 2,236 | 198 |
| `join` | 0.0001 | 182 | 106 |
| `roll`, until three nodes had settled | 0.0003 | 164 | 206 |

The frozen leader's run met the waits from 1.7 s on, also during repair. It ended at 16 s, when nine shards still lacked their third copy.
No older build ran in turn, and 55b1d4cd once did better (above). The broken link cost more than in the one run of [490](490-a-lost-leader-hop-by-hop.md), which has not been looked into.

## On 92a7b985

Seeds 1 to 16 all kept the drills' limits, so the tests' four are not lucky ones. On four cores the loss cost 0 to 362 ms, of 1,000 allowed. On eight it cost nothing, and the return 70 to 134 ms, of 150.
