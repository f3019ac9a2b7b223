"""One standing query: its members, and whether they are fresh."""
import asyncio
import contextlib
import dataclasses
import json
import math
import time
from typing import Any, AsyncIterator, Callable, Self

from .arguments import copy_of
from .messages import Center, Member, Query, Result, StaleCause, StarlingError, to_member

MOST_LINE_BYTES = 16 << 20
# A watch whose last loop has ended rests, unless it is used again within this time.
REST_AFTER_SECONDS = 2.0


@dataclasses.dataclass(frozen=True)
class Progress:
    """A progress line. What it covers is fresh until `fresh_until` on the monotonic clock."""
    snapshot: int = 0
    fresh_until: float = -math.inf
    lagging: frozenset[str] = frozenset()
    stale_because: StaleCause | None = None


class WatchState:
    """What a stream has said of a query. It does no I/O."""

    def __init__(self, name: str, query: Query, moves: bool,
                 cause: Callable[[int, StaleCause | None], StaleCause]) -> None:
        """`cause` says why a snapshot is stale, given what the node has said."""
        self._cause = cause
        self._stale_because: StaleCause | None = None
        self.name = name
        self.version = 0
        self.answered = False
        self.has_run = False
        self.closed = False
        self.resting = False
        self.error: str | None = None
        self.changed = asyncio.Event()
        self._moves = moves
        self._members: dict[str, Member] = {}
        self._objects: list[Member] | None = None
        self._count: int | None = None
        self._map: str | None = None
        self._off_road = False
        self._center: Center | None = None
        self._snapshot = 0
        self._shown: Result | None = None
        self.ask(query)

    def ask(self, query: Query) -> None:
        # The node ranks a nearest result, so that comes whole. The name is first, for an error to echo it.
        changes = ("circle" in query or "within" in query) and "nearest" not in query and not query.get("count")
        line = json.dumps({"op": "watch", "query": self.name, "version": self.version + 1, "moves": self._moves,
                           "changes": changes, **query})
        if len(line) >= MOST_LINE_BYTES:
            raise StarlingError(f"The query has {len(line)} bytes, and the limit is {MOST_LINE_BYTES}.")
        self.query, self.line, self.resting = copy_of(query), line, False
        self.is_area = changes
        self.version += 1
        self.on_unregistered()

    @property
    def size(self) -> int:
        return len(self._members)

    def on_unregistered(self) -> None:
        self._show()  # It stays, though nobody may have read it yet.
        self.answered = False
        self._stale_because = None
        self.fresh_until = -math.inf
        self.changed.set()

    def on_result(self, line: dict[str, Any], progress: Progress) -> None:
        self._snapshot = line["snapshot"]
        self._count = line.get("count")
        self._map, self._off_road = line.get("map"), line.get("offRoad", False)
        self._center = line.get("center")
        self._objects = None
        if "left" not in line:
            self._members.clear()
        for id in line.get("left", ()):
            del self._members[id]
        for kind in ("objects", "entered", "moved"):
            self._members.update((fields["id"], to_member(fields, self._snapshot)) for fields in line.get(kind, ()))
        self._stale_because = line.get("staleBecause")
        if line["stale"]:
            self.fresh_until = -math.inf
        elif not self.answered and self._snapshot >= progress.snapshot:
            self.fresh_until = progress.fresh_until
        self.answered = self.has_run = True
        self.changed.set()

    def on_progress(self, progress: Progress) -> None:
        if not self.answered:
            return
        before = self.fresh_until
        if self.name in progress.lagging:
            self.fresh_until = -math.inf
            self._stale_because = self._stale_because or progress.stale_because
        else:
            self._stale_because = progress.stale_because
            self.fresh_until = progress.fresh_until
            self._snapshot = max(self._snapshot, progress.snapshot)
        if self._shown is None or self._shown.stale or self.fresh_until < before:
            self.changed.set()

    def end(self, error: str | None) -> None:
        self.closed, self.error = True, error
        self.on_unregistered()

    def result(self) -> Result | None:
        if self.error is not None:
            raise StarlingError(self.error)
        return self._show()

    def _show(self) -> Result | None:
        # A new node may start from an earlier snapshot than the last one reached.
        if self.answered and (self._shown is None or self._snapshot >= self._shown.snapshot):
            if self._objects is None:
                self._objects = list(self._members.values())
            count = len(self._objects) if self._count is None else self._count
            self._shown = Result(self._snapshot, time.monotonic() >= self.fresh_until, self._objects, count,
                                 map=self._map, off_road=self._off_road, center=self._center)
        elif self._shown is not None:
            self._shown = dataclasses.replace(self._shown, stale=True)
        if self._shown is not None and self._shown.stale:
            cause = self._cause(self._shown.snapshot, self._stale_because)
            self._shown = dataclasses.replace(self._shown, stale_because=cause)
        return self._shown


class Watch:
    """A standing query, which outlasts the loss of nodes. Close it, or use it in a `with`.

    One that is dropped after a loop over it costs the cluster nothing: it rests until it is used again.
    """

    def __init__(self, state: WatchState, publish: Callable[[WatchState], None]) -> None:
        self._state = state
        self._publish = publish
        self._loops = 0
        self._rest_timer: asyncio.TimerHandle | None = None

    @property
    def result(self) -> Result | None:
        """The newest result, judged stale or fresh at this moment. None before the first."""
        self._use()
        return self._state.result()

    async def __aiter__(self) -> AsyncIterator[Result]:
        """Yields after each change, and on turning stale or fresh. A slow reader gets the newest, not a backlog."""
        told = None
        self._loops += 1
        try:
            while result := await self._next_after(told):
                yield (told := result)
        finally:
            self._loops -= 1
            if not self._loops and not self._state.closed:
                self._rest_timer = asyncio.get_running_loop().call_later(REST_AFTER_SECONDS, self._rest)

    async def _next_after(self, told: Result | None) -> Result | None:
        """None once it is closed."""
        while True:
            result = self.result
            if self._state.closed:
                return None
            if result and (told is None or result.objects is not told.objects or result.stale != told.stale):
                return result
            self._state.changed.clear()
            fresh_seconds = self._state.fresh_until - time.monotonic() if result and not result.stale else None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(fresh_seconds):
                    await self._state.changed.wait()

    def _rest(self) -> None:
        self._state.resting = True
        self._state.on_unregistered()
        self._publish(self._state)

    def _use(self) -> None:
        if self._rest_timer is not None:
            self._rest_timer.cancel()
        if self._state.resting:
            self._state.ask(self._state.query)
            self._publish(self._state)

    def replace(self, query: Query) -> None:
        """Moves or changes the query. The old result stays, as stale, until the new one comes."""
        self._use()
        self._state.ask(query)
        self._publish(self._state)

    def close(self) -> None:
        self._state.end(self._state.error)
        self._publish(self._state)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
