"""The one WebSocket that carries a client's standing queries."""
import asyncio
import itertools
import json
import logging
import math
import random
import time
from typing import Any

import aiohttp

from .messages import Query, StarlingError
from .nodes import LONGEST_PAUSE_SECONDS, PAUSE_SECONDS, Nodes, is_final
from .watch import Progress, Watch, WatchState

FRESH_SECONDS = 0.5
PING_SECONDS = 0.1
MOST_PATIENCE_SECONDS = 30.0

log = logging.getLogger(__package__)


class Stream:
    """Pings its node, and registers everything at the next one when this one has not been fresh for too long."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._names = map(str, itertools.count(1))
        self._watches: dict[str, WatchState] = {}
        self._outbox: dict[str, str] = {}
        self._has_mail = asyncio.Event()
        self._ping_times: dict[int, float] = {}
        self._progress = Progress()
        self._patience = nodes.patience
        self._pause = PAUSE_SECONDS
        self._task: asyncio.Task[None] | None = None

    def watch(self, query: Query, moves: bool) -> Watch:
        if self._nodes.session.closed:
            raise StarlingError("The client is closed.")
        state = WatchState(next(self._names), query, moves)
        self._publish(state)
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run())
        return Watch(state, self._publish)

    async def close(self) -> None:
        self._end_all(None)
        if self._task is not None:
            self._task.cancel()
            await asyncio.wait([self._task])

    def _publish(self, state: WatchState) -> None:
        if not state.closed:
            self._watches[state.name] = state
            self._outbox[state.name] = state.line
        elif self._watches.pop(state.name, None):
            self._outbox[state.name] = json.dumps({"op": "unwatch", "query": state.name})
        self._has_mail.set()

    def _end_all(self, error: str | None) -> None:
        for state in self._watches.values():
            state.end(error)
        self._watches.clear()

    async def _run(self) -> None:
        while self._watches:
            url = self._nodes.current
            try:
                await self._follow(url)
            except TimeoutError:
                log.info("%s was not fresh for %s s", url, self._patience)
                # If the whole cluster is slow, or a result is huge, haste would only add to the work.
                self._patience = min(2 * self._patience, MOST_PATIENCE_SECONDS)
            except (aiohttp.ClientError, OSError) as failure:
                log.warning("%s: %s", url, failure)
                if isinstance(failure, aiohttp.WSServerHandshakeError) and is_final(failure.status):
                    return self._end_all(f"{url} rejected the stream with status {failure.status}.")
            except Exception as failure:
                return self._end_all(f"The stream from {url} cannot be read: {failure!r}")
            for state in self._watches.values():
                state.on_unregistered()
            self._nodes.leave(url)
            await asyncio.sleep(random.uniform(0, self._pause))
            self._pause = min(2 * self._pause, LONGEST_PAUSE_SECONDS)

    async def _follow(self, url: str) -> None:
        async with asyncio.timeout(self._patience) as timer:
            socket = await self._nodes.session.ws_connect(f"{url}/v1/watch", max_msg_size=0)
            self._progress, self._ping_times = Progress(), {}
            self._outbox = {name: state.line for name, state in self._watches.items()}
            sender = asyncio.create_task(self._send(socket))
            try:
                while (message := await socket.receive()).type is aiohttp.WSMsgType.TEXT:
                    line = json.loads(message.data)
                    if "progress" in line:
                        if self._on_progress(line):
                            timer.reschedule(asyncio.get_running_loop().time() + self._patience)
                    elif "query" in line:
                        self._on_query_line(line)
                    elif "leaving" in line or "error" in line:
                        return log.info("%s: %s", url, line.get("error", "the node is leaving"))
            finally:
                sender.cancel()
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
        """Returns whether the stream is fresh."""
        sent_at = -math.inf if line["stale"] else self._ping_times.get(line.get("pong", 0), -math.inf)
        self._progress = Progress(line["progress"], sent_at + FRESH_SECONDS, frozenset(line["except"]))
        for state in self._watches.values():
            state.on_progress(self._progress)
        fresh = time.monotonic() < self._progress.fresh_until
        if fresh and all(state.answered for state in self._watches.values()):
            self._patience, self._pause = self._nodes.patience, PAUSE_SECONDS
        return fresh

    def _on_query_line(self, line: dict[str, Any]) -> None:
        state = self._watches.get(line["query"])
        if state is None or line.get("version", state.version) != state.version:
            return
        if "error" in line:
            state.end(line["error"])
            self._publish(state)
        elif "snapshot" in line:
            state.on_result(line, self._progress)


async def hang_up(socket: aiohttp.ClientWebSocketResponse) -> None:
    """A frozen node would never answer the closing handshake. Cancelling that closes the connection."""
    try:
        async with asyncio.timeout(PAUSE_SECONDS):
            await socket.close()
    except TimeoutError:
        pass
