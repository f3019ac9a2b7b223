"""The one cluster that a client uses in its life, since another may come to run at one of its addresses."""
import logging
import re
from typing import Mapping, Sequence

from .addresses import Address

HEADER = "Starling-Cluster"

log = logging.getLogger(__package__)


class Identity:
    """It is the cluster whose id was given, or else the one that the addresses name at the start, where they must
    agree. The start lasts until a second address has spoken, because the only one that was up may be the stranger's."""

    def __init__(self, given: str | None) -> None:
        self.cluster = (given or "").strip().lower().lstrip("0")
        """Empty while it is not known."""
        if given and given.strip() and not re.fullmatch("[0-9a-f]{1,16}", self.cluster):
            raise ValueError(
                f"A cluster's id has up to 16 hexadecimal digits, as 'starling status' shows it, not {given!r}.")
        self.is_certain = bool(self.cluster)
        self.conflict = ""
        """Why no request may be sent, if so."""
        self._named: dict[Address, str] = {}

    @property
    def headers(self) -> dict[str, str]:
        return {HEADER: self.cluster} if self.cluster else {}

    def is_own(self, headers: Mapping[str, str]) -> bool:
        """Whether a reply says that it comes from a node that the client may use."""
        return HEADER in headers and self.cluster in ("", headers[HEADER])

    def on_reply(self, address: Address, headers: Mapping[str, str]) -> None:
        if (named := headers.get(HEADER)) and named != self._named.get(address):
            self._named[address] = named
            if not self.is_own(headers):
                log.warning("%s is of the cluster %s, and this client uses no other than %s.",
                            address, named, self.cluster)

    def settle(self, addresses: Sequence[Address]) -> None:
        if self.is_certain:
            return
        named = {str(each): self._named[each] for each in addresses if each in self._named}
        clusters = {self.cluster, *named.values()} - {""}
        if len(clusters) > 1:
            self.conflict = f"the servers are of different clusters: {named}. Give those of one, or the id of yours"
        else:
            self.cluster, self.conflict = "".join(clusters), ""
            self.is_certain = len(named) > 1 or len(named) == len(addresses) == 1
