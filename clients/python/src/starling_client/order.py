"""What keeps one object's writes in order through retries."""
import uuid
from typing import Iterator, Sequence, cast

from .messages import Write

WRITES_IN_A_REQUEST = 5000


def requests(writes: Sequence[Write]) -> Iterator[list[int]]:
    """Yields the places of each request's writes. A request must be settled before the next is sent.

    The cluster can refuse one write of a request and apply the next. Versions put reports and removals right all the
    same, but a mark has none, so it shares no request with another write to its object.
    """
    rounds: list[list[int]] = []
    last: dict[str, tuple[int, bool]] = {}
    for place, write in enumerate(writes):
        number, follows_version = last.get(object_of(write), (-1, False))
        has_version = write.get("op") in ("update", "remove")
        if not (has_version and follows_version):
            number += 1
        last[object_of(write)] = number, has_version
        if number == len(rounds):
            rounds.append([])
        rounds[number].append(place)
    for places in rounds:
        for first in range(0, len(places), WRITES_IN_A_REQUEST):
            yield places[first:first + WRITES_IN_A_REQUEST]


def object_of(write: Write) -> str:
    return str(write.get("id"))


def with_release_key(write: Write) -> Write:
    """Without a key, a late copy of a release would drop its holder's next claim."""
    claims = write.get("add") and not write.get("renew")
    if write.get("holder") and write.get("drop") and not (claims or write.get("key")):
        return cast(Write, {**write, "key": uuid.uuid4().hex})
    return write
