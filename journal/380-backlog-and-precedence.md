# A link shows its backlog, and messages have a precedence

**Problem.** `Env.send` told an actor nothing, so every protocol guessed by a timer whether a message was lost. All of a pair's traffic shared one queue, which dropped messages at 32 MiB.
With links at 79% use, one pause of 3 s left the cluster stale until the run ended.

**Decision.** An actor sees its backlog, hears of room and of loss, and gives each message a precedence. [The design page](../docs/architecture.md#overload) describes it. The sockets and the simulation share `cluster.links`.

## How much may be in flight

| Option | Verdict |
|---|---|
| A connection for each precedence, and the kernel decides | Not built. TCP gives each connection an equal share, so repair from four peers would take four fifths. It also triples the connections. |
| A fixed window | Not built. One that fills 2 Gbit/s is a queue of a second at 20 Mbit/s. |
| A few bytes, plus the recent rate times the round trip and an allowed queue | Chosen. It is one formula for both precedences, with 25 ms of queue for live traffic and 6 ms for repair. |

These figures are simulated, from `LinksTest`. The first design is b5c8df7d, the second 0938bef1 and the third a74c163e.

| Step | Repair's share of a full 80 Mbit/s link | Its share where live traffic needs 80% and three peers send repair |
|---|---|---|
| The shorter queue alone, with the least round trip of 5 to 10 s | 37% | |
| The least round trip of a minute or two | 17% | |
| Its window also shrinks at once by the queue that it sees | Under 10% | 73%, and live traffic falls behind for good |
| It also rests while live messages are late at either node | Under 10% | 35% |
| Only half of a rest counts for its window | Under 10% | About 20%, and live traffic is at most five rounds behind |

Two guesses were wrong. A standing queue soon passes for distance, so a delay-based sender takes it over. And a network that is fair to each connection shows repair no queue at all,
so the nodes must tell each other.

**Tried and dropped.** On links under 25 Mbit/s, the few bytes of four senders alone make a queue of about 100 ms. Shrinking them with the queue did not shorten it (108 ms), since a sender with little in flight
takes the delay for distance. It also cut a path that had grown by 200 ms to 0.1 MB/s. That version was not committed.

## A dead peer

A paused peer keeps its connection, and loses nothing. A sender that waits for its window probes, so that the kernel still gives up on a vanished machine after 1.5 s. No failover waits for that.

## A full link changes no leader

In a squeeze to 45%, heartbeats queued or were lost, and the voters elected another leader. Now a voter whose links are full counts any bytes from the leader's node as a sign of life, for up to 650 ms.
A leader that is cut off on full links then costs up to 205 ms in the simulation, against under 200 on idle ones. The first try postponed by a fixed time, lost the order of succession, and cost up to 238 ms.

## Costs

- Receipts took 0.09 cores at the full load. Asking only for each quarter of a window should halve that, and was not measured.
- A path that suddenly grows by hundreds of milliseconds carries little for two round trips. The simulation's `delay` and `lengthen` still carry any amount unless a capacity is set, as they did before. With windows on such paths, two tests of the earlier feeds failed.
- A lasting queue of over a minute gives repair a larger share.
