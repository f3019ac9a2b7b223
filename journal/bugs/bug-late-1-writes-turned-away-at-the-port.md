# late-1: writes that the port turns away leave no trace

**Found by** the independent test of freshness, run by a model.

**How it showed.** At 10,000 connections, a node without tokens gave live writes a 503, and results stayed fresh without them. So they did without a write that was pipelined behind a batch of queries.

**Cause.** Only what reached the gateway was accounted for. The port dropped writes before that in many places.

**Fix.** `LiveWriters` tells from a request's head whether it brings live writes that its caller may make, and to which space. Each place that drops those now leaves a ticket of that space.

| Place | Ticket |
|---|---|
| Any 503 or `UNAVAILABLE` before the body | With the writes of the first 100 ms or 1 MiB, so a retry ends it |
| A request that waits behind another | Open until it is handed over |
| The unread rest of a body, at a stop, a hang-up or a lack of buffers | Lapses in 10 s |
| A gRPC request on a stream that has ended | With its writes |

**Cost.** Beyond the limit, a gRPC connection is served for up to a second, and its calls get `UNAVAILABLE` in place of a `GOAWAY`. A body that a stopping node cut short made its space stale for 10 s, until [stale-42](bug-stale-42-a-stop-makes-results-stale.md).

**Tests.** `UnhandedWritesTest`, which fails without the fix.

**Unread requests.** The node read nothing while a request waited, so a write behind two others did not count. It now reads up to 128 KiB ahead of a request that takes over 100 ms.
To go on reading in the usual way failed `PassedBacklogTest`, since the intake dates what waits by when reading stopped. So reading ahead leaves that time alone.

**Beyond that.** Any bound can be passed, and the node cannot tell a write from further queries. So from 0.8.0 on, `UnreadRequests` keeps a ticket open for the unread bytes of a caller who pipelines and may write.
It dates them by counting bytes, since the socket of a quick pipeliner is never empty either. After a second the node serves no further request, reads what has come only to find the writes, and hangs up.
To hang up unread was considered. The ticket would then have to lapse, and one slow reader of a node without tokens would keep results stale for ever.
`whileTheyWaitBehindMoreThanTheNodeReadsAhead` and `afterASecondOfThatTheNodeFindsTheWritesAndHangsUp` fail without it.

**What that broke.** The independent test of this fix, run by a model, pipelined 200 queries on real processes, and then loads with `live=false`. 0.7.0 served both, and stayed fresh.
Now each made results stale for 0.6 s, and was hung up on. The node read ahead only behind one slow request, so a short queue of quick ones stayed in the socket.

So it now reads ahead once unread bytes are 100 ms old, and up to 512 KiB by its own count for a caller who may write. That holds about 500 queries, which take ten seconds to serve. A load with `live=false` counts like a long body.
A caller whose live writes are in the queue is not hung up on, since its space waits for those anyway. Nor is it read ahead for that age: a queue that never runs empty dates all its writes by the first.
With that, 450 queries and loads of any depth are served and fresh, and a write behind 500 or 900 queries made results stale after 0.42 s. 0.7.0 stayed fresh without it.
`butAShortQueueOfQuickRequestsIsServedHoweverLongThatTakes` and `andSoIsALoadOfAnyLength` fail without it.

**Counting.** Two more cases closed by one rule: bytes that are not known to be part of a body count for every space in which their caller may write.
A declared length tells where a long body ends without reading it, so only what has arrived beyond that opens a ticket (`UnreadRequestsTest`). And the unread requests of an operator, or of anybody on a node without tokens, now count for all spaces, for the second until the node hangs up
(`butBytesBehindTheRequestsOfOneSpaceCountForAllInWhichTheirCallerMayWrite`).

**What is left, and why.** Take two runs in which the node has read the same bytes, and as many wait in its socket. In one, those end with a live write. The node acts alike in both, so within 500 ms it must do one of these:

1. Read on until it has seen them. A sender who has more fills the socket again, so the node must serve or store as fast as anybody sends. No memory or processor is enough for that.
2. Hang up, in both runs.
3. Make results stale, in both runs, in every space that any token on that connection might reach.
4. Stay fresh, in both runs.

| The write is behind | 2 would | 3 would |
|---|---|---|
| A pipelined load, or a long body that is chunked, under TLS or passed on, so that its end cannot be counted | End every load that the cluster slows down | Make every such load a cause of staleness, which `live=false` promises that it is not |
| Requests or gRPC calls with a token that may not write there | End a reader's pipeline, which 0.7.0 served | Let any reader or stranger make everybody stale |
| A backlog of live writes to another space | End what that space's limits only slow down | Let one space's limits make all others stale |

So these stay at 4: the write counts from its first arrival, but only once it is read. `aWriteBehindSuchALoadCountsOnlyOnceItIsRead` asserts that.
An independent reading, by a model, found a fifth way: call every live write `invalid` that was sent behind such bytes, however short its wait. No result could then lack it. That was rejected, since it would drop writes that 0.7.0 serves, nearly always in time.
The argument assumes that the node cannot look into a socket without taking from it. `MSG_PEEK` can, but neither Java 17 nor Netty offers it, so it would take native code on each platform, and a second parser behind TLS. It would not end the second row, since looking costs as much as parsing. It was not tried.

**Hang-ups.** An independent test, run by a model, found that a pipelined write was never read if its caller hung up within those 100 ms. A connection that closes during a request now hands on its unread bytes first, so such a write leaves a ticket for 10 s (`whileTheyWaitUnreadAndTheirCallerHangsUp`).
