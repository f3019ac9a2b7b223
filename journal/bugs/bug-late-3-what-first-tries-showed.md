# Fresh results lacked writes that had been tried

**Found by** the simulation, once it judged freshness from each write's first try. Eight of the first 100 seeds broke that rule.

| How it showed | Cause | Fix |
|---|---|---|
| A starting node refused a report with a `fixTime`, and results stayed fresh. | Without the cluster's time it judged by a huge one, so every fix time was too old, and the report invalid. | It then judges no fix time by its distance. |
| The Java client gave up a refused write, and results were fresh without it, even its own. | It left the write to the gateway that had refused it, which nobody heard. | It counts every write that it gives up, until that is made good, lapses or is taken over. A node confirms a takeover only once a cut has the ticket. |
| Nobody heard of a client's wait at its start, or beside a gateway that drains or has just returned. | It spoke only after its first credit, only to the gateways that get work, and after pauses of up to 750 ms. | It tells every address that it was given or has reached, and tries them every 100 ms while none answers. |
| With those waits told, losing the only working gateway left results stale for seconds. | Writes waited for a probe to time out, though a draining gateway would serve. | They go there once all other links are quiet. |
| By reading: a client's results could lack its own write that had applied in under 500 ms. | Only late writes raised its floor, and a pong may pass a write that is on its way. | Each write raises the floor 500 ms after its call. |
| By reading, and then in a test: a write that failed at the port of a gateway with an old list of spaces was taken for paid. | Its row had the number of a deleted space of that name. | The question names the space, and a copy that knows a later one says "missing". |

**What the oracle excuses.** `Earshot` goes by the faults alone. A try counts once its node, or its client through any gateway that it knows, has had a way to most nodes for 250 ms.
If that came only later, it binds only those who could hear the cluster then. The client's own results are never excused for its own calls. All else is [limit-21](bug-late-3-unheard-refusals.md).
The rule holds in every space of every seed, and in a seed with an upgrade from the commit on. A request of the library does not count apart from its call.

**What sweeps found then.** In seed 9811, a cut-off node had a way to the others only through one that had just joined, and its refusal went unmarked. limit-21 does not cover that, so the oracle does not excuse it.
A node with old or failed tickets that hears no witness, or has lost its leader, now also tells all gateways and the last 16 other nodes that have called it (`UnheardFailuresTest.aRefusalCountsAtANodeThatReachesOnlyOne…`). It cannot tell one that it has never heard of. To tell every node would take a million messages a second when a zone of a large cluster is cut off.
It is open, and no fix was tried: `UnheardFailuresTest.aRefusalCountsAtANodeThatReachesOnlyOneWhichJoinedSinceItsCut`. Such a node could also give its word to all that have sought the leader through it.
Seed 9627 was a false alarm of `DeletionCheck`, which did not know a committed step that no ledger node had synced yet. It now takes the steps from the leader's messages too.

**Cost.** A client whose writes wait and that no node answers dials each address ten times a second. Until it knows its cluster, it may tell a stranger at a given address of its wait.
A write that it has sent and given up crosses the link once more, in requests of up to 512 KB, one at a time. Those that find no room there count until their objects' next writes, or for 10 s.

**Tests.** `SimulationTest`, five cases of `WaitingWritesTest`, `UnheardFailuresTest` (a fix time, a takeover), and `RemadeSpaceTest.aWriteThatSuchAGatewayFailsCountsInTheNextSpace`.
