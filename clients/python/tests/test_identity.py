"""The client against mock nodes of two clusters."""
import asyncio
import unittest

from aiohttp import test_utils, web
from starling_client import Starling

REPORT = {"op": "update", "id": "car", "seq": 1, "lon": 0, "lat": 0}


class IdentityTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.clusters, self.full, self.applied, self.streams = {}, set(), [], asyncio.Queue()
        app = web.Application()
        app.add_routes([web.route("*", "/{node}/{path:.*}", self.serve)])
        self.server = await self.enterAsyncContext(test_utils.TestServer(app))

    async def serve(self, request):
        node, path = request.match_info["node"], request.match_info["path"]
        cluster = self.clusters[node]
        if cluster is None:
            return web.Response(status=502)
        if path == "readyz" or request.headers.get("Starling-Cluster", cluster) != cluster:
            return web.Response(status=200 if path == "readyz" else 503, headers={"Starling-Cluster": cluster})
        if path == "v1/write":
            self.applied.append(cluster)
            return web.Response(text='{"id":"car","outcome":"applied"}\n')
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        self.streams.put_nowait(cluster)
        async for _ in socket:
            await socket.send_json({"progress": 1, "stale": False, "except": []})
        return socket

    async def client(self, **clusters):
        self.clusters = clusters
        servers = [str(self.server.make_url(f"/{node}")) for node in clusters]
        return await self.enterAsyncContext(Starling(*servers, patience=60, retry_for=1))

    async def outcome(self, starling):
        return (await starling.write([REPORT]))[0]

    async def test_it_starts_with_the_cluster_of_most_servers(self):
        for _ in range(30):
            await self.outcome(await self.client(a="ours", b="other", c="ours"))
        self.assertEqual(self.applied, ["ours"] * 30)

    async def test_it_says_so_if_no_cluster_has_most(self):
        self.assertIn("different clusters", (await self.outcome(await self.client(a="ours", b="other")))["error"])
        self.assertEqual(self.applied, [])

    async def test_it_says_why_no_server_has_answered(self):
        plain = [str(self.server.make_url(f"/{node}").with_scheme("https")) for node in "ab"]
        starling = await self.enterAsyncContext(Starling(*plain, patience=60, retry_for=0))
        self.assertIn("SSL", (await self.outcome(starling))["error"])

    async def test_it_leaves_a_stranger_alone_while_its_own_cluster_is_down(self):
        starling = await self.client(a="ours", b="ours", c="ours")
        await self.outcome(starling)
        self.clusters = {"a": None, "b": "other", "c": None}
        starling.watch({"ids": ["car"]})
        self.assertEqual((await self.outcome(starling))["outcome"], "unknown")
        self.assertEqual(self.applied, ["ours"])
        self.assertTrue(self.streams.empty())

    async def test_writes_and_the_stream_go_over_once_most_servers_have(self):
        starling = await self.client(a="ours", b="ours", c="ours")
        starling.watch({"ids": ["car"]})
        self.assertEqual(await self.streams.get(), "ours")
        self.clusters = dict.fromkeys("abc", "restored")
        self.assertEqual((await self.outcome(starling))["outcome"], "applied")
        self.assertEqual(await asyncio.wait_for(self.streams.get(), 30), "restored")
