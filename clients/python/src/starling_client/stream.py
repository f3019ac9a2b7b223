"""The one WebSocket that carries a client's standing queries."""
import asyncio
import itertools
import json
import logging
import math
import random
import re
import time
from typing import Any

import aiohttp

from .messages import Query, StarlingError, Unsent
from .nodes import LONGEST_PAUSE_SECONDS, PAUSE_SECONDS, Nodes
from .own_writes import FRESH_SECONDS, OwnWrites
from .visit import Visit
from .watch import Progress, Watch, WatchState

PING_SECONDS = 0.1
MOST_PATIENCE_SECONDS = 30.0
# A fresh stream of this age has proved itself, though some query may have no result yet.
PROVEN_SECONDS = 10.0
# In the last line of a stream whose results did not fit into the node's memory.
NO_ROOM = re.compile("(its|their) limit of")
LEAST_TRIES_FOR_ROOM = 3
# In search of room for a watch, it goes round the servers once in this time.
SEARCH_SECONDS = 30.0

log = logging.getLogger(__package__)


class Stream:
    """Pings its node, and registers everything at the next one when this one has not been fresh for too long."""

    def __init__(self, nodes: Nodes, own: OwnWrites) -> None:
        self._own = own
        self._nodes = nodes
        self._closed = False
        self._opened_at = -math.inf
        self._awaited: set[str] = set()  # The watches that this connection began with, and has not answered.
        self._no_room_times: list[float] = []
        self._search_times: list[float] = []
        self._names = map(str, itertools.count(1))
        self._watches: dict[str, WatchState] = {}
        self._outbox: dict[str, str] = {}
        self._has_mail = asyncio.Event()
        self._ping_times: dict[int, float] = {}
        self._progress = Progress()
        self._patience = nodes.patience
        self._pause = PAUSE_SECONDS
        self._task: asyncio.Task[None] | None = None

    def watch(self, query: Query, moves: bool, name: str | None = None) -> Watch:
        if self._closed:
            raise StarlingError("The client is closed.")
        number = next(self._names)
        state = WatchState(f"{name}#{number}" if name else number, query, moves, self._own.cause)
        self._publish(state)
        return Watch(state, self._publish)

    async def close(self) -> None:
        self._closed = True
        self._end_all(None)
        if self._task is not None:
            self._task.cancel()
            await asyncio.wait([self._task])

    def _publish(self, state: WatchState) -> None:
        if self._closed:
            state.end(state.error)
        if not (state.closed or state.resting):
            self._watches[state.name] = state
            self._outbox[state.name] = state.line
            if self._task is None or self._task.done():
                self._task = asyncio.create_task(self._run())
        elif self._watches.pop(state.name, None):
            self._awaited.discard(state.name)
            self._outbox[state.name] = json.dumps({"op": "unwatch", "query": state.name})
        self._has_mail.set()

    def _end_all(self, error: str | None) -> None:
        for state in self._watches.values():
            state.end(error)
        self._watches.clear()

    async def _run(self) -> None:
        route = self._nodes.route
        while self._watches:
            try:
                await self._stay_at(await route.visit())
            except Unsent as failure:
                log.warning("%s", failure)
                if route.identity.conflict:
                    return self._end_all(str(failure))
            for state in self._watches.values():
                state.on_unregistered()
            await asyncio.sleep(random.uniform(0, self._pause))
            self._pause = min(2 * self._pause, LONGEST_PAUSE_SECONDS)

    async def _stay_at(self, visit: Visit) -> None:
        address, asked_at = visit.address, time.monotonic()
        try:
            with visit.session() as session:
                await self._follow(visit, session)
        except TimeoutError:
            log.info("%s was not fresh for %s s", address, self._patience)
            # If the whole cluster is slow, or a result is huge, haste would only add to the work.
            self._patience = min(2 * self._patience, MOST_PATIENCE_SECONDS)
        except (aiohttp.ClientError, OSError, Unsent) as failure:
            log.warning("%s: %s", address, failure)
            if isinstance(failure, aiohttp.WSServerHandshakeError):
                self._nodes.route.on_reply(address, failure.headers or {}, asked_at)
                if self._nodes.is_final(address, failure.status, failure.headers or {}):
                    self._end_all(f"{address} rejected the stream with status {failure.status}.")
        except Exception as failure:
            self._end_all(f"The stream from {address} cannot be read: {failure!r}")
        self._nodes.leave(visit)

    async def _follow(self, visit: Visit, session: aiohttp.ClientSession) -> None:
        loop, route, meter, address = asyncio.get_running_loop(), self._nodes.route, visit.meter, visit.address
        deadline, is_long = loop.time() + self._patience, False

        def leave_at(when: float) -> None:
            if not timer.expired():
                timer.reschedule(when)

        def put_off() -> None:
            nonlocal deadline
            leave_at(deadline := loop.time() + self._patience)

        async def wait_out_long_lines() -> None:
            """No progress can come while a watch's first result is on its way. Only its end shows what a line is."""
            nonlocal is_long
            while True:
                bytes_before, lines_before = meter.bytes, lines
                await asyncio.sleep(PING_SECONDS)
                is_arriving = meter.bytes > bytes_before and lines == lines_before
                if is_arriving and not all(state.answered for state in self._watches.values()):
                    is_long = True
                    leave_at(loop.time() + self._patience)

        async with asyncio.timeout_at(deadline) as timer:
            socket = await session.ws_connect(
                f"{address.url}/v1/watch?reports=true", max_msg_size=0, headers=route.identity.headers)
            self._nodes.on_served()
            self._progress, self._ping_times, lines = Progress(), {}, 0
            self._outbox = {name: state.line for name, state in self._watches.items()}
            self._opened_at, self._awaited = time.monotonic(), set(self._watches)
            helpers = [asyncio.create_task(self._send(socket)), asyncio.create_task(wait_out_long_lines())]
            try:
                while (message := await socket.receive()).type is aiohttp.WSMsgType.TEXT:
                    route.check_cluster()
                    lines += 1
                    line = json.loads(message.data)
                    if is_long and self._is_first_result(line):
                        put_off()
                    elif is_long:
                        leave_at(deadline)
                    is_long = False
                    if "progress" in line:
                        if self._on_progress(line):
                            put_off()
                    elif line.get("noRoom") and self._may_search():
                        return log.info("%s: %s", address, line["error"])
                    elif "query" in line:
                        if self._on_query_line(line):
                            put_off()
                    elif "leaving" in line or "error" in line:
                        if NO_ROOM.search(line.get("error", "")):
                            self._on_no_room(f"{address}: {line['error']}")
                        return log.info("%s: %s", address, line.get("error", "the node is leaving"))
            finally:
                for helper in helpers:
                    helper.cancel()
                await hang_up(socket)

    async def _send(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        tokens, ping_at = itertools.count(1), -math.inf
        try:
            while True:
                self._has_mail.clear()
                if (now := time.monotonic()) >= ping_at:
                    ping_at, token = now + PING_SECONDS, next(tokens)
                    self._ping_times = {old: at for old, at in self._ping_times.items() if at > now - FRESH_SECONDS}
                    self._ping_times[token] = now
                    await socket.send_json({"op": "ping", "token": token})
                lines, self._outbox = self._outbox.values(), {}
                for line in lines:
                    await socket.send_str(line)
                alarm = asyncio.get_running_loop().call_later(ping_at - time.monotonic(), self._has_mail.set)
                await self._has_mail.wait()
                alarm.cancel()
        except OSError:
            pass  # The reader meets the same failure.

    def _on_progress(self, line: dict[str, Any]) -> bool:
        """Returns whether this node does as well as any could."""
        sent_at = -math.inf if line["stale"] else self._ping_times.get(line.get("pong", 0), -math.inf)
        fresh_until = self._own.fresh_until(line["progress"], sent_at)
        self._progress = Progress(line["progress"], fresh_until, frozenset(line["except"]), line.get("staleBecause"))
        for state in self._watches.values():
            state.on_progress(self._progress)
        fresh = time.monotonic() < sent_at + FRESH_SECONDS
        if fresh and not self._awaited:
            self._no_room_times.clear()
        if fresh and (not self._awaited or time.monotonic() - self._opened_at >= PROVEN_SECONDS):
            self._patience, self._pause = self._nodes.patience, PAUSE_SECONDS
        return fresh or line.get("everywhere", False)

    def _is_first_result(self, line: dict[str, Any]) -> bool:
        state = self._watches.get(line.get("query", ""))
        return state is not None and not state.answered and "snapshot" in line and line["version"] == state.version

    def _on_query_line(self, line: dict[str, Any]) -> bool:
        """Returns whether it is a result that the connection has owed since its start."""
        state = self._watches.get(line["query"])
        if state is None or line.get("version", state.version) != state.version:
            return False
        if line.get("soon") or (line.get("noRoom") and state.has_run):
            asyncio.get_running_loop().call_later(
                LONGEST_PAUSE_SECONDS, self._ask_again, state, state.version, self._opened_at)
        elif "error" in line:
            self._fail(state, line["error"])
        elif "snapshot" in line:
            state.on_result(line, self._progress)
            if state.name in self._awaited:
                self._awaited.remove(state.name)
                return True
        return False

    def _may_search(self) -> bool:
        """Whether to try the next server, since this one is full. The round ends where it began."""
        now = time.monotonic()
        self._search_times = [at for at in self._search_times if at > now - SEARCH_SECONDS]
        if len(self._search_times) >= len(self._nodes):
            return False
        self._search_times.append(now)
        return True

    def _ask_again(self, state: WatchState, version: int, opened_at: float) -> None:
        if opened_at == self._opened_at and version == state.version and not state.answered:
            self._publish(state)

    def _on_no_room(self, error: str) -> None:
        """When it keeps happening, gives up the watches that are likeliest to be too large, so that the rest go on."""
        times = self._no_room_times
        times.append(time.monotonic())
        if len(times) < LEAST_TRIES_FOR_ROOM or times[-1] - times[0] < self._nodes.retry_for or not self._watches:
            return
        unanswered = [state for state in self._watches.values() if not state.answered]
        largest = max(self._watches.values(), key=lambda state: state.size)
        for state in [state for state in unanswered if state.is_area] or unanswered or [largest]:
            self._fail(state, error)
        times.clear()

    def _fail(self, state: WatchState, error: str) -> None:
        state.end(error)
        self._publish(state)


async def hang_up(socket: aiohttp.ClientWebSocketResponse) -> None:
    """A frozen node would never answer the closing handshake. Cancelling that closes the connection."""
    try:
        async with asyncio.timeout(PAUSE_SECONDS):
            await socket.close()
    except TimeoutError:
        pass
