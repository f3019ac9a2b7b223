"""The connections to one address, from when the client comes to it until it leaves."""
import asyncio
import contextlib
import socket
import ssl
import time
from typing import Any, Iterator, Mapping

import aiohttp
from aiohttp.abc import AbstractResolver

from .addresses import Address
from .meter import Meter

# After a failure, each request needs a new connection. Their handshakes must not keep a slow server from recovering.
MOST_HANDSHAKES = 2
# Those may have been lost, so another is tried after this.
HANDSHAKE_SECONDS = 1.0


class Visit:
    """Its connections end with it. Behind a balancer the idle ones may lead to the node that has just failed."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None, headers: Mapping[str, str]) -> None:
        self.address = address
        self.meter = Meter(self._on_connected)
        options: dict[str, Any] = {"ssl": tls} if tls else {}
        self._session = aiohttp.ClientSession(
            headers=headers, trace_configs=[self.meter.tracing],
            connector=aiohttp.TCPConnector(limit=0, resolver=Only(address), **options))
        self._users = 0
        self._idle = asyncio.Event()
        self._idle.set()
        self._connections = 0
        self._used_at = time.monotonic()
        self._changed = asyncio.Event()

    @property
    def has_room(self) -> bool:
        """Whether one more request would find a connection, or few others that wait for theirs."""
        is_overdue = time.monotonic() - self._used_at >= HANDSHAKE_SECONDS
        return self._users < self._connections + MOST_HANDSHAKES or is_overdue

    def _on_connected(self) -> None:
        self._connections += 1
        self._changed.set()

    async def await_change(self) -> None:
        self._changed.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HANDSHAKE_SECONDS):
                await self._changed.wait()

    @contextlib.contextmanager
    def session(self) -> Iterator[aiohttp.ClientSession]:
        self._users += 1
        self._used_at = time.monotonic()
        self._idle.clear()
        try:
            yield self._session
        finally:
            self._users -= 1
            self._changed.set()
            if not self._users:
                self._idle.set()

    async def finish(self) -> None:
        """Lets the requests under way end first, since they may only be slow."""
        self._changed.set()
        await self._idle.wait()
        await self.close()

    async def close(self) -> None:
        self._idle.set()
        await self._session.close()


class Only(AbstractResolver):
    def __init__(self, address: Address) -> None:
        self._address = address

    async def resolve(self, host: str, port: int = 0, family: int = 0) -> list[Any]:
        return [{"hostname": host, "host": self._address.ip, "port": port, "proto": 0, "flags": socket.AI_NUMERICHOST,
                 "family": socket.AF_INET6 if self._address.is_ipv6 else socket.AF_INET}]

    async def close(self) -> None:
        pass
