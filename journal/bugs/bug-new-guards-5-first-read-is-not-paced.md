# guards-5: a connection's first read never waits in line

**Found by** the independent try of the fixes to the port, run by a model.

**How it showed.** 300 connections with no token each sent 950 calls as their first bytes. Each such burst left another node's
results stale for about 0.35 s, and 2 s when cold.

**Cause.** The first read was free so that a crowd of new writers would not be refused. Floods of new connections and of TLS
handshakes showed three more of the kind:

- Reads that gave way shared one queue with the progress of HTTP streams, so subscribers at that node waited behind the flood.
- The listener held the time for every connection that its loop had not taken yet, and those queued among the loop's tasks.
- Connections without a role could take all 10,000 places, and everybody else got 503.

**Fix.** Every read may wait, and one that shows a writer counts against no share, so writers make no flood. The reads wait in
a `Line` of their own, short ones first. New connections have their own queue, and nobody waits for over 150 ms for one whose
loop is flooded. A write that has waited so long is refused as overload. At the limit of connections, a node with tokens closes
the oldest that has shown no role.

**What failed.** Putting every read in line while tasks were behind did not help, and would have slowed a busy node. A listener
that looked only at its oldest connection never passed one over, since the loop had always just taken that one.

**Runs.** Three nodes and the flood shared three cores. These are the stale lines at another node.

| Flood | Cold | Warm |
|---|---|---|
| The find's bursts, before | 51 of 76 | 3 to 9 of 80 |
| The find's bursts | 6 to 11 of 82 | 0 |
| 16,000 silent connections a second | | 2 of 189 |
| 10,000 to 13,000 TLS hellos a second | 19 of 170 | 2 of 178 |
| 13,000 connections a second with 950 calls each, and a writer who connects for each write | | 85 of 191, with 6 of 16 writes refused |

With nine small nodes on those cores, 300 connections of calls made 0 or 1 of 180 lines stale at a gateway, but 16 to 83 through a
node that stands by. 600 new ones a second made nine tenths stale there. The likely cause is that its gateway's 150 ms of
allowance come on top of the 150 ms of patience. A patience of 50 ms got more writes refused, and was not kept. Nor were reads of
4 KiB for callers without a role, which halved the cold burst's stale lines.

**Cost.** In a flood, a connection's first write may be refused where it was late before, and the time may trail by 150 ms.

**What is left.** Before it is read, a new writer is like any other new connection. A flood that fills the cores can get its
writes refused, and results are then rightly stale. Through a node that stands by it takes less.

**Tests.** `FloodTest`, `ListenerTest`, `LineTest` and `StrangersTest.atTheLimitOfConnectionsTheOldestWithoutARoleMakesWay`.
`FloodTest.aFirstWriteIsTakenInAnyFlood` is expected to fail.
