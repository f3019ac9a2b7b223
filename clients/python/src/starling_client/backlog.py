"""Keeps the cluster told of the live writes that have no outcome yet: their names, or else the age of the oldest."""
import asyncio
import time

from .messages import Write
from .names import DUE_SECONDS, Names
from .own_writes import OwnWrites, Wait
from .route import Route
from .words import Words

TELL_EVERY_SECONDS = 0.05


class Backlog:
    def __init__(self, route: Route) -> None:
        self.own = OwnWrites(route.name)
        self._names = Names(route, self.own)
        self._words = Words(route)
        self._teller: asyncio.Task[None] | None = None
        self._is_closed = False

    def add(self, write: Write, tried_at: float) -> Wait:
        self._names.on_write()
        if not self._is_closed and (self._teller is None or self._teller.done()):
            self._teller = asyncio.create_task(self._keep_telling())
        return self.own.add(write, tried_at)

    def remove(self, wait: Wait, snapshot: int = 0) -> None:
        self.own.remove(wait, snapshot)

    async def close(self) -> None:
        self._is_closed = True
        if self._teller is not None:
            self._teller.cancel()
            await asyncio.wait([self._teller])
        await asyncio.gather(self._names.close(), self._words.close())

    async def _keep_telling(self) -> None:
        while self.own.waits:
            async with asyncio.TaskGroup() as group:
                while self.own.waits or not self._words.are_withdrawn:
                    await asyncio.sleep(TELL_EVERY_SECONDS)
                    due_at = time.monotonic() - DUE_SECONDS
                    self._names.offer([alike for tried_at, alike in self.own.waits.items() if tried_at <= due_at])
                    self._words.tell(time.monotonic() - self.own.since(), group)
                    await asyncio.sleep(0)  # The words start, and so are under way.
