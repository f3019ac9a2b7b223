# Losses in a large cluster

All runs are at the full load on 200 machines: 30 with four cores, 30 with two and 140 with one. Times are read from single seconds at one client, one run each. Each pair of runs differs by all the changes below, so their shares are unknown.

## The problem

One lost machine of 200 cost under a second. But a zone that was cut off for 15 s left results stale for 37 s, most of it after its return. With 1,000 nodes, a lost ledger node left them stale for 3 s, and then at times for 11 s more.

## Causes

| Seen | Cause | Change |
|---|---|---|
| The new leader took 2 s to remove the zone, and lost its lead three times when the zone returned | It ran on one core. Voters were picked without regard to size. | The largest nodes vote. |
| Two nodes became gateways and ledger nodes at once, and then gave up their copies | Both roles picked from the same state | The ledger picks a round later. |
| Copies left a node and came back | A new node drew copies for balance before the repairs were done | Repairs go first. |
| A primary moved every 300 ms for 10 s | Each move sends every node a view, and makes every host subscribe again | Moves go in rounds of 2 s. |
| Cuts slowed to 100 ms, and results were marked while 200 ms old | The pace slows when hosts lag, but the proof of freshness takes several cuts | No slower than 45 ms. |
| A hundred healthy nodes lost their regions | They lagged because their feeds had changed | Lag is not judged just after a change. |
| A hundred regions merged within 8 s of the loss | A third fewer hosts made them all too small at once | One merge at a time for every 24 hosts. |
| A silent ledger node held all writes for 1 s | The timeout grows with the members | Gateways and ledger nodes go after 400 ms more silence than most. |
| A new leader of 1,000 stood still three times for 200 ms | It built the status with code that was not compiled | It gives none for 3 s. |
| A host asked a dead node for its feed | It knew its backup as an offset in a list that had grown | It knows it by name. Three of 50,000 simulation seeds found this. |

| 200 machines | Before | After all but the merges and the last row |
|---|---|---|
| A zone is cut off | Stale until it returned | Stale for 4 s, and in part for 2 s more |
| It returns | Stale for 22 s, with half of the writes refused for 12 | 0.4% stale in one second, and no refusal |
| A gateway, a ledger node, the leader has a tenth of its CPU | Stale in 5, 3 and 3 seconds | In 4, 3 and 2 |

[265](265-the-check-on-200-machines.md#faults) has the final code's figures.

## A restart of all

After a power cut, 200 machines never caught up with their load. A new process of a known node was not taken for a newcomer, so all of them became
gateways, and clients kept them so. With hardly a node free of a central role, regions went onto the ledger's machines. A successor now stands by if its
predecessor did (`e282086`), and the load was then fresh 12 s after the restart.

## What failed

**A lost relay among 1,000 nodes stayed too slow.** One loss left its group stale for 11.4 s, until their regions were rebuilt, because the changes that
they had missed were forgotten after 2 s. Copies now keep them for 6 s at that size (`e55bf24`). Three relays' machines were then cut off in one run, with
seed 1117, and the spells were 9.2, 3.4 and 2.9 s. None of 18,704 answers was wrong, and 3.3 million writes were refused. So forgetting was at most a part of the cause.
The removal alone takes over a second, and the successor is a node on one core that has never run a relay's code and has none of its connections.
[62](62-a-lost-relay.md) found the causes.

Timers that are 8 ms later than the others' were taken for a slow node. That rested a ledger node that was only busy with a slow one's primaries. The margin is now 11 ms, where it had been 15.
