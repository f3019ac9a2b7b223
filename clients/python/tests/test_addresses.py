"""The client against one name with two addresses."""
import socket
import unittest
from functools import partial
from unittest import mock

from aiohttp import test_utils, web
from starling_client import Starling, StarlingError

REPORT = {"op": "update", "id": "car", "seq": 1, "lon": 0, "lat": 0}


class AddressesTest(unittest.IsolatedAsyncioTestCase):
    async def start(self, *closed):
        """Each address is a node of the cluster in `at`, or a stranger that answers with the status there."""
        self.at, self.applied, port, found = ["ours", "ours"], [], 0, []
        for index, host in enumerate(("127.0.0.1", "127.0.0.2")):
            server = test_utils.RawTestServer(partial(self.serve, index), host=host, port=port)
            port = (await self.enterAsyncContext(server)).port
            found.append((socket.AF_INET, socket.SOCK_STREAM, 6, "", (host, port)))
        found += [(socket.AF_INET6, socket.SOCK_STREAM, 6, "", (host, port, 0, 0)) for host in closed]
        real = socket.getaddrinfo
        self.enterContext(mock.patch(
            "socket.getaddrinfo", lambda host, *more: found if host == "starling.example" else real(host, *more)))
        self.starling = await self.enterAsyncContext(Starling(f"starling.example:{port}", patience=60, retry_for=4))
        await self.write()

    async def serve(self, index, request):
        await request.read()
        cluster = self.at[index]
        if isinstance(cluster, int):
            return web.Response(status=cluster)
        is_meant = request.headers.get("Starling-Cluster", cluster) == cluster
        if is_meant and request.path == "/v1/write":
            self.applied.append(cluster)
        reply = web.Response(status=200 if is_meant else 503, headers={"Starling-Cluster": cluster},
                             text='{"id":"car","outcome":"applied"}\n')
        reply.force_close()
        return reply

    async def write(self):
        return (await self.starling.write([REPORT]))[0]["outcome"]

    async def test_writes_stay_with_their_cluster_when_the_second_address_turns(self):
        for second in (502, 404, 403, "other"):
            with self.subTest(second):
                await self.start()
                self.at[1] = second
                for _ in range(4):
                    self.assertEqual(await self.write(), "applied")
                self.assertEqual(self.applied, ["ours"] * 5)

    async def test_one_of_two_addresses_does_not_take_the_client_to_another_cluster(self):
        await self.start()
        self.at = [502, "other"]
        self.assertEqual(await self.write(), "unknown")
        self.assertEqual(self.applied, ["ours"])

    async def test_all_addresses_together_speak_for_a_name_though_its_ipv6_one_is_closed(self):
        await self.start("::1")
        self.at = ["restored"] * 2
        await self.write()
        self.assertEqual(self.applied, ["ours", "restored"])
        self.at = [403] * 2
        with self.assertRaisesRegex(StarlingError, "403"):
            await self.write()
