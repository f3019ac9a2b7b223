"""Spaces, each of which is a fleet with its own ids, fences, channels, sources and limits."""
from typing import TypedDict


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
