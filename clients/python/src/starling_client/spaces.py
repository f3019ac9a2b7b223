"""Spaces, each of which is a fleet with its own ids, fences, channels, sources and limits."""
from typing import TypedDict
from urllib.parse import quote, urlencode


class SpaceLimits(TypedDict, total=False):
    maxIds: int
    writesPerSecond: int
    standingQueries: int


class SpaceUse(TypedDict):
    ids: int
    writesPerSecond: int
    standingQueries: int
    fences: int
    refusalsPerSecond: int


class Space(SpaceLimits):
    name: str
    made: int
    use: SpaceUse


def path_of(name: str, **read: int) -> str:
    """A change names what its caller has read, so that no late attempt undoes what came after it."""
    query = urlencode({key: value for key, value in read.items() if value})
    return f"/v1/spaces/{quote(name, safe='')}{query and '?'}{query}"
