"""The table of timed cases that all clients share, on a scripted clock and without sockets."""
import asyncio
import csv
import json
import unittest
from pathlib import Path
from unittest import mock

from starling_client import Starling

TABLE = Path(__file__).resolve().parents[2] / "own-writes.csv"
CASES = list(csv.DictReader(line for line in TABLE.read_text().splitlines() if not line.startswith("#")))
OUTCOMES = {"applied": {"outcome": "applied", "snapshot": 20}, "refused": {"outcome": "refused"},
            "noRoom": {"outcome": "refused", "retryAfterMs": 1000}}
QUERY = {"ids": ["car"]}


class Run:
    """One case, with every kind of result at once."""

    def __init__(self, case):
        self.case, self.ms = case, 0
        self.snapshot = 20 if case["has"] == "true" else 10
        self.outcome, self.answer = asyncio.Future(), asyncio.Future()
        self.starling = Starling("127.0.0.1:1", retry_for=0)
        self.starling._nodes.request = self.request
        self.starling._stream._run = self.starling._backlog._keep_telling = mock.AsyncMock()

    async def request(self, path, body, attempt, *_, **__):
        attempt.on_leaving()
        return json.dumps(await (self.outcome if path.startswith("/v1/write") else self.answer)).encode() + b"\n"

    async def verdicts(self):
        self.watch = self.starling.watch(QUERY)
        write = asyncio.create_task(self.starling.write(
            [{"op": "update", "id": "car", "seq": 1, "lon": 0, "lat": 0}], live=self.case["live"] == "true"))
        steps = [(int(self.case[name]), name) for name in ("named", "ends", "asked", "shown") if self.case[name]]
        for ms, name in sorted(steps):
            await settle()
            self.ms = ms
            getattr(self, name)()
        query, [one_of_all], members = await self.calls
        results = {"query": query, "query_all": one_of_all, "members": members, "watch": self.watch.result}
        write.cancel()
        await self.starling.close()
        return {kind: "stale" if result.stale else "fresh" for kind, result in results.items()}

    def named(self):
        own = self.starling._backlog.own
        own.on_named([wait for alike in own.waits.values() for wait in alike], 0.2, False)

    def ends(self):
        self.outcome.set_result({"id": "car", **OUTCOMES[self.case["outcome"]]})

    def asked(self):
        starling, stream = self.starling, self.starling._stream
        self.calls = asyncio.gather(starling.query(QUERY), starling.query_all([QUERY]), starling.members("zone"))
        stream._ping_times[1] = self.ms / 1000
        stream._on_query_line({"query": "1", "version": 1, "snapshot": self.snapshot, "stale": False})
        stream._on_progress({"progress": self.snapshot, "stale": False, "except": [], "pong": 1})

    def shown(self):
        self.starling._stream._on_progress({"progress": self.snapshot, "stale": False, "except": [], "pong": 1})
        self.answer.set_result({"snapshot": self.snapshot, "stale": False})


async def settle():
    for _ in range(30):
        await asyncio.sleep(0)


class OwnWritesTest(unittest.IsolatedAsyncioTestCase):
    async def test_each_case_holds_for_each_kind_of_result(self):
        self.assertTrue(CASES)
        asyncio.get_running_loop().set_debug(False)  # It would log each jump of the clock.
        for case in CASES:
            run = Run(case)
            with self.subTest(case["case"]), mock.patch("time.monotonic", lambda: run.ms / 1000):
                verdicts = await run.verdicts()
                self.assertEqual(verdicts, dict.fromkeys(verdicts, case["verdict"]))
