"""The client against a mock node that fails in each way."""
import asyncio
import json
import unittest

from aiohttp import test_utils, web
from starling_client import Starling

MARK = {"op": "mark", "id": "car", "add": ["a"], "key": "1"}
PLAIN = {"op": "update", "id": "car", "seq": 2, "lon": 0, "lat": 0}
TAGGED = {**PLAIN, "seq": 1, "tags": []}
TURNS = [{**(TAGGED if seq % 2 else PLAIN), "seq": seq} for seq in range(1, 1001)]


class FailuresTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.replies, self.bodies, self.sent, self.sockets = [], [], [], asyncio.Queue()
        app = web.Application()
        app.add_routes([web.post("/{node}/v1/write", self.write), web.get("/{node}/v1/watch", self.watch)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        self.starling = await self.enterAsyncContext(
            Starling(str(server.make_url("/a")), str(server.make_url("/b")), patience=60, retry_for=1))

    async def write(self, request):
        self.bodies.append((request.match_info["node"], (await request.text()).count('"op"')))
        self.sent.append([json.loads(line) for line in (await request.text()).splitlines()])
        outcomes = self.replies.pop(0) if self.replies else ["refused"]
        if outcomes is None:
            return web.Response(status=502)
        return web.Response(text="".join(json.dumps({"id": "car", "outcome": each}) + "\n" for each in outcomes))

    async def watch(self, request):
        socket, pings = web.WebSocketResponse(), asyncio.LifoQueue()
        await socket.prepare(request)
        async for message in socket:
            line = message.json()
            if line["op"] == "ping":
                pings.put_nowait(line["token"])
            else:
                self.sockets.put_nowait((socket, pings))
        return socket

    async def outcomes(self, writes):
        return [result["outcome"] for result in await self.starling.write(writes)]

    async def test_refused_is_said_only_if_no_attempt_can_have_applied(self):
        self.assertEqual(await self.outcomes([MARK]), ["refused"])
        self.replies = [None]
        self.assertEqual(await self.outcomes([MARK]), ["unknown"])

    async def test_the_rest_of_a_short_reply_goes_to_the_next_node(self):
        self.replies = [["applied"], ["applied", "conflict"]]
        marks = [{**MARK, "id": id} for id in "abc"]
        self.assertEqual(await self.outcomes(marks), ["applied", "applied", "conflict"])
        self.assertIn(self.bodies, ([("a", 3), ("b", 2)], [("b", 3), ("a", 2)]))

    async def test_a_write_waits_for_those_that_it_does_not_make_needless(self):
        self.replies = [None, ["refused"], ["applied"], ["applied"] * 3, ["applied"], ["applied"]]
        self.assertEqual(await self.outcomes([MARK, PLAIN, TAGGED, TAGGED, PLAIN, MARK]), ["applied"] * 6)
        self.assertEqual(self.sent, [[MARK], [MARK], [MARK], [PLAIN, TAGGED, TAGGED], [PLAIN], [MARK]])

    async def test_reports_that_take_turns_to_have_tags_need_few_requests(self):
        self.replies = [["applied"] * 1000] * 600
        await self.outcomes(TURNS + [MARK, TAGGED])
        self.assertLess(len(self.sent), 20)
        self.assertEqual([request[-1] for request in self.sent[-4:]], [*TURNS[-2:], MARK, TAGGED])
        self.assertEqual(sum(map(len, self.sent)), 1002)

    async def test_late_tags_overtake_no_newer_report_even_in_a_long_row(self):
        self.replies = [["applied"] * 1000] * 600
        await self.outcomes(TURNS + [TAGGED])
        self.assertEqual(self.sent[-1][-2:], [TURNS[-1], TAGGED])

    async def test_no_write_is_sent_behind_one_that_failed(self):
        self.replies = [None]
        self.assertEqual(await self.outcomes([TAGGED, PLAIN]), ["unknown", "refused"])
        self.assertNotIn(PLAIN, sum(self.sent, []))

    async def test_a_release_keeps_one_key_through_its_retries(self):
        self.replies = [None, ["applied"], ["applied"]]
        for _ in range(2):
            await self.starling.release("car", "claimed", "ride")
        first, retry, second = (release.get("key") for [release] in self.sent)
        self.assertEqual(first, retry)
        self.assertNotEqual(first, second)

    async def client_of(self, write, **options):
        app = web.Application()
        app.add_routes([web.post("/v1/write", write)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        return await self.enterAsyncContext(Starling(str(server.make_url("")), **options))

    async def test_a_request_that_is_too_large_for_the_link_goes_in_pieces(self):
        async def narrow_write(request):
            count = len((await request.text()).splitlines())
            while count > 100 and request.transport:
                await asyncio.sleep(0.05)
            return web.Response(text=(json.dumps({"id": "car", "outcome": "applied"}) + "\n") * count)

        starling = await self.client_of(narrow_write, patience=0.5, retry_for=30)
        self.assertEqual({result["outcome"] for result in await starling.write([PLAIN] * 400)}, {"applied"})

    async def test_the_first_attempt_and_its_wait_do_not_use_up_the_retries(self):
        async def write(_):
            self.sent.append([])
            if len(self.sent) > 1:
                return web.Response(text=json.dumps({"id": "car", "outcome": "applied"}) + "\n")
            await asyncio.sleep(1.2)
            return web.Response(status=502)

        starling = await self.client_of(write, patience=60, retry_for=1)
        self.assertEqual((await starling.write([PLAIN]))[0]["outcome"], "applied")

    async def test_calls_that_wait_their_turn_do_not_time_out(self):
        async def slow_write(request):
            await asyncio.sleep(0.5)
            return web.Response(text=json.dumps({"id": "car", "outcome": "applied"}) + "\n")

        starling = await self.client_of(slow_write, patience=4, retry_for=0)
        results = await asyncio.gather(*(starling.write([PLAIN]) for _ in range(1000)))
        self.assertEqual({result["outcome"] for [result] in results}, {"applied"})

    async def test_results_turn_stale_unprompted_and_never_go_back(self):
        async def serve(snapshot, count):
            socket, pings = await self.sockets.get()
            await socket.send_json({"query": "1", "version": 1, "snapshot": snapshot, "stale": False, "count": count})
            return socket, pings

        async def keep_fresh(socket, pings, snapshot):
            while True:
                await socket.send_json({"progress": snapshot, "stale": False, "except": [], "pong": await pings.get()})

        async def first(stale):
            async with asyncio.timeout(30):
                async for result in watch:
                    if result.stale == stale:
                        return result.snapshot, result.count

        watch = self.starling.watch({"circle": {"lon": 0, "lat": 0, "meters": 1}, "count": True})
        socket, pings = await serve(100, 1)
        ponging = asyncio.create_task(keep_fresh(socket, pings, 110))
        self.assertEqual(await first(stale=False), (110, 1))
        ponging.cancel()
        self.assertEqual(await first(stale=True), (110, 1))

        await socket.send_json({"leaving": True})
        socket, pings = await serve(90, 2)
        await asyncio.sleep(0.1)
        self.assertEqual(await first(stale=True), (110, 1))
        ponging = asyncio.create_task(keep_fresh(socket, pings, 120))
        self.assertEqual(await first(stale=False), (120, 2))
        ponging.cancel()
