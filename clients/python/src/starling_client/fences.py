"""Stored fences, and the streams of their events."""
import asyncio
import json
import logging
import math
import random
import time
from typing import Any, AsyncGenerator, Iterable, Literal, NotRequired, Required, TypedDict
from urllib.parse import urlencode

import aiohttp
from yarl import URL

from .messages import UNSETTLED, Filter, StarlingError, Unanswered, Unsent
from .nodes import LONGEST_PAUSE_SECONDS, MOST_QUOTED_BYTES, PAUSE_SECONDS, Attempt, Nodes

OPS_IN_A_REQUEST = 1000
BYTES_IN_A_REQUEST = 256 << 10
# A node sends over ten progress lines a second. After so many with the same cursor, another may do better.
MOST_REPEATS = 40
# The pace of the cluster's time while it catches up with the voters' clocks.
FASTEST_CLOCK = 1.05

log = logging.getLogger(__package__)


class FenceOp(TypedDict, total=False):
    op: Required[Literal["put", "delete"]]
    fence: Required[str]
    version: Required[int]
    channel: str
    circle: dict[str, float]
    within: dict[str, Any]
    filter: Filter
    leaveAfterSeconds: float
    dwellSeconds: float
    cross: bool


class FenceResult(TypedDict, total=False):
    fence: Required[str | None]
    outcome: Required[Literal["applied", "duplicate", "superseded", "invalid", "refused", "unknown"]]
    snapshot: int
    version: int
    error: str
    retryAfterMs: int


class Event(TypedDict):
    cursor: str
    snapshot: int
    fence: str
    id: str
    event: Literal["enter", "leave", "dwell", "cross"]
    reason: Literal["moved", "filter", "expired", "removed", "fence"]
    epoch: NotRequired[int]
    seq: int
    lon: float
    lat: float
    time: int
    entered: NotRequired[int]


async def change(nodes: Nodes, ops: Iterable[FenceOp]) -> list[FenceResult]:
    results: list[FenceResult] = []
    lines: dict[int, str] = {}
    size = 0
    for op in ops:
        lines[len(results)] = line = json.dumps(op)
        results.append({"fence": op.get("fence"), "outcome": "refused"})
        size += len(line)
        if len(lines) == OPS_IN_A_REQUEST or size >= BYTES_IN_A_REQUEST:
            await _settle(nodes, lines, results)
            lines, size = {}, 0
    if lines:
        await _settle(nodes, lines, results)
    return results


async def _settle(nodes: Nodes, lines: dict[int, str], results: list[FenceResult]) -> None:
    async for attempt in nodes.attempts():
        for place, result in zip(list(lines), await _attempt(nodes, list(lines.values()), attempt)):
            if result["outcome"] not in UNSETTLED:
                del lines[place]
            elif results[place]["outcome"] == "unknown":
                result["outcome"] = "unknown"
            result["fence"] = results[place]["fence"]
            results[place] = result
        if not lines:
            return
        nodes.try_another(attempt)


async def _attempt(nodes: Nodes, lines: list[str], attempt: Attempt) -> list[FenceResult]:
    lost: FenceResult = {"fence": None, "outcome": "unknown", "error": "the reply was cut short"}
    try:
        reply = await nodes.request("/v1/fences", "\n".join(lines).encode(), attempt) or b""
    except Unanswered as failure:
        reply, lost["error"] = b"", str(failure)
        lost["outcome"] = "refused" if isinstance(failure, Unsent) else "unknown"
    results = [line for line in map(json.loads, reply.split(b"\n")[:-1]) if "outcome" in line]
    return results + [lost.copy() for _ in lines[len(results):]]


class Events:
    """A channel's events, each once and in order. After a failure it goes on from its cursor, at any node.

    A failure that outlasts `retry_for` is logged. It is raised if the client has never found its cluster.
    """

    def __init__(self, nodes: Nodes, channel: str, after: str | None) -> None:
        self.cursor = after
        """The place after the last event that was given. It also moves while there are none."""
        self.progress = 0
        """All events up to this snapshot have been given."""
        self._nodes = nodes
        self._channel = channel
        self._opened = time.monotonic()

    async def __aiter__(self) -> AsyncGenerator[Event, None]:
        pause = PAUSE_SECONDS
        tell_at: float | None = None
        while True:
            parts, repeats = self._read(), 0
            try:
                async for part in parts:
                    for line in part:
                        repeats = repeats + 1 if line["cursor"] == self.cursor else 0
                        self.cursor, pause, tell_at = line["cursor"], PAUSE_SECONDS, None
                        if "event" in line:
                            yield line
                        else:
                            self.progress = line["progress"]
                    if repeats > MOST_REPEATS:
                        await parts.athrow(TimeoutError())
            except Unanswered as failure:
                if tell_at is None:
                    tell_at = time.monotonic() + self._nodes.retry_for
                if time.monotonic() >= tell_at:
                    tell_at = math.inf
                    self._tell(failure)
                await asyncio.sleep(random.uniform(0, pause))
                pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
            finally:
                await parts.aclose()

    def _tell(self, failure: Unanswered) -> None:
        if not self._nodes.route.has_started:
            raise StarlingError(str(failure)) from failure
        log.warning("The events of %s do not come, and their reader keeps trying: %s", self._channel, failure)

    async def _read(self) -> AsyncGenerator[list[Any], None]:
        """Gives the lines of one connection, and then raises. The caller's own time is no node's silence."""
        route = self._nodes.route
        visit = await route.visit()
        query = urlencode({"channel": self._channel} | ({"after": self.cursor} if self.cursor else {}))
        try:
            with visit.session() as session:
                async with asyncio.timeout(2 * self._nodes.patience):
                    reply = await session.get(
                        URL(f"{visit.address.url}/v1/events?{query}", encoded=True), headers=route.identity.headers)
                async with reply:
                    if now_ms := int(reply.headers.get("Starling-Now", 0)):
                        # To a node, "now" is when the request arrives. So ask again, from the time of the call.
                        passed_ms = 1000 * FASTEST_CLOCK * (time.monotonic() - self._opened)
                        self.cursor = f"since-{now_ms - math.ceil(passed_ms)}"
                        return
                    rest = b""
                    while part := await self._next_part(reply):
                        if reply.status != 200:
                            rest = part[:MOST_QUOTED_BYTES]
                            break
                        whole, _, rest = (rest + part).rpartition(b"\n")
                        if whole and not whole.startswith(b'{"cursor"'):
                            break
                        self._nodes.on_served()
                        yield json.loads(b"[" + whole.replace(b"\n", b",") + b"]")
            if self._nodes.is_final(visit.address, reply.status, reply.headers):
                raise StarlingError(f"{visit.address}: {reply.status} {rest.decode(errors='replace').strip()}")
            cause = "the stream has ended" if reply.status == 200 else f"{reply.status} {rest.decode(errors='replace')}"
        except (aiohttp.ClientError, OSError) as failure:
            cause = str(failure) or "no answer"
        self._nodes.leave(visit)
        raise Unanswered(f"{visit.address}: {cause.strip()}")

    async def _next_part(self, reply: aiohttp.ClientResponse) -> bytes:
        """On Python 3.11, `asyncio.wait_for` swallows a cancellation that meets arriving data."""
        async with asyncio.timeout(self._nodes.patience):
            return await reply.content.readany()
