# Python sent writes in the order in which they were awaited

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** Forty calls of `write` for one car were awaited with `asyncio.as_completed`. Up to 38 were superseded, and their fence events were lost. A call that was awaited directly also overtook those just given to `create_task`.

**Cause.** A write took its turn when its coroutine started, and `as_completed` starts those in any order.

**What failed.** At first, whichever coroutine started also started all earlier ones. The independent try prepared five claims and awaited them until one won. The next write then sent the other four, so that fix was undone.

**Fix.** Each call gets a number. Those that start in one turn of the event loop are queued at its end, by their numbers. Nothing is sent that has not been started. On three real nodes, `as_completed` now gives all 40 events, where it gave 6.

**Cost.** A write leaves one turn of the loop later.

**What stays.** A call that starts only in a later turn, as behind a semaphore, still follows the later calls that have left. Until it starts, nothing tells it from one that will never be awaited.
To send it would record the fence events of a report that nobody asked to send, and to wait for it would hang a program that awaits the later call first.

**Tests.** In `test_backlog.py`, `test_calls_that_start_together_keep_their_order` and the four after it, of which the last two also passed before. `test_calls_keep_their_order_however_they_are_awaited` shows what stays, and is expected to fail.
