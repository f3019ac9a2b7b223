"""The client against mock nodes, and other web servers at their addresses."""
import asyncio
import unittest
from unittest import mock

from aiohttp import test_utils, web
from starling_client import Starling, StarlingError

REPORT = {"op": "update", "id": "car", "seq": 1, "lon": 0, "lat": 0}
OURS = {"Starling-Cluster": "ours"}
STRANGERS = [(404, "<html>"), (404, '{"error":"not found"}'), (405, ""), (401, ""), (200, "<html>"), (200, "{}")]


class StrangersTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.enterContext(mock.patch("random.shuffle"))  # The client starts at the first server.
        self.enterContext(mock.patch("starling_client.stream.log"))
        self.replies, self.asked = {}, []
        app = web.Application()
        app.add_routes([web.route("*", "/{node}/{path:.*}", self.serve)])
        self.server = await self.enterAsyncContext(test_utils.TestServer(app))

    async def serve(self, request):
        """A server that has no reply left in its list is a node, of the kind that names its cluster only in /readyz."""
        node, path = request.match_info["node"], request.match_info["path"]
        if path in ("readyz", "v1/waiting", "v1/waiting/writes"):
            return web.Response(headers=OURS)
        self.asked.append(node)
        if self.replies[node]:
            status, text, *headers = self.replies[node].pop()
            return web.Response(status=status, text=text, headers=dict(*headers))
        if path == "v1/objects/nobody":
            return web.Response(status=404, text='{"error":"there is no object \'nobody\'"}\n')
        if path != "v1/watch":
            return web.Response(text='{"id":"car","outcome":"applied","snapshot":1000,"ageMs":0}\n')
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            if message.json()["op"] == "watch":
                await socket.send_json({"query": "1", "version": 1, "snapshot": 1, "stale": False, "objects": []})
        return socket

    async def client(self, **replies):
        self.replies, self.asked = replies, []
        servers = [str(self.server.make_url(f"/{node}")) for node in replies]
        return await self.enterAsyncContext(Starling(*servers, patience=60, retry_for=60))

    async def first_result(self, starling):
        return await asyncio.wait_for(anext(aiter(starling.watch({"ids": ["car"]}))), 60)

    async def test_calls_and_watches_leave_a_stranger(self):
        for reply in STRANGERS:
            with self.subTest(reply):
                self.assertIsNotNone(await (await self.client(a=[reply], b=[])).get("car"))
                [result] = await (await self.client(a=[reply], b=[])).write([REPORT])
                self.assertEqual(result["outcome"], "applied")
                await self.first_result(await self.client(a=[reply], b=[]))
                self.assertEqual(self.asked, ["a", "b"])

    async def test_they_wait_out_a_missing_route_at_the_only_address(self):
        self.assertIsNotNone(await (await self.client(a=[(404, "")] * 2)).get("car"))
        await self.first_result(await self.client(a=[(404, "")] * 2))

    async def test_only_a_node_says_that_an_object_is_absent(self):
        self.assertIsNone(await (await self.client(a=[], b=[])).get("nobody"))
        with self.assertRaisesRegex(StarlingError, "nothing at"):
            await (await self.client(a=[(404, '{"error":"there is nothing at"}', OURS)], b=[])).get("car")

    async def test_a_refusal_is_final_if_it_is_a_nodes_or_all_servers_give_it(self):
        with self.assertRaisesRegex(StarlingError, "400 bad"):
            await (await self.client(a=[(400, "bad", OURS)], b=[])).query({})
        with self.assertRaisesRegex(StarlingError, "413 too large"):
            await (await self.client(a=[(413, "too large")], b=[(413, "too large")])).write([REPORT])
        with self.assertRaisesRegex(StarlingError, "401"):
            await self.first_result(await self.client(a=[(401, "")], b=[(401, "")]))

    async def test_refusals_do_not_add_up_across_an_answer(self):
        starling = await self.client(a=[(401, "")], b=[])
        await starling.get("car")
        self.replies["b"] = [(401, "")]
        self.assertIsNotNone(await starling.get("car"))
