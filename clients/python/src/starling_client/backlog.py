"""The live writes that have no outcome yet. The cluster is told those, or else the age of the oldest."""
import asyncio
import contextlib
import itertools
import math
import secrets
import time
from typing import NamedTuple

import aiohttp

from .addresses import Address
from .messages import StaleCause, Write
from .names import DUE_SECONDS, VALID_SECONDS, Names, Wait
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


class Naming(NamedTuple):
    """The pong of an earlier ping may have passed its writes, and the node's warning of them may never come."""
    at: float
    late_at: float


class Backlog:
    """Its words have connections of their own, since among the writes they would be latest when they matter most."""

    def __init__(self, route: Route) -> None:
        self._route = route
        self._sender = secrets.randbits(62) + 1
        self._names = Names(route, self._on_named)
        self._waits: dict[float, dict[Wait, None]] = {}  # By when they were first tried.
        # When the oldest without a name was first tried, and until when that holds unless the writes change.
        self._oldest: tuple[float, float] | None = None
        self._late_snapshot = 0
        self._unsure_until = -math.inf
        self._namings: list[Naming] = []
        self._teller: asyncio.Task[None] | None = None

    def add(self, write: Write, tried_at: float) -> Wait:
        wait = Wait(write, tried_at)
        self._waits.setdefault(tried_at, {})[wait] = None
        self._names.on_write()
        if self._oldest is not None and tried_at < self._oldest[0]:
            self._oldest = tried_at, self._oldest[1]
        if self._teller is None or (self._teller.done() and not self._teller.cancelled()):
            self._teller = asyncio.create_task(self._keep_telling())
        return wait

    def remove(self, wait: Wait, snapshot: int = 0) -> None:
        """Takes the snapshot of its outcome, if it has one."""
        if wait not in (alike := self._waits.get(wait.tried_at, {})):
            return
        del alike[wait]
        if not alike:
            del self._waits[wait.tried_at]
        if self._oldest is not None and wait.tried_at <= self._oldest[0]:
            self._oldest = None
        now = time.monotonic()
        if snapshot > self._late_snapshot and now - wait.tried_at >= FRESH_SECONDS and not wait.is_named(now):
            self._late_snapshot = snapshot

    def fresh_until(self, snapshot: int, pinged_at: float = math.inf) -> float:
        """From then on, this snapshot may lack a write that is late. Takes the time of the ping that proves it."""
        if snapshot < self._late_snapshot or time.monotonic() < self._unsure_until:
            return -math.inf
        return min([self._since() + FRESH_SECONDS, *(each.late_at for each in self._namings if each.at >= pinged_at)])

    def cause(self, snapshot: int, given: StaleCause | None) -> StaleCause:
        """Why this snapshot is stale, if it is. Takes what the node has said."""
        if given is None and time.monotonic() >= self.fresh_until(snapshot):
            return {"cause": "write", "sender": self._route.name} if self._route.name else {"cause": "write"}
        return given or {"cause": "late"}

    async def close(self) -> None:
        if self._teller is not None:
            self._teller.cancel()
            await asyncio.wait([self._teller])
        await self._names.close()

    def _since(self) -> float:
        now = time.monotonic()
        if self._oldest is None or now >= self._oldest[1]:
            since, until = math.inf, math.inf
            for tried_at, alike in self._waits.items():
                for wait in alike if tried_at < since else ():
                    if not wait.is_named(now):
                        since = tried_at
                        break
                    until = min(until, wait.named_at + VALID_SECONDS)
            self._oldest = since, until
        return self._oldest[0]

    def _on_named(self, given_up: list[Wait], waited: float) -> None:
        self._oldest = None
        now = time.monotonic()
        self._namings = [each for each in self._namings if each.at > now - FRESH_SECONDS]
        self._namings.append(Naming(now, now - waited + FRESH_SECONDS))
        if waited >= FRESH_SECONDS:
            self._unsure_until = now + FRESH_SECONDS  # The pongs so far may have passed them.
        for wait in given_up:
            self.remove(wait)  # The node counts it from now on.

    async def _keep_telling(self) -> None:
        while self._waits:
            async with contextlib.AsyncExitStack() as ends, asyncio.TaskGroup() as group:
                visits: dict[Way, Visit] = {}
                told: set[Way] = set()
                ticks = 0
                words: list[asyncio.Task[None]] = []
                while told or words or self._waits:
                    await asyncio.sleep(TELL_EVERY_SECONDS)
                    due_at = time.monotonic() - DUE_SECONDS
                    self._names.offer([alike for tried_at, alike in self._waits.items() if tried_at <= due_at])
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
