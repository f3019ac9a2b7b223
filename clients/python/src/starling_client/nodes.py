"""Which node a request goes to, and when it goes to the next."""
import asyncio
import math
import random
import ssl
import time
from typing import AsyncIterator, Mapping, Sequence, cast

import aiohttp
from yarl import URL

from .addresses import Reply, connector, has_name, replier
from .identity import HEADER, Identity
from .messages import StarlingError
from .meter import Meter

PAUSE_SECONDS = 0.05
LONGEST_PAUSE_SECONDS = 1.0
MOST_OPEN_REQUESTS = 100
MOST_QUOTED_BYTES = 1000
# Older nodes do not name their cluster in every reply, so an answer is also known by how it begins.
ANSWERS = (b'{"id"', b'{"snapshot"')
ABSENT = b'{"error":"there is no object '


class Unanswered(Exception):
    """A node failed a request, which may still take effect."""


class Nodes:
    """Keeps to one node until it fails. A balancer counts as a node."""

    def __init__(self, servers: Sequence[str], token: str | None, tls: ssl.SSLContext | None, patience: float,
                 retry_for: float) -> None:
        if not servers:
            raise ValueError("Give at least one server, as HOST:PORT or a URL.")
        scheme = "https" if tls else "http"
        self._urls = [server.rstrip("/") if "://" in server else f"{scheme}://{server}" for server in servers]
        random.shuffle(self._urls)
        self.patience = patience
        self.retry_for = retry_for
        self._turns = asyncio.Semaphore(MOST_OPEN_REQUESTS)
        self._answered_at = -math.inf
        # For each server, the addresses that have turned a request away, not as nodes, since the last was served.
        self._refusers: dict[str, set[str]] = {}
        self.meter = Meter()
        self.session = aiohttp.ClientSession(
            trace_configs=[self.meter.tracing],
            headers={"Authorization": f"Bearer {token}"} if token else None,
            connector=connector(tls), response_class=Reply)
        self.identity = Identity(self._urls, self.session, tls, patience)

    @property
    def current(self) -> str:
        return self._urls[0]

    def __len__(self) -> int:
        return len(self._urls)

    def leave(self, url: str) -> None:
        if url == self.current:
            self._urls.append(self._urls.pop(0))

    def on_served(self) -> None:
        self._refusers.clear()

    def is_final(self, url: str, status: int, headers: Mapping[str, str]) -> bool:
        """Notes a refusal, and returns whether every server would answer the same. Only a node speaks for the rest."""
        if not 400 <= status < 500 or status in (408, 429):
            return False
        if self.identity.is_own(headers):
            return True
        if status in (404, 405):
            return False  # No node is behind that address, for now.
        if not self.identity.knows(url, replier.get()):
            return False
        self._refusers.setdefault(url, set()).add(replier.get())
        return all(self.identity.are_all(each, self._refusers.get(each, set())) for each in self._urls)

    async def attempts(self) -> AsyncIterator[float]:
        """Paces a request's attempts for `retry_for`, and yields for each the silence after which it is given up."""
        deadline = math.inf
        silence, pause = self.patience, PAUSE_SECONDS
        while True:
            start = time.monotonic()
            yield silence
            if time.monotonic() - start >= silence:
                silence *= 2  # The request may just be a large one.
            deadline = min(deadline, time.monotonic() + self.retry_for)  # The first may have waited long for its turn.
            if time.monotonic() >= deadline:
                return
            await asyncio.sleep(random.uniform(0, pause))
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)

    async def request(self, path: str, body: bytes | None, silence: float) -> bytes | None:
        """Returns the reply's body, or None if a GET finds nothing. The path must be percent-encoded.

        It waits its turn for as long as other requests are being answered, and that wait is no node's silence.
        """
        queued_at = time.monotonic()
        async with self._turns:
            if time.monotonic() - max(queued_at, self._answered_at) > self.retry_for + silence:
                raise Unanswered(f"{self.current}: it has not answered the requests before this one")
            content = await self._exchange(path, body, silence)
            self._answered_at = time.monotonic()
            self.on_served()
            return content

    async def headers(self) -> dict[str, str]:
        if (headers := await self.identity.headers()) is None:
            raise Unanswered(f"{', '.join(self._urls)}: {self.identity.trouble}")
        return headers

    async def _exchange(self, path: str, body: bytes | None, silence: float) -> bytes | None:
        headers, url = await self.headers(), self.current
        try:
            async with asyncio.timeout(silence) as timer, self.session.request(
                    "GET" if body is None else "POST", URL(url + path, encoded=True), data=body,
                    headers=headers) as reply:
                self.identity.on_reply(reply.headers)
                parts = []
                async for part in reply.content.iter_any():
                    parts.append(part)
                    timer.reschedule(asyncio.get_running_loop().time() + silence)
        except (aiohttp.ClientError, OSError) as failure:
            self.leave(url)
            raise Unanswered(f"{url}: {str(failure) or 'no answer'}") from failure
        content = b"".join(parts)
        if reply.status == 200 and (HEADER in reply.headers or content.startswith(ANSWERS)):
            return content
        if reply.status == 404 and body is None and content.startswith(ABSENT):
            return None
        message = f"{url}: {reply.status} {content[:MOST_QUOTED_BYTES].decode(errors='replace').strip()}"
        is_final = self.is_final(url, reply.status, reply.headers)
        if not (is_final and self.identity.is_own(reply.headers)):
            self.leave(url)
            if has_name(url):
                cast(Reply, reply).hang_up()  # Only a new connection goes to its next address.
        raise StarlingError(message) if is_final else Unanswered(message)
