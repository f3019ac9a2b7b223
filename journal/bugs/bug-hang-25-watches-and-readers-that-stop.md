# Watches and event readers ended, or waited for ever

**Found by** the independent tests of the clients and of queries, each run by a model, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node's crash ended moving watches that were within their space's limit. | The dead node's queries still counted, and a replaced watch was taken for a new one. | In Python and TypeScript, a watch that has ever run waits for room. In Java a replaced one does so for 60 s after a lost stream. | `StandingQueryTest`, `test_stream.py`, `stream.test.js` |
| After a link broke, a client's own old stream filled the limit for minutes. | The kernel went on taking its small lines. | `Pulse` pings a WebSocket that has been silent for 5 s, and ends it after six pings without an answer. gRPC had pings already. | `WebSocketTest` |
| A TypeScript watch that had rested never resumed. | Only a new watch restarted the stream. | Any registration does, as in Python. | `stream.test.js` |
| A Python event reader ignored its timeout. | On 3.11, `wait_for` swallows a cancellation that meets data. | `asyncio.timeout` | `test_events.py` |
| A Java reader that only polled stayed on a frozen node. | Only the time inside `next` counted as silence. | The time after a poll that found nothing counts too. | `EventStreamTest` |
| A Java reader on a slow link got no events. | It waited 8 s at most for a frame of 1 MiB. | Each part of a frame ends the silence, as in the other clients. | `EventStreamTest` |
| A node ended a reader that took a steady 100 kB/s. | Its backlog fell only after a whole round of lines. | Each piece that leaves counts as reading. | `QueryGatewayTest` |

**Cost.** A WebSocket's peer must answer pings, as browsers and libraries do. A replaced watch that finds no room can stay stale in place of failing.

**Left.** Plain HTTP has no ping that a peer must answer. The queries of a `POST /v1/watch` whose reader has vanished count until its socket's buffer is full, or TCP gives up. No client library uses that form.

**What broke this fix.** An independent test, run by a model, had a steady reader of 2 kB/s cut off, whose pings waited behind a large result. `Pulse` now allows a second for each kB before the first ping (`WebSocketTest.aPingBehindManyLinesMayTakeLonger`).
