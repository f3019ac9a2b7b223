"""Writes that wait in the client, against a mock node that refuses them all and may take their names."""
import asyncio
import json
import unittest

from aiohttp import test_utils, web
from starling_client import Starling

REPORT = {"op": "update", "id": "car", "seq": 1, "lon": 0, "lat": 0}
CAUSE = {"cause": "source", "sender": "bridge"}


class NamesTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.named, self.watched = asyncio.Queue(), asyncio.Queue()
        self.takes_over, self.outcome, self.answer = True, "refused", {"snapshot": 5, "stale": False}
        self.socket, self.ping, self.ping_before_name = None, 0, 0
        app = web.Application()
        app.add_routes([web.get("/v1/watch", self.watch), web.route("*", "/{path:.*}", self.serve)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        self.starling = await self.enterAsyncContext(
            Starling(str(server.make_url("")), name="depot", patience=60, retry_for=600))

    async def serve(self, request):
        reply = self.answer
        if request.path == "/v1/write":
            reply = {"id": "car", "outcome": self.outcome, "retryAfterMs": 100, "snapshot": 9}
        elif request.path == "/v1/waiting/writes":
            self.ping_before_name = self.ping
            self.named.put_nowait((request.query, request.headers["Starling-Client"], await request.json()))
            reply = {"takenOver": self.takes_over}
        return web.Response(text=json.dumps(reply) + "\n", headers={"Starling-Cluster": "c"})

    async def watch(self, request):
        socket = self.socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            if (line := message.json())["op"] == "ping":
                self.ping = line["token"]
            elif line["op"] == "watch":
                self.watched.put_nowait(line["query"])
                await socket.send_json(
                    {"query": line["query"], "version": 1, "snapshot": 5, "stale": True, "staleBecause": CAUSE})
        return socket

    async def await_cause(self, cause):
        async with asyncio.timeout(20):
            while (await self.starling.query({"ids": ["car"]})).stale_because != cause:
                await asyncio.sleep(0.01)

    async def test_a_named_write_makes_nothing_stale_until_its_name_lapses(self):
        call = asyncio.create_task(self.starling.write([REPORT]))
        query, sender, write = await asyncio.wait_for(self.named.get(), 20)
        self.assertEqual((sender, write), ("depot", REPORT))
        self.assertGreaterEqual(int(query["ms"]), 200)
        async with asyncio.timeout(60):
            while (await self.named.get())[0]["ms"] != "1":
                pass
        await self.await_cause(None)
        self.takes_over = False
        await self.await_cause({"cause": "write", "sender": "depot"})
        self.outcome = "applied"
        await call

    async def test_a_pong_from_before_its_naming_does_not_excuse_a_late_write(self):
        with self.starling.watch({"ids": ["car"]}) as watch:
            await anext(aiter(watch))
            call = asyncio.create_task(self.starling.write([REPORT]))
            is_late = asyncio.create_task(asyncio.sleep(0.51))
            await asyncio.wait_for(self.named.get(), 20)
            ping = self.ping_before_name
            await asyncio.sleep(0.02)
            await self.socket.send_json({"progress": 5, "stale": False, "except": [], "pong": ping})
            await is_late
            stale = watch.result.stale
        self.outcome = "applied"
        await call
        self.assertTrue(stale)

    async def test_a_write_that_is_given_up_is_handed_over(self):
        self.starling._nodes.retry_for = 0
        await self.starling.write([REPORT])
        query, _, write = await asyncio.wait_for(self.named.get(), 20)
        self.assertIn("givenUpMs", query)
        self.assertEqual(write, REPORT)
        await self.starling._backlog._teller
        await self.await_cause(None)

    async def test_results_have_the_nodes_cause_and_a_watch_its_name(self):
        self.answer = {"snapshot": 5, "stale": True, "staleBecause": CAUSE}
        await self.await_cause(CAUSE)
        with self.starling.watch({"ids": ["car"]}, name="rider") as watch:
            self.assertEqual((await anext(aiter(watch))).stale_because, CAUSE)
        self.assertEqual(await self.watched.get(), "rider#1")

    async def test_a_name_that_no_header_can_carry_is_refused(self):
        with self.assertRaisesRegex(ValueError, "printable ASCII"):
            Starling("127.0.0.1:1", name="two\nlines")
