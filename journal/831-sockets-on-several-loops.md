# Sockets on several loops

## The public port

It had threads by the cores, but kept its first 32 connections on one. A few heavy clients are the usual case, so that loop took 0.36 cores at a scale of 0.15 while the others slept.

A connection cannot change loops, since gRPC keeps a reference to it, and at first nobody knows what it will bring. So a node with six cores or more spreads even the first, and avoids a loop that is half busy. Smaller nodes are as before. One connection is still one thread.

## Between nodes

| Option | |
|---|---|
| A fixed number of loops, by peer | Each message of a light load would need one more wake-up. |
| A loop of their own for the queries' sockets | Twice the room at most, at the same price |
| Reconnect on another loop | A lost connection makes senders repeat their messages, just when the node is busy. |
| Move only the channel, and only when needed | Chosen. Queues, windows and the order of connections stay on one thread. System calls, copying, parsing and TLS move. |

A loop takes carriers when its sockets alone have had half of its time twice in a row. `CarriersTest` moves sockets every 200 µs under traffic. A cluster of three whose threshold was lowered to nothing gave no wrong answer in 14,316.
**The gain was not measured**, since no load that fits a third of the machine reaches the threshold. The reason for it is the loop that was 64% busy among 45 machines.

## The shared thread

It still fills to 85% before an actor leaves. A limit of 55% would halve the busiest thread and cost wake-ups, and was not compared.
