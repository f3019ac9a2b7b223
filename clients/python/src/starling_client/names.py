"""Names the live writes that wait here to a node, which then makes only the results stale that they could change."""
import asyncio
import contextlib
import math
import time
from typing import Any, Collection, Coroutine

from .addresses import Address
from .messages import to_line
from .order import WRITES_IN_A_REQUEST
from .own_writes import VALID_SECONDS, OwnWrites, Wait
from .route import Route
from .way import Way, spread

DUE_SECONDS = 0.2
RENEW_SECONDS = 1.0
# After this, the next way is tried too.
PATIENCE_SECONDS = 0.1
MOST_OPEN_ROUNDS = 3
# A request has at most so many writes at first. That grows while they are taken quickly, so they fill no narrow link.
LEAST_ROOM = 32
GROWTH = 4
# More are overload, which names would only add to.
MOST_WRITES = 20_000
# If the cluster is slow, nearly every write waits. So new names are a small share of all writes.
NAMES_PER_WRITE = 0.05
NAMES_PER_SECOND = 1000
TAKEN = b'{"takenOver":true'


class Names:
    """Its requests have ways of their own, and each round takes the next."""

    def __init__(self, route: Route, own: OwnWrites) -> None:
        self._route = route
        self._own = own
        self._ways: dict[tuple[Address, int], Way] = {}
        self._rounds: set[asyncio.Task[None]] = set()
        self._turn = 0
        self._room = LEAST_ROOM
        self._paused_until = -math.inf
        self._allowance = 2.0 * MOST_WRITES
        self._earned_at = time.monotonic()

    def on_write(self) -> None:
        self._allowance += NAMES_PER_WRITE

    def offer(self, old: list[Collection[Wait]]) -> None:
        """Takes the writes that have waited for `DUE_SECONDS`, and sends those that need it."""
        now = time.monotonic()
        self._allowance = min(2 * MOST_WRITES, self._allowance + NAMES_PER_SECOND * (now - self._earned_at))
        self._earned_at = now
        if (sum(map(len, old)) > MOST_WRITES or len(self._rounds) >= MOST_OPEN_ROUNDS
                or not self._route.identity.cluster or self._route.identity.conflict
                or now < self._paused_until):
            return
        if due := [wait for waits in old for wait in waits if self._is_due(wait, now)]:
            self._start(self._send_round(due))

    async def close(self) -> None:
        for task in self._rounds:
            task.cancel()
        await asyncio.gather(*self._rounds, return_exceptions=True)
        await asyncio.gather(*(way.close() for way in self._ways.values()))

    def _start(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self._rounds.add(task)
        task.add_done_callback(self._rounds.discard)

    def _next_way(self) -> Way | None:
        places = spread(self._route, MOST_OPEN_ROUNDS)
        for gone in [place for place, way in self._ways.items() if place not in places and not way.is_busy]:
            self._start(self._ways.pop(gone).close())
        self._turn += 1
        first = self._turn % max(1, len(self._route.addresses.queue))  # A copy serves only while the others cannot.
        for place in places[first:] + places[:first]:
            if place not in self._ways:
                self._ways[place] = Way(self._route, place[0])
            if self._ways[place].is_ready:
                return self._ways[place]
        return None

    async def _send_round(self, due: list[Wait]) -> None:
        """Goes on for as long as its way takes them quickly."""
        way = self._next_way()
        for alike in ([wait for wait in due if (wait.given_up_at is None) == waits] for waits in (True, False)):
            while way and alike:
                sent_at, some, alike = time.monotonic(), alike[:self._room], alike[self._room:]
                self._paused_until = sent_at + PATIENCE_SECONDS
                self._allowance -= sum(not wait.is_named(sent_at) for wait in some)
                if not await self._send(way, some) or time.monotonic() - sent_at >= PATIENCE_SECONDS:
                    self._room = LEAST_ROOM
                    return
                self._room = max(self._room, min(WRITES_IN_A_REQUEST, GROWTH * len(some)))

    def _is_due(self, wait: Wait, now: float) -> bool:
        if not wait.is_named(now):
            return self._allowance > 0
        return now - wait.named_at >= RENEW_SECONDS or wait.given_up_at is not None

    async def _send(self, way: Way, waits: list[Wait]) -> bool:
        now = time.monotonic()
        waited = max((now - wait.tried_at for wait in waits if not wait.is_named(now)), default=0)
        path = f"/v1/waiting/writes?ms={1 + int(1000 * waited)}"
        ends = [wait.given_up_at for wait in waits if wait.given_up_at is not None]
        if given_up := len(ends) == len(waits):
            path += f"&givenUpMs={1 + int(1000 * (now - max(ends)))}"
        with contextlib.suppress(ValueError, TypeError):  # A write that is no JSON is about to fail its call.
            body = "\n".join(to_line(wait.write) for wait in waits).encode()
            if await way.post(path, body, VALID_SECONDS, TAKEN):
                self._own.on_named(waits, now, given_up)
                return True
        return False
