"""How many connections a client opens to a balancer that fails."""
import asyncio
import unittest
from unittest import mock

import aiohttp
from aiohttp import test_utils, web
from starling_client import Starling, StarlingError
from starling_client.way import spread

QUERY = {"ids": ["car"]}


class ReconnectsTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.connections, self.requests, self.freed = set(), 0, asyncio.Event()
        app = web.Application()
        app.add_routes([web.post("/v1/query", self.query)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        self.addCleanup(self.freed.set)
        self.starling = await self.enterAsyncContext(Starling(str(server.make_url("")), patience=60, retry_for=0))

    async def query(self, request):
        self.connections.add(request.transport)
        self.requests += 1
        return await self.reply(request)

    async def test_one_that_answers_for_itself_keeps_its_connection(self):
        self.reply = mock.AsyncMock(side_effect=lambda _: web.Response(status=503))
        for _ in range(5):
            with self.assertRaises(StarlingError):
                await self.starling.query(QUERY)
        self.assertEqual((self.requests, len(self.connections)), (5, 1))
        self.assertEqual(len(spread(self.starling._nodes.route, 9)), 2)

    async def test_after_a_failure_two_connections_are_made_at_a_time(self):
        async def connect(*given, **named):
            nonlocal connecting, most
            connecting += 1
            most = max(most, connecting)
            try:
                return await create_connection(*given, **named)
            finally:
                connecting -= 1

        async def hold(_):
            if len(self.connections) > 30:
                self.freed.set()
            await self.freed.wait()
            return web.json_response({"snapshot": 1, "stale": False})

        self.enterContext(mock.patch("starling_client.visit.HANDSHAKE_SECONDS", 600, create=True))
        self.reply = mock.AsyncMock(side_effect=lambda request: request.transport.close() or web.Response())
        with self.assertRaises(StarlingError):
            await self.starling.query(QUERY)
        self.reply, connecting, most = hold, 0, 0
        create_connection = aiohttp.TCPConnector._create_connection
        with mock.patch.object(aiohttp.TCPConnector, "_create_connection", connect):
            await asyncio.gather(*(self.starling.query(QUERY) for _ in range(30)))
        self.assertEqual(most, 2)
