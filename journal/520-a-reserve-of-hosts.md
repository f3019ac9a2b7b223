# A reserve of hosts

## The problem

The map had a box for every host thread, whatever the fleet. 1,000 processes on one machine held 80,000 objects in 2,460 regions, and were 80% stale on 30 cores.
`benchmarks/crowd` showed the same on ten cores: 300 nodes held 24,000 objects in 664 regions, of which 598 were new within 22 s, and 99% of the time was stale.
A host pays about a millisecond for each round however few rows it gets ([260](260-the-floor-on-many-machines.md)), and each JVM must first compile the same code.

## Options

| Option | Why not, or what it gave |
|---|---|
| Longer rounds for small loads | Makes all wait, and still has 1,000 JVMs compile the index. |
| Fewer boxes alone | Levelling then finds most hosts idle. It gives each copy a host of its own, shares every box's queries out, and adds copies for "crowds". |
| A number of hosts that follows the load smoothly | While a fleet joins, hosts would be called up one by one, and each would cost moves. |
| **Hosts in reserve, in steps of two or more** | All other rules see a smaller cluster, and need no change. Kept. |

A thread is worth 6,000 objects, and a query weighs ten. That is the most at which the full load still reaches all of 1,000 nodes. Cores alone would call for
far fewer hosts, but the user wants every node to carry its part. 32 threads always work, and a cluster with under twice the wanted number uses all. So nothing
changes below 64 threads.

## What went wrong on the way

| Seen | Change |
|---|---|
| A fleet that came in two steps stopped at 133 of 200 hosts, and the last step was too small to prove itself quickly | A step that would leave less than half in reserve takes all |
| Dear queries were weighed by the regions' time on the wall clock. Cold hosts that waited for a core looked busy, so 32 became 50, with 125 new regions in 16 s. | It goes by CPU time: 32 hosts, and no new region |
| Without zones, the 32 hosts were spread over all 16 groups, each with a relay that every gateway and ledger node had to serve | Four groups fill first |
| After a restart of all nodes no box has a known cost (found by reading) | The number of boxes says how many hosts to call up |
| A fleet that expires in an outage would send the hosts back just before it returns (found by reading) | They go back only after five minutes |

A map that is drawn in steps is about as even. In the placement's model, the full load joined 1,000 nodes over 16 s. The busiest host then had 2.14 times the mean, and 2.09 without a reserve.

## Three faults of the local crowd

- `up` names each node as a machine of its own, so the rule for hosts that share cores counted 32,000 cores. It now also goes by the address.
- Hosts ran at the lowest priority. With 80 nodes on ten cores they got 25 ms a second each, while the central nodes' compilers took 2.2 cores. Nothing was ever fresh.
- Eight gateways each ran the optimizing compiler, for 2.1 cores in all central nodes. Without it those took 0.65.

## Result

`benchmarks/crowd --nodes 1000 -- --scale 0.02 --seconds 20` on a quiet machine with 32 cores, at `353d370a`. Three random seeds, with the default warm-up of 8 s.
The host withheld 79, 4 and 4 s. The first column is an earlier run, and did not take turns with these.

| | 0.5.0 | Now |
|---|---|---|
| Freshness p99, ms | Never | 44, 38, 38 |
| Stale | 80% | None |
| Reports applied | 59% | All, in the warm-up too |
| Server cores | 30 | 7.2, 8.2, 7.8 |
| Regions | 2,460 | 130 to 136, on 32 to 36 nodes, and none new |
| Memory | 99 GB | 92 GB |

None of 42,000 checked answers was wrong. A node in reserve takes about 2.1 ms of CPU a second, nearly all of it for the leader's polls and its own timer, and 88 MB.
The leader's manager takes 0.4 cores.

Among 100 processes under `mixed` 5201, a relay and the leader were frozen for 4 s each, and a host was killed. 32 nodes had regions throughout, no write failed, and none of 40,325 answers was wrong.
The host withheld 319 s, so that run says nothing of the waits: it was 24% stale.

## What it costs

Hosts that are called up start on cold code, while the load is already there.

| Run | Seen |
|---|---|
| 200 machines, as the full load joined | About 185 branches were drawn anew in the first minute, against 28 with 0.5.0. The cores were 90 at 11 s, against 47. About one city-second was stale at 48 s, while the map still changed. The maps ended alike: 502 and 494 regions, with 35,000 queries on borders. |
| 84 processes on ten cores, `--scale 0.03`, with no time withheld | At 34 s, 32 hosts became 73. Their compilers filled the machine: some writes failed, and results were stale for about ten seconds. After that the p99 was 171 ms, and none of 32,052 answers was wrong. |
| 1,000 nodes on 200 machines | **The cluster collapsed during the warm-up**, which 0.4.0 had held. It began when about 900 cold JVMs, five or six to a core, were called up at 40% of the fleet. |

So a load that outgrows its hosts now calls up sixteen times what it needs, not twice. All 1,000 nodes then start at a twentieth of the full load, in one step, and those
left over go back after five minutes. The rows above are from before that, and it has run only in the placement's model. To call hosts up a few at a time was not tried.

## The round

It now follows from the replicated state alone. A new leader used to run rounds of 8 ms until it had heard every member, which is six times too many among
1,000 nodes. A lost zone shortened them from 47 to 35 ms.
