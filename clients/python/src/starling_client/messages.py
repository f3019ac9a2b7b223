"""What goes to a node and what comes back. docs/openapi.yaml gives each field's meaning."""
import json
import math
from dataclasses import dataclass, field
from typing import Any, Literal, Mapping, NotRequired, Required, Sequence, TypedDict, cast

UNSETTLED = ("refused", "unknown")


class StarlingError(Exception):
    """A request was rejected, or no node answered in time."""


class Unanswered(Exception):
    """A node failed a request, which may still take effect."""


class Unsent(Unanswered):
    """A request did not leave the client."""


class Range(TypedDict, total=False):
    """Both bounds are inclusive."""
    min: float
    max: float


class Filter(TypedDict, total=False):
    all: list[str]
    any: list[str]
    none: list[str]
    where: dict[str, Range]
    maxAgeSeconds: float


class Update(TypedDict, total=False):
    op: Required[Literal["update"]]
    id: Required[str]
    seq: Required[int]
    lon: Required[float]
    lat: Required[float]
    epoch: int
    speed: float | None
    heading: float | None
    tags: list[str]
    fields: Mapping[str, float]
    ttlSeconds: float
    fixTime: float


class Remove(TypedDict):
    op: Literal["remove"]
    id: str
    seq: int
    epoch: NotRequired[int]


Mark = TypedDict("Mark", {
    "op": Required[Literal["mark"]], "id": Required[str], "key": str, "add": list[str], "drop": list[str],
    "if": Filter, "ttlSeconds": float, "holder": str, "renew": bool, "fields": Mapping[str, float | None],
}, total=False)

Write = Update | Remove | Mark


class WriteResult(TypedDict, total=False):
    id: Required[str | None]
    outcome: Required[Literal["applied", "duplicate", "superseded", "conflict", "invalid", "refused", "unknown"]]
    snapshot: int
    epoch: int
    seq: int
    expires: int
    expired: bool
    until: int
    reason: Literal["absent", "filter", "holder", "forgotten"]
    error: str
    retryAfterMs: int
    laterMayFit: bool
    olderThanSpace: bool


class Road(TypedDict):
    """Ranks a one-shot query by the cheapest way to its place on this map, up to `max` seconds or metres."""
    map: str
    by: NotRequired[Literal["seconds", "meters"]]
    max: float


class Nearest(TypedDict):
    """Has either lon and lat, or the id of the object that is its centre."""
    lon: NotRequired[float]
    lat: NotRequired[float]
    of: NotRequired[str]
    k: int
    maxMeters: NotRequired[float]
    road: NotRequired[Road]


class Circle(TypedDict):
    lon: NotRequired[float]
    lat: NotRequired[float]
    of: NotRequired[str]
    meters: float


class Center(TypedDict):
    seq: int
    epoch: NotRequired[int]
    lon: float
    lat: float


class Query(TypedDict, total=False):
    """Has one of nearest, circle, within and ids, or nearest together with within."""
    nearest: Nearest
    circle: Circle
    within: dict[str, Any]
    ids: list[str]
    filter: Filter
    exclude: list[str]
    aheadSeconds: float
    sampleOneIn: int
    count: bool
    include: list[Literal["fields", "speed", "heading"]]


class Member(TypedDict):
    """`fixTime`, in milliseconds since 1970, stands for `ageMs`, which would grow wrong while a member is kept."""
    id: str
    seq: int
    lon: float
    lat: float
    tags: list[str]
    fixTime: int
    epoch: NotRequired[int]
    marks: NotRequired[list[str]]
    meters: NotRequired[float]
    roadSeconds: NotRequired[float]
    roadMeters: NotRequired[float]
    fields: NotRequired[dict[str, float]]
    speed: NotRequired[float]
    heading: NotRequired[float]
    speedClass: NotRequired[int]
    entered: NotRequired[int]
    absent: NotRequired[Literal["expired"]]
    expires: NotRequired[int]
    markExpires: NotRequired[dict[str, int]]
    markHolders: NotRequired[dict[str, str]]
    markFields: NotRequired[list[str]]


class StaleCause(TypedDict):
    """The causes include write, source, late, costly and cutOff."""
    cause: str
    sender: NotRequired[str]
    id: NotRequired[str]


@dataclass(frozen=True)
class Result:
    """Exact for its snapshot. If stale, that may be over 500 ms behind. A query for a count has no objects."""
    snapshot: int
    stale: bool
    objects: Sequence[Member]
    count: int
    map: str | None = None
    """For a query by road, the hash of the map that it is exact for."""
    off_road: bool = False
    """Its place is too far from any road to have objects."""
    stale_because: StaleCause | None = field(default=None, compare=False)
    """Set if it is stale."""
    center: Center | None = None
    """For a query with `of`, the report that it is exact for, unless that object is absent."""


def to_line(write: Write) -> str:
    """A speed or heading of NaN, as a device or pandas gives for a missing one, counts as absent."""
    fields = dict(write)
    for name in ("speed", "heading"):
        if isinstance(value := fields.get(name), float) and not math.isfinite(value):
            del fields[name]
    return json.dumps(fields)


def to_member(fields: dict[str, Any], snapshot: int) -> Member:
    fields["fixTime"] = snapshot // 1000 - fields.pop("ageMs")
    return cast(Member, fields)
