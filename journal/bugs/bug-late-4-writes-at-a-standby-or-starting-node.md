# late-4: a node that stands by or starts loses writes without a trace

**Found by** the independent tests of freshness and of histories, each run by a model.

**How it showed.** A write reached a node that stands by just as its gateway froze. The node hung up, and results stayed fresh until the retry. So they did after a 503 from a node that did not know the write's space.

**Cause.** A node that stands by passed bytes on unread, so it knew of no write. And a failure could be noted only under a space's number.

**Fix.** `WriteTap` decodes a copy of what each caller sends, over HTTP/1.1 or HTTP/2. `KeptWrites` holds the live writes until the gateway has answered a question that was asked 500 ms later.
If the link is silent for 200 ms, or ends, they become tickets, which end once the ledger has them. Tickets go by a space's name, so a node that does not know the space leaves one too.
That still left results fresh for 0.99 s while the node sought a gateway, so `WaitingCaller` reads the start of what a caller sends meanwhile.

**Cost.** The node decodes all requests, and keeps half a second of writes, in up to a quarter of its callers' buffers. Writes beyond that, compressed ones, and those to a space that it does not know cannot be checked, so their loss makes the space stale for 10 s.
The end of a busy link makes results stale for a moment.

**Tests.** `LostGatewayTest`, and three cases of `UnhandedWritesTest`. They fail without the fix.

**A connection that stalls alone.** At first the node trusted any gateway that answered its link. Now each question lists the bytes passed on each connection with writes, and the gateway answers with those that it has read.
A write that is unread after 150 ms becomes a ticket. The list travels in the question's padding, which 0.6.0 echoes, so that release seems to have read all and no level is needed.
`LostGatewayTest.aWriteCountsThoughOnlyItsOwnConnectionStalls` was expected to fail before.

**A space that the node does not know.** Its ticket is still blind at first. The node now keeps the writes, asks a ledger node for the list of spaces, and then swaps that ticket for one with rows, which a retry ends.
Asking on a timer would have cost a message from each of a thousand idle nodes. `UnknownSpaceTest` fails without it.
