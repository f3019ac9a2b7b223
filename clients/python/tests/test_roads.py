"""A query by road at a mock node."""
import unittest

from aiohttp import test_utils, web
from starling_client import Starling


class RoadsTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_result_names_its_map_and_says_if_it_is_off_the_roads(self):
        async def serve(request):
            body = {"snapshot": 1000, "stale": False, "map": "dc2f", "offRoad": True, "objects": []}
            return web.json_response(body, headers={"Starling-Cluster": "ours"})

        app = web.Application()
        app.add_routes([web.route("*", "/{path:.*}", serve)])
        async with test_utils.TestServer(app) as server, Starling(str(server.make_url(""))) as starling:
            result = await starling.query({"nearest": {"lon": 1, "lat": 2, "k": 5, "road": {"map": "m", "max": 60}}})
        self.assertEqual((result.map, result.off_road), ("dc2f", True))
