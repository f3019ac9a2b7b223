"""Standing queries against a mock node that is slow, full or gone."""
import asyncio
import json
import unittest
from unittest import mock

from aiohttp import test_utils, web
from starling_client import Starling, StarlingError

AREA = {"circle": {"lon": 0, "lat": 0, "meters": 1}}
SMALL = {"ids": ["car"]}
NO_ROOM = "this node is at its limit of 9 bytes of buffers for callers; try again, ask for less, or give it more heap"


def result_of(watch):
    return {"query": watch["query"], "version": watch["version"], "snapshot": 1, "stale": False, "objects": []}


def progress_of(ping):
    return {"progress": 1, "stale": False, "except": [], "pong": ping["token"]}


async def trickle(line, transport):
    """Takes five seconds over a line. Returns whether all of it went."""
    for byte in bytes([0x81, 125]) + json.dumps(line).ljust(125).encode():
        await asyncio.sleep(0.04)
        if transport.is_closing():
            return False
        transport.write(bytes([byte]))
    return True


async def until(condition):
    async with asyncio.timeout(15):
        while not condition():
            await asyncio.sleep(0.01)


class StreamTest(unittest.IsolatedAsyncioTestCase):
    async def connect(self, on_line, **options):
        """`on_line` answers each line that the node gets, on a socket and its transport."""
        async def serve(request):
            socket = web.WebSocketResponse()
            await socket.prepare(request)
            self.streams += 1
            async for message in socket:
                await on_line(message.json(), socket, request.transport)
            return socket

        self.streams = 0
        app = web.Application()
        app.add_routes([web.get("/v1/watch", serve)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        return await self.enterAsyncContext(Starling(str(server.make_url("")), **options))

    async def test_a_result_may_take_longer_than_the_patience_while_its_bytes_come(self):
        async def on_line(line, socket, transport):
            if line["op"] == "watch":
                await (trickle(result_of(line), transport) if "circle" in line else socket.send_json(result_of(line)))

        starling = await self.connect(on_line, patience=2)
        first = starling.watch(AREA)
        await until(lambda: first.result)
        later = starling.watch(AREA)
        await until(lambda: later.result)
        small = starling.watch(SMALL)
        await until(lambda: small.result)
        self.assertEqual(self.streams, 1)

    async def test_a_stale_node_is_left_only_if_another_may_be_fresh(self):
        async def on_line(line, socket, _):
            if line["op"] == "ping":
                pings.append(self.streams)
                await socket.send_json({**progress_of(line), "stale": True, "everywhere": len(pings) < 30})

        pings = []
        starling = await self.connect(on_line, patience=2)
        starling.watch(SMALL)
        await until(lambda: self.streams > 1)
        self.assertGreaterEqual(pings.count(1), 30)

    async def lines_of_changes_sat_through(self, *unanswered):
        async def on_line(line, socket, transport):
            if line["op"] == "watch" and "circle" in line and self.streams == 1:
                await socket.send_json(result_of(line))
                changes = {**result_of(line), "entered": [], "moved": [], "left": []}
                try:
                    while len(whole) < 3 and await trickle(changes, transport):
                        whole.append(changes)
                finally:
                    ended.set()  # A newer aiohttp cancels this handler when the client leaves.

        whole, ended = [], asyncio.Event()
        starling = await self.connect(on_line, patience=2)
        for query in (AREA, *unanswered):
            starling.watch(query)
        await ended.wait()
        return len(whole)

    async def test_a_node_whose_changes_trickle_in_is_left(self):
        self.assertEqual(await self.lines_of_changes_sat_through(), 0)

    async def test_a_watch_without_a_result_excuses_one_long_line_at_most(self):
        self.assertLessEqual(await self.lines_of_changes_sat_through(SMALL), 1)

    async def test_watches_that_never_fit_raise_and_the_others_go_on(self):
        async def on_line(line, socket, _):
            if line["op"] == "watch":
                await socket.send_json({"error": NO_ROOM} if "circle" in line else result_of(line))
            elif line["op"] == "ping":
                await socket.send_json(progress_of(line))

        starling = await self.connect(on_line, retry_for=0)
        large, small = starling.watch(AREA), starling.watch(SMALL)
        with self.assertRaisesRegex(StarlingError, "at its limit"):
            await until(lambda: large.result)
        await until(lambda: small.result and not small.result.stale)

    async def test_a_running_watch_waits_for_room_and_a_new_one_raises(self):
        script = ["leave", "full", "full", "result", "full"]

        async def on_line(line, socket, _):
            if line["op"] == "watch":
                step = script.pop(0)
                full = {"query": line["query"], "version": line["version"], "error": "full", "noRoom": True}
                await socket.send_json(full if step == "full" else {**result_of(line), "snapshot": 5 - len(script)})
                if step == "leave":
                    await socket.send_json({"leaving": True})

        starling = await self.connect(on_line, patience=60)
        running = starling.watch(SMALL)
        await until(lambda: running.result and running.result.snapshot == 4)
        self.assertEqual(self.streams, 3)
        new = starling.watch(AREA)
        with self.assertRaisesRegex(StarlingError, "full"):
            await until(lambda: new.result)

    async def test_a_new_watch_waits_for_a_map_that_is_on_its_way(self):
        async def on_line(line, socket, _):
            if line["op"] == "watch":
                soon = {"query": line["query"], "version": line["version"], "error": "no", "noRoom": True, "soon": True}
                await socket.send_json(soon if script.pop(0) else result_of(line))

        script = [True, True, False]
        rider = (await self.connect(on_line, patience=60)).watch(SMALL)
        await until(lambda: rider.result)
        self.assertEqual(script, [])

    async def test_a_moved_watch_waits_for_room_too(self):
        async def on_line(line, socket, _):
            if line["op"] == "watch":
                full = {"query": line["query"], "version": line["version"], "error": "full", "noRoom": True}
                await socket.send_json(full if script.pop(0) else {**result_of(line), "snapshot": line["version"]})

        script = [False, True, True, False]
        rider = (await self.connect(on_line, patience=60)).watch(SMALL)
        await until(lambda: rider.result)
        rider.replace(AREA)
        await until(lambda: rider.result.snapshot == 2)

    async def test_the_patience_comes_back_though_some_watch_always_waits(self):
        state = {"speaks": False, "pings": 0, "pongs": 0}

        async def on_line(line, socket, _):
            state["pings"] += line["op"] == "ping"
            if state["speaks"] and line["op"] == "ping":
                rider.replace(SMALL)
                await socket.send_json(progress_of(line))
                state["pongs"] += 1
            elif state["speaks"]:
                await socket.send_json(result_of(line))

        rider = (await self.connect(on_line, patience=0.4)).watch(SMALL)
        await until(lambda: self.streams == 4)
        state["speaks"] = True
        rider.replace(SMALL)
        await until(lambda: state["pongs"] >= 5)
        state["speaks"], state["pings"], streams = False, 0, self.streams
        await until(lambda: self.streams > streams)
        # The client pings every 100 ms for as long as it waits. A stall of the machine adds no pings.
        self.assertLess(state["pings"], 25, "the patience had grown to 3.2 s")

    async def test_a_result_that_nobody_has_read_stays_in_a_failover(self):
        async def on_line(line, socket, _):
            if line["op"] == "watch" and self.streams == 1:
                await socket.send_json(result_of(line))
                await socket.send_json({"leaving": True})

        watch = (await self.connect(on_line, patience=60)).watch(SMALL)
        await until(lambda: self.streams == 2)
        self.assertEqual((watch.result.snapshot, watch.result.stale), (1, True))

    async def test_no_watch_opens_once_closing_has_begun(self):
        starling = await self.connect(lambda *_: asyncio.sleep(0))
        starling.watch(SMALL)
        await until(lambda: self.streams)
        closing = asyncio.create_task(starling.close())
        await asyncio.sleep(0)
        with self.assertRaisesRegex(StarlingError, "closed"):
            starling.watch(SMALL)
        await closing

    async def test_a_watch_rests_after_its_loop_and_comes_back_when_it_is_used(self):
        async def on_line(line, socket, _):
            if line["op"] != "ping":
                ops.append(line["op"])
            if line["op"] == "watch":
                await socket.send_json(result_of(line))

        async def follow():
            async for _ in watch:
                pass

        self.enterContext(mock.patch("starling_client.watch.REST_AFTER_SECONDS", 0))
        ops = []
        watch = (await self.connect(on_line, patience=60)).watch(SMALL)
        async for _ in watch:
            break
        await until(lambda: ops == ["watch", "unwatch"])
        following = asyncio.create_task(follow())
        await until(lambda: len(ops) == 3)
        following.cancel()
        await until(lambda: ops == ["watch", "unwatch"] * 2)
