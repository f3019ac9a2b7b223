"""What keeps one object's writes in order through retries."""
import dataclasses
import uuid
from typing import Iterator, Sequence, cast

from .messages import Write

WRITES_IN_A_REQUEST = 5000
PLAIN, TAGGED, REMOVAL, ALONE = range(4)
# From this round on, a removal or a report with tags goes ahead of the older reports that it makes needless.
LONG_CHAIN = 8


@dataclasses.dataclass
class Leader:
    """A removal or report with tags that only lesser writes have followed. A repeat of it may join it in its round, and
    so may one of its kind that is newer than all those."""
    round: int
    version: tuple[float, float]
    overtaken: tuple[float, float] = (-1, -1)


def requests(writes: Sequence[Write]) -> Iterator[list[int]]:
    """Yields the places of each request's writes. A request must be settled before the next is sent.

    The cluster can refuse one write of a request and apply the next, and a retry would then come out of order. So a
    write shares a request only with those earlier ones to its object that it makes needless.
    """
    rounds: list[list[int]] = []
    last: dict[str, tuple[int, int]] = {}
    leaders: dict[str, dict[int, Leader]] = {}  # By object and precedence.
    for place, write in enumerate(writes):
        id, later, version = object_of(write), precedence(write), version_of(write)
        number, earlier = last.get(id, (-1, ALONE))
        ahead = leaders.get(id, {})
        for kind, other in ahead.items():
            if kind > later:
                other.overtaken = max(other.overtaken, version)
        if (leader := ahead.get(later)) and (version > leader.overtaken or version == leader.version):
            rounds[leader.round].append(place)
            continue
        if not may_follow(later, earlier):
            number += 1
        if number >= LONG_CHAIN:
            ahead = leaders[id] = {kind: leader for kind, leader in ahead.items() if kind > later}
            if later in (TAGGED, REMOVAL):
                ahead[later] = Leader(number, version)
        last[id] = number, later
        if number == len(rounds):
            rounds.append([])
        rounds[number].append(place)
    for places in rounds:
        for first in range(0, len(places), WRITES_IN_A_REQUEST):
            yield places[first:first + WRITES_IN_A_REQUEST]


def object_of(write: Write) -> str:
    return str(write.get("id"))


def version_of(write: Write) -> tuple[float, float]:
    epoch, seq = write.get("epoch") or 0, write.get("seq")
    return (epoch, seq) if isinstance(epoch, (int, float)) and isinstance(seq, (int, float)) else (0, 0)


def precedence(write: Write) -> int:
    if write.get("op") != "update":
        return REMOVAL if write.get("op") == "remove" else ALONE
    return PLAIN if write.get("tags") is None else TAGGED


def may_follow(later: int, earlier: int) -> bool:
    return later == earlier != ALONE or (earlier, later) == (PLAIN, TAGGED)


def with_release_key(write: Write) -> Write:
    """Without a key, a late copy of a release would drop its holder's next claim."""
    claims = write.get("add") and not write.get("renew")
    if write.get("holder") and write.get("drop") and not (claims or write.get("key")):
        return cast(Write, {**write, "key": uuid.uuid4().hex})
    return write
