# Python sent writes in the order in which they were awaited

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** Forty calls of `write` for one car were awaited with `asyncio.as_completed`. Up to 38 were superseded, and their fence events were lost.

**Cause.** A write took its turn when its coroutine started, and `as_completed` starts those in any order.

**Fix.** `CallOrder` notes each call. Whichever coroutine starts first also starts the earlier ones, unless they have been closed or dropped.
To start a task in the call itself would have broken callers that hand a write to the loop from another thread.

**Cost.** One more task for each call. A write that has not been awaited yet leaves with a later one.

**Test.** `test_backlog.py`: `test_calls_keep_their_order_however_they_are_awaited`.

**Undone.** The independent try prepared five claims and awaited them until one won. The next write then sent the other four, and one whose task had been cancelled. That is worse than the bug, so the bug is open, and its test is expected to fail.
Starting only earlier calls for the same object has not been tried.
