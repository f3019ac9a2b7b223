"""The client against a mock node that grants credit."""
import asyncio
import unittest

from aiohttp import test_utils, web
from starling_client import Starling

WRITES = 5000


def fleet(number):
    return [{"op": "update", "id": f"{number}-{car}", "seq": 1, "lon": 0, "lat": 0} for car in range(WRITES)]


class CreditTest(unittest.IsolatedAsyncioTestCase):
    async def held_of_six(self, credit):
        """How many of six full requests at once are held back, after a first whose reply had these headers."""
        async def serve(request):
            if request.path in ("/readyz", "/v1/waiting", "/v1/waiting/writes"):
                return web.Response(headers={"Starling-Cluster": "c1"})
            await request.read()
            held.append("Starling-Held" in request.headers)
            await asyncio.sleep(0.01)
            return web.Response(headers=credit, text='{"id":"car","outcome":"applied"}\n' * WRITES)

        held = []
        server = await self.enterAsyncContext(test_utils.RawTestServer(serve))
        async with Starling(str(server.make_url("")), patience=60) as starling:
            await starling.write(fleet(0))
            results = await asyncio.gather(*(starling.write(fleet(number)) for number in range(6)))
        self.assertEqual({result["outcome"] for some in results for result in some}, {"applied"})
        return sum(held)

    async def test_a_slow_node_gets_no_more_than_its_credit_and_hears_of_the_wait(self):
        self.assertEqual(await self.held_of_six({"Starling-Credit": "1"}), 4)

    async def test_a_quick_node_and_an_old_one_get_all_at_once(self):
        self.assertEqual(await self.held_of_six({"Starling-Credit": "600000"}), 0)
        self.assertEqual(await self.held_of_six({}), 0)
