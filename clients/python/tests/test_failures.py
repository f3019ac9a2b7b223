"""The client against a mock node that fails in each way."""
import asyncio
import json
import time
import unittest
from unittest import mock

from aiohttp import test_utils, web
from starling_client import Starling, StarlingError

MARK = {"op": "mark", "id": "car", "add": ["a"], "key": "1"}
PLAIN = {"op": "update", "id": "car", "seq": 2, "lon": 0, "lat": 0}
TAGGED = {**PLAIN, "seq": 1, "tags": []}
TURNS = [{**(TAGGED if seq % 2 else PLAIN), "seq": seq} for seq in range(1, 1001)]
REMOVAL = {"op": "remove", "id": "car", "seq": 1}
NO_ROOM = {"outcome": "refused", "retryAfterMs": 1000, "laterMayFit": True}
FLAPS = [{**(REMOVAL, TAGGED, PLAIN)[seq % 3], "seq": seq} for seq in range(3, 999)]


class FailuresTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.replies, self.bodies, self.sent, self.sockets = [], [], [], asyncio.Queue()
        self.now = 0
        app = web.Application()
        app.add_routes([web.post("/{node}/v1/write", self.write), web.get("/{node}/v1/watch", self.watch)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        self.starling = await self.enterAsyncContext(
            Starling(str(server.make_url("/a")), str(server.make_url("/b")), patience=60, retry_for=1))

    async def write(self, request):
        self.now += 0.08
        self.bodies.append((request.match_info["node"], (await request.text()).count('"op"')))
        self.sent.append([json.loads(line) for line in (await request.text()).splitlines()])
        outcomes = self.replies.pop(0) if self.replies else ["refused"]
        if outcomes is None:
            return web.Response(status=502)
        lines = [each if isinstance(each, dict) else {"outcome": each} for each in outcomes]
        return web.Response(text="".join(json.dumps({"id": "car", **line}) + "\n" for line in lines))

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

    async def test_a_write_is_sent_as_it_was_at_the_call(self):
        self.stop_clock()
        self.replies = [["refused"], ["applied"], ["applied"], ["applied"]]
        car, condition = {**TAGGED, "tags": []}, {"all": ["free"]}
        calls = [self.starling.write([car])]
        car["seq"] = 2
        car["tags"].append("free")
        calls += [self.starling.write(each for each in [car]), self.starling.claim("car", "a", "me", 1, condition)]
        car["tags"].clear()
        condition["all"].clear()
        await asyncio.gather(*calls)
        self.assertEqual(self.sent[:3], [[TAGGED], [TAGGED], [{**PLAIN, "tags": ["free"]}]])
        self.assertEqual(self.sent[3][0]["if"], {"all": ["free"]})

    async def test_until_is_the_latest_of_all_attempts_and_only_if_each_has_one(self):
        self.stop_clock()
        early, late = ({"outcome": "unknown", "until": until} for until in (5, 9))
        for replies, until in (([[late], [early]], 9), ([[early], ["refused"], [late]], 9), ([None, [late]], None),
                               ([[late], None, [late]], None), ([[late], ["superseded"]], None)):
            self.replies = replies
            self.assertEqual((await self.starling.write([PLAIN]))[0].get("until"), until)

    async def test_each_attempt_has_the_clusters_time_and_longer_to_arrive(self):
        async def serve(request):
            if request.path in ("/readyz", "/v1/waiting", "/v1/waiting/writes"):
                return web.Response(headers={"Starling-Cluster": "c1", "Starling-Time": "70000"})
            stamps.append([round(int(request.headers[f"Starling-{name}"]), -1) for name in ("Sent", "Deadline")])
            dialed.add(request.headers["Starling-Dialed"])
            self.now += 0.25
            return web.Response(status=502)

        stamps, dialed = [], set()
        server = await self.enterAsyncContext(test_utils.RawTestServer(serve))
        self.stop_clock()
        async with Starling(str(server.make_url("")), retry_for=0.4) as starling:
            await starling.write([MARK])
        self.assertEqual(stamps, [[70_000, 71_000], [70_250, 72_250], [70_500, 74_500]])
        self.assertEqual(dialed, {f"127.0.0.1:{server.port}"})

    async def test_no_write_leaves_until_the_unknown_mark_before_it_has_an_outcome(self):
        for write in ({"op": "mark", "id": "car", "drop": ["a"], "key": "2"}, REMOVAL, PLAIN):
            self.replies, self.sent = [None, None, ["conflict"], ["applied"], ["applied"]], []
            self.starling._nodes.retry_for = 0
            outcomes = [await self.outcomes([each]) for each in (MARK, write, write, write)]
            self.assertEqual(outcomes, [["unknown"], ["refused"], ["applied"], ["applied"]])
            self.assertEqual(self.sent, [[MARK], [MARK], [MARK], [write], [write]])

    async def test_if_it_then_finds_no_room_the_next_waits_until_no_copy_is_valid(self):
        async def serve(request):
            headers = {"Starling-Cluster": "c1", "Starling-Time": str(int(1000 * self.now))}
            if request.path != "/v1/write":
                return web.Response(headers=headers)
            stamps.append({name: int(request.headers[f"Starling-{name}"]) for name in ("Sent", "Deadline")})
            if len(stamps) == 1:
                return web.Response(status=502)
            line = {"outcome": "applied"} if await request.json() == REMOVAL else {**NO_ROOM, "outcome": without_room}
            return web.Response(text=json.dumps({"id": "car", **line}) + "\n", headers=headers)

        server = await self.enterAsyncContext(test_utils.RawTestServer(serve))
        self.skip_waits()
        for without_room, last_doubted in (("refused", 0), ("unknown", -2)):  # It reads unknown behind a proxy.
            stamps = []
            async with Starling(str(server.make_url(""))) as starling:
                results = await starling.write([MARK, REMOVAL])
            self.assertEqual([result["outcome"] for result in results], ["unknown", "applied"])
            self.assertAlmostEqual(stamps[-1]["Sent"] - stamps[last_doubted]["Deadline"], 6000, delta=500)

    async def test_no_unknown_mark_is_sent_for_longer_than_its_key_lasts(self):
        async def serve(request):
            if await request.json() == PLAIN:
                return web.Response(text='{"id":"car","outcome":"applied"}\n')
            ages.append(self.now - start)
            self.now += 40
            return web.Response(text='{"id":"car","outcome":"unknown"}\n')

        self.skip_waits()
        for retry_for in (0, 3600):
            starling, start, ages = await self.client_of(serve, patience=60, retry_for=retry_for), self.now, []
            await starling.write([MARK])
            outcomes = [(await starling.write([PLAIN]))[0]["outcome"] for _ in range(20)]
            self.assertEqual(outcomes[-1], "applied")
            self.assertAlmostEqual(max(ages), 450, delta=50)

    async def test_a_write_without_room_gives_way_to_the_next_after_two_attempts(self):
        self.skip_waits()
        self.starling._nodes.retry_for = 10
        for large, together in ((TAGGED, 2), (MARK, 1)):
            self.replies, self.sent = [[NO_ROOM] * together] * 2 + [["applied"]], []
            self.assertEqual(await self.outcomes([large, PLAIN]), ["refused", "applied"])
            self.assertEqual(self.sent, [[large, PLAIN][:together]] * 2 + [[PLAIN]])

    async def test_those_behind_it_need_only_one_so_that_none_pile_up(self):
        self.skip_waits()
        self.starling._nodes.retry_for = 10
        self.replies = [[NO_ROOM], [NO_ROOM], ["applied"], [NO_ROOM], ["applied"]]
        self.assertEqual(await self.outcomes([MARK, PLAIN] * 2), ["refused", "applied"] * 2)

    @unittest.expectedFailure  # K52: behind a proxy each is unknown, and is waited out before the next leaves.
    async def test_nor_do_they_behind_a_proxy(self):
        async def serve(request):
            headers = {"Starling-Cluster": "c1", "Starling-Time": str(int(1000 * self.now))}
            plain = request.path != "/v1/write" or await request.json() == PLAIN
            line = {"outcome": "applied"} if plain else {**NO_ROOM, "outcome": "unknown"}
            return web.Response(text=json.dumps({"id": "car", **line}) + "\n", headers=headers)

        server = await self.enterAsyncContext(test_utils.RawTestServer(serve))
        self.skip_waits()
        start = self.now
        async with Starling(str(server.make_url(""))) as starling:
            await starling.write([*({**MARK, "key": str(key)} for key in range(10)), PLAIN])
        self.assertLess(self.now - start, 25)

    async def test_or_later_once_the_next_is_made(self):
        self.replies = [[NO_ROOM], [NO_ROOM], ["applied"]]
        self.starling._nodes.retry_for = 60
        self.skip_waits()
        skip, resting = asyncio.sleep, asyncio.Event()

        async def rest(seconds):
            if len(self.sent) == 2 and seconds == 1:
                resting.set()
                await asyncio.Event().wait()
            await skip(seconds)

        with mock.patch("asyncio.sleep", rest):
            large = asyncio.ensure_future(self.outcomes([TAGGED]))
            await resting.wait()
            plain = self.starling.write([PLAIN])
            for _ in range(100):
                await skip(0)
            self.assertTrue(large.done())
            self.assertEqual((await large, (await plain)[0]["outcome"]), (["refused"], "applied"))

    async def test_but_not_in_a_load(self):
        self.skip_waits()
        self.starling._nodes.retry_for = 10
        self.replies = [[NO_ROOM] * 2] * 4 + [["applied"] * 2]
        results = await self.starling.write([TAGGED, PLAIN], live=False)
        self.assertEqual([result["outcome"] for result in results], ["applied"] * 2)

    async def test_a_mark_in_doubt_stays_out_of_a_space_that_was_made_again(self):
        async def serve(request):
            headers = {"Starling-Cluster": "c1", "Starling-Time": str(int(1000 * time.monotonic()))}
            if request.path != "/v1/write":
                return web.Response(headers=headers)
            if made is None:
                return web.Response(status=502)
            line = {"id": "car", "outcome": "refused", "olderThanSpace": True}
            queries.append(request.query_string)
            if int(request.headers["Starling-Sent"]) >= made:
                applied.append(await request.json())
                line = {"id": "car", "outcome": "applied"}
            return web.Response(text=json.dumps(line) + "\n", headers=headers)

        server = await self.enterAsyncContext(test_utils.RawTestServer(serve))
        made, applied, queries, real = None, [], [], time.monotonic
        async with Starling(str(server.make_url("")), patience=600, retry_for=0) as starling:
            self.assertEqual((await starling.write([MARK]))[0]["outcome"], "unknown")
            made = 1000 * (real() + 20)
            with mock.patch("time.monotonic", lambda: real() + 40):
                self.assertEqual((await starling.write([REMOVAL]))[0]["outcome"], "applied")
        self.assertEqual((applied, queries), ([REMOVAL], ["live=false", ""]))

    async def test_a_withdrawn_mark_that_shared_a_request_is_waited_out_until_its_deadline(self):
        async def serve(request):
            if request.path != "/v1/write":
                return web.Response(headers={"Starling-Cluster": "c1", "Starling-Time": "70000"})
            stamps.append({name: int(request.headers[f"Starling-{name}"]) for name in ("Sent", "Deadline")})
            if '"mark"' in await request.text():
                claim.cancel()
                return web.Response(status=502)
            return web.Response(text='{"id":"car","outcome":"applied"}\n' * (await request.text()).count('"op"'))

        stamps, van, real = [], {**PLAIN, "id": "van"}, time.monotonic
        server = await self.enterAsyncContext(test_utils.RawTestServer(serve))
        async with Starling(str(server.make_url("")), patience=60, retry_for=0) as starling:
            calls = [asyncio.ensure_future(starling.write(each)) for each in ([PLAIN, van], [MARK], [van])]
            claim = calls[1]
            await asyncio.wait(calls)
            with mock.patch("time.monotonic", lambda: real() + 30):
                await asyncio.sleep(0.01)  # Timers that are due by now run.
                removal = asyncio.ensure_future(starling.write([REMOVAL]))
                await asyncio.wait([removal], timeout=0.3)
            with mock.patch("time.monotonic", lambda: real() + 80):
                await asyncio.sleep(0.01)
                self.assertEqual((await removal)[0]["outcome"], "applied")
        self.assertEqual(len(stamps), 3)
        self.assertGreaterEqual(stamps[2]["Sent"], stamps[1]["Deadline"])

    async def test_a_mark_with_an_until_is_waited_out_and_not_repeated(self):
        self.replies = [[{"outcome": "unknown", "until": 5}], ["applied"]]
        self.starling._nodes.retry_for = 0
        start = time.monotonic()
        self.assertEqual([await self.outcomes([each]) for each in (MARK, REMOVAL)], [["unknown"], ["applied"]])
        self.assertGreater(time.monotonic() - start, 2.1)
        self.assertEqual(self.sent, [[MARK], [REMOVAL]])

    async def test_an_answer_is_stale_once_the_writes_that_it_may_lack_are_late(self):
        async def serve(request):
            asked = {"missingMs": 500} if request.headers.get("Starling-Missing") == "true" else {}
            return web.json_response({"snapshot": 1, "stale": False, "objects": [], **asked})

        server = await self.enterAsyncContext(test_utils.RawTestServer(serve))
        async with Starling(str(server.make_url("")), patience=30) as starling:
            result = await starling.query({"ids": ["car"]})
        self.assertEqual((result.stale, result.stale_because), (True, {"cause": "late"}))

    async def test_the_rest_of_a_short_reply_goes_to_the_next_node(self):
        self.replies = [["applied"], ["applied", "conflict"]]
        marks = [{**MARK, "id": id} for id in "abc"]
        self.assertEqual(await self.outcomes(marks), ["applied", "applied", "conflict"])
        self.assertIn(self.bodies, ([("a", 3), ("b", 2)], [("b", 3), ("a", 2)]))

    async def test_a_mark_goes_alone_and_in_its_turn(self):
        self.stop_clock()
        self.replies = [None, ["refused"], ["applied"], ["applied"] * 4, ["applied"], ["applied"]]
        self.assertEqual(await self.outcomes([MARK, PLAIN, TAGGED, TAGGED, PLAIN, MARK, REMOVAL]), ["applied"] * 7)
        self.assertEqual(self.sent, [[MARK], [MARK], [MARK], [PLAIN, TAGGED, TAGGED, PLAIN], [MARK], [REMOVAL]])

    async def test_reports_and_removals_of_any_mix_share_a_request_in_their_order(self):
        for writes in (TURNS + [TAGGED], TURNS[:500] * 2, [*FLAPS, {**TAGGED, "seq": 3000}, REMOVAL]):
            self.replies, self.sent = [["applied"] * 1001], []
            await self.outcomes(writes)
            self.assertEqual(self.sent, [writes])

    async def test_no_write_is_sent_behind_one_that_failed(self):
        self.replies = [None]
        self.assertEqual(await self.outcomes([TAGGED, MARK, PLAIN]), ["unknown", "refused", "refused"])
        self.assertEqual(self.sent, [[TAGGED]] * len(self.sent))

    async def test_overlapping_calls_wait_for_a_retry_and_then_share_a_request(self):
        self.stop_clock()
        self.replies = [["refused"], None, ["applied"], ["applied"] * 999]
        self.assertEqual(await asyncio.gather(*(self.outcomes([write]) for write in TURNS)), [["applied"]] * 1000)
        self.assertEqual(self.sent, [TURNS[:1]] * 3 + [TURNS[1:]])

    async def test_a_call_waits_only_for_its_own_objects_and_outlives_those_before_it(self):
        async def write(request):
            [line] = map(json.loads, (await request.text()).splitlines())
            self.sent.append((line["id"], line["seq"]))
            if line["seq"] == 1:
                begun.set()
                await ended.wait()
                return web.Response(status=403)
            return web.Response(text=json.dumps({"id": "car", "outcome": "applied"}) + "\n")

        starling = await self.client_of(write, patience=60)
        for end in (StarlingError, asyncio.CancelledError):
            begun, ended, self.sent = asyncio.Event(), asyncio.Event(), []
            first, second, third = (asyncio.create_task(starling.write([each])) for each in TURNS[:3])
            await begun.wait()
            second.cancel()
            with self.assertRaises(TypeError):
                await starling.write([{**PLAIN, "tags": object()}])
            await starling.write([{**PLAIN, "id": "bus"}])
            (ended.set if end is StarlingError else first.cancel)()
            with self.assertRaises(end):
                await first
            ended.set()
            self.assertEqual((await third)[0]["outcome"], "applied")
            self.assertEqual(self.sent, [("car", 1), ("bus", 2), ("car", 3)])

    async def test_a_speed_or_heading_that_is_no_number_is_left_out(self):
        self.replies = [["applied"]]
        await self.outcomes([{**PLAIN, "speed": float("nan"), "heading": float("inf")}])
        self.assertEqual(self.sent, [[PLAIN]])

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

    def stop_clock(self):
        """Time then passes only by `self.now`, and retries do not pause."""
        self.now = time.monotonic()
        self.enterContext(mock.patch("time.monotonic", lambda: self.now))
        self.enterContext(mock.patch("random.uniform", lambda *_: 0))

    def skip_waits(self):
        """As `stop_clock`, and the time of a write's waits passes at once."""
        async def sleep(seconds):
            await (real(0) if seconds >= 1 else real(seconds))
            self.now += seconds if seconds >= 1 else 0

        real = asyncio.sleep
        self.stop_clock()
        self.enterContext(mock.patch("asyncio.sleep", sleep))

    async def test_a_request_that_is_too_large_for_the_link_goes_in_pieces(self):
        async def narrow_write(request):
            sizes.append(count := len((await request.text()).splitlines()))
            if count > 100:
                self.now += 4
                await ended.wait()
            return web.Response(text=(json.dumps({"id": "car", "outcome": "applied"}) + "\n") * count)

        sizes, ended = [], asyncio.Event()
        starling = await self.client_of(narrow_write, patience=0.5, retry_for=5)
        self.stop_clock()
        results = await starling.write([PLAIN] * 400)
        ended.set()
        self.assertEqual({result["outcome"] for result in results}, {"applied"})
        self.assertEqual(sizes, [400, 100, 100, 100, 100])

    async def test_the_first_attempt_and_its_wait_do_not_use_up_the_retries(self):
        async def write(_):
            self.sent.append([])
            if len(self.sent) > 1:
                return web.Response(text=json.dumps({"id": "car", "outcome": "applied"}) + "\n")
            self.now += 1.2
            return web.Response(status=502)

        starling = await self.client_of(write, patience=60, retry_for=1)
        self.stop_clock()
        self.assertEqual((await starling.write([PLAIN]))[0]["outcome"], "applied")

    async def test_calls_that_wait_their_turn_do_not_time_out(self):
        async def slow_write(_):
            if await hundred.wait() == 0:
                self.now += 0.5
            return web.Response(text=json.dumps({"id": "car", "outcome": "applied"}) + "\n")

        hundred = asyncio.Barrier(100)
        starling = await self.client_of(slow_write, patience=4, retry_for=0)
        self.stop_clock()
        results = await asyncio.gather(*(starling.write([{**PLAIN, "id": str(id)}]) for id in range(1000)))
        await hundred.abort()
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
