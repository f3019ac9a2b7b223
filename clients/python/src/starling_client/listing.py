from typing import Literal, NotRequired, TypedDict

from .messages import Query, StaleCause


class ListedWatch(TypedDict):
    id: str
    name: str
    caller: str
    gateway: str
    state: Literal["starting", "fresh", "stale"]
    staleBecause: NotRequired[StaleCause]
    cores: float
    definition: Query
    abridged: NotRequired[bool]


class WatchList(TypedDict):
    """The queries of gateways that are `unanswered` are missing, from the total too."""
    total: int
    unanswered: NotRequired[list[str]]
    watches: list[ListedWatch]
