"""A reader of events against a mock node whose first answer is a late failure."""
import asyncio
import unittest

from aiohttp import test_utils, web
from starling_client import Starling


class EventsTest(unittest.IsolatedAsyncioTestCase):
    async def test_now_stays_the_time_of_the_call_in_a_failover(self):
        asked = []

        async def events(request):
            asked.append(request.query["after"])
            if len(asked) > 1:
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
        self.assertRegex(asked[1], r"^now-\d{3,}$")
