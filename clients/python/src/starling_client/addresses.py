"""The addresses that the given servers stand for. Each is judged by itself, so the order of DNS does not matter."""
import asyncio
import collections
import functools
import ipaddress
import random
import socket
from dataclasses import dataclass
from typing import Sequence

from yarl import URL


@dataclass(frozen=True)
class Address:
    """One IP address of a server. Requests and TLS still use the name in the URL."""
    url: str
    ip: str

    @property
    def is_ipv6(self) -> bool:
        return ":" in self.ip

    @functools.cached_property
    def dialed(self) -> str:
        """As IP:PORT. A node whose own it is knows that no proxy can have made a copy of the request."""
        return f"{f'[{self.ip}]' if self.is_ipv6 else self.ip}:{URL(self.url).port}"

    def __str__(self) -> str:
        return self.url if URL(self.url).host == self.ip else f"{self.url} at {self.ip}"


class Addresses:
    def __init__(self, urls: Sequence[str]) -> None:
        self.urls = tuple(urls)
        self.queue: list[Address] = []
        """In the order of their turns."""
        self.failure = ""
        """Why a name was last not found."""
        self._lookups: dict[str, asyncio.Task[None] | None] = {}
        for url in dict.fromkeys(urls):
            try:
                self.queue.append(Address(url, str(ipaddress.ip_address(URL(url).host or ""))))
            except ValueError:
                if not URL(url).host:
                    raise ValueError(f"A server is given as HOST:PORT or a URL, not {url!r}.") from None
                self._lookups[url] = None
        random.shuffle(self.queue)

    async def refresh(self, seconds: float) -> None:
        """Looks the names up. An answer that takes longer counts when it comes."""
        pending = []
        for url, lookup in self._lookups.items():
            if lookup is None or lookup.done():
                lookup = self._lookups[url] = asyncio.create_task(self._look_up(url))
            pending.append(lookup)
        if pending:
            await asyncio.wait(pending, timeout=seconds)

    def are_half(self, some: set[Address]) -> bool:
        """Of the servers. Each needs half of its IPv4 or of its IPv6 addresses, since it may listen on one kind."""
        kinds = collections.Counter((each.url, each.is_ipv6) for each in self.queue)
        heard = collections.Counter((each.url, each.is_ipv6) for each in some)
        return 2 * len({kind[0] for kind in heard if 2 * heard[kind] >= kinds[kind]}) >= len(set(self.urls))

    def put_last(self, address: Address) -> None:
        self.queue.sort(key=lambda each: each == address)

    def close(self) -> None:
        for lookup in filter(None, self._lookups.values()):
            lookup.cancel()

    async def _look_up(self, url: str) -> None:
        try:
            answer = await asyncio.get_running_loop().getaddrinfo(
                URL(url).raw_host, URL(url).port, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as failure:
            self.failure = f"{url}: {failure}"
            return  # It keeps the addresses that it had.
        found = {Address(url, str(place[0])): None for *_, place in answer}
        new = [each for each in found if each not in self.queue]
        random.shuffle(new)
        self.queue = new + [each for each in self.queue if each.url != url or each in found]
