# Python and TypeScript confirmed reports that they never sent

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A program kept one record for each car, and wrote it after each fix without awaiting the call before. With a cut of 1.5 s, over 950 of 1,000 confirmed toll entries had no event.

**Cause.** Both clients queued the caller's own object, and encoded it for each attempt, by when it held a later fix. The same went for a claim's condition, the fences beyond a call's first request, and the query of a watch that had rested.

**Fix.** TypeScript encodes writes and fences at the call. Python copies the arguments in a plain function around each coroutine: a copy inside one comes too late for `create_task` and `gather`. Watches keep a copy of their query.
Java's calls take immutable messages, and already copied their lists and buffers.

**Cost.** A copy of each write that waits. On Python 3.11 the wrapper caused [another loss](bug-loss-27-python-calls-look-plain.md), which is fixed.

**Tests.** "A write is sent as it was at the call", in `test_failures.py` and `failures.test.js`.
