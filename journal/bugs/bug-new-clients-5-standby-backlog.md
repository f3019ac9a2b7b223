# Through a node that stands by, a slow reader gets a backlog

**Found by** an independent test of the clients, run by a model.

**How it showed.** A stream that was read at a quarter of its rate was 19 s old after 45 s, against 2.7 s at a gateway.

**Cause.** A gateway keeps a stream's socket small, so that it can merge what waits. The passing node left its two sockets to the
kernel, which grows them to megabytes.

**Fix.** When a read starts with a request for `/v1/watch`, the passing node sets both to the gateway's size.

**Cost.** Such a stream is limited by 128 KB of buffer on each hop. Three small sockets still hold more than one.

**Test.** `BalancerTest.littleWaitsAtANodeThatStandsByForAReaderWhoTakesNothing`.
