"""A reader of events against a mock node that fails late, or never ends."""
import asyncio
import contextlib
import unittest
from unittest import mock

import aiohttp
from aiohttp import test_utils, web
from starling_client import Starling, StarlingError


class EventsTest(unittest.IsolatedAsyncioTestCase):
    async def test_now_stays_the_time_of_the_call_in_a_failover(self):
        asked = []

        async def events(request):
            asked.append(request.query["after"])
            if len(asked) == 2:
                return web.Response(text='{"cursor":"late","progress":1}\n', headers={"Starling-Now": "900000"})
            if len(asked) > 2:
                return web.Response(text='{"cursor":"c","event":"enter"}\n')
            await asyncio.sleep(0.11)
            return web.Response(status=503)

        app = web.Application()
        app.add_routes([web.get("/v1/events", events)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        starling = await self.enterAsyncContext(Starling(str(server.make_url("")), patience=60))
        reader = aiter(starling.events("tolls", "now"))
        await anext(reader)
        await reader.aclose()
        self.assertRegex(asked[2], r"^since-\d+$")
        self.assertLessEqual(int(asked[2].removeprefix("since-")), 900_000 - 110)

    async def test_a_cancellation_that_meets_arriving_data_ends_the_reader(self):
        async def events(request):
            reply = web.StreamResponse()
            await reply.prepare(request)
            await reply.write(b'{"cursor":"c","event":"enter"}\n')
            return reply

        async def cancel_on_data(content):
            part = await readany(content)
            reading.cancel()
            return part

        async def read():
            async with contextlib.aclosing(aiter(starling.events("tolls"))) as reader:
                await anext(reader)
                await asyncio.sleep(0)

        app = web.Application()
        app.add_routes([web.get("/v1/events", events)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        starling = await self.enterAsyncContext(Starling(str(server.make_url("")), patience=60))
        await read()
        readany = aiohttp.StreamReader.readany
        with mock.patch.object(aiohttp.StreamReader, "readany", cancel_on_data):
            reading = asyncio.create_task(read())
            await asyncio.wait([reading])
        self.assertTrue(reading.cancelled())

    async def test_a_client_that_has_never_found_its_cluster_raises_and_suggests_tls(self):
        async def hang_up(reader, writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.close()

        server = await self.enterAsyncContext(await asyncio.start_server(hang_up, "127.0.0.1", 0))
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        starling = await self.enterAsyncContext(Starling(address, patience=60, retry_for=0))
        with self.assertRaisesRegex(StarlingError, "https://"):
            await asyncio.wait_for(anext(aiter(starling.events("tolls"))), 30)

    async def test_a_lasting_outage_is_logged_once_and_outlasted(self):
        async def events(request):
            asked.append(request)
            if len(asked) < 4:
                return web.Response(status=503, text="no majority")
            return web.Response(text='{"cursor":"c","event":"enter"}\n')

        asked, app = [], web.Application()
        app.add_routes([web.get("/v1/events", events)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        starling = await self.enterAsyncContext(Starling(str(server.make_url("")), patience=60, retry_for=0))
        with self.assertLogs("starling_client") as logged:
            async with contextlib.aclosing(aiter(starling.events("tolls"))) as reader:
                self.assertEqual((await anext(reader))["event"], "enter")
        self.assertEqual(["503 no majority" in line for line in logged.output], [True])

    async def test_a_path_in_place_of_a_tls_context_is_refused_at_once(self):
        with self.assertRaisesRegex(TypeError, "SSLContext"):
            Starling("127.0.0.1:1", tls="ca.crt")

    async def test_a_change_of_fences_is_stamped(self):
        async def fences(request):
            stamps.append(int(request.headers.get("Starling-Sent", 0)))
            return web.Response(text='{"fence":"toll","outcome":"applied"}\n', headers=headers)

        stamps, headers = [], {"Starling-Cluster": "c", "Starling-Time": "5000"}
        app = web.Application()
        app.add_routes([web.post("/v1/fences", fences)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        starling = await self.enterAsyncContext(Starling(str(server.make_url("")), patience=60))
        for version in (1, 2):
            await starling.change_fences([{"op": "delete", "fence": "toll", "version": version}])
        self.assertEqual(stamps[0], -1)
        self.assertGreaterEqual(stamps[1], 4999)
