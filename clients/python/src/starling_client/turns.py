"""Keeps each object's writes in the order of the calls, also of calls that overlap."""
import asyncio
import collections
import time
from dataclasses import dataclass, field
from typing import Any, Callable, Container, Coroutine, Iterable

from .backlog import Backlog
from .calls import Call
from .delivery import LIVE_PATH, LOAD_PATH, Delivery, finds_no_room
from .doubts import Doubts
from .losses import Losses
from .messages import UNSETTLED, Write, WriteResult, to_line
from .nodes import Nodes
from .order import object_of, requests, with_release_key
from .own_writes import Wait

# The limit of memory rises in steps, so one refusal may be only for fast growth.
ATTEMPTS_BEFORE_GIVING_WAY = 2


@dataclass(slots=True)
class Batch:
    """One call's writes."""
    call: Call
    path: str
    open_writes: int
    entries: "list[Entry]" = field(default_factory=list)

    def results(self) -> list[WriteResult]:
        return [entry.result or {"id": entry.write.get("id"), "outcome": "refused",
                                 "error": "an earlier write to this object failed"} for entry in self.entries]


@dataclass(slots=True)
class Entry:
    batch: Batch
    write: Write
    id: str
    is_taken: bool = False
    is_skipped_for_room: bool = False
    result: WriteResult | None = None
    delivery: Delivery | None = None
    """That which gave the result."""
    give_way: Callable[[], bool] | None = None
    """While it is being delivered: ends it, and those that share its request, if they are in the way."""
    has_given_way: bool = False
    attempts_before_giving_way: int = ATTEMPTS_BEFORE_GIVING_WAY
    """One is enough once a write before it in the queue has given way, or that queue could only grow."""
    wait: Wait | None = None
    """As it counts in the backlog, if it does."""
    next: "Entry | None" = None
    """The next write to its object."""

    @property
    def is_unsettled(self) -> bool:
        return self.result is not None and self.result["outcome"] in UNSETTLED

    @property
    def finds_no_room(self) -> bool:
        return finds_no_room(self.result) if self.result else self.is_skipped_for_room

    @property
    def later_may_fit(self) -> bool:
        return not self.finds_no_room or self.write.get("op") == "mark" or "laterMayFit" in (self.result or {})

    @property
    def is_in_the_way(self) -> bool:
        """Whether it needs room that it does not find, while later writes to its object wait that may need none."""
        needs_room = self.write.get("op") == "mark" or "tags" in self.write or "fields" in self.write
        return (self.next is not None and needs_room and self.finds_no_room and self.later_may_fit
                and self.batch.path == LIVE_PATH and not self.has_given_way)


class Turns:
    """A write waits only for those to its own object. What has waited goes together, so a backlog does not grow."""

    def __init__(self, nodes: Nodes, backlog: Backlog) -> None:
        self._nodes = nodes
        self._backlog = backlog
        self._losses = Losses(backlog)
        self._doubts = Doubts(nodes, self._losses.on_settled)
        # By object, the last write without an outcome.
        self._last: dict[str, Entry] = {}
        # The objects whose reports find no room. The writes behind those would find none either.
        self._without_room: set[str] = set()
        self._senders: set[asyncio.Task[None]] = set()

    def queue(self, call: Call) -> None:
        batch = Batch(call, LIVE_PATH if call.live else LOAD_PATH, len(call.writes))
        entries = [Entry(batch, with_release_key(write), object_of(write)) for write in call.writes]
        free, held_by = [], []
        for entry in entries:
            if entry.id in self._last:
                held_by.append(self._last[entry.id])
                to_line(entry.write)  # If it is no JSON, it must not fail the calls whose request it would share.
            else:
                free.append(entry)
        for entry in entries:
            if before := self._last.get(entry.id):
                before.next = entry
            self._last[entry.id] = entry
            self._count(entry, call.made_at)
        batch.entries = entries
        call.ended.add_done_callback(lambda _: self._on_ended(batch))
        if not entries:
            call.ended.set_result([])
        self._start(free)
        for entry in held_by:
            if entry.give_way and entry.is_in_the_way:
                entry.give_way()

    def _on_ended(self, batch: Batch) -> None:
        """A write that its caller has withdrawn counts for nothing."""
        entries, batch.entries = batch.entries, []
        if batch.call.ended.cancelled():
            for entry in entries:
                self._uncount(entry)

    def _start(self, entries: list[Entry]) -> None:
        for entry in entries:
            entry.is_taken = True
        for path in {entry.batch.path for entry in entries}:
            self._run(self._send_all([entry for entry in entries if entry.batch.path == path], {}))

    def _run(self, sending: Coroutine[Any, Any, None]) -> None:
        sender = asyncio.create_task(sending)
        self._senders.add(sender)
        sender.add_done_callback(self._senders.discard)

    async def _send_after_doubts(self, entries: list[Entry], ids: set[str], may_repeat: bool) -> None:
        await (self._doubts.repeat(ids) if may_repeat else self._doubts.wait_out(ids))
        await self._send_all(entries, {entry.id: entry for entry in entries if self._doubts.may_repeat(entry.id)})

    async def _send_all(self, entries: list[Entry], failed: dict[str, Entry]) -> None:
        later = collections.deque(
            [entries[place] for place in places] for places in requests([entry.write for entry in entries]))
        while later:
            request = later.popleft()
            if self._doubts.by_object and (ids := {
                    entry.id for entry in request
                    if entry.id not in failed and self._doubts.stops(entry.write) and not entry.batch.call.is_over()}):
                for may_repeat in (True, False):
                    if some := {id for id in ids if self._doubts.may_repeat(id) == may_repeat}:
                        waiting = [entry for each in (request, *later) for entry in take_out(each, some)]
                        self._run(self._send_after_doubts(waiting, some, may_repeat))
            for entry in request:
                if entry.id in failed and not failed[entry.id].later_may_fit:
                    entry.is_skipped_for_room = True
                    self._count(entry, time.monotonic())
            if due := [entry for entry in request if entry.id not in failed and not entry.batch.call.is_over()]:
                await self._send(due, request, later, failed)
                failed |= {entry.id: entry for entry in due
                           if entry.is_unsettled and not (entry.has_given_way or entry.batch.call.is_over())}
            self._start([follower for entry in request for follower in self._finish(entry)])

    async def _send(self, due: list[Entry], request: list[Entry], later: Iterable[list[Entry]],
                    failed: Container[str]) -> None:
        """Stops trying once all their calls have been cancelled."""
        def take_results() -> None:
            for entry, result in zip(due, delivery.results):
                entry.result, entry.delivery = result, delivery

        def give_way() -> bool:
            if not delivery.is_resting or delivery.without_room < fewest_attempts:
                return False
            for place, entry in enumerate(due):
                if entry.is_in_the_way and delivery.without_room >= entry.attempts_before_giving_way:
                    entry.has_given_way = True
                    delivery.leave_out(place)
            self._free_others(request, later, failed)
            return True

        def before_retry() -> None:
            take_results()
            if not give_way():
                self._free_others(request, later, failed)
            if all(call.is_over() for call in calls):
                delivery.abandon()

        fewest_attempts = min(entry.attempts_before_giving_way for entry in due)
        calls = {entry.batch.call for entry in due}
        delivery = Delivery(self._nodes, due[0].batch.path, [entry.write for entry in due], before_retry)
        ends = asyncio.gather(*(call.ended for call in calls), return_exceptions=True)
        ends.add_done_callback(lambda _: delivery.abandon())
        for entry in due:
            entry.give_way = give_way
        failure = await delivery.end()
        for entry in due:
            entry.give_way = None
        if failure is None:
            take_results()
        for call in calls:
            if failure and not call.is_over():
                call.ended.set_exception(failure)

    def _free_others(self, request: list[Entry], later: Iterable[list[Entry]], failed: Container[str]) -> None:
        """Takes the objects that need not wait for a retry out of these requests, and lets them go on."""
        unsettled = [entry for entry in request if entry.is_unsettled and not entry.has_given_way]
        first = {entry.id: entry for entry in reversed(unsettled)}
        for entry in first.values():
            self._set_room(entry, entry.later_may_fit)
        # Other failures would befall the rest of a large call too, so that keeps its pace.
        others = [request, *later] if all(entry.finds_no_room for entry in unsettled) else [request]
        free = {entry.id for entries in others for entry in entries if entry.id not in failed} - first.keys()
        followers = [follower for entry in take_out(request, free) for follower in self._finish(entry)]
        self._start([entry for entries in later for entry in take_out(entries, free)] + followers)

    def _set_room(self, first: Entry, has_room: bool) -> None:
        """Says it of an object, whose writes from this one on are counted anew."""
        (self._without_room.discard if has_room else self._without_room.add)(first.id)
        entry: Entry | None = first
        now = time.monotonic()
        while entry:
            self._count(entry, now)
            entry = entry.next

    def _count(self, entry: Entry, now: float) -> None:
        counts = entry.batch.path == LIVE_PATH and entry.id not in self._without_room and not entry.finds_no_room
        counts = counts and not entry.batch.call.ended.cancelled()
        if counts and entry.wait is None:
            entry.wait = self._backlog.add(entry.write, now)
        elif not counts:
            self._uncount(entry)

    def _uncount(self, entry: Entry) -> None:
        if entry.wait is not None:
            self._backlog.remove(entry.wait)
            entry.wait = None

    def _finish(self, entry: Entry) -> list[Entry]:
        """Returns the writes whose turn has come."""
        if entry.id in self._without_room:
            self._set_room(entry, True)
        snapshot = entry.result.get("snapshot", 0) if entry.result else 0
        call = entry.batch.call
        is_over = call.is_over()
        is_given_up = entry.is_unsettled if entry.result else not is_over
        if entry.result and entry.delivery:
            self._doubts.on_ended(entry.write, entry.result, time.monotonic(), entry.delivery, call.ended.cancelled())
        if snapshot and not is_given_up:
            self._losses.on_settled(entry.write, snapshot)
        if entry.wait is not None and is_given_up and not call.ended.cancelled():
            self._losses.add(entry.wait)
        elif entry.wait is not None:
            self._backlog.remove(entry.wait, snapshot)
        entry.wait = None
        entry.batch.open_writes -= 1
        if entry.batch.open_writes == 0 and not is_over:
            call.ended.set_result(entry.batch.results())
        if entry.next is None:
            del self._last[entry.id]
            return []
        entry.next.attempts_before_giving_way = 1 if entry.has_given_way else entry.attempts_before_giving_way
        due, path = [], entry.next.batch.path
        while entry.next and not entry.next.is_taken and entry.next.batch.path == path:
            entry = entry.next
            due.append(entry)
        return due


def take_out(entries: list[Entry], ids: set[str]) -> list[Entry]:
    taken = [entry for entry in entries if entry.id in ids]
    entries[:] = [entry for entry in entries if entry.id not in ids]
    return taken
