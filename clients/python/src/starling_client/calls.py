"""Hands the calls that write on in the order in which they were made, whenever their coroutines start."""
import asyncio
import contextlib
import functools
import heapq
import inspect
import itertools
import time
import weakref
from dataclasses import dataclass
from typing import Any, Callable, Coroutine, TypeVar

from .messages import StarlingError, Write, WriteResult
from .order import object_of

# Later calls wait so long for a claim to start, since `wait_for` and `gather` take some turns of the loop to do that.
START_SECONDS = 0.01

Answer = TypeVar("Answer")


@dataclass
class Latest:
    """The number of the last call for one object that has been handed on."""
    number: int = -1


@dataclass(eq=False)
class Call:
    number: int
    writes: list[Write]
    live: bool
    made_at: float
    latest: Latest | None = None
    """Only a lazy call has it."""
    unstarted: Coroutine[Any, Any, object] | None = None
    is_passed: bool = False
    """It is lazy, and later calls have stopped waiting for it."""

    @functools.cached_property
    def ended(self) -> asyncio.Future[list[WriteResult]]:
        """It is cancelled if the caller withdraws. Only the loop's thread may ask."""
        return asyncio.Future()

    def is_over(self) -> bool:
        """A coroutine that is closed or cancelled before it starts runs none of its code, so only this notices."""
        if self.unstarted and inspect.getcoroutinestate(self.unstarted) == inspect.CORO_CLOSED:
            self.ended.cancel()
        return self.ended.done()


class Calls:
    """A call may be made on any thread, as for `run_coroutine_threadsafe`."""

    def __init__(self, hand_on: Callable[[Call], None]) -> None:
        self._hand_on = hand_on
        self._numbers = itertools.count()
        self._waiting: list[tuple[int, Call]] = []
        self._latest = weakref.WeakValueDictionary[str, Latest]()
        self._is_due = False
        self._timer: asyncio.TimerHandle | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        with contextlib.suppress(RuntimeError):
            self._loop = asyncio.get_running_loop()

    def eager(self, writes: list[Write], live: bool) -> Coroutine[Any, Any, list[WriteResult]]:
        """The writes leave whether or not the coroutine has started."""
        return self._add(Call(next(self._numbers), writes, live, time.monotonic()), list)

    def lazy(self, write: Write, answer: Callable[[list[WriteResult]], Answer]) -> Coroutine[Any, Any, Answer]:
        """The write leaves only once the coroutine has started, since its caller may have made it as a spare."""
        latest = self._latest.setdefault(object_of(write), Latest())
        return self._add(Call(next(self._numbers), [write], True, time.monotonic(), latest), answer)

    def _add(self, call: Call, answer: Callable[[list[WriteResult]], Answer]) -> Coroutine[Any, Any, Answer]:
        async def wait() -> Answer:
            call.unstarted, self._loop = None, asyncio.get_running_loop()
            if call.is_passed:
                heapq.heappush(self._waiting, (call.number, call))
            self._advance_soon()
            return answer(await call.ended)

        call.unstarted = waiting = wait()
        heapq.heappush(self._waiting, (call.number, call))
        self._advance_soon()
        return waiting

    def _advance_soon(self) -> None:
        if self._loop and not self._is_due:
            self._is_due = True
            self._loop.call_soon_threadsafe(self._advance)

    def _advance(self, patience_ends_at: int = -1) -> None:
        """Passes over the lazy calls up to that number that have not started."""
        self._is_due = False
        while self._waiting:
            _, call = heapq.heappop(self._waiting)  # Another thread may put an earlier one first at any time.
            is_spare = call.latest is not None and call.unstarted is not None and not call.is_over()
            if is_spare and call.number > patience_ends_at:
                heapq.heappush(self._waiting, (call.number, call))
                self._timer = self._timer or asyncio.get_running_loop().call_later(
                    START_SECONDS, self._end_patience, next(self._numbers))
                return
            if is_spare:
                call.is_passed, call.unstarted = True, None
            elif not call.is_over():
                self._take(call)

    def _end_patience(self, number: int) -> None:
        self._timer = None
        self._advance(number)

    def _take(self, call: Call) -> None:
        try:
            if call.latest and call.latest.number > call.number:
                raise StarlingError(f"A later write to {object_of(call.writes[0])} has left before this call was "
                                    "awaited, so it was not sent. Await a claim, renewal or release when you make it")
            self._hand_on(call)
        except Exception as failure:
            call.ended.set_exception(failure)
            return
        for write in call.writes if self._latest else ():
            if latest := self._latest.get(object_of(write)):
                latest.number = max(latest.number, call.number)
