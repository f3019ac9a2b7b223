"""What keeps one object's writes in order through retries."""
import uuid
from typing import Iterator, Sequence, cast

from .messages import Write

WRITES_IN_A_REQUEST = 5000
PLAIN, TAGGED, ALONE = range(3)
# From this round on, a report with tags goes ahead of the older plain ones before it, which it makes needless.
LONG_CHAIN = 8


def requests(writes: Sequence[Write]) -> Iterator[list[int]]:
    """Yields the places of each request's writes. A request must be settled before the next is sent.

    The cluster can refuse one write of a request and apply the next, and a retry would then come out of order. So a
    write shares a request only with those earlier ones to its object that it makes needless.
    """
    rounds: list[list[int]] = []
    last: dict[str, tuple[int, int]] = {}
    tagged: dict[str, int] = {}  # The round of an object's last tags, if only plain reports have followed.
    versions: dict[str, tuple[float, float]] = {}
    for place, write in enumerate(writes):
        number, earlier = last.get(object_of(write), (-1, ALONE))
        later = precedence(write)
        version, highest = version_of(write), versions.get(object_of(write), (0, 0))
        versions[object_of(write)] = max(version, highest)
        if later == TAGGED and tagged.get(object_of(write), 0) >= LONG_CHAIN and version > highest:
            rounds[tagged[object_of(write)]].append(place)
            continue
        if later == ALONE or later < earlier:
            number += 1
        if later != PLAIN:
            tagged[object_of(write)] = number if later == TAGGED else 0
        last[object_of(write)] = number, later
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
        return ALONE
    return PLAIN if write.get("tags") is None else TAGGED


def with_release_key(write: Write) -> Write:
    """Without a key, a late copy of a release would drop its holder's next claim."""
    claims = write.get("add") and not write.get("renew")
    if write.get("holder") and write.get("drop") and not (claims or write.get("key")):
        return cast(Write, {**write, "key": uuid.uuid4().hex})
    return write
