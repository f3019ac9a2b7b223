"""The connections to one address, from when the client comes to it until it leaves."""
import asyncio
import contextlib
import socket
import ssl
from typing import Any, Iterator, Mapping

import aiohttp
from aiohttp.abc import AbstractResolver

from .addresses import Address
from .meter import Meter


class Visit:
    """Its connections end with it. Behind a balancer the idle ones may lead to the node that has just failed."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None, headers: Mapping[str, str]) -> None:
        self.address = address
        self.meter = Meter()
        options: dict[str, Any] = {"ssl": tls} if tls else {}
        self._session = aiohttp.ClientSession(
            headers=headers, trace_configs=[self.meter.tracing],
            connector=aiohttp.TCPConnector(limit=0, resolver=Only(address), **options))
        self._users = 0
        self._idle = asyncio.Event()
        self._idle.set()

    @contextlib.contextmanager
    def session(self) -> Iterator[aiohttp.ClientSession]:
        self._users += 1
        self._idle.clear()
        try:
            yield self._session
        finally:
            self._users -= 1
            if not self._users:
                self._idle.set()

    async def finish(self) -> None:
        """Lets the requests under way end first, since they may only be slow."""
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
