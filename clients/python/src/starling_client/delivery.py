"""Tries one request's writes until each has an outcome."""
import asyncio
import json
import math
import time
from typing import Callable

from .messages import UNSETTLED, Unanswered, Unsent, Write, WriteResult, to_line
from .nodes import Attempt, Nodes

LIVE_PATH = "/v1/write"
LOAD_PATH = "/v1/write?live=false"
FEWEST_IN_A_REQUEST = 50
# A node asks for a wait this long when memory or `maxIds` leaves no room for a write. That makes nothing stale.
NO_ROOM_MS = 1000
# No attempt is on its way for longer, even if it has no deadline or a node cannot read that.
COPY_SECONDS = 90.0
# The cluster keeps a mark's key for ten minutes, and the last attempt needs time to arrive.
REPEATABLE_SECONDS = 480.0


class Delivery:
    """It starts at once. `before_retry` runs whenever an attempt has left some of the `results` unsettled.

    With `meant_at`, the writes are repeats, only for the space of that time, and invalid in one that was made since.
    `first_at` is when they were first sent.
    """

    def __init__(self, nodes: Nodes, path: str, writes: list[Write], before_retry: Callable[[], None],
                 meant_at: float = math.inf, first_at: float = math.inf) -> None:
        self.first_at = min(first_at, time.monotonic())
        self.results: list[WriteResult] = [{"id": write.get("id"), "outcome": "refused"} for write in writes]
        self._nodes = nodes
        self._path = path
        self._writes = writes
        self._before_retry = before_retry
        self._meant_at = meant_at
        self._open: Attempt | None = None
        self.deadline = -math.inf
        self.doubted_deadline = -math.inf
        """After this, no node takes a copy of an attempt whose outcome is unknown."""
        self.without_room = 0
        """How many attempts have found no room."""
        self.is_resting = False
        self._left_out: set[int] = set()
        self._is_abandoned = False
        self._task = asyncio.create_task(self._settle())

    def abandon(self) -> None:
        """Sends nothing more. An attempt that has left cannot be called back, so it goes on."""
        self._is_abandoned = True
        if self._open is None or self._open.visit is None:
            self._task.cancel()

    def leave_out(self, place: int) -> None:
        """While it is resting: that write keeps the result that it has."""
        self._left_out.add(place)

    async def end(self) -> BaseException | None:
        """Returns why all the writes have failed, if so. Abandoned ones end with their outcome or their deadline."""
        await asyncio.wait([self._task])
        if self._is_abandoned and any(result["outcome"] == "unknown" for result in self.results):
            await asyncio.sleep(self.deadline - time.monotonic())
        return None if self._task.cancelled() else self._task.exception()

    async def _settle(self) -> None:
        results, places, most = self.results, list(range(len(self._writes))), len(self._writes)
        while places:
            async for attempt in self._nodes.attempts():
                if time.monotonic() >= self.first_at + REPEATABLE_SECONDS:
                    self._left_out.update(filter(self._needs_its_key, places))
                if not (places := [place for place in places if place not in self._left_out]):
                    return
                sent, start, self.is_resting = places[:most], time.monotonic(), False
                try:
                    for place, result in zip(sent, await self._attempt([self._writes[at] for at in sent], attempt)):
                        results[place] = after(results[place], result)
                except Unsent as failure:
                    for place in places:
                        results[place].setdefault("error", str(failure))
                if self._is_abandoned:
                    return
                unsettled = [place for place in sent if results[place]["outcome"] in UNSETTLED]
                places = unsettled + places[most:]
                if not unsettled:
                    break
                attempt.found_no_room = all(finds_no_room(results[place]) for place in unsettled)
                self.without_room += attempt.found_no_room
                self.is_resting = True
                self._before_retry()
                if time.monotonic() - start >= attempt.silence:
                    # A node says nothing until it has the whole request, which may be too large for the link.
                    most = max(len(sent) // 4, FEWEST_IN_A_REQUEST)
                self._nodes.try_another(attempt)
                if self._left_out.isdisjoint(unsettled):
                    await asyncio.sleep(max(results[place].get("retryAfterMs", 0) for place in unsettled) / 1000)
            else:
                break

    def _needs_its_key(self, place: int) -> bool:
        """Whether only that keeps another attempt from applying a second time."""
        may_have_applied = self._meant_at < math.inf or self.results[place]["outcome"] == "unknown"
        return may_have_applied and "key" in self._writes[place]

    async def _attempt(self, writes: list[Write], attempt: Attempt) -> list[WriteResult]:
        self._open, attempt.meant_at = attempt, self._meant_at
        try:
            body = "\n".join(map(to_line, writes)).encode()
            reply = await self._nodes.request(self._path, body, attempt, writes=len(writes))
            lines, error = (reply or b"").split(b"\n")[:-1], "the reply was cut short"
        except Unsent:
            raise
        except Unanswered as failure:
            lines, error = [], str(failure)
        finally:
            self._open, self.deadline = None, max(self.deadline, attempt.deadline)
        results: list[WriteResult] = [line for line in map(json.loads, lines) if "outcome" in line]
        for result in results if self._meant_at < math.inf else ():
            if result.get("olderThanSpace"):
                result["outcome"] = "invalid"
        for write in writes[len(results):]:
            results.append({"id": write.get("id"), "outcome": "unknown", "error": error})
        if any(result["outcome"] == "unknown" for result in results):
            deadline = attempt.deadline if attempt.has_deadline else time.monotonic() + COPY_SECONDS
            self.doubted_deadline = max(self.doubted_deadline, deadline)
        return results


def finds_no_room(result: WriteResult) -> bool:
    return result.get("retryAfterMs", 0) >= NO_ROOM_MS


def after(earlier: WriteResult, later: WriteResult) -> WriteResult:
    """A write's outcome after one more attempt. It has an `until` only if each attempt that may apply has one."""
    if earlier["outcome"] == "unknown" and later["outcome"] in UNSETTLED:
        limits = [each.get("until", 0) for each in (earlier, later) if each["outcome"] == "unknown"]
        later["outcome"] = "unknown"
        later.pop("until", None)
        if all(limits):
            later["until"] = max(limits)
    return later
