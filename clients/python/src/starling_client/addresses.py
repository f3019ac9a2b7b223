"""The addresses of a server's name, which aiohttp takes in turn for new connections."""
import ipaddress
import socket
import ssl
from contextvars import ContextVar
from typing import Any

import aiohttp
from aiohttp.abc import AbstractResolver
from aiohttp.connector import Connection
from yarl import URL

replier: ContextVar[str] = ContextVar("replier", default="")
"""The address of the current task's last reply. The error of a WebSocket's handshake has no other way to tell it."""


def has_name(url: str) -> bool:
    """Whether its host is a name, which may have several addresses."""
    try:
        ipaddress.ip_address(URL(url).host or "")
    except ValueError:
        return True
    return False


async def addresses_of(url: str) -> list[Any]:
    parsed = URL(url)
    return await aiohttp.ThreadedResolver().resolve(parsed.raw_host or "", parsed.port or 0, socket.AF_UNSPEC)


def connector(tls: ssl.SSLContext | None, only: Any = None) -> aiohttp.TCPConnector:
    """With `only`, which is one of `addresses_of`, it connects to no other."""
    resolver = Only(only) if only else None
    if tls:
        return aiohttp.TCPConnector(ssl=tls, limit=0, resolver=resolver)
    return aiohttp.TCPConnector(limit=0, resolver=resolver)


class Only(AbstractResolver):
    def __init__(self, address: Any) -> None:
        self._address = address

    async def resolve(self, host: str, port: int = 0, family: int = 0) -> list[Any]:
        return [self._address]

    async def close(self) -> None:
        pass


class Reply(aiohttp.ClientResponse):
    """Remembers its connection, which aiohttp gives back to the pool as soon as the body is in."""

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        self._carrier = connection.protocol
        peer = connection.transport.get_extra_info("peername") if connection.transport else None
        replier.set(peer[0] if peer else "")
        return await super().start(connection)

    def hang_up(self) -> None:
        if self._carrier is not None:
            self._carrier.close()
