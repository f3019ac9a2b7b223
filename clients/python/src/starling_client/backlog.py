"""The live writes that have no outcome yet. The cluster cannot see those, so it is told the age of the oldest."""
import asyncio
import collections
import contextlib
import itertools
import math
import secrets
import time
from typing import NamedTuple

import aiohttp

from .addresses import Address
from .route import Route
from .visit import Visit

FRESH_SECONDS = 0.5
WORTH_TELLING_SECONDS = 0.1
TELL_EVERY_SECONDS = 0.05
WORD_SECONDS = 2.0
# The node that the writes wait for may hear nothing, and so may its neighbours. So many more are told every 100 ms.
LISTENERS = 3
# An address may be a balancer's, and a node that is cut off answers as any other. So few addresses are each told on
# several connections. The further ones are renewed, since the balancer may have had few nodes to choose from.
LEAST_WAYS = 9
WORDS_PER_CONNECTION = 40


class Way(NamedTuple):
    address: Address
    copy: int


class Backlog:
    """Its words have connections of their own, since among the writes they would be latest when they matter most."""

    def __init__(self, route: Route) -> None:
        self._route = route
        self._sender = secrets.randbits(62) + 1
        self._counts = collections.Counter[float]()  # By when they were first tried.
        self._oldest: float | None = None
        self._late_snapshot = 0
        self._teller: asyncio.Task[None] | None = None

    def add(self, tried_at: float) -> None:
        self._counts[tried_at] += 1
        if self._oldest is not None:
            self._oldest = min(self._oldest, tried_at)
        if self._teller is None or (self._teller.done() and not self._teller.cancelled()):
            self._teller = asyncio.create_task(self._keep_telling())

    def remove(self, tried_at: float, snapshot: int = 0) -> None:
        """Takes the snapshot of its outcome, if it has one."""
        self._counts[tried_at] -= 1
        if not self._counts[tried_at]:
            del self._counts[tried_at]
            self._oldest = None
        if snapshot > self._late_snapshot and time.monotonic() - tried_at >= FRESH_SECONDS:
            self._late_snapshot = snapshot

    def fresh_until(self, snapshot: int) -> float:
        """From then on, this snapshot may lack a write that is late."""
        return -math.inf if snapshot < self._late_snapshot else self._since() + FRESH_SECONDS

    async def close(self) -> None:
        if self._teller is not None:
            self._teller.cancel()
            await asyncio.wait([self._teller])

    def _since(self) -> float:
        if self._oldest is None:
            self._oldest = min(self._counts, default=math.inf)
        return self._oldest

    async def _keep_telling(self) -> None:
        while self._since() < math.inf:
            async with contextlib.AsyncExitStack() as ends, asyncio.TaskGroup() as group:
                visits: dict[Way, Visit] = {}
                told: set[Way] = set()
                ticks = 0
                words: list[asyncio.Task[None]] = []
                while told or words or self._since() < math.inf:
                    await asyncio.sleep(TELL_EVERY_SECONDS)
                    age = time.monotonic() - self._since()
                    is_due = age >= WORTH_TELLING_SECONDS and not self._route.identity.conflict
                    rounds = int(min(age, FRESH_SECONDS) / WORTH_TELLING_SECONDS) if is_due else 0
                    due = self._ways()[:rounds * LISTENERS]
                    ways, listeners = {*told, *due}, {way.address for way in due}
                    told = {way for way in ways if way.address in listeners}
                    ticks += 1
                    words = [word for word in words if not word.done()]
                    for way in ways:
                        if way not in visits:
                            visits[way] = self._route.visit_apart(way.address)
                            ends.push_async_callback(visits[way].close)
                        is_last = way.copy > 0 and (ticks + way.copy) % WORDS_PER_CONNECTION == 0
                        words.append(group.create_task(self._tell(visits[way], age if way in told else 0, is_last)))

    def _ways(self) -> list[Way]:
        addresses = self._route.addresses.queue
        ways = (Way(address, copy) for copy in range(LEAST_WAYS) for address in addresses)
        return list(itertools.islice(ways, max(LEAST_WAYS, len(addresses))))

    async def _tell(self, visit: Visit, age: float, is_last: bool) -> None:
        """A word that fails is not repeated, since the next is on its way."""
        url = f"{visit.address.url}/v1/waiting?sender={self._sender}&ms={math.ceil(1000 * age)}"
        headers = self._route.identity.headers | self._route.clock.stamp(WORD_SECONDS)
        if is_last:
            headers["Connection"] = "close"
        with contextlib.suppress(aiohttp.ClientError, OSError), visit.session() as session:
            async with asyncio.timeout(WORD_SECONDS), session.post(url, headers=headers) as reply:
                await reply.read()
