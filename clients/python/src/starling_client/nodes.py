"""Sends requests, paces their attempts, and tells a node's answer from that of some other web server."""
import asyncio
import collections
import contextlib
import math
import random
import time
from dataclasses import dataclass
from typing import AsyncIterator, Mapping

import aiohttp
from yarl import URL

from .addresses import Address
from .credit import Ticket, Window
from .identity import HEADER
from .messages import StarlingError, Unanswered, Unsent
from .route import Route
from .visit import Visit

PAUSE_SECONDS = 0.05
LONGEST_PAUSE_SECONDS = 1.0
# A node refuses a write that took longer to reach it. That doubles with each attempt, so a slow way locks nobody out.
# One that has found no room was in time.
FIRST_VALID_SECONDS = 1.0
LONGEST_VALID_SECONDS = 64.0
MOST_OPEN_REQUESTS = 100
MOST_QUOTED_BYTES = 1000
# A proxy may drop the header that names the cluster, so an answer is also known by how it begins.
ANSWERS = (b'{"id"', b'{"snapshot"', b'{"fence"', b'{"op"', b'{"name"', b'{"spaces"', b'{"deleted"')
ABSENT = b'{"error":"there is no '
NO_SPACE = ABSENT + b"space "


@dataclass
class Attempt:
    silence: float
    """The seconds of silence after which it is given up."""
    valid_seconds: float
    visit: Visit | None = None
    """Where it was sent."""
    deadline: float = -math.inf
    """After this, on the monotonic clock, no node takes its writes."""
    has_deadline: bool = True
    """False if it left before the cluster's time was known, so that nothing holds a node to `deadline`."""
    found_no_room: bool = False
    left_at: float = -math.inf
    """It left no earlier. The time to connect does not make its answer any older."""
    meant_at: float = math.inf
    """It is stamped with no later time."""

    def on_leaving(self) -> None:
        self.left_at = time.monotonic()


class Nodes:
    """A balancer counts as a node."""

    def __init__(self, route: Route, patience: float, retry_for: float) -> None:
        self.route = route
        self.patience = patience
        self.retry_for = retry_for
        self._turns = asyncio.Semaphore(MOST_OPEN_REQUESTS)
        self._windows = collections.defaultdict[str, Window](Window)  # By path, so that a load holds up no live write.
        self._answered_at = -math.inf
        self._has_failed = False
        # Since a request was last served: the addresses that have failed one, and those that refused it, not as nodes.
        self._failed: set[Address] = set()
        self._refusers: set[Address] = set()

    def __len__(self) -> int:
        return len(self.route.addresses.queue)

    def on_served(self) -> None:
        self._failed.clear()
        self._refusers.clear()

    def leave(self, visit: Visit) -> None:
        self._has_failed = True
        self._failed.add(visit.address)
        self.route.leave(visit)

    def try_another(self, attempt: Attempt) -> None:
        """After writes that a node has failed. The only address keeps its connections, since it does answer."""
        if attempt.visit is not None and len(self) > 1:
            self.route.leave(attempt.visit)

    def is_final(self, address: Address, status: int, headers: Mapping[str, str]) -> bool:
        """Notes a refusal, and returns whether every address would answer the same. Only a node speaks for the rest."""
        if not 400 <= status < 500 or status in (408, 429):
            return False
        if self.route.identity.is_own(headers):
            return True
        if status in (404, 405):
            return False  # No node is behind that address, for now.
        self._refusers.add(address)
        return all(map(self._has_refused, self.route.addresses.queue))

    def _has_refused(self, address: Address) -> bool:
        """Servers often listen on only one of IPv4 and IPv6, which then speaks for the other."""
        return address in self._refusers or (address in self._failed and any(
            each.url == address.url and each.is_ipv6 != address.is_ipv6 for each in self._refusers))

    async def attempts(self) -> AsyncIterator[Attempt]:
        """Paces a request's attempts for `retry_for`."""
        deadline = math.inf
        silence, pause, valid = self.patience, PAUSE_SECONDS, FIRST_VALID_SECONDS
        while True:
            start = time.monotonic()
            yield (attempt := Attempt(silence, max(silence, valid)))
            if time.monotonic() - start >= silence:
                silence *= 2  # The request may just be a large one.
            deadline = min(deadline, time.monotonic() + self.retry_for)  # The first may have waited long for its turn.
            if time.monotonic() >= deadline:
                return
            await asyncio.sleep(random.uniform(0, pause))
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
            valid = valid if attempt.found_no_room else min(2 * valid, LONGEST_VALID_SECONDS)

    async def request(self, path: str, body: bytes | None, attempt: Attempt, method: str = "",
                      writes: int = 0) -> bytes | None:
        """Returns the reply's body, or None if a GET or DELETE finds nothing. The path must be percent-encoded.

        It waits its turn for as long as other requests are being answered, and that wait is no node's silence.
        """
        queued_at = time.monotonic()
        room = self._windows[path].room(writes) if writes else contextlib.nullcontext(Ticket({}))
        async with room as ticket, self._turns:
            visit = attempt.visit = await self._await_visit(queued_at, attempt)
            content = await self._exchange(
                visit, method or ("GET" if body is None else "POST"), path, body, attempt, ticket)
            self._answered_at = time.monotonic()
            self.on_served()
            return content

    async def _await_visit(self, queued_at: float, attempt: Attempt) -> Visit:
        while time.monotonic() - max(queued_at, self._answered_at) <= self.retry_for + attempt.silence:
            visit = await self.route.visit()
            if not self._has_failed or visit.has_room:
                return visit
            await visit.await_change()
        raise Unsent(f"{', '.join(self.route.addresses.urls)}: no answer to the requests before this one")

    async def _exchange(self, visit: Visit, method: str, path: str, body: bytes | None, attempt: Attempt,
                        ticket: Ticket) -> bytes | None:
        address, identity, asked_at = visit.address, self.route.identity, time.monotonic()
        attempt.on_leaving()
        headers = identity.headers | {"Starling-Dialed": address.dialed, "Starling-Missing": "true"}
        if method == "POST" and path.startswith(("/v1/write", "/v1/fences")):
            attempt.deadline = asked_at + attempt.valid_seconds
            headers |= self.route.clock.stamp(attempt.valid_seconds, attempt.meant_at) | ticket.headers
            attempt.has_deadline = "Starling-Deadline" in headers
        try:
            with visit.session() as session:
                async with asyncio.timeout(attempt.silence) as timer, session.request(
                        method, URL(address.url + path, encoded=True), data=body, headers=headers,
                        trace_request_ctx={"on_connected": attempt.on_leaving}) as reply:
                    self.route.on_reply(address, reply.headers, asked_at)
                    ticket.on_reply(reply.headers)
                    parts = []
                    async for part in reply.content.iter_any():
                        parts.append(part)
                        timer.reschedule(asyncio.get_running_loop().time() + attempt.silence)
        except (aiohttp.ClientError, OSError) as failure:
            self.leave(visit)
            kind = Unsent if isinstance(failure, aiohttp.ClientConnectorError) else Unanswered
            raise kind(f"{address}: {str(failure) or 'no answer'}") from failure
        content, is_own = b"".join(parts), identity.is_own(reply.headers)
        if is_own or HEADER not in reply.headers:
            if reply.status == 200 and (is_own or content.startswith(ANSWERS)):
                return content
            is_absent = content.startswith(ABSENT) and (method == "DELETE" or not content.startswith(NO_SPACE))
            if reply.status == 404 and body is None and is_absent:
                return None
        message = f"{address}: {reply.status} {content[:MOST_QUOTED_BYTES].decode(errors='replace').strip()}"
        is_final = self.is_final(address, reply.status, reply.headers)
        is_only_balancer = self.route.on_failure_reply(address, reply.status, reply.headers) and len(self) == 1
        if not (is_final and is_own) and not is_only_balancer:
            self.leave(visit)
        raise StarlingError(message) if is_final else Unanswered(message)
