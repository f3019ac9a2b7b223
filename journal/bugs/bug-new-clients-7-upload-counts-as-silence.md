# clients-7: Python and TypeScript count an upload as the node's silence

**Found by** a second independent test of the clients, run by a model.

**How it showed.** 5,000 writes over 1 Mbit/s ended as unknown on every try.

**Cause.** A node answers once it has the whole body, and each attempt began again with all of it.

**Fix.** After an attempt that timed out, the call goes on in requests of a quarter the size, each with its own `retry_for`.

Rejected: a patience that grows with the body, which slows every failover; and a chunked body, whose early reply stops nginx.

**Cost.** After a failover by timeout, the rest of up to 5,000 writes takes more requests. A query cannot be divided, so one
whose upload takes over 8 s still needs a larger `patience`.

**Tests.** "A request that is too large for the link goes in pieces", in `test_failures.py` and `failures.test.js`.
