# hole-1: a caller with no token makes every result stale

**Found by** the independent tests of the public port and of the connectors, run by a model.

**How it showed.** One connection pipelined `POST /v1/write` and read no replies, and all progress at another node was stale
until it hung up. It needed no token. Sixteen connections that did read their 401s did the same.

**Causes.**

- A request became a live writer, whose backlog holds the gateway's time, before its role was checked.
- That hold ended only when Netty called the channel unwritable, at 64 KiB. One small reply in a full socket never gets there.
- The body of a refused request held the time until its reply had left.
- Of the same kind, found by reading: one turn of a loop read up to 1 MiB from each socket, which is tens of thousands of
  gRPC calls, and the loop vouches for no time until its turn is over.

**Fix.** `Routes.admit` checks framing, site, role and parameters on the loop, before the body, and only then makes a writer or
takes a worker. A whole request stops holding the time as soon as the socket has not taken all its reply, and the writes behind
it are refused. A response that has ended drops its body. Connections that have brought no writes get 5 ms of a turn; those
that send much then go on one read at a time, as chores (`Pace`).

Callers of `/settledz` share one request to the leader. Each made its own, and a thousand would have filled the node's queue of
admin requests (`StrangersTest.thoseWhoAskWhetherTheNodeHasSettledShareOneRequestToTheLeader`).

**Cost.** Such connections read 16 KiB at a time, and pipelined requests on them give way to other work. Not measured.

**Later tries** got past this with [many light callers](bug-new-port-1-many-light-callers.md),
[gzip](bug-new-port-3-gzip-on-the-loop.md) and [first reads](bug-new-guards-5-first-read-is-not-paced.md). The last says what is left.

**Tests.** In `IntakeTest`: `pipelinedWritesWhoseRepliesAreNotReadHoldNothingBackAndAreRefused` and `aCallerWhoMayNotWriteIsNoWriter`.
`FloodTest.oneConnectionsFloodGivesWay`. On real processes the four scripts of the find show no stale line, and an overload of
allowed writes still makes results stale.

**Through a node that stands by.** Callers with no token [no longer fill its connections](bug-hole-1-one-token-takes-all-connections.md).
Their floods still make results stale. Nine nodes and 600 new connections a second, of 300 requests each, shared three cores. A tenth
to a third of the lines were stale, and none in one run straight at a gateway.

The flooded loop trailed by 110 to 150 ms, and the allowance of 150 ms comes on top of that. One attempt counted the allowance only from
the backlogs that may hold writers. On a scripted clock the lag fell from 339 ms to under 250. On real nodes 78 of 261 lines were stale
where 47 of 264 had been, and 14 of 250 against 26 of 259 with the flood and the passing node on a core of their own. That is no clear
gain, so it was not kept. More cores helped both builds, but it was not shown that CPU is the only cause.

## Many connections, since freshness must be proved

[late-8](bug-late-8-write-at-a-rejoined-node.md) brought a part of this back: results are stale while a node is over 400 ms behind with the first reads of many connections. It stays, since the two demands conflict.
Take two runs that differ only in one unread connection, which holds a valid live write in the first and a stranger's request in the second. Until it reads those bytes, the node acts alike in both.
It must say stale in the first, so it does in the second. These ways out were considered, and none was built:

| Idea | Why not |
|---|---|
| Pass over waiting connections and refuse their writes, as 0.6.0 did | The write is missing from fresh results until it is read. That is late-8. |
| Close a connection, or pass over its address, after a 401 | A proxy carries writers over the same ones. |
| Answer TLS handshakes only while reads keep up | The writer waits unseen in its handshake, and a flood need only connect first and send later. |
| Read faster, or first reads before all others | It only raises the size of the flood that it takes. |

Two cases of `FloodTest` and one of `ListenerTest` show it, and are expected to fail. They cannot pass by luck: all bytes are sent while the loop stands still, and only its work moves the clock.
`noTimePassesConnectionsThatAreUnread` pins the lag of the first two at exactly 2.5 s, where they ask for under 1 s.
