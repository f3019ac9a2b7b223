"""The client against mock nodes of two clusters."""
import asyncio
import itertools
import time
import unittest
from unittest import mock

from aiohttp import test_utils, web
from starling_client import Starling, StarlingError

REPORT = {"op": "update", "id": "car", "seq": 1, "lon": 0, "lat": 0}


class IdentityTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        for module in ("identity", "stream"):
            self.enterContext(mock.patch(f"starling_client.{module}.log"))
        self.clusters, self.applied, self.streams = {}, [], asyncio.Queue()
        app = web.Application()
        app.add_routes([web.route("*", "/{node}/{path:.*}", self.serve)])
        self.server = await self.enterAsyncContext(test_utils.TestServer(app))

    async def serve(self, request):
        node, path = request.match_info["node"], request.match_info["path"]
        cluster = self.clusters[node]
        if cluster is None or path.startswith("v1/waiting"):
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

    async def client(self, cluster_id=None, **clusters):
        self.clusters = clusters
        servers = [str(self.server.make_url(f"/{node}")) for node in clusters]
        return await self.enterAsyncContext(Starling(*servers, cluster_id=cluster_id, patience=60, retry_for=1))

    async def outcome(self, starling):
        return (await starling.write([REPORT]))[0]

    async def test_servers_of_different_clusters_are_an_error(self):
        starling = await self.client(a="ours", b="other", c="ours")
        result = await self.outcome(starling)
        self.assertEqual(result["outcome"], "refused")
        self.assertIn("different clusters", result["error"])
        with self.assertRaisesRegex(StarlingError, "different clusters"):
            await anext(aiter(starling.watch({"ids": ["car"]})))
        self.assertEqual(self.applied, [])

    async def test_with_an_id_it_waits_for_its_own_cluster(self):
        starling = await self.client("c1", a=None, b="other")
        await self.outcome(starling)
        self.clusters["a"] = "c1"
        self.enterContext(mock.patch("starling_client.nodes.time", monotonic=mock.Mock(
            side_effect=itertools.count(time.monotonic(), 0.005))))  # A slow machine takes no attempt from it.
        await self.outcome(starling)
        self.assertEqual(self.applied, ["c1"])

    async def test_it_writes_nothing_until_half_of_the_servers_have_answered(self):
        starling = await self.client(a=None, b="other", c=None)
        self.assertIn("may be of another cluster", (await self.outcome(starling)).get("error", ""))
        self.clusters = {"a": "ours", "b": "ours", "c": None}
        await self.outcome(starling)
        self.assertEqual(self.applied, ["ours"])

    async def test_an_id_is_hexadecimal(self):
        for id in ("0", "production", "1" * 17):
            with self.assertRaisesRegex(ValueError, id):
                Starling("127.0.0.1:1", cluster_id=id)

    async def test_it_stops_when_a_late_server_contradicts_the_only_one_that_was_up(self):
        self.enterContext(mock.patch("starling_client.route.SURVEY_EVERY_SECONDS", 0))
        starling = await self.client(a=None, b="other")
        watch = starling.watch({"ids": ["car"]})
        await self.streams.get()
        self.clusters["a"] = "ours"
        with self.assertRaisesRegex(StarlingError, "different clusters"):
            await asyncio.wait_for(anext(aiter(watch)), 60)
        self.assertEqual((await self.outcome(starling))["outcome"], "refused")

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

    async def test_it_does_not_follow_its_only_server_to_another_cluster(self):
        starling = await self.client(a="ours")
        await self.outcome(starling)
        self.clusters = {"a": "restored"}
        await self.outcome(starling)
        self.assertEqual(self.applied, ["ours"])
