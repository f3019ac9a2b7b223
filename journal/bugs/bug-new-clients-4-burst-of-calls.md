# clients-4: a burst of calls makes Python and TypeScript time out on themselves

**Found by** a second independent test of the clients, run by a model.

**How it showed.** Of 10,000 concurrent writes to an idle cluster, over 9,000 ended as unknown.

**Cause.** The patience ran while a call waited for a connection. TypeScript opened one for each call.

**Fix.** At most 100 requests are open. The patience starts when one is sent. A call that waits gives up only once no request
has been answered for `retry_for`.

**Cost.** A call in a long queue can take longer than `retry_for`.

**Tests.** `test_calls_that_wait_their_turn_do_not_time_out`, and "a burst of calls takes few connections" in `failures.test.js`.
