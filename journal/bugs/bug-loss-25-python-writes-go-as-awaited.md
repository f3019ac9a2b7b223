# Python sent writes in the order in which they were awaited

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** Forty calls of `write` for one car were awaited with `asyncio.as_completed`. Up to 38 were superseded, and their fence events were lost. A call that was awaited directly also overtook those just given to `create_task`.

**Cause.** A write took its turn when its coroutine started, and `as_completed` starts those in any order.

**What failed.** At first, whichever coroutine started also started all earlier ones. The independent try prepared five claims and awaited them until one won. The next write then sent the other four, so that fix was undone.

**The first fix** queued the calls that started in one turn of the event loop by their numbers. A call that started later, as behind a semaphore, still went behind those that had left.

**Fix.** `write` takes its turn at the call, as in TypeScript, and its coroutine only waits (`calls.py`). Claims, renewals and releases stay lazy, since a program may prepare spares.
Later calls wait up to 10 ms for one to start, because `gather` and `wait_for` take some turns of the loop to do so. No order rests on that time: a lazy call that starts after a later write to its object has left raises, and sends nothing.

**Cost.** A `write` that is never awaited is now sent, unless its coroutine is closed or cancelled first. A spare claim delays the calls behind it once, by 10 ms.

**Tests.** In `test_backlog.py`, `test_writes_keep_their_order_however_they_are_awaited` and the four after it.

The independent test of clients and connectors, run by a model, read that `Calls` looked at its first call and only then took it off the queue. A thread that put an earlier call there in between had that one dropped, and waited for ever. No real run showed it.
The call is now taken off first. `test_an_earlier_call_that_another_thread_adds_late_is_not_lost` scripts that order.
