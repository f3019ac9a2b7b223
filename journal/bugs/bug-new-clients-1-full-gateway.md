# clients-1: a full gateway closes running queries

**Found by** a second independent test of the clients, run by a model.

**How it showed.** With one gateway of three at its limit, the Java client lost 1,522 of 2,400 running queries to `onError`.

**Cause.** A receipt could not tell a full node from a bad query. The full stream stayed the lightest, so the client kept
moving queries there.

**Fix.** A receipt has `no_room`, and a line `noRoom`. In Java such a query tries the other gateways (`Rejects`), and the full one
gets no more for a while. So does an area without a result whose stream is ended for lack of memory. Python and TypeScript
move their one stream round the servers. If all are full, a running query waits as stale, and only a new one fails.

**Cost.** One new field in the API. A new query that fits nowhere fails up to 3 s later, in Java with `RESOURCE_EXHAUSTED` in place
of `INVALID_ARGUMENT`. In Python and TypeScript it makes the client's other watches stale for a round of the servers.

**Tests.** `StandingQueryTest.aRunningQueryOutlastsFullGateways`, `aNewQuestionFailsOnlyOnceEveryGatewayIsFull` and
`anAreaThatEndsEveryStreamFails`; `test_stream.py` and `stream.test.js`.
