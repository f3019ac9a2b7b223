"""Which address the client is at, and when it goes to the next."""
import asyncio
import errno
import math
import random
import re
import ssl
import time
from typing import Mapping, Sequence

import aiohttp

from .addresses import Address, Addresses
from .clock import ClusterClock
from .identity import HEADER, Identity
from .messages import StarlingError, Unsent
from .visit import Visit

# At the start, the first answer waits this long for the other addresses, which may be down.
GRACE_SECONDS = 0.5
LONG_SURVEY_SECONDS = 4.0
SURVEY_EVERY_SECONDS = 1.0
# A failover waits this long for DNS, and then goes on with the addresses that it has.
LOOKUP_SECONDS = 0.05
# A balancer that has found no node is spared further connections for so long.
SPARED_SECONDS = 10.0


def _advice(address: Address, failure: Exception) -> str:
    if not isinstance(failure, aiohttp.ServerDisconnectedError) and getattr(failure, "errno", 0) != errno.ECONNRESET:
        return ""
    use_tls = ", and call it with https:// if it uses TLS" if address.url.startswith("http:") else ""
    return f". Check that this is its port for clients{use_tls}."


class Route:
    """Asks all addresses for their cluster at the start. Then it keeps to one until that fails."""

    def __init__(self, servers: Sequence[str], cluster_id: str | None, token: str | None, tls: ssl.SSLContext | None,
                 patience: float, space: str | None = None, name: str | None = None) -> None:
        if not servers:
            raise ValueError("Give at least one server, as HOST:PORT or a URL.")
        if not isinstance(tls, ssl.SSLContext | bool | None):
            raise TypeError("`tls` is an SSLContext, such as ssl.create_default_context(cafile='ca.crt').")
        scheme = "https" if tls else "http"
        self.addresses = Addresses(
            [each.rstrip("/") if "://" in each else f"{scheme}://{each}" for each in map(str.strip, servers)])
        self.identity = Identity(cluster_id)
        self.clock = ClusterClock()
        self.name = name
        if not re.fullmatch("[ -~]*", token := (token or "").strip()):
            raise ValueError("A token is one line of printable ASCII.")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        if space is not None:
            self._headers["Starling-Space"] = space
        if name is not None:
            if not re.fullmatch("[ -~]{1,64}", name) or name != name.strip():
                raise ValueError("A client's name has 1 to 64 printable ASCII characters, and no blank at either end.")
            self._headers["Starling-Client"] = name
        self._tls = tls
        self._patience = patience
        self._visit: Visit | None = None
        self._left: dict[Visit, asyncio.Task[None]] = {}
        self._survey: asyncio.Task[None] | None = None
        self._surveyed_at = -math.inf
        self._has_started = False
        self._failure = ""
        self._closed = False
        self._spared_until: dict[Address, float] = {}

    @property
    def has_started(self) -> bool:
        """Whether it has ever found its cluster."""
        return self._has_started

    async def visit(self) -> Visit:
        """Where the next request goes. Take its session before any other wait."""
        if not self._closed and (not self._has_started or self.identity.conflict):
            await asyncio.wait([self._begin_survey()])
        elif not self._closed and self._visit is None:
            await self.addresses.refresh(LOOKUP_SECONDS)
        if self._closed:
            raise StarlingError("The client is closed.")
        if not self._has_started:
            cause = self._failure or self.addresses.failure or f"{', '.join(self.addresses.urls)}: no answer"
            raise Unsent(cause)
        self.check_cluster()
        self._visit = self._visit or Visit(self.addresses.queue[0], self._tls, self._headers)
        return self._visit

    def visit_apart(self, address: Address) -> Visit:
        """Connections that no other request shares. The caller closes them."""
        return Visit(address, self._tls, self._headers)

    def check_cluster(self) -> None:
        """Raises if the addresses are of different clusters. Those that were silent at the start are asked on."""
        if self.identity.conflict:
            raise Unsent(self.identity.conflict)
        is_due = time.monotonic() - self._surveyed_at >= SURVEY_EVERY_SECONDS
        if self.identity.cluster and not self.identity.is_certain and is_due:
            self._begin_survey()

    def on_reply(self, address: Address, headers: Mapping[str, str], asked_at: float) -> None:
        self.identity.on_reply(address, headers)
        if self._has_started:
            self.identity.settle(self.addresses.queue)
        if self.identity.is_own(headers):
            self.clock.on_reply(headers, asked_at)

    def on_failure_reply(self, address: Address, status: int, headers: Mapping[str, str]) -> bool:
        """Returns whether a balancer gave it. That routes each request anew, so connections only add to its work."""
        if is_balancer := status >= 500 and HEADER not in headers:
            self._spared_until[address] = time.monotonic() + SPARED_SECONDS
        return is_balancer

    def spares(self, address: Address) -> bool:
        return time.monotonic() < self._spared_until.get(address, -math.inf)

    def leave(self, visit: Visit) -> None:
        if visit is self._visit:
            self._visit = None
            self.addresses.put_last(visit.address)
            self._finish(visit)

    async def close(self) -> None:
        self._closed = True
        self.addresses.close()
        if self._survey is not None:
            self._survey.cancel()
            await asyncio.wait([self._survey])
        if self._visit is not None:
            self.leave(self._visit)
        await asyncio.gather(*(visit.close() for visit in self._left), *self._left.values())

    def _finish(self, visit: Visit) -> None:
        self._left[visit] = asyncio.create_task(visit.finish())
        self._left[visit].add_done_callback(lambda _: self._left.pop(visit))

    def _begin_survey(self) -> asyncio.Task[None]:
        if self._survey is None or self._survey.done():
            self._survey = asyncio.create_task(self._ask_all())
        return self._survey

    async def _ask_all(self) -> None:
        await self.addresses.refresh(self._patience)
        loop, answered = asyncio.get_running_loop(), set[Address]()
        self._failure, has_own = "", False

        async def ask(address: Address) -> None:
            nonlocal has_own
            if (headers := await self._ask(address)) is not None:
                answered.add(address)
                has_own |= self.identity.is_own(headers)
                if has_own and self._are_enough(answered) and not timer.expired():
                    grace = 0 if self.identity.is_certain else GRACE_SECONDS
                    timer.reschedule(min(timer.when() or math.inf, loop.time() + grace))

        try:
            async with asyncio.timeout(self._patience) as timer, asyncio.TaskGroup() as asking:
                for address in self.addresses.queue:
                    asking.create_task(ask(address))
        except TimeoutError:
            if not self._are_enough(answered) and self._patience <= LONG_SURVEY_SECONDS:
                self._patience *= 2  # The servers may just be far away.
        self._surveyed_at = time.monotonic()
        if not self._are_enough(answered):
            if answered:
                self._failure = (f"only {', '.join(sorted(map(str, answered)))} answered, which may be of another "
                                 f"cluster. Give the id of yours, or only servers that run. {self._failure}").strip()
            return
        self.identity.settle(self.addresses.queue)
        if not self._has_started:
            random.shuffle(self.addresses.queue)
            self.addresses.queue.sort(key=lambda each: each not in answered)
        self._has_started = True

    def _are_enough(self, answered: set[Address]) -> bool:
        return bool(answered) if self.identity.cluster else self.addresses.are_half(answered)

    async def _ask(self, address: Address) -> Mapping[str, str] | None:
        """Returns the headers of an answer. It may be a proxy's, which passes on only the paths under /v1."""
        visit, asked_at = self.visit_apart(address), time.monotonic()
        try:
            with visit.session() as session:
                async with session.get(f"{address.url}/readyz") as reply:
                    await reply.read()
        except (aiohttp.ClientError, OSError) as failure:
            # A closed port, such as a name's IPv6 one, must not hide what is wrong at the address that is open.
            if not self._failure or isinstance(failure, aiohttp.ClientSSLError):
                self._failure = f"{address}: {failure}{_advice(address, failure)}"
            return None
        finally:
            self._finish(visit)
        if HEADER not in reply.headers and reply.status >= 500:
            self._failure = f"{address}: status {reply.status}"
            return None
        self.on_reply(address, reply.headers, asked_at)
        return reply.headers
