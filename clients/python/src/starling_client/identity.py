"""Which cluster the client means, since another may come to run at one of its addresses."""
import asyncio
import logging
import time
from collections import Counter
from typing import Mapping, Sequence

import aiohttp

HEADER = "Starling-Cluster"
LONG_SECONDS = 4.0

log = logging.getLogger(__package__)


class Identity:
    """Asks all servers at the start, and whenever one turns out to be of another cluster."""

    def __init__(self, urls: Sequence[str], session: aiohttp.ClientSession, patience: float) -> None:
        self._urls = tuple(urls)
        self._session = session
        self._patience = patience
        self._survey: asyncio.Task[None] | None = None
        self._is_unsure = len(urls) > 1
        self.cluster: str | None = None if self._is_unsure else ""
        """None while it is not known. Empty if there is one address, or the servers name none."""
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
        try:
            async with asyncio.timeout(self._patience), self._session.get(f"{url}/readyz") as reply:
                await reply.read()
                return reply.headers.get(HEADER, "" if reply.status < 500 else None)
        except (aiohttp.ClientError, OSError) as failure:
            self._failure = self._failure or f" ({url}: {str(failure) or 'no answer'})"
            return None
