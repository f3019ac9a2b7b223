# late-8: results were fresh without writes that a busy node had yet to read

**Found by** `VerifyIT` and `verify/short-campaign`, each once, beside the other tests on a busy machine.

**How it showed.** A lone node held a write for 600 ms and then refused it. A node that had just rejoined did so for 970 ms. Results were fresh without those writes after 500 ms (`TRIED_UNMARKED`).

**Cause.** The intake *passed over* some backlogs: it stopped waiting for them, and had their writes refused. But a refused write counts only once it has been read, and on a starved node that took longer than the promise allows. The checker was right.

| Where a write waited uncounted | Fix |
|---|---|
| Behind many bad lines, which `VerifyIT` sends | Its own space waits (`OwnWait`). |
| In a socket past its stream's patience, in a paused gRPC call, or in a body that was bound to be refused | The same |
| In a connection that had waited 150 ms for its turn. This was meant for floods, but a cold or starved loop took a handful of callers for one. | All results wait, unless the connection awaits a TLS handshake or has 16 KiB of its own other traffic before it. |
| In the sockets of a node that stands by or has yet to join, which spoke only once it had tickets | Such a node speaks while it is 200 ms behind its sockets. |
| On its way to the thread that parses a body which is turned away, or a standby's copy | The ticket opens first. |

The campaign's record was not kept. Its write fits the third and the fourth row, and starved runs of the old build refused writes for the third after 1 and 2 s.

On real nodes, results were fresh for 0.6 s without a write behind 100,000 bad lines, and for over 3 s behind a million. Behind 900 connections of lookups it was 1.1 s in one try of three. All are under 0.42 s now.

**Cost.** A live body of bad lines makes its space stale if it takes over 400 ms to read, and so does a gRPC writer for as long as it leaves 8 MiB of replies unread. A flood makes results stale once one read of each of its connections takes 400 ms, where it had new writers refused.
Neither can be avoided: until the node has read those bytes, a run in which they end in a valid write looks the same as one in which they do not.

**Tests.** `UnhandedWritesTest.whileTheyWaitBehindManyBadLines`, `IntakeTest.aStreamThatReadsNoReplies…`, `FloodTest.noTimePassesAFirstWriteThatWaitsOutAFlood`, `ListenerTest.aWriteAtTheEndOfAFloodOfNewConnectionsIsWaitedFor` and `UnheardFailuresTest.unreadSocketsCount…`.
Three cases of `FloodTest` and `ListenerTest` demand that time passes unread connections. They are expected to fail, beside twins. `FloodTest.aFirstWriteIsTakenInAnyFlood` now passes.

**Left.** A write behind its own connection's other requests still counts only once it is read: see [late-1](bug-late-1-writes-turned-away-at-the-port.md).
