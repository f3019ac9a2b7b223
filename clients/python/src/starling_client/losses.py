"""The live writes that were given up. Perhaps only a node that nobody hears has seen them, so they stay counted."""
import asyncio
import json
import math
import time
from dataclasses import dataclass
from typing import Any, Mapping

from .backlog import Backlog
from .messages import Write
from .order import object_of
from .own_writes import Wait

# As long as a node counts a write that nobody tries again.
LAPSE_SECONDS = 10.0


@dataclass(slots=True, eq=False)
class Loss:
    id: str
    version: tuple[float, ...]
    missing: set[str]
    wait: Wait


class Losses:
    """Takes each out of the backlog when later writes have made it good, or it lapses, unless a node took it over."""

    def __init__(self, backlog: Backlog) -> None:
        self._backlog = backlog
        self._by_object: dict[str, set[Loss]] = {}

    def add(self, wait: Wait) -> None:
        wait.given_up_at = time.monotonic()
        loss = Loss(object_of(wait.write), version_of(wait.write), effects_of(wait.write), wait)
        self._by_object.setdefault(loss.id, set()).add(loss)
        asyncio.get_running_loop().call_later(LAPSE_SECONDS, self._end, loss, 0)

    def on_settled(self, write: Write, snapshot: int) -> None:
        for loss in list(self._by_object.get(object_of(write), ())):
            if version_of(write) >= loss.version:
                loss.missing -= effects_of(write)
            if not loss.missing:
                self._end(loss, snapshot)

    def _end(self, loss: Loss, snapshot: int) -> None:
        if loss in (losses := self._by_object.get(loss.id, set())):
            losses.remove(loss)
            if not losses:
                del self._by_object[loss.id]
            self._backlog.remove(loss.wait, snapshot)


def version_of(write: Mapping[str, Any]) -> tuple[float, ...]:
    counters = write.get("epoch") or 0, write.get("seq") or 0
    return tuple(each if isinstance(each, int) else math.inf for each in counters)


def effects_of(write: Mapping[str, Any]) -> set[str]:
    """A mark is made good only by its like, which has a new key if it is a claim or release."""
    if write.get("op") == "update":
        return {"place", *(name for name in ("tags", "fields") if write.get(name) is not None)}
    if write.get("op") == "remove":
        return {"place", "tags", "fields", "marks"}
    return {json.dumps({**write, "key": None}, default=str, skipkeys=True)}
