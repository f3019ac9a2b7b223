"""Deleting a space at a mock node."""
import unittest

from aiohttp import test_utils, web
from starling_client import Starling


class SpacesTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_delete_names_the_space_that_it_has_seen(self):
        applied = []

        async def serve(request):
            if request.method == "DELETE":
                applied.append(request.path_qs)
            body = {"spaces": [{"name": "fleet", "made": 7}], "version": 9}
            return web.json_response(body, headers={"Starling-Cluster": "ours"})

        app = web.Application()
        app.add_routes([web.route("*", "/{path:.*}", serve)])
        async with test_utils.TestServer(app) as server, Starling(str(server.make_url(""))) as starling:
            await starling.delete_space("fleet")
        self.assertEqual(applied, ["/v1/spaces/fleet?seen=9&made=7"])
