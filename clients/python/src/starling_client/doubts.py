"""The marks that have ended as unknown and may still apply. An object's next write must not overtake one."""
import asyncio
import math
import time
from dataclasses import dataclass
from typing import Callable, Collection

from .delivery import COPY_SECONDS, LOAD_PATH, REPEATABLE_SECONDS, Delivery, finds_no_room
from .messages import UNSETTLED, Write, WriteResult
from .nodes import Nodes
from .order import object_of

# A mark's `until` is about two seconds away at most.
UNTIL_SECONDS = 3.0
# A node gives up a write three seconds after it has taken it, and names such an `until`.
TAKEN_SECONDS = 3.0 + UNTIL_SECONDS


@dataclass(slots=True)
class Doubt:
    mark: Write
    first_at: float
    """When it was first sent."""
    ended_at: float = -math.inf
    """When its last call ended. A repeat is stamped so, and a space that was made since refuses it."""
    over_at: float = -math.inf
    may_repeat: bool = False
    """False if it was withdrawn, is too old, finds no room, or its caller got an `until`. It is then waited out."""

    @property
    def forget_at(self) -> float:
        return max(self.over_at, self.ended_at + COPY_SECONDS) if self.may_repeat else self.over_at


class Doubts:
    """Such a mark is first sent again until it has an outcome, after which its key stops every late copy."""

    def __init__(self, nodes: Nodes, on_settled: Callable[[Write, int], None]) -> None:
        self._nodes = nodes
        self._on_settled = on_settled
        self.by_object: dict[str, Doubt] = {}

    def stops(self, write: Write) -> bool:
        doubt = self.by_object.get(object_of(write))
        return doubt is not None and write != doubt.mark

    def on_ended(self, write: Write, result: WriteResult, ended_at: float, delivery: Delivery,
                 is_withdrawn: bool = False) -> None:
        """Only a renewal lacks a key, and that revives nothing."""
        if write.get("op") != "mark" or not write.get("key"):
            return
        id, now = object_of(write), time.monotonic()
        if result["outcome"] not in UNSETTLED:
            self.by_object.pop(id, None)
        elif result["outcome"] == "unknown":
            unknown = self.by_object.setdefault(id, Doubt(write, delivery.first_at))
            unknown.may_repeat |= not (is_withdrawn or "until" in result)
            unknown.ended_at = ended_at
            over_at = now + UNTIL_SECONDS if "until" in result else delivery.doubted_deadline + TAKEN_SECONDS
            unknown.over_at = max(unknown.over_at, over_at)
        if doubt := self.by_object.get(id):
            doubt.may_repeat &= not finds_no_room(result) and now < doubt.first_at + REPEATABLE_SECONDS
            asyncio.get_running_loop().call_later(doubt.forget_at - now, self._forget, id, doubt.forget_at)

    def may_repeat(self, id: str) -> bool:
        return id in self.by_object and self.by_object[id].may_repeat

    async def repeat(self, ids: Collection[str]) -> None:
        """Those that may still be repeated afterwards have been tried for the usual time."""
        by_millisecond: dict[int, list[Doubt]] = {}
        for doubt in (self.by_object[id] for id in ids if self.may_repeat(id)):
            by_millisecond.setdefault(round(1000 * doubt.ended_at), []).append(doubt)
        await asyncio.gather(*(self._repeat(doubts, ms / 1000) for ms, doubts in by_millisecond.items()))

    async def wait_out(self, ids: Collection[str]) -> None:
        for id in ids:
            if doubt := self.by_object.get(id):
                await asyncio.sleep(doubt.over_at - time.monotonic())
                self.by_object.pop(id, None)

    async def _repeat(self, doubts: list[Doubt], ended_at: float) -> None:
        """If they were live, a node would take their old stamp for a slow way, on which any write may be missing."""
        def spare_those_without_room() -> None:
            for place, result in enumerate(delivery.results):
                if finds_no_room(result):
                    delivery.leave_out(place)

        first_at = min(doubt.first_at for doubt in doubts)
        marks = [doubt.mark for doubt in doubts]
        delivery = Delivery(self._nodes, LOAD_PATH, marks, spare_those_without_room, ended_at, first_at)
        await delivery.end()
        for mark, result in zip(marks, delivery.results):
            self.on_ended(mark, result, ended_at, delivery)
            if result["outcome"] not in UNSETTLED and "snapshot" in result:
                self._on_settled(mark, result["snapshot"])

    def _forget(self, id: str, due_at: float) -> None:
        if id in self.by_object and self.by_object[id].forget_at <= due_at:
            del self.by_object[id]
