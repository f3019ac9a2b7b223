"""Deleting a space at mock nodes below level 6."""
import unittest

from aiohttp import test_utils, web
from starling_client import Starling


class SpacesTest(unittest.IsolatedAsyncioTestCase):
    async def deletions(self, knows_made):
        applied = []

        async def serve(request):
            status, body = 200, {"spaces": [{"name": "fleet", "made": 7}]}
            if "made" in request.query and not knows_made:
                status, body = 400, {"error": "the URL parameter 'made' is unknown; this path takes none"}
            elif request.method == "DELETE":
                applied.append(request.path_qs)
            return web.json_response(body, status=status, headers={"Starling-Cluster": "ours"})

        app = web.Application()
        app.add_routes([web.route("*", "/{path:.*}", serve)])
        async with test_utils.TestServer(app) as server, Starling(str(server.make_url(""))) as starling:
            await starling.delete_space("fleet")
        return applied

    async def test_a_delete_names_the_space_that_it_has_seen(self):
        self.assertEqual(await self.deletions(knows_made=True), ["/v1/spaces/fleet?made=7"])

    async def test_a_delete_works_at_a_node_that_cannot_check_that(self):
        self.assertEqual(await self.deletions(knows_made=False), ["/v1/spaces/fleet"])
