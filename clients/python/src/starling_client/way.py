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
        """Returns whether the answer begins as wanted. If not, it connects anew, which may lead elsewhere."""
        self.is_busy = True
        headers = self._route.identity.headers | self._route.clock.stamp(seconds)
        try:
            with contextlib.suppress(aiohttp.ClientError, OSError), self._visit.session() as session:
                async with asyncio.timeout(seconds), session.post(
                        self.address.url + path, data=body, headers=headers) as reply:
                    if (await reply.read()).replace(b" ", b"").startswith(wanted) and reply.status == 200:
                        self._pause = PAUSE_SECONDS
                        return True
            self._rests_until = time.monotonic() + random.uniform(self._pause / 2, self._pause)
            self._pause = min(2 * self._pause, LONGEST_PAUSE_SECONDS)
            await self._visit.close()
            self._visit = self._route.visit_apart(self.address)
            return False
        finally:
            self.is_busy = False

    async def close(self) -> None:
        await self._visit.close()


def spread(addresses: list[Address], least: int) -> list[tuple[Address, int]]:
    """Each address once, and then copies of them in turn until there are so many."""
    places = range(max(least, len(addresses))) if addresses else ()
    return [(addresses[place % len(addresses)], place // len(addresses)) for place in places]
