"""A connection apart from the writes, for words about them. Waiting must make no more work for those who are late."""
import asyncio
import contextlib
import math
import random
import time

import aiohttp

from .addresses import Address
from .nodes import LONGEST_PAUSE_SECONDS, PAUSE_SECONDS
from .route import Route

# One is enough for a balancer that routes each request, unless that has led to a silent node.
WAYS_TO_THE_SPARED = 2


class Way:
    """It has one unanswered request at most, and rests ever longer while those fail."""

    def __init__(self, route: Route, address: Address) -> None:
        self.address = address
        self.is_busy = False
        self._route = route
        self._visit = route.visit_apart(address)
        self._pause = PAUSE_SECONDS
        self._rests_until = -math.inf

    @property
    def is_ready(self) -> bool:
        return not self.is_busy and time.monotonic() >= self._rests_until

    async def post(self, path: str, body: bytes | None, seconds: float, wanted: bytes = b"") -> bool:
        """Returns whether the answer begins as wanted.

        If not, it connects anew, which may lead elsewhere. It keeps a balancer that has answered for itself.
        """
        self.is_busy, is_kept = True, False
        headers = self._route.identity.headers | self._route.clock.stamp(seconds)
        try:
            with contextlib.suppress(aiohttp.ClientError, OSError), self._visit.session() as session:
                async with asyncio.timeout(seconds), session.post(
                        self.address.url + path, data=body, headers=headers) as reply:
                    if (await reply.read()).replace(b" ", b"").startswith(wanted) and reply.status == 200:
                        self._pause = PAUSE_SECONDS
                        return True
                    is_kept = self._route.on_failure_reply(self.address, reply.status, reply.headers)
            self._rests_until = time.monotonic() + random.uniform(self._pause / 2, self._pause)
            self._pause = min(2 * self._pause, LONGEST_PAUSE_SECONDS)
            if not is_kept:
                await self._visit.close()
                self._visit = self._route.visit_apart(self.address)
            return False
        finally:
            self.is_busy = False

    async def close(self) -> None:
        await self._visit.close()


def spread(route: Route, least: int) -> list[tuple[Address, int]]:
    """Each address once, and then copies of them in turn until there are so many."""
    addresses = route.addresses.queue
    numbers = range(max(least, len(addresses))) if addresses else ()
    places = [(addresses[number % len(addresses)], number // len(addresses)) for number in numbers]
    return [(address, copy) for address, copy in places if copy < WAYS_TO_THE_SPARED or not route.spares(address)]
