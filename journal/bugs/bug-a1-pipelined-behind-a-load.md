# A pipelined live write was missing from fresh results

**Found by** an earlier independent test, run by a model. It was K3, and then an assumption.

**How it showed.** A live write waited unread behind a load, a chunked body, another space's writes, or requests whose token may not write. Results were fresh until the node had read that far.

**Cause.** Unread bytes all look alike. To wait for all of them would let every load make its space stale.

**Fix.** Such a write is invalid, with status 400, so it never counts. `Pipelining` calls a request pipelined if it had begun to arrive before the reply to the last one could have left.

**Rejected.** To reject it only after a long wait would keep short queues working, but a sender would first meet the error under load.

**Cost.** Senders who mixed these on one pipelined connection must use two. A sender who awaits each reply notices nothing.

**Test.** `PipeliningTest.itIsInvalid` failed before. It replaces a test that asserted the old behaviour.
