# On Python 3.11, frameworks dropped the client's calls

**Found by** the independent test of clients and connectors, run by a model. No release had it.

**How it showed.** With Starlette's `add_task(starling.write, fixes)`, none of ten cars arrived, and nothing was raised.

**Cause.** [Copying a call's arguments](bug-loss-14-writes-read-after-the-call.md) put a plain function around each coroutine function. Python 3.11 has no `markcoroutinefunction`, so Starlette ran it in a thread and dropped its result.

**Fix.** On 3.11 the wrapper's code gets the flag `CO_COROUTINE`, which does not change how a call runs there. The private marker of `asyncio` was not chosen, since `inspect` ignores it. All ten cars now arrive.

**Cost.** None is known.

**Test.** `test_frameworks_can_tell_that_a_call_must_be_awaited` in `test_backlog.py`, which was run on 3.11 and 3.13.
