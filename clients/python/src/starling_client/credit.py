"""Holds writes back that the cluster could only refuse."""
import asyncio
import collections
import contextlib
import time
from dataclasses import dataclass
from typing import AsyncIterator, Mapping

from .order import WRITES_IN_A_REQUEST


@dataclass
class Ticket:
    headers: dict[str, str]
    """They tell the node how long the writes were held back, which counts towards staleness."""
    credit: float = 0

    def on_reply(self, headers: Mapping[str, str]) -> None:
        if (told := headers.get("Starling-Credit", "")).isdecimal():
            self.credit = int(told) / 1000


class Window:
    """A node grants credit as a time. The window lets as many writes be unanswered as are answered in that time."""

    def __init__(self) -> None:
        self._waiting: collections.deque[tuple[int, asyncio.Future[int]]] = collections.deque()
        self._open = 0
        self._earned: float | None = None  # Until a node has granted any, nothing is held back.

    @contextlib.asynccontextmanager
    async def room(self, writes: int) -> AsyncIterator[Ticket]:
        queued_at, turn = time.monotonic(), asyncio.Future[int]()
        self._waiting.append((writes, turn))
        self._admit()
        is_held = not turn.done()
        try:
            open_then = await turn
            sent_at = time.monotonic()
            ticket = Ticket({"Starling-Held": str(round(1000 * (sent_at - queued_at)))} if is_held else {})
            yield ticket
            if ticket.credit:
                took = max(time.monotonic() - sent_at, 0.001)
                # A quick answer may be to a sender who had little to send, so only a late one shrinks the window.
                self._earned = max(open_then * ticket.credit / took, 0 if took > ticket.credit else self._earned or 0)
        finally:
            self._open -= 0 if turn.cancelled() else writes
            self._admit()

    def _admit(self) -> None:
        while self._waiting and (self._earned is None or self._open < WRITES_IN_A_REQUEST + self._earned):
            writes, turn = self._waiting.popleft()
            if not turn.cancelled():
                self._open += writes
                turn.set_result(self._open)
