"""Keeps each object's writes in the order of the calls, also of calls that overlap."""
import asyncio
from dataclasses import dataclass, field
from typing import Any, Callable, Coroutine

from .messages import UNSETTLED, Write, WriteResult, to_line
from .order import object_of, requests


@dataclass(slots=True)
class Call:
    path: str
    open_writes: int
    ended: asyncio.Future[None] = field(default_factory=asyncio.Future)


@dataclass(slots=True)
class Entry:
    call: Call
    write: Write
    id: str
    is_taken: bool = False
    result: WriteResult | None = None
    next: "Entry | None" = None
    """The next write to its object."""


class Turns:
    """A write waits only for those to its own object. What has waited goes together, so a backlog does not grow."""

    def __init__(self, settle: Callable[[str, list[Write]], Coroutine[Any, Any, list[WriteResult]]]) -> None:
        self._settle = settle
        # By object, the last write without an outcome.
        self._last: dict[str, Entry] = {}
        self._senders: set[asyncio.Task[None]] = set()

    async def write(self, path: str, writes: list[Write]) -> list[WriteResult]:
        if not writes:
            return []
        call = Call(path, len(writes))
        entries = [Entry(call, write, object_of(write)) for write in writes]
        free = []
        for entry in entries:
            if entry.id in self._last:
                to_line(entry.write)  # If it is no JSON, it must not fail the calls whose request it would share.
            else:
                free.append(entry)
        for entry in entries:
            if before := self._last.get(entry.id):
                before.next = entry
            self._last[entry.id] = entry
        self._start(free)
        await call.ended
        return [entry.result or {"id": entry.write.get("id"), "outcome": "refused",
                                 "error": "an earlier write to this object failed"} for entry in entries]

    def _start(self, entries: list[Entry]) -> None:
        for entry in entries:
            entry.is_taken = True
        for path in {entry.call.path for entry in entries}:
            sender = asyncio.create_task(self._send_all([entry for entry in entries if entry.call.path == path]))
            self._senders.add(sender)
            sender.add_done_callback(self._senders.discard)

    async def _send_all(self, entries: list[Entry]) -> None:
        failed: set[str] = set()
        for places in requests([entry.write for entry in entries]):
            request = [entries[place] for place in places]
            if due := [entry for entry in request if entry.id not in failed and not entry.call.ended.done()]:
                await self._send(due)
                failed.update(entry.id for entry in due if entry.result and entry.result["outcome"] in UNSETTLED)
            self._start([follower for entry in request for follower in self._finish(entry)])

    async def _send(self, entries: list[Entry]) -> None:
        """Stops trying once all their calls have been cancelled."""
        calls = {entry.call.ended for entry in entries}
        settling = asyncio.create_task(self._settle(entries[0].call.path, [entry.write for entry in entries]))
        asyncio.gather(*calls, return_exceptions=True).add_done_callback(lambda _: settling.cancel())
        await asyncio.wait([settling])
        if settling.cancelled():
            return
        if failure := settling.exception():
            for ended in calls:
                if not ended.done():
                    ended.set_exception(failure)
        else:
            for entry, result in zip(entries, settling.result()):
                entry.result = result

    def _finish(self, entry: Entry) -> list[Entry]:
        """Returns the writes whose turn has come."""
        entry.call.open_writes -= 1
        if entry.call.open_writes == 0 and not entry.call.ended.done():
            entry.call.ended.set_result(None)
        if entry.next is None:
            del self._last[entry.id]
            return []
        due, path = [], entry.next.call.path
        while entry.next and not entry.next.is_taken and entry.next.call.path == path:
            entry = entry.next
            due.append(entry)
        return due
