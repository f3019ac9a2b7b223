"""Which cluster the client means, since another may come to run at one of its addresses."""
import asyncio
import logging
import ssl
import time
from collections import Counter
from typing import Any, Mapping, Sequence

import aiohttp

from .addresses import addresses_of, connector, has_name

HEADER = "Starling-Cluster"
LONG_SECONDS = 4.0

log = logging.getLogger(__package__)


class Identity:
    """Asks all servers at the start, and whenever one turns out to be of another cluster."""

    def __init__(self, urls: Sequence[str], session: aiohttp.ClientSession, tls: ssl.SSLContext | None,
                 patience: float) -> None:
        self._urls = tuple(urls)
        self._session = session
        self._tls = tls
        self._patience = patience
        self._addresses: dict[str, set[str]] = {}  # For each server with a name, as of when it was last asked.
        self._survey: asyncio.Task[None] | None = None
        self._is_unsure = len(urls) > 1 or any(map(has_name, urls))
        self.cluster: str | None = None if self._is_unsure else ""
        """None while it is not known. Empty if there is one IP address, or the servers name none."""
        self.trouble = ""
        self._failure = ""

    async def headers(self) -> dict[str, str] | None:
        """For the next request. None if it must not be sent, for the reason in `trouble`."""
        if self._is_unsure:
            if self._survey is None or self._survey.done():
                self._survey = asyncio.create_task(self._ask_all())
            await asyncio.shield(self._survey)
        if self.cluster is None:
            return None
        return {HEADER: self.cluster} if self.cluster else {}

    def on_reply(self, headers: Mapping[str, str]) -> None:
        if self.cluster and headers.get(HEADER, self.cluster) != self.cluster:
            self._is_unsure = True

    def is_own(self, headers: Mapping[str, str]) -> bool:
        """Whether a reply says that it comes from a node that the client may use."""
        return HEADER in headers and self.cluster in (None, "", headers[HEADER])

    def knows(self, url: str, address: str) -> bool:
        """Whether a server is known to have this address. If not, the servers are asked again."""
        is_known = address in self._addresses.get(url, {address})
        self._is_unsure |= not is_known
        return is_known

    def are_all(self, url: str, addresses: set[str]) -> bool:
        """Whether these are all the addresses of a server."""
        return bool(addresses) and addresses >= self._addresses.get(url, set())

    async def _ask_all(self) -> None:
        answers: Counter[str] = Counter()
        start, self._failure = time.monotonic(), ""
        asked = [asyncio.create_task(self._ask(url)) for url in self._urls]
        try:
            for answer in asyncio.as_completed(asked):
                if (cluster := await answer) is not None:
                    answers[cluster] += 1
                    if cluster and answers[cluster] > len(self._urls) / 2:
                        return self._take(cluster)
            if not answers and self._patience <= min(time.monotonic() - start, LONG_SECONDS):
                self._patience = 2 * self._patience  # The servers may just be far away.
            named = answers.keys() - {""}
            if self.cluster is None and answers and len(named) <= 1:
                return self._take("".join(named))
            self.trouble = ("they are of different clusters" if named
                            else f"none has answered as a cluster's node{self._failure}")
        finally:
            self._is_unsure = self.cluster is None
            for task in asked:
                task.cancel()

    def _take(self, cluster: str) -> None:
        if self.cluster and cluster != self.cluster:
            log.warning("Most servers are now of the cluster %s, so the client leaves %s.", cluster, self.cluster)
        self.cluster = cluster

    async def _ask(self, url: str) -> str | None:
        deadline = asyncio.get_running_loop().time() + self._patience
        try:
            if has_name(url):
                return await self._ask_name(url, deadline)
            return await cluster_at(url, self._session, deadline)
        except (aiohttp.ClientError, OSError) as failure:
            self._failure = self._failure or f" ({url}: {str(failure) or 'no answer'})"
            return None

    async def _ask_name(self, url: str, deadline: float) -> str | None:
        """A name is of the cluster of over half of its addresses, or at the start of the only one that answers."""
        async with asyncio.timeout_at(deadline):
            found = await addresses_of(url)
        answers: Counter[str] = Counter()
        failures: dict[str, Exception] = {}

        async def ask(address: Any) -> None:
            try:
                async with aiohttp.ClientSession(
                        headers=self._session.headers, connector=connector(self._tls, address)) as session:
                    if (cluster := await cluster_at(url, session, deadline)) is not None:
                        answers[cluster] += 1
            except TimeoutError:
                pass
            except (aiohttp.ClientError, OSError) as failure:
                failures[address["host"]] = failure

        self._addresses[url] = {each["host"] for each in found}
        asked = [asyncio.create_task(ask(each)) for each in found]
        try:
            for answer in asyncio.as_completed(asked):
                await answer
                # Servers often listen on only IPv4 or IPv6. The other does not count, if all of it fails outright.
                families = {each["family"] for each in found if each["host"] not in failures}
                if counted := {each["host"] for each in found if each["family"] in families}:
                    self._addresses[url] = counted
                for cluster, count in answers.items():
                    if cluster and count > len(counted) / 2:
                        return cluster
        finally:
            for task in asked:
                task.cancel()
        if not answers:
            raise next(iter(failures.values()), TimeoutError())
        if len(named := answers.keys() - {""}) > 1:
            raise OSError("its addresses are of different clusters")
        return "" if self.cluster else "".join(named)


async def cluster_at(url: str, session: aiohttp.ClientSession, deadline: float) -> str | None:
    async with asyncio.timeout_at(deadline), session.get(f"{url}/readyz") as reply:
        await reply.read()
        return reply.headers.get(HEADER, "" if reply.status < 500 else None)
