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

Frames were parsed in place from the start. `ClientCost` then gave, with the library as in 75b6906 and on the same cores,
for 10.2M members, 2.0M result entries and 1.67M writes a second (the made-up load did not reach its 2M):

| Watch threads | Write thread | Caller | Young pauses |
|---|---|---|---|
| 3.84 cores | 0.93 | 0.30 | median 13 ms, longest 21 ms |

The pauses are fine, but the aim was two cores in all. In a profile, taken while the machine was overloaded, parsing was
under a tenth of the watch threads' samples. Most fell on the first touch of a query and of its key table: a result is
reached through about seven dependent loads, each a cache miss.

Commit a329c25 touches the members of 64 results in one tight loop before it applies them, so that the misses overlap,
and no longer stores a young object in each changed query. Its gain has not been measured alone. With it and with huge
pages, the bench's client library took 6.0 cores for 2.0M writes and 1.5M results a second, the bench's listeners included,
so the aim is still missed threefold. Fewer objects between a result's number and its records are untried.

## Order: one open request for each object

Sending an object's writes down one stream keeps them in order only until one is refused: its retry then lands behind the
next. Sequence numbers hide that for positions, but a retried tag change would be superseded and lost, and a claim could
pass its own release. So a write waits while an earlier request for its object is open. That costs a table of the id
hashes in flight, and lets any batch go whole to any gateway. Streams by id were ruled out by this argument, not built.

## Leaving a gateway

A gateway is left only when another does better, so a pause of the whole cluster moves no query. On five local nodes with
2,000 standing queries, on an overloaded machine, one run each:

| Fault at one node | All fresh again after | Longest wait for an ack |
|---|---|---|
| SIGTERM | never stale | 67 ms |
| SIGSTOP (two nodes in turn) | 978 and 777 ms | 910 and 695 ms |
| SIGKILL | 1,177 ms | 947 ms |
