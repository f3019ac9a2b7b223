"""Stamps writes with the cluster's time, so that a node can tell how long one was on its way, as in a balancer."""
import math
import time
from typing import Mapping

UNTIMED = "-1"


class ClusterClock:
    """The cluster's time as replies have told it, plus what has passed here since."""

    def __init__(self) -> None:
        self._ahead_ms: float | None = None

    def on_reply(self, headers: Mapping[str, str], asked_at: float) -> None:
        """The node read its clock at some moment between the request and now."""
        if (told := headers.get("Starling-Time", "")).isdecimal():
            least, most = int(told) - 1000 * time.monotonic(), int(told) - 1000 * asked_at
            self._ahead_ms = least if self._ahead_ms is None else min(max(self._ahead_ms, least), most)

    def stamp(self, valid_seconds: float, meant_at: float = math.inf) -> dict[str, str]:
        """The headers of an attempt that leaves now. It is stamped with `meant_at`, if that is earlier."""
        if self._ahead_ms is None:
            return {"Starling-Sent": UNTIMED}
        now = time.monotonic()
        sent, leaves = (int(1000 * at + self._ahead_ms) for at in (min(now, meant_at), now))
        return {"Starling-Sent": str(sent), "Starling-Deadline": str(leaves + int(1000 * valid_seconds))}
