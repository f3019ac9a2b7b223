# late-42: a steady but slow reader got old lines that were not stale

**Found by** the independent test of 0.7.0's reports, run by a model.

**How it showed.** A WebSocket reader took five lines a second of a stream that made thirty. Its lines were soon 88 s old, with `"stale":false`.

**Cause.** A reader counted as slow only by bytes: once the socket refused more, or a megabyte of frames waited. A quiet stream needs minutes to fill the buffers on its way, and what is in them can be neither merged nor marked.

**Fix.** Readers are judged by time.

| Way | What the node sees | What it does |
|---|---|---|
| WebSocket, if the reader does not ping | A ping follows a round every 200 ms. Its pong says that the peer's library has read that far. | If it is 200 ms later than the link explains, `ReaderPace` keeps rounds back until all has been read. They merge meanwhile. |
| HTTP, and any other WebSocket | Whether the socket has sent what it held 200 ms ago (`SendQueue`) | The same |
| gRPC | How long the oldest frame has waited for the client's window. The socket holds 128 kB unsent at most. | After 500 ms the gateway merges. |

On all three, a line or frame that has waited in the node for 500 ms is marked stale.

A reader who sends a `ping` line within 500 ms of its first watch gets no pings from the node, since it sees its own delay. Any other is held to its pongs from the first on.

A ping right after the handshake was tried, and took the reader of one line a second below down to 9 s. But hand-written readers that ping by themselves had never met a ping of the protocol, and failed on it.
Holding lines back before the first pong would stall those that ignore pings, which worked as long as they kept sending.

One run of 60 s for each, on two cores, with 20 ships that report about 15 times a second. The figures are the age of the last line. The WebSocket readers used Python's `websockets`.

| Reader | 0.7.0 | Now |
|---|---|---|
| WebSocket, 20 lines a second, with a queue of 32 | 33 s | 1.9 s |
| WebSocket, 5 a second, with a queue of 1 | 52 s | 8.5 s, after 26 s at first |
| WebSocket, 1 a second, with a queue of 1 | 58 s | 57 s |
| HTTP, 20 a second | 24 s | 7.7 s |
| The same with a socket buffer of 8 kB | 13 s | 1.3 s |
| 31 readers at full speed | 0.01 s | 0.01 s |

**A second fix.** Until its first pong, a WebSocket's reader was neither held nor marked. The reader of one line a second reached the first ping after 20 s, and by then had been sent 600 lines with `"stale":false`.
Now every line is marked that follows a ping which has been unanswered for 500 ms. That is the rule which a reader who pings applies by itself. So the unmarked lines that can wait for a WebSocket's library are
those of 700 ms (200 between probes, and 500 for the pong), or of 1.2 s at the start. A peer that never answers still gets every line, but marked.

**What is left is beyond a node's knowledge.** Take two readers who get the same bytes. One handles each line at once. The other's kernel, library or proxy takes the bytes just as quickly, and its program handles them a minute later.

1. Over HTTP and gRPC, both send the same acknowledgements and window updates until that buffer is full. So do two WebSockets whose library answers pings ahead of its queue, as a browser does. The node sees no difference, so it sends both the same lines.
2. The first is promised a progress line every 100 ms, fresh while the cluster is. So the second gets those lines too.
3. Even a node that waited for a receipt after each line could not help. The reader may stop just after a receipt, and the next line, true when it left, is as old as the pause when it is read. No node can change bytes that have left.

So a node can bound how many lines wait, where it sees that, but never their age. Only the reader's own clock shows the age, which is what its pings use. `docs/promises.md` states this among the assumptions.

**Not chosen.** Fewer progress lines would only move the limit: the promised ten a second are too many for this reader, and each line that is left out delays a pong.
A low mark for unsent bytes is too coarse for HTTP, since Linux still fills its last packet buffer, of up to 64 kB. Letting the stream go on at the first late pong keeps twice as many lines in flight.

**Cost.** Five calls to the kernel a second on each stream of lines, and five pings on each WebSocket that sends none.

**Test.** `SlowReadersTest`. Its four cases of a backlog fail when no round is kept back and no line is marked. `linesBehindAFirstPingThatIsOverdueAreStale` covers the second fix.
