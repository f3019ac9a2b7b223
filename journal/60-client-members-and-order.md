# What the client keeps for each member and each write

One client must hold 300,000 results with ten million members, and send two million writes a second in order, without
pauses that spoil a p99 of 100 ms.

## Members: objects or packed bytes

An area's members come and go within seconds, which is the lifetime that a generational collector copies most often.
30,000 results of 150 members took two million changes of one leave and one enter each (JDK 17, G1, 4 GB heap, 24 cores
of a shared machine, one run each):

| Members kept as | Bytes a member | Young collections | Their total time |
|---|---|---|---|
| A `HashMap` of `Member` objects (commit 32f582f) | 315 | 16 | 327 ms |
| Encoded records in one array, changed in place | 102 | 5 | 17 ms |

The packed form stays. Its price is that reading a result decodes it, so a listener's changes are worked out only when
it asks for them.

## The wrong guess: that parsing would be the cost

Frames were parsed in place from the start. A benchmark of the client alone (`ClientCost`, as in 75b6906) then took 3.84 cores
for 2.0M result entries a second, and parsing was under a tenth of that. Most samples fell on the first touch of a query and of
its key table. [What the client costs](61-client-cost.md) goes on from there.

## Order: one open request for each object

Sending an object's writes down one stream keeps them in order only until one is refused: its retry then lands behind the
next. Sequence numbers hide that for positions, but a retried tag change would be superseded and lost, and a claim could
pass its own release. So a write waits while an earlier request for its object is open. That costs a table of the id
hashes in flight, and lets any batch go whole to any gateway. Streams by id were ruled out by this argument, not built.

Two ids with one hash wait for each other. With 32 bits and 35,000 writes in flight, that would hold back about one request
of 1,000 writes in a hundred for a whole round trip, which is just where a p99 looks. The hash now has 41 bits. This was
calculated, not measured alone.

## Leaving a gateway

A gateway is left only when another does better, so a pause of the whole cluster moves no query. On five local nodes with
2,000 standing queries, on an overloaded machine, one run each:

| Fault at one node | All fresh again after | Longest wait for an ack |
|---|---|---|
| SIGTERM | never stale | 67 ms |
| SIGSTOP (two nodes in turn) | 978 and 777 ms | 910 and 695 ms |
| SIGKILL | 1,177 ms | 947 ms |

Under overload a gateway may be silent only because it is busy, and registering its queries again elsewhere adds to the
overload. So one that was stale before it fell silent gets 2.5 s, unless another is fresh. For the same reason a one-shot
query goes to a second gateway only if the first has answered nothing for 500 ms, and repeats have a budget.

## Tests without races

The tests once moved a manual clock while replies were on real sockets, about twenty times faster than real time. On a busy
machine a reply that took 250 ms was then five seconds late, and a write rightly ended as unknown. Waiting longer would only
have made that rarer. Now a `Loop` is the client's only source of time, tasks and connections, and the tests run all loops and
gateways on one thread. They passed 30 times of 30 on one core beside a busy loop.
