"""Tells nodes how long the oldest live write without a name has waited, which makes their whole space stale."""
import asyncio
import math
import secrets
import time

from .addresses import Address
from .own_writes import FRESH_SECONDS
from .route import Route
from .way import Way, spread

WORTH_TELLING_SECONDS = 0.1
WORD_SECONDS = 2.0
# A node keeps a word for so long.
KEPT_SECONDS = 1.0
# The node that the writes wait for may hear nothing, and so may its neighbours. So many more are told every 100 ms.
LISTENERS = 3
# An address may be a balancer's, and a node that is cut off answers as any other. So few addresses are each told on
# several connections. The further ones are renewed, since the balancer may have had few nodes to choose from.
LEAST_WAYS = 9
WORDS_PER_CONNECTION = 40


class Listener(Way):
    def __init__(self, route: Route, address: Address) -> None:
        super().__init__(route, address)
        self.answers = 0
        self._kept_until = -math.inf

    @property
    def is_quiet(self) -> bool:
        """Whether its node has no word that is left to withdraw."""
        return not self.is_busy and time.monotonic() >= self._kept_until

    async def tell(self, sender: int, age: float) -> None:
        is_heard = await self.post(f"/v1/waiting?sender={sender}&ms={math.ceil(1000 * age)}", None, WORD_SECONDS)
        self.answers += is_heard
        if age:
            self._kept_until = time.monotonic() + KEPT_SECONDS
        elif is_heard:
            self._kept_until = -math.inf


class Words:
    """They have connections of their own, since among the writes they would be latest when they matter most."""

    def __init__(self, route: Route) -> None:
        self._route = route
        self._sender = secrets.randbits(62) + 1
        self._listeners: dict[tuple[Address, int], Listener] = {}
        # They stay open while their nodes keep their last word, only to withdraw that.
        self._replaced: list[Listener] = []

    @property
    def are_withdrawn(self) -> bool:
        return not self._replaced and all(each.is_quiet for each in self._listeners.values())

    def tell(self, age: float, group: asyncio.TaskGroup) -> None:
        """Call it at short intervals, until no write waits and all words are withdrawn."""
        is_due = age >= WORTH_TELLING_SECONDS and not self._route.identity.conflict
        rounds = int(min(age, FRESH_SECONDS) / WORTH_TELLING_SECONDS) if is_due else 0
        places = spread(self._route, LEAST_WAYS)
        due = places[:rounds * LISTENERS]
        for (address, copy), each in list(self._listeners.items()):
            if (address, copy) not in places or (copy and each.answers >= WORDS_PER_CONNECTION + copy):
                self._replaced.append(self._listeners.pop((address, copy)))
        for place in due:
            if place not in self._listeners:
                self._listeners[place] = Listener(self._route, place[0])
        # Two ways to one address may lead to one node, so none withdraws what another says.
        told = {address for address, _ in due}
        for place, each in self._listeners.items():
            if each.is_ready and (place in due or not each.is_quiet):
                group.create_task(each.tell(self._sender, age if each.address in told else 0))
        replaced, self._replaced = self._replaced, []
        for each in replaced:
            if each.is_quiet:
                group.create_task(each.close())
                continue
            self._replaced.append(each)
            if each.is_ready and each.address not in told:
                group.create_task(each.tell(self._sender, 0))

    async def close(self) -> None:
        await asyncio.gather(*(each.close() for each in [*self._listeners.values(), *self._replaced]))
