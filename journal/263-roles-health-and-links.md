# Roles that hold still, and what counts as trouble

## Roles

A zone of 200 machines was cut off for 15 s, and the log showed every role moving.

| Seen | Change |
|---|---|
| After 0.8 s three cold nodes became gateways, and had to give their regions away | A silent or restarting gateway keeps its seat until it is removed |
| The new leader was made a ledger node, and so handed over: acks waited 450 ms | Voters are picked last for other roles, and the leader last of all |
| The first small nodes of the returning zone replaced large gateways for a second | No role moves for a mere improvement until no node has come or gone for 3 s, unless nobody writes |
| The same spare nodes became gateways and ledger nodes in one round | The ledger's choice sees the gateways' |
| Cold code or a fault made ledger nodes busy, so more were added and copying began | The excess must last, in calm times |

To put off the removal of a whole zone was considered. It would have hidden [the collapse](262-a-lost-relay-took-all-down.md) from a short test, and left it for a longer outage.

## Slow nodes

Among 1,000 nodes that start together, dozens were short of CPU for 4 s and then rested for a minute. A rest is now 4 s, and four times as long at each relapse.
Seed 95000771 of `8e96ce8` showed that one such verdict moved all of a node's copies away and back. They now stay while they keep up.

## Small nodes

A node with 160 MB that joined three with 2 GB got an equal share of the copies, and was counted with an equal share of the regions, so new ids were refused everywhere.
Shares are now equal only while they take under a quarter of a node's budget, and else go by its heap. Shares by heap alone were the other option. They would load a
machine with more memory but no more cores. In the same case the cluster went from 39% to 48% full, and refused nothing.

## Links

Two protocols guessed at bad links from lateness, and under load `status` listed hundreds that were sound. Both guesses are gone. A node reports the peers to which a
connection has failed in the last 3 s, and a link is bad if that goes on for 4 s while both ends answer. A node that cannot reach the leader asks the others who leads,
and they report that. A node with twice as many bad links as any of its peers rests.

On 200 machines a cut link between a gateway and a ledger node was named within 10 s and cost under 0.001 city-seconds.

Among three or five nodes, a node that could not reach the leader was as good as lost. The leader now hands over to a voter that reaches both.

## Answers that were not true

- A cluster that grew from one node showed no problem while shards had one copy. It now says so until two disks have everything.
- A drain was answered before its commit. And a drained leader could hand over to a voter that was about to lose its vote, and would hand straight back (seed 71002117).

## The count

| In `cluster` | Before (`603d8c6`) | After (`f18e9df`) |
|---|---|---|
| Constants of time, by their names | 181 | 160 |
| Judges of a late node: `Health`, `Failover`, `Sources`, `GatewayLogs`, `Strain`, `Front`, and before also `Alarm` | 7 | 6 |
| Protocols that guess at links from lateness | 2 | 0 |

Most of the constants went with the gateway's rewrite. The aim of one judge is not met: each of the six acts on what it waits for itself, faster than the leader could.
