"""The client against one name with two addresses."""
import asyncio
import socket
import unittest
from functools import partial
from unittest import mock

from aiohttp import test_utils, web
from starling_client import Starling, StarlingError

REPORT = {"op": "update", "id": "car", "seq": 1, "lon": 0, "lat": 0}


class AddressesTest(unittest.IsolatedAsyncioTestCase):
    async def start(self, *closed, at=("ours", "ours"), **options):
        """Each address is a node of the cluster in `at`, or a stranger that answers with the status there."""
        self.enterContext(mock.patch("starling_client.identity.log"))
        self.at, self.applied, self.writes, port, found = list(at), [], [], 0, []
        for index, host in enumerate(("127.0.0.1", "127.0.0.2")):
            server = test_utils.RawTestServer(partial(self.serve, index), host=host, port=port)
            port = (await self.enterAsyncContext(server)).port
            found.append((socket.AF_INET, socket.SOCK_STREAM, 6, "", (host, port)))
        found += [(socket.AF_INET6, socket.SOCK_STREAM, 6, "", (host, port, 0, 0)) for host in closed]
        real = socket.getaddrinfo

        def rotating(host, *more):
            found.append(found.pop(0))
            return list(found) if host == "fleet_starling" else real(host, *more)

        self.enterContext(mock.patch("socket.getaddrinfo", rotating))
        self.starling = await self.enterAsyncContext(
            Starling(f"fleet_starling:{port}", **{"patience": 60, "retry_for": 60, **options}))
        return await self.write()

    async def serve(self, index, request):
        await request.read()
        if request.path == "/v1/write":
            self.writes.append((index, request.transport))
        cluster = self.at[index]
        if isinstance(cluster, int):
            return web.Response(status=cluster)
        is_meant = request.headers.get("Starling-Cluster", cluster) == cluster
        if is_meant and request.path == "/v1/write":
            self.applied.append(cluster)
        return web.Response(status=200 if is_meant else 503, headers={"Starling-Cluster": cluster},
                            text='{"id":"car","outcome":"applied"}\n')

    async def write(self, id="car"):
        return (await self.starling.write([{**REPORT, "id": id}]))[0]["outcome"]

    async def test_one_failure_moves_all_writes_on_though_many_connections_are_idle(self):
        for turned in (502, 404, 403, "other"):
            with self.subTest(turned):
                await self.start()
                await asyncio.gather(*(self.write(str(id)) for id in range(20)))
                failing = self.writes[-1][0]
                self.at[failing], self.writes = turned, []
                for _ in range(20):
                    self.assertEqual(await self.write(), "applied")
                await asyncio.gather(*(self.write(str(id)) for id in range(20)))
                self.assertEqual([index for index, _ in self.writes], [failing] + [1 - failing] * 40)
                self.assertEqual(set(self.applied), {"ours"})

    async def test_a_return_to_an_address_takes_new_connections(self):
        await self.start(retry_for=0)
        await asyncio.gather(*(self.write(str(id)) for id in range(20)))
        self.at = [502] * 2
        self.assertEqual([await self.write(), await self.write()], ["unknown"] * 2)
        self.at = ["ours"] * 2
        await self.write()
        self.assertEqual(self.writes.count(self.writes[-1]), 1)

    async def test_a_stranger_at_either_address_is_an_error_at_the_start_unless_the_id_is_given(self):
        for at in (["c1", "other"], ["other", "c1"]):
            self.assertEqual(await self.start(at=at, retry_for=0), "refused")
            self.assertEqual(self.applied, [])
            self.assertEqual(await self.start(at=at, cluster_id="0C1\n"), "applied")
            self.assertEqual(self.applied, ["c1"])

    async def test_neither_one_address_nor_all_take_the_client_to_another_cluster(self):
        for at in ([502, "other"], ["other", "other"]):
            await self.start(retry_for=0)
            self.at = at
            self.assertEqual({await self.write() for _ in range(6)}, {"unknown"})
            self.assertEqual(self.applied, ["ours"])

    async def test_all_addresses_together_speak_for_a_name_though_its_ipv6_one_is_closed(self):
        await self.start("::1")
        self.at = [403] * 2
        with self.assertRaisesRegex(StarlingError, "403"):
            await self.write()
