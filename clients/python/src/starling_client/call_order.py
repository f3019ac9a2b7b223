"""Starts a client's coroutines in the order of its calls. Python would start them as they are awaited."""
import asyncio
import collections
import functools
import inspect
import weakref
from typing import Any, Callable, Coroutine, TypeVar

T = TypeVar("T")
Pending = Coroutine[Any, Any, T]


class CallOrder:
    """A call starts when it or a later one is awaited, unless it has been closed or dropped."""

    def __init__(self) -> None:
        self._unstarted = collections.deque[tuple[weakref.ref[Pending[Any]], Callable[[], object]]]()

    def call(self, body: Callable[[], Pending[T]]) -> Pending[T]:
        @functools.cache
        def start() -> asyncio.Task[T]:
            return asyncio.create_task(body())

        async def run() -> T:
            while not start.cache_info().currsize:
                self._start_oldest()
            return await start()

        pending = run()
        self._unstarted.append((weakref.ref(pending), start))
        return pending

    def _start_oldest(self) -> None:
        reference, start = self._unstarted.popleft()
        if (pending := reference()) and inspect.getcoroutinestate(pending) != inspect.CORO_CLOSED:
            start()
