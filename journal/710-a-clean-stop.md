# A clean stop

**Problem.** Three bugs had one cause: the stop was a timer, and not a handover. The node refused writes on the connections that it knew, while its port let new ones in
([hang-31](bugs/bug-hang-31-no-reply-at-a-clean-stop.md)). It exited without knowing whether the leader had heard of its last refusals ([late-41](bugs/bug-late-41-a-stop-hides-a-refusal.md)).
And those refusals had no rows, and nobody left to find their retries ([stale-42](bugs/bug-stale-42-a-stop-makes-results-stale.md)).

**Decision.** `ApiServer.close` takes five steps.

1. The listener takes what the kernel has queued, and closes.
2. For 0.1 s the node serves as before, but each response ends its connection. So a busy caller leaves without a failed write.
3. Idle connections close, and open bodies and streams end after their replies. What their senders go on to send leaves tickets with rows.
4. After the hang-up, `LastWord` waits until no ticket is left that a retry could close, and then until a leader has a word that is newer than the last change.
5. The intake is detached before its loops stop. Its time would stand still otherwise, and a node that dies 400 ms behind makes all spaces stale for 10 s. That was found by reading.

A node that stands by cannot see where its callers' replies end. It tells its gateway, which ends those connections in the same way. Then it waits until it has let go of its copies of their writes, which takes half a second.

**Options that were not built.**

| Option | Why not |
|---|---|
| Keep refusing whole requests, but with rows | A caller who retries after 400 ms would still make results stale, for a write that the node could have served. |
| Keep idle connections open until the hang-up | Each one's next write would be refused. A closed idle connection is noticed by its client before that writes. |
| Stop reading, and count nothing that comes later | The simplest, but it marks less than 0.7.0 did. |
| Hand the rows to another gateway | It needs a new message, and so a level. Waiting costs only the time of the retry. |
| A new advice from the standby to its gateway | 0.7.0 would misread it. It ignores a stall of connection 0, so that is the signal. |

**What failed.** At first the standby closed its link as the signal. That gave its copies of the last half second's writes tickets, some of them overdue at once, and two of three real stops were stale for 0.1 to 0.2 s. With the link kept, none of three was.

**Cost.** A stop with callers takes 0.1 s longer, and one round more. With a write that nobody retries, it takes up to 10 s, within `--stop-within`.

**Result.** On three real nodes, six stops under writes every 100 ms had no stale moment, and no write got a refusal. Twelve attempts found the port closed.
A line that was sent down an ended feed in the last 0.1 s made results stale after at most 0.44 s in eight of eight stops, and they were fresh at its retry.

Under writes on new connections and a fast feed, two stops of 0.7.0 applied six writes without a reply, and were stale for 12 and 15 s. Six stops of this release had neither, two of them beside nodes of 0.7.0.

An independent test, run by a model, added TLS, tokens and gRPC streams. Three stops of gateways and two of a node that stands by answered every write that applied. One of them, of a cold node on saturated cores, was stale for 1.4 s.
Behind a gateway of 0.7.0, two stops of such a node took 6 s, and 87 and 69 writes of gRPC streams applied without a reply.

**What is left.** A write that crosses the close of its connection is never read, like one sent to a node that has gone. So is a gRPC message that crosses the end of its stream.
