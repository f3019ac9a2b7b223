"""Names the live writes that wait here to a node, which then makes only the results stale that they could change."""
import asyncio
import contextlib
import math
import re
import time
from dataclasses import dataclass
from typing import Callable, Collection

import aiohttp

from .messages import Write, to_line
from .order import WRITES_IN_A_REQUEST
from .route import Route
from .visit import Visit

DUE_SECONDS = 0.2
RENEW_SECONDS = 1.0
# A node keeps a name half a second longer, for the pongs that have passed it.
VALID_SECONDS = 1.5
# After this, the next address is tried too.
PATIENCE_SECONDS = 0.1
MOST_OPEN_ROUNDS = 3
# A request has at most so many writes at first. That grows while they are taken quickly, so they fill no narrow link.
LEAST_ROOM = 32
GROWTH = 4
# A node of 0.7.0, or one before the upgrade, takes none. It is asked again after this long.
DECLINED_SECONDS = 1.0
# More are overload, which names would only add to.
MOST_WRITES = 20_000
# If the cluster is slow, nearly every write waits. So new names are a small share of all writes.
NAMES_PER_WRITE = 0.05
NAMES_PER_SECOND = 1000
TAKEN = re.compile(rb'{"takenOver": ?true')


@dataclass(slots=True, eq=False)
class Wait:
    """A live write that results may lack."""
    write: Write
    tried_at: float
    named_at: float = -math.inf
    given_up_at: float | None = None

    def is_named(self, now: float) -> bool:
        return now < self.named_at + VALID_SECONDS


class Names:
    """Its requests have connections of their own, and each round goes to one address."""

    def __init__(self, route: Route, on_named: Callable[[list[Wait], float], None]) -> None:
        """`on_named` gets the given-up writes among those that a node took, and their longest wait without a name."""
        self._route = route
        self._on_named = on_named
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
            task = asyncio.create_task(self._send_round(due))
            self._rounds.add(task)
            task.add_done_callback(self._rounds.discard)

    async def close(self) -> None:
        for task in self._rounds:
            task.cancel()
        await asyncio.gather(*self._rounds, return_exceptions=True)

    async def _send_round(self, due: list[Wait]) -> None:
        """Goes on for as long as its address takes them quickly."""
        self._turn += 1
        addresses = self._route.addresses.queue
        visit = self._route.visit_apart(addresses[self._turn % len(addresses)])
        try:
            for alike in ([wait for wait in due if (wait.given_up_at is None) == waits] for waits in (True, False)):
                while alike:
                    sent_at, some, alike = time.monotonic(), alike[:self._room], alike[self._room:]
                    self._paused_until = sent_at + PATIENCE_SECONDS
                    self._allowance -= sum(not wait.is_named(sent_at) for wait in some)
                    if not await self._send(visit, some) or time.monotonic() - sent_at >= PATIENCE_SECONDS:
                        self._room = LEAST_ROOM
                        return
                    self._room = max(self._room, min(WRITES_IN_A_REQUEST, GROWTH * len(some)))
        finally:
            await visit.close()

    def _is_due(self, wait: Wait, now: float) -> bool:
        if not wait.is_named(now):
            return self._allowance > 0
        return now - wait.named_at >= RENEW_SECONDS or wait.given_up_at is not None

    async def _send(self, visit: Visit, waits: list[Wait]) -> bool:
        now = time.monotonic()
        waited = max((now - wait.tried_at for wait in waits if not wait.is_named(now)), default=0)
        url = f"{visit.address.url}/v1/waiting/writes?ms={1 + int(1000 * waited)}"
        ends = [wait.given_up_at for wait in waits if wait.given_up_at is not None]
        if given_up := len(ends) == len(waits):
            url += f"&givenUpMs={1 + int(1000 * (now - max(ends)))}"
        headers = self._route.identity.headers | self._route.clock.stamp(VALID_SECONDS)
        with contextlib.suppress(aiohttp.ClientError, OSError, ValueError, TypeError), visit.session() as session:
            body = "\n".join(to_line(wait.write) for wait in waits).encode()
            async with asyncio.timeout(VALID_SECONDS), session.post(url, data=body, headers=headers) as reply:
                content = await reply.read()
            if reply.status == 200 and TAKEN.match(content):
                for wait in waits:
                    wait.named_at = max(wait.named_at, now)
                self._on_named(waits if given_up else [], waited + time.monotonic() - now)
                return True
            if self._turn % len(self._route.addresses.queue) == 0:
                self._paused_until = now + DECLINED_SECONDS
        return False
