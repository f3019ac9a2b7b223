"""Judges all results by the client's own live writes, of which no node may have heard. It does no I/O."""
import bisect
import math
import time
from dataclasses import dataclass
from typing import Collection

from .messages import StaleCause, Write

FRESH_SECONDS = 0.5
# A node keeps a name half a second longer, for the pongs that have passed it.
VALID_SECONDS = 1.5


@dataclass(slots=True, eq=False)
class Wait:
    """A live write that results may lack."""
    write: Write
    tried_at: float
    named_at: float = -math.inf
    given_up_at: float | None = None

    def is_named(self, now: float) -> bool:
        return now < self.named_at + VALID_SECONDS


class Floor:
    """A least value, which rises at given times."""

    def __init__(self) -> None:
        self._times: list[float] = []
        self._values: list[float] = []

    def raise_to(self, value: float, at: float) -> None:
        place = bisect.bisect_right(self._times, at)
        if place and self._values[place - 1] >= value:
            return
        end = bisect.bisect_right(self._values, value, place)
        self._times[place:end], self._values[place:end] = [at], [value]
        outdated = max(0, bisect.bisect_right(self._times, time.monotonic()) - 1)
        del self._times[:outdated], self._values[:outdated]

    def passes_at(self, value: float) -> float:
        place = bisect.bisect_right(self._values, value)
        return self._times[place] if place < len(self._times) else math.inf


class OwnWrites:
    """clients/own-writes.csv has the rule."""

    def __init__(self, sender: str | None) -> None:
        self.waits: dict[float, dict[Wait, None]] = {}
        """By when they were first tried."""
        self._sender = sender
        # When the oldest without a name was first tried, and until when that holds unless the writes change.
        self._oldest: tuple[float, float] | None = None
        self._snapshots = Floor()
        self._asking_times = Floor()
        self._unsure_until = -math.inf

    def add(self, write: Write, tried_at: float) -> Wait:
        wait = Wait(write, tried_at)
        self.waits.setdefault(tried_at, {})[wait] = None
        if self._oldest is not None and tried_at < self._oldest[0]:
            self._oldest = tried_at, self._oldest[1]
        return wait

    def remove(self, wait: Wait, snapshot: int = 0) -> None:
        """Takes the snapshot of its outcome, if it has one. A pong may have passed even a write that was in time."""
        if wait not in (alike := self.waits.get(wait.tried_at, {})):
            return
        del alike[wait]
        if not alike:
            del self.waits[wait.tried_at]
        if self._oldest is not None and wait.tried_at <= self._oldest[0]:
            self._oldest = None
        if snapshot and not wait.is_named(time.monotonic()):
            self._snapshots.raise_to(snapshot, wait.tried_at + FRESH_SECONDS)

    def on_named(self, waits: Collection[Wait], sent_at: float, given_up: bool) -> None:
        """A node has taken these. Earlier answers may have passed them, and its warning may never come."""
        now = time.monotonic()
        late_at = FRESH_SECONDS + min(sent_at if wait.is_named(sent_at) else wait.tried_at for wait in waits)
        self._asking_times.raise_to(now, late_at)
        if late_at <= now:
            self._unsure_until = now + FRESH_SECONDS
        self._oldest = None
        for wait in waits:
            wait.named_at = max(wait.named_at, sent_at)
            if given_up:
                self.remove(wait)  # The node counts it from now on.

    def fresh_until(self, snapshot: int, asked_at: float = math.inf, missing: float = 0) -> float:
        """From then on, this snapshot may lack anybody's write that is late.

        Takes when its question or ping left, and how many seconds before that the writes may have come that it lacks.
        """
        return min(asked_at - missing + FRESH_SECONDS, self._lacks_own_from(snapshot, asked_at))

    def _lacks_own_from(self, snapshot: int, asked_at: float) -> float:
        if time.monotonic() < self._unsure_until:
            return -math.inf
        return min(self.since() + FRESH_SECONDS, self._snapshots.passes_at(snapshot),
                   self._asking_times.passes_at(asked_at))

    def cause(self, snapshot: int, given: StaleCause | None, asked_at: float = math.inf) -> StaleCause:
        """Why this snapshot is stale, if it is. Takes what the node has said."""
        if given is None and time.monotonic() >= self._lacks_own_from(snapshot, asked_at):
            return {"cause": "write", "sender": self._sender} if self._sender else {"cause": "write"}
        return given or {"cause": "late"}

    def since(self) -> float:
        """When the oldest write without a name was first tried."""
        now = time.monotonic()
        if self._oldest is None or now >= self._oldest[1]:
            since, until = math.inf, math.inf
            for tried_at, alike in self.waits.items():
                for wait in alike if tried_at < since else ():
                    if not wait.is_named(now):
                        since = tried_at
                        break
                    until = min(until, wait.named_at + VALID_SECONDS)
            self._oldest = since, until
        return self._oldest[0]
