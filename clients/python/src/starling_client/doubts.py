"""The marks that have ended as unknown and may still apply. An object's next mark or removal must not overtake one."""
import asyncio
import math
import time
from dataclasses import dataclass
from typing import Callable, Collection

from .delivery import Delivery
from .messages import UNSETTLED, Write, WriteResult
from .nodes import Nodes
from .order import object_of

# A node asks for a wait this long when memory or `maxIds` leaves no room for a write. That makes nothing stale.
NO_ROOM_MS = 1000
# A mark's `until` is about two seconds away at most.
UNTIL_SECONDS = 3.0
# A node gives up a write three seconds after it has taken it, and names such an `until`.
TAKEN_SECONDS = 3.0 + UNTIL_SECONDS
# Longer than any attempt is valid, and may then wait in a node.
COPY_SECONDS = 90.0


@dataclass(slots=True)
class Doubt:
    mark: Write
    ended_at: float = -math.inf
    """When its last call ended. A repeat is stamped so, and a space that was made since refuses it."""
    over_at: float = -math.inf
    may_repeat: bool = False
    """False if it was withdrawn, or its caller was given an `until`. Then the next write waits until it is over."""


class Doubts:
    """Such a mark is first sent again until it has an outcome, after which its key stops every late copy."""

    def __init__(self, nodes: Nodes, on_settled: Callable[[Write, int], None]) -> None:
        self._nodes = nodes
        self._on_settled = on_settled
        self.by_object: dict[str, Doubt] = {}

    def stops(self, write: Write) -> bool:
        doubt = self.by_object.get(object_of(write))
        return doubt is not None and write.get("op") in ("mark", "remove") and write != doubt.mark

    def on_ended(self, write: Write, result: WriteResult, ended_at: float, deadline: float | None = None) -> None:
        """Takes the deadline of a write that was withdrawn. Only a renewal lacks a key, and that revives nothing."""
        if write.get("op") != "mark" or not write.get("key"):
            return
        id = object_of(write)
        if result["outcome"] not in UNSETTLED or result.get("retryAfterMs", 0) >= NO_ROOM_MS:
            self.by_object.pop(id, None)
        elif result["outcome"] == "unknown":
            doubt = self.by_object.setdefault(id, Doubt(write))
            seconds = UNTIL_SECONDS if "until" in result else TAKEN_SECONDS if deadline is not None else COPY_SECONDS
            doubt.may_repeat |= seconds == COPY_SECONDS
            doubt.ended_at = ended_at
            taken_at = time.monotonic() if deadline is None or "until" in result else max(time.monotonic(), deadline)
            doubt.over_at = max(doubt.over_at, taken_at + seconds)
            asyncio.get_running_loop().call_later(doubt.over_at - time.monotonic(), self._forget, id, doubt.over_at)

    async def resolve(self, ids: Collection[str], path: str) -> None:
        """Those that stay in doubt have been tried for the usual time."""
        doubts = [self.by_object[id] for id in ids if id in self.by_object]
        by_millisecond: dict[int, list[Write]] = {}
        for doubt in doubts:
            if doubt.may_repeat:
                by_millisecond.setdefault(round(1000 * doubt.ended_at), []).append(doubt.mark)
        await asyncio.gather(*(self._repeat(marks, path, ms / 1000) for ms, marks in by_millisecond.items()))
        for doubt in doubts:
            if not doubt.may_repeat:
                await asyncio.sleep(doubt.over_at - time.monotonic())
                self.by_object.pop(object_of(doubt.mark), None)

    async def _repeat(self, marks: list[Write], path: str, ended_at: float) -> None:
        delivery = Delivery(self._nodes, path, marks, lambda: None, ended_at)
        await delivery.end()
        for mark, result in zip(marks, delivery.results):
            self.on_ended(mark, result, ended_at)
            if result["outcome"] not in UNSETTLED and "snapshot" in result:
                self._on_settled(mark, result["snapshot"])

    def _forget(self, id: str, over_at: float) -> None:
        if id in self.by_object and self.by_object[id].over_at <= over_at:
            del self.by_object[id]
