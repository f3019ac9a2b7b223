"""The client's calls."""
import json
import ssl
import time
import uuid
from typing import Any, Coroutine, Iterable, Self, cast
from urllib.parse import quote, urlencode

from .arguments import copies_arguments
from .backlog import Backlog
from .calls import Calls
from .fences import Events, FenceOp, FenceResult, change
from .listing import WatchList
from .messages import (
    Filter, Mark, Member, Query, Result, StarlingError, Unanswered, Unsent, Write, WriteResult, to_member)
from .nodes import Nodes
from .route import Route
from .spaces import Space, SpaceLimits, path_of
from .stream import Stream
from .turns import Turns
from .watch import Watch


class Starling:
    """Make one for a process, inside its event loop.

    :param servers: nodes or balancers, each as HOST:PORT or a URL
    :param cluster_id: the only cluster that it may use. Without it, that is the one that it finds at its start
    :param space: where it works. A token that names its space needs none, and only an admin's allows another
    :param name: what operators see as the caller of its queries, and others as the sender of its late writes
    :param patience: seconds of silence after which a request or the stream goes to the next server
    :param retry_for: seconds for which a call starts new attempts
    """

    def __init__(self, *servers: str, cluster_id: str | None = None, token: str | None = None,
                 tls: ssl.SSLContext | None = None, patience: float = 1, retry_for: float = 10,
                 space: str | None = None, name: str | None = None) -> None:
        self._nodes = Nodes(Route(servers, cluster_id, token, tls, patience, space, name), patience, retry_for)
        self._backlog = Backlog(self._nodes.route)
        self._stream = Stream(self._nodes, self._backlog.own)
        self._calls = Calls(Turns(self._nodes, self._backlog).queue)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._stream.close()
        await self._backlog.close()
        await self._nodes.route.close()

    @copies_arguments
    def write(self, writes: Iterable[Write], *, live: bool = True) -> Coroutine[Any, Any, list[WriteResult]]:
        """Gives each write's outcome, after any retries. `refused` means that no attempt can have applied.

        The writes take their turn at the call and the coroutine only waits. Cancel it to withdraw them.

        :param live: False for a file's load, whose waits then make nobody's results stale
        """
        return self._calls.eager(list(writes), live)

    @copies_arguments
    def claim(self, id: str, mark: str, holder: str, ttl_seconds: float,
              condition: Filter | None = None) -> Coroutine[Any, Any, WriteResult]:
        """Of the holders who want this mark on an object that is there and matches, one gets `applied`.

        This and the next two leave only when they are awaited, and raise if a later write to the object has left.
        """
        return self._mark({
            "op": "mark", "id": id, "add": [mark], "holder": holder, "ttlSeconds": ttl_seconds,
            "if": condition or {}, "key": uuid.uuid4().hex})

    @copies_arguments
    def renew(self, id: str, mark: str, holder: str, ttl_seconds: float) -> Coroutine[Any, Any, WriteResult]:
        """`conflict` means that the claim is lost."""
        return self._mark({
            "op": "mark", "id": id, "add": [mark], "holder": holder, "ttlSeconds": ttl_seconds, "renew": True})

    @copies_arguments
    def release(self, id: str, mark: str, holder: str) -> Coroutine[Any, Any, WriteResult]:
        """Leaves another holder's mark alone."""
        return self._mark({"op": "mark", "id": id, "drop": [mark], "holder": holder})

    @copies_arguments
    async def query(self, query: Query) -> Result:
        reply, asked_at = await self._ask("/v1/query", json.dumps(query).encode())
        return self._to_result(json.loads(reply or b""), asked_at)

    @copies_arguments
    async def query_all(self, queries: Iterable[Query]) -> list[Result | StarlingError]:
        """Answers up to 10,000 queries at one snapshot, in their order. A bad one has its error in its place."""
        lines = [json.dumps(query) for query in queries]
        reply, asked_at = await self._ask("/v1/queries", "\n".join(lines).encode()) if lines else (None, 0)
        return [StarlingError(answer["error"]) if "error" in answer else self._to_result(answer, asked_at)
                for answer in map(json.loads, (reply or b"").splitlines())]

    async def get(self, id: str, *, absent: bool = False) -> Member | None:
        """None if the object is absent. With `absent`, one that has expired is given at its last place."""
        answer = await self._read(f"/v1/objects/{quote(id, safe='')}{'?absent=true' if absent else ''}", None)
        return None if answer is None else to_member(answer, answer.pop("snapshot"))

    def watch(self, query: Query, *, moves: bool = False, name: str | None = None) -> Watch:
        """Starts a standing query. With `moves`, an area also tells of its members' new positions, tags and marks.

        :param name: what operators see it as. The client adds a number, so several may have the same
        """
        return self._stream.watch(query, moves, name)

    @copies_arguments
    async def change_fences(self, ops: Iterable[FenceOp]) -> list[FenceResult]:
        """Puts and deletes stored fences, and gives each outcome after any retries."""
        return await change(self._nodes, ops)

    async def fences(self) -> list[FenceOp]:
        """All stored fences, by name."""
        return [json.loads(line) for line in (await self._fetch("/v1/fences", None) or b"").splitlines()]

    async def fences_at(self, lon: float, lat: float) -> list[FenceOp]:
        """Those whose shape holds the place, by name, whatever their filters."""
        reply = await self._fetch(f"/v1/fences?{urlencode({'lon': lon, 'lat': lat})}", None)
        return [json.loads(line) for line in (reply or b"").splitlines()]

    async def members(self, fence: str) -> Result | None:
        """Who is inside, in order of arrival and each with `entered`. None if there is no such fence."""
        reply, asked_at = await self._ask(f"/v1/fences/{quote(fence, safe='')}/members", None)
        return None if reply is None else self._to_result(json.loads(reply), asked_at)

    def events(self, channel: str, after: str | None = None) -> Events:
        """For `async for`. It begins after a cursor, at "now", or else with the oldest event that is kept."""
        return Events(self._nodes, channel, after)

    async def list_watches(self, limit: int = 20) -> WatchList:
        """The space's standing queries, of all callers, dearest first. This and the next need an admin."""
        return cast(WatchList, await self._read(f"/v1/watches?{urlencode({'limit': limit})}", None))

    async def end_watch(self, id: str) -> None:
        """Ends one by its id in that list, if it is still there."""
        await self._fetch(f"/v1/watches/{quote(id, safe='')}", None, "DELETE")

    async def spaces(self) -> list[Space]:
        """All spaces by name, with their use. This and the next two need an admin token without a space."""
        return cast(list[Space], (await self._read("/v1/spaces", None))["spaces"])

    @copies_arguments
    async def put_space(self, name: str, limits: SpaceLimits | None = None) -> Space:
        """Makes a space, or replaces all its limits."""
        body = json.dumps(limits or {}).encode()
        listed = await self._read("/v1/spaces", None)
        return cast(Space, await self._read(path_of(name, seen=listed["version"]), body, "PUT"))

    async def delete_space(self, name: str) -> None:
        """Removes a space with all its data, if there is one."""
        listed = await self._read("/v1/spaces", None)
        made = next((space["made"] for space in listed["spaces"] if space["name"] == name), 0)
        # An absent one is deleted too, since a put of it may be on its way.
        await self._fetch(path_of(name, seen=listed["version"], made=made), None, "DELETE")

    def _mark(self, mark: Mark) -> Coroutine[Any, Any, WriteResult]:
        return self._calls.lazy(mark, only_valid)

    async def _read(self, path: str, body: bytes | None, method: str = "") -> Any:
        reply = await self._fetch(path, body, method)
        return None if reply is None else json.loads(reply)

    async def _fetch(self, path: str, body: bytes | None, method: str = "") -> bytes | None:
        return (await self._ask(path, body, method))[0]

    async def _ask(self, path: str, body: bytes | None, method: str = "") -> tuple[bytes | None, float]:
        """Also returns when the attempt left that was answered."""
        cause = None
        async for attempt in self._nodes.attempts():
            try:
                return await self._nodes.request(path, body, attempt, method), attempt.left_at
            except Unanswered as failure:
                cause = cause if cause and isinstance(failure, Unsent) else failure
        raise StarlingError(f"No node answered. The last was {cause}") from cause

    def _to_result(self, answer: Any, asked_at: float) -> Result:
        own = self._backlog.own
        objects = [to_member(fields, answer["snapshot"]) for fields in answer.get("objects", [])]
        fresh_until = own.fresh_until(answer["snapshot"], asked_at, answer.get("missingMs", 0) / 1000)
        stale = answer["stale"] or time.monotonic() >= fresh_until
        cause = own.cause(answer["snapshot"], answer.get("staleBecause"), asked_at) if stale else None
        return Result(answer["snapshot"], stale, objects, answer.get("count", len(objects)),
                      map=answer.get("map"), off_road=answer.get("offRoad", False), stale_because=cause,
                      center=answer.get("center"))


def only_valid(results: list[WriteResult]) -> WriteResult:
    [result] = results
    if result["outcome"] == "invalid":
        raise StarlingError(result["error"])
    return result
