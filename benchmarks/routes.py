"""The heaviest valid calls of every HTTP operation and gRPC method, and the data that they are heavy on."""
import dataclasses
import json
import math
import pathlib
import re
import subprocess
import tempfile
from collections.abc import Callable, Iterator

from google.protobuf import descriptor_pb2, descriptor_pool, json_format, message_factory

ROOT = pathlib.Path(__file__).resolve().parent.parent
PROTOS = ROOT / "api/src/main/protobuf"
CARS, FENCES, WATCHES, FORWARDERS, SPACES = 100_000, 20_000, 500, 256, 4_000
CENTRE = {"lon": 13.4, "lat": 52.5}
CROWDED = {"lon": 5, "lat": 5}
CITY = {"circle": {**CENTRE, "meters": 30_000}}
EXCLUDED = [f"{number:x}" for number in range(10_000)]
Json = dict[str, object]

# These have no input whose size a caller chooses, and would change the cluster under the other cases.
UNCALLED = {"init", "drain", "Init", "Recover", "Drain", "Upgrade"}


@dataclasses.dataclass
class Case:
    """`operation` is an id of openapi.yaml, with a method and path as `target`, or the name of a gRPC method."""
    operation: str
    target: str = ""
    body: Callable[[], object] = list
    variant: str = ""
    data: str = "city"

    @property
    def name(self) -> str:
        return "-".join(filter(None, [self.operation, self.variant]))

    def encoded(self) -> bytes:
        body = self.body()
        return body if isinstance(body, bytes) else lines(body) if self.target else message(self.operation, body or {})


def lines(rows: list[Json]) -> bytes:
    return "\n".join(json.dumps(row, separators=(",", ":")) for row in rows).encode()


def descriptors() -> descriptor_pool.DescriptorPool:
    pool = descriptor_pool.DescriptorPool()
    with tempfile.NamedTemporaryFile() as out:
        subprocess.run(["protoc", "-I", PROTOS, "--include_imports", "-o", out.name, *PROTOS.rglob("*.proto")],
                       check=True)
        for file in descriptor_pb2.FileDescriptorSet.FromString(out.read()).file:
            pool.Add(file)
    return pool


POOL = descriptors()
SERVICE = POOL.FindServiceByName("starling.v1.Starling")


def message(method: str, fields: Json) -> bytes:
    kind = SERVICE.methods_by_name[method].input_type
    made = getattr(message_factory, "GetMessageClass", None) or message_factory.MessageFactory(POOL).GetPrototype
    return json_format.ParseDict(fields, made(kind)()).SerializeToString()


def described() -> set[str]:
    """All that the API's own descriptions name."""
    return {*re.findall(r"operationId: (\w+)", (ROOT / "docs/openapi.yaml").read_text()), *SERVICE.methods_by_name}


def ring(corners: int) -> list[list[float]]:
    turns = [math.tau * corner / (corners - 1) for corner in range(corners - 1)] + [0.0]
    return [[round(13.4 + 0.15 * math.cos(turn), 7), round(52.5 + 0.15 * math.sin(turn), 7)] for turn in turns]


def geojson(corners: int) -> Json:
    return {"within": {"type": "Polygon", "coordinates": [ring(corners)]}}


def area(corners: int) -> Json:
    return {"within": {"polygons": [{"rings": [{"lonLat": [value for place in ring(corners) for value in place]}]}]}}


def reports(count: int) -> list[Json]:
    return [{"id": f"{car:x}", "seq": 1, "lon": round(13.3 + car % 997 * 2e-4, 4),
             "lat": round(52.45 + car % 991 * 1e-4, 4)} for car in range(count)]


def updates(count: int) -> list[Json]:
    return [{"op": "update", **report} for report in reports(count)]


def nearest(count: int, k: int) -> list[Json]:
    return [{"nearest": {"lon": 13.3 + number * 2e-5, "lat": 52.5, "k": k}} for number in range(count)]


def centred() -> list[Json]:
    return [{"nearest": {"of": f"{car:x}", "k": 1_000}} for car in range(100)]


def circles(count: int) -> list[Json]:
    return [{"circle": {"lon": 13.3 + number * 2e-5, "lat": 52.5, "meters": 2_000}} for number in range(count)]


def watches(queries: list[Json]) -> list[Json]:
    return [{"op": "watch", "query": f"q{number}", **query} for number, query in enumerate(queries)]


def watch_request(queries: list[Json]) -> Json:
    return {"ops": [{"watch": {"name": f"q{number}", "query": query}} for number, query in enumerate(queries)]}


def puts(first: int, last: int) -> list[Json]:
    return [{"op": "put", "fence": f"zone-{number}", "version": 1, "channel": "c", "circle": {**CROWDED, "meters": 500}}
            for number in range(first, last)]


def long_watches() -> bytes:
    return lines(watches([{"circle": {"lon": 3, "lat": 3, "meters": 10}, "exclude": EXCLUDED}] * WATCHES))


def set_up(data: str) -> Iterator[tuple[str, list[Json]]]:
    """The calls that make the data. Each may be repeated."""
    if data == "spaces":
        yield from ((f"PUT /v1/spaces/space-{number}", [{"maxIds": 1}]) for number in range(SPACES))
        return
    yield "POST /v1/fences", [{"op": "put", "fence": "city", "version": 1, "channel": "c", **CITY}]
    fleet = updates(CARS)
    yield from (("POST /v1/write?live=false", fleet[first:first + 10_000]) for first in range(0, CARS, 10_000))
    yield from (("POST /v1/fences", puts(first, first + 2_000)) for first in range(0, FENCES, 2_000))
    yield from (("POST /v1/forwarders", [{"name": f"f{number}", "channel": "c", "version": 1}])
                for number in range(FORWARDERS))


CASES = [
    Case("write", "POST /v1/write", lambda: updates(CARS)),
    Case("query", "POST /v1/query", lambda: [CITY], "all"),
    Case("query", "POST /v1/query", lambda: [{**geojson(250_000), "count": True}], "corners"),
    Case("queryAll", "POST /v1/queries", lambda: nearest(10_000, 1_000), "nearest"),
    Case("queryAll", "POST /v1/queries", lambda: circles(10_000), "circles"),
    Case("queryAll", "POST /v1/queries", lambda: [*centred(), {**geojson(250_000), "count": True}], "centred"),
    Case("watchOnWebSocket", "GET /v1/watch", lambda: watches([CITY] * 100)),
    Case("watch", "POST /v1/watch", lambda: watches([CITY] * 100), "all"),
    Case("watch", "POST /v1/watch", lambda: watches(nearest(100_000, 1_000)), "nearest"),
    Case("steer", "POST /v1/watch/{stream}", lambda: watches(nearest(100_000, 5))),
    Case("listWatches", "GET /v1/watches?limit=500"),
    Case("endWatch", "DELETE /v1/watches/000000000000-1-1"),
    Case("getObject", "GET /v1/objects/1"),
    Case("changeFences", "POST /v1/fences", lambda: puts(0, FENCES)),
    Case("listFences", "GET /v1/fences", variant="all"),
    Case("listFences", "GET /v1/fences?lon=5&lat=5", variant="place"),
    Case("getFence", "GET /v1/fences/city"),
    Case("members", "GET /v1/fences/city/members"),
    Case("events", "GET /v1/events?channel=c"),
    Case("saveForwarder", "POST /v1/forwarders", lambda: [{"name": "f0", "channel": "c", "version": 1}]),
    Case("listForwarders", "GET /v1/forwarders"),
    Case("listMaps", "GET /v1/maps"),
    Case("putMap", "PUT /v1/maps/m", lambda: bytes(16 << 20)),
    Case("deleteMap", "DELETE /v1/maps/m"),
    Case("tellWaiting", "POST /v1/waiting?sender=1&ms=1"),
    Case("nameWaiting", "POST /v1/waiting/writes?ms=1", lambda: updates(250_000), "largest"),
    Case("nameWaiting", "POST /v1/waiting/writes?ms=1", lambda: updates(30_000), "large"),
    Case("vouch", "POST /v1/sources", lambda: [{"source": "s"}]),
    Case("retireSource", "POST /v1/sources/retire", lambda: [{"source": "s"}]),
    Case("Write", body=lambda: {"writes": reports(CARS)}),
    Case("Query", body=lambda: CITY, variant="all"),
    Case("Query", body=lambda: {**area(250_000), "count": True}, variant="corners"),
    Case("Ask", body=lambda: {"questions": [{"query": query} for query in nearest(100_000, 100)]}),
    Case("QueryAll", body=lambda: {"queries": nearest(10_000, 1_000)}, variant="nearest"),
    Case("QueryAll", body=lambda: {"queries": circles(10_000)}, variant="circles"),
    Case("Watch", body=lambda: watch_request([CITY] * 100), variant="all"),
    Case("Watch", body=lambda: watch_request(nearest(50_000, 1_000)), variant="nearest"),
    Case("ListWatches", body=lambda: {"limit": WATCHES}),
    Case("EndWatch", body=lambda: {"id": "000000000000-1-1"}),
    Case("Get", body=lambda: {"id": "1"}),
    Case("ChangeFences", body=lambda: {"ops": [
        {"put": {"name": put["fence"], "version": 1, "channel": "c", "circle": put["circle"]}}
        for put in puts(0, 10_000)]}),
    Case("ListFences"),
    Case("FencesAt", body=lambda: CROWDED),
    Case("Members", body=lambda: {"fence": "city"}),
    Case("Events", body=lambda: {"channel": "c"}),
    Case("SaveForwarder", body=lambda: {"name": "f0", "channel": "c", "version": 1}),
    Case("ListForwarders"),
    Case("PutMap", body=lambda: {"name": "m", "content": "AAAA" * (1 << 18)}),
    Case("ListMaps"),
    Case("DeleteMap", body=lambda: {"name": "m"}),
    Case("Vouch", body=lambda: {"watermarks": [{"source": "s", "recall": True}]}),
    Case("RetireSource", body=lambda: {"source": "s"}),
    Case("Export", body=lambda: {"allSpaces": True}),
    Case("listSpaces", "GET /v1/spaces", data="spaces"),
    Case("putSpace", "PUT /v1/spaces/space-0", lambda: [{"maxIds": 1}], data="spaces"),
    Case("getSpace", "GET /v1/spaces/space-0", data="spaces"),
    Case("deleteSpace", "DELETE /v1/spaces/absent", data="spaces"),
    Case("status", "GET /v1/status", data="spaces"),
    Case("ready", "GET /readyz", data="spaces"),
    Case("settled", "GET /settledz", data="spaces"),
    Case("metrics", "GET /metrics", data="spaces"),
    Case("ListSpaces", data="spaces"),
    Case("PutSpace", body=lambda: {"name": "space-0", "maxIds": 1}, data="spaces"),
    Case("DeleteSpace", body=lambda: {"name": "absent"}, data="spaces"),
    Case("Status", data="spaces"),
]
