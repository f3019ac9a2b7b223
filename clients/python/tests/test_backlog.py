"""Writes that wait in the client, against a mock node that has no room for one object and never answers for another."""
import asyncio
import functools
import inspect
import itertools
import json
import math
import time
import unittest
from unittest import mock

from aiohttp import test_utils, web
from starling_client import Starling, StarlingError
from starling_client.calls import Call
from starling_client.route import Route
from starling_client.way import Way


def report(id, seq=1):
    return {"op": "update", "id": id, "seq": seq, "lon": 0, "lat": 0}


class BacklogTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.sent, self.words, self.snapshot = [], asyncio.Queue(), 5
        self.held, self.freed = asyncio.Event(), asyncio.Event()
        self.told, self.last_words, self.hears = set(), {}, asyncio.Event()
        self.hears.set()
        self.starling = await self.enterAsyncContext(Starling(await self.serve(), patience=60, retry_for=600))

    async def serve(self):
        app = web.Application()
        app.add_routes([web.post("/v1/write", self.write), web.post("/v1/waiting", self.waiting),
                        web.post("/v1/query", self.query)])
        server = await self.enterAsyncContext(test_utils.TestServer(app))
        self.addCleanup(self.freed.set)
        self.addCleanup(self.hears.set)
        return str(server.make_url(""))

    async def write(self, request):
        writes = [json.loads(line) for line in (await request.text()).splitlines()]
        self.sent += writes
        if any(write["id"] == "slow" for write in writes):
            self.held.set()
            await self.freed.wait()
        if any(write["id"] == "lost" and write["seq"] == 1 for write in writes):
            self.held.set()
            return web.Response(status=502)
        if writes[0]["id"] == "unheard" and writes[0].get("seq") == 1:
            return web.Response(text=json.dumps({"id": "unheard", "outcome": "refused", "retryAfterMs": 1}) + "\n")
        full = {"new": {"outcome": "refused", "retryAfterMs": 1000}}
        full["retagged"] = {**full["new"], "laterMayFit": True}
        outcomes = [full[write["id"]] if write["id"] in full and not self.freed.is_set()
                    else {"outcome": "applied", "snapshot": 9} for write in writes]
        return web.Response(text="".join(json.dumps({"id": "car", **outcome}) + "\n" for outcome in outcomes))

    async def waiting(self, request):
        self.told.add(request.host)
        self.last_words[request.transport] = int(request.query["ms"])
        self.words.put_nowait(int(request.query["ms"]))
        await self.hears.wait()
        return web.json_response({})

    async def query(self, _):
        return web.json_response({"snapshot": self.snapshot, "stale": False})

    async def is_stale(self):
        return (await self.starling.query({"ids": ["car"]})).stale

    async def await_word(self, is_it):
        async with asyncio.timeout(20):
            while not is_it(await self.words.get()):
                pass

    async def test_a_wait_is_told_and_withdrawn_and_makes_the_clients_own_results_stale(self):
        call = asyncio.create_task(self.starling.write([report("slow")]))
        await self.await_word(lambda ms: ms > 500)
        self.assertTrue(await self.is_stale())
        self.freed.set()
        await call
        await self.await_word(lambda ms: ms == 0)
        self.assertTrue(await self.is_stale())
        self.snapshot = 9
        self.assertFalse(await self.is_stale())

    async def test_an_object_without_room_holds_no_other_back(self):
        mark = {"op": "mark", "id": "car", "add": ["a"]}
        first = asyncio.create_task(self.starling.write([report("car"), report("new"), mark]))
        second = asyncio.create_task(self.starling.write([report("car", 2)]))
        await asyncio.wait_for(second, 20)
        self.assertEqual([each for each in self.sent if each["id"] == "car"], [report("car"), mark, report("car", 2)])
        self.freed.set()
        self.assertEqual([result["outcome"] for result in await first], ["applied"] * 3)

    async def test_writes_without_room_and_those_that_are_not_live_make_nothing_stale(self):
        calls = asyncio.gather(self.starling.write([report("new")]), self.starling.write([report("new", 2)]),
                               self.starling.write([report("slow")], live=False))
        while self.sent.count(report("new")) < 2:
            await asyncio.sleep(0.01)
        self.assertFalse(await self.is_stale())
        self.freed.set()
        await calls

    async def test_a_report_counts_behind_one_whose_tags_find_no_room(self):
        calls = asyncio.gather(*(self.starling.write([report("retagged", seq)]) for seq in (1, 2)))
        await self.await_word(lambda ms: ms > 500)
        self.assertTrue(await self.is_stale())
        self.freed.set()
        await calls

    async def test_a_cancelled_write_holds_its_object_until_its_outcome(self):
        claim = asyncio.create_task(self.starling.claim("slow", "claimed", "ride", 600))
        await self.held.wait()
        claim.cancel()
        release = asyncio.create_task(self.starling.release("slow", "claimed", "ride"))
        for seq in range(10):
            await self.starling.write([report("car", seq)])
        self.assertFalse(any("drop" in write for write in self.sent))
        self.freed.set()
        self.assertEqual((await release)["outcome"], "applied")

    async def test_or_without_one_until_its_deadline(self):
        self.starling._nodes.patience, start = 1, time.monotonic()
        first = asyncio.create_task(self.starling.write([report("lost")]))
        await self.held.wait()
        first.cancel()
        await self.starling.write([report("lost", 2)])
        self.assertGreaterEqual(time.monotonic() - start, 1)

    async def test_a_write_that_is_given_up_counts_until_others_make_all_of_it_good(self):
        self.starling._nodes.retry_for, self.snapshot = 0, 9
        await self.starling.write([{**report("unheard"), "tags": ["busy"]}])
        await self.await_word(lambda ms: ms > 500)
        await self.starling.write([report("unheard", 2)])
        self.assertTrue(await self.is_stale())
        await self.starling.write([{**report("unheard", 3), "tags": []}])
        self.assertFalse(await self.is_stale())

    async def test_so_does_one_that_was_never_sent_behind_it(self):
        self.starling._nodes.retry_for, self.snapshot = 0, 9
        ban = {"op": "mark", "id": "unheard", "add": ["banned"]}
        await self.starling.write([report("unheard"), ban])
        await self.starling.write([report("unheard", 2)])
        await self.await_word(lambda ms: ms > 500)
        self.assertTrue(await self.is_stale())
        await self.starling.write([ban])
        self.assertFalse(await self.is_stale())

    @unittest.expectedFailure  # K33: only a node could tell, and one with too many late writes takes none over.
    async def test_a_write_that_is_given_up_stops_counting_when_another_sender_makes_it_good(self):
        self.starling._nodes.retry_for, self.snapshot = 0, 9
        await self.starling.write([report("unheard")])
        async with Starling(self.starling._nodes.route.addresses.queue[0].url, patience=60) as other:
            await other.write([report("unheard", 2)])
        await self.await_word(lambda ms: ms == 0 or ms > 600)
        self.assertFalse(await self.is_stale())

    async def test_writes_behind_a_failed_one_stay_unsent_while_another_object_is_retried(self):
        self.starling._nodes.retry_for = 0
        first = [report("lost", seq) for seq in range(1, 5001)]
        later = [report("lost", seq) for seq in range(5001, 10_001)]
        results = await self.starling.write([*first, report("unheard"), *later], live=False)
        self.assertEqual(results[-1]["outcome"], "refused")
        self.assertEqual(self.sent[len(first):], [report("unheard")])

    async def test_frameworks_can_tell_that_a_call_must_be_awaited(self):
        double = mock.create_autospec(Starling, instance=True)
        for name in {name for name in vars(Starling) if not name.startswith("_")} - {"watch", "events"}:
            call = getattr(self.starling, name)
            self.assertTrue(inspect.iscoroutinefunction(call), name)
            self.assertTrue(asyncio.iscoroutinefunction(functools.partial(call)), name)
            self.assertIsInstance(getattr(double, name), mock.AsyncMock)

    async def test_calls_that_start_together_keep_their_order(self):
        calls = [self.starling.write([report("car")]), self.starling.claim("car", "claimed", "ride", 600),
                 self.starling.release("car", "claimed", "ride"), self.starling.write([report("car", 2)])]
        await asyncio.gather(*reversed(calls))
        self.assertEqual([write.get("seq", "claim" if "add" in write else "release") for write in self.sent],
                         [1, "claim", "release", 2])

    async def test_so_do_those_of_as_completed(self):
        calls = [asyncio.wait_for(self.starling.write([report("car", seq)]), 60) for seq in range(40)]
        for call in asyncio.as_completed(calls):
            await call
        self.assertEqual([write["seq"] for write in self.sent], list(range(40)))

    async def test_a_call_does_not_overtake_one_that_was_just_given_to_a_task(self):
        first = asyncio.create_task(self.starling.write([report("car")]))
        await self.starling.write([report("car", 2)])
        await first
        self.assertEqual(self.sent, [report("car"), report("car", 2)])

    async def test_a_call_that_is_not_awaited_or_is_cancelled_at_once_sends_nothing(self):
        spare = self.starling.claim("car", "claimed", "spare", 600)
        self.addCleanup(spare.close)
        started = asyncio.create_task(self.starling.claim("car", "claimed", "started", 600))
        await asyncio.sleep(0)
        started.cancel()
        asyncio.create_task(self.starling.claim("car", "claimed", "unstarted", 600)).cancel()
        await self.starling.write([report("car")])
        self.assertEqual(self.sent, [report("car")])

    async def test_a_call_that_is_no_json_fails_alone_and_leaves_nothing_waiting(self):
        writes = report("car"), {**report("car", 2), "lon": object()}, report("car", 3)
        results = await asyncio.gather(*(self.starling.write([write]) for write in writes), return_exceptions=True)
        self.assertIsInstance(results[1], TypeError)
        self.assertEqual(self.sent, [report("car"), report("car", 3)])
        self.assertEqual(self.starling._backlog.own.fresh_until(9), math.inf)

    async def test_writes_keep_their_order_however_they_are_awaited(self):
        calls = [self.starling.write([report("car", seq)]) for seq in (1, 2)]
        self.starling.write([report("closed")]).close()
        calls.append(self.starling.write([report("car", 3)]))
        for call in reversed(calls):
            await call
        self.assertEqual(self.sent, [report("car", seq) for seq in (1, 2, 3)])

    async def test_a_write_leaves_before_it_is_awaited(self):
        call = self.starling.write([report("slow")])
        await asyncio.wait_for(self.held.wait(), 20)
        self.freed.set()
        self.assertEqual((await call)[0]["outcome"], "applied")

    async def test_a_claim_that_is_overtaken_raises_and_sends_nothing(self):
        late = [self.starling.claim("car", "claimed", "ride", 600), self.starling.release("car", "claimed", "ride")]
        spare = self.starling.claim("van", "claimed", "ride", 600)
        await self.starling.write([report("car")])
        for call in late:
            with self.assertRaisesRegex(StarlingError, "later write to car"):
                await call
        self.assertEqual(self.sent, [report("car")])
        self.assertEqual((await spare)["outcome"], "applied")

    async def test_a_claim_that_takes_some_turns_to_start_is_not_overtaken(self):
        async def slowly(call):
            for _ in range(3):
                await asyncio.sleep(0)
            return await call

        with mock.patch("starling_client.calls.START_SECONDS", 600):
            await asyncio.gather(slowly(self.starling.claim("car", "claimed", "ride", 600)),
                                 self.starling.write([report("car")]))
        self.assertEqual([write["op"] for write in self.sent], ["mark", "update"])

    async def test_another_threads_writes_keep_their_order(self):
        def write_all():
            calls = [self.starling.write([report("car", seq)]) for seq in range(40)]
            for call in reversed(calls):
                asyncio.run_coroutine_threadsafe(call, loop).result()

        loop = asyncio.get_running_loop()
        await asyncio.to_thread(write_all)
        self.assertEqual([write["seq"] for write in self.sent], list(range(40)))

    async def test_an_earlier_call_that_another_thread_adds_late_is_not_lost(self):
        def add_meanwhile(call):
            if not late:
                late.append(self.starling.write([report("car")]))
            return is_over(call)

        late, is_over = [], Call.is_over
        self.starling._calls._numbers = itertools.chain([1, 0], itertools.count(2))
        with mock.patch.object(Call, "is_over", add_meanwhile):
            self.starling.claim("van", "claimed", "ride", 600).close()
            await asyncio.sleep(0)
        await asyncio.wait_for(late[0], 20)
        self.assertEqual(self.sent, [report("car")])

    async def test_a_write_that_is_withdrawn_counts_for_nothing_wherever_it_is(self):
        sent = asyncio.create_task(self.starling.write([report("slow")]))
        await self.held.wait()
        queued = asyncio.create_task(self.starling.write([report("slow", 2)]))
        refused = asyncio.create_task(self.starling.write([report("unheard")]))
        while report("unheard") not in self.sent:
            await asyncio.sleep(0.01)
        new = asyncio.create_task(self.starling.write([report("car")]))
        await asyncio.sleep(0)
        for call in (sent, queued, refused, new):
            call.cancel()
        await self.starling.write([report("unheard", 0), report("car", 0)])
        self.assertEqual(self.starling._backlog.own.fresh_until(9), math.inf)

    async def test_so_does_one_that_is_closed_while_it_is_retried(self):
        call = self.starling.write([report("unheard")])
        while not self.sent:
            await asyncio.sleep(0.01)
        call.close()
        await self.starling.write([report("unheard", 0)])
        self.assertEqual(self.starling._backlog.own.fresh_until(9), math.inf)

    async def test_what_is_given_up_behind_a_new_id_without_room_makes_nothing_stale(self):
        self.starling._nodes.retry_for, self.snapshot = 0, 9
        await self.starling.write([report("new"), {"op": "mark", "id": "new", "add": ["banned"]}])
        await self.starling.write([report("unheard")])
        await self.await_word(lambda ms: ms > 500)
        await self.starling.write([report("unheard", 2)])
        self.assertFalse(await self.is_stale())

    async def test_a_wait_is_also_withdrawn_on_the_connections_that_have_just_been_replaced(self):
        call = asyncio.create_task(self.starling.write([report("slow")]))
        await self.await_word(lambda _: len(self.last_words) > 12)
        lapsed_ms = max(self.last_words.values()) - 1000
        self.freed.set()
        await call
        await self.starling._backlog._teller
        self.assertEqual([ms for ms in self.last_words.values() if ms > max(lapsed_ms, 0)], [])

    async def test_words_that_get_no_answer_are_not_repeated(self):
        self.hears.clear()
        self.enterContext(mock.patch("starling_client.words.WORD_SECONDS", 600))
        offer = self.enterContext(mock.patch.object(self.starling._backlog._names, "offer"))
        call = asyncio.create_task(self.starling.write([report("slow")]))
        await self.await_word(lambda _: len(self.last_words) >= 9)
        for _ in range(10):
            ticks = offer.call_count
            while offer.call_count == ticks:
                await asyncio.sleep(0.01)
        self.assertEqual(len(self.last_words), 9)
        self.hears.set()
        self.freed.set()
        await call
        await self.starling._backlog._teller
        self.assertEqual(set(self.last_words.values()), {0})

    async def test_a_way_that_fails_rests_ever_longer(self):
        route, now, rests = self.starling._nodes.route, 0, []
        way = Way(route, route.addresses.queue[0])
        self.addAsyncCleanup(way.close)
        with mock.patch("starling_client.way.time", mock.Mock(monotonic=lambda: now / 1000)):
            for _ in range(7):
                self.assertFalse(await way.post("/v1/nothing", None, 600))
                failed_at = now
                while not way.is_ready:
                    now += 1
                rests.append(now - failed_at)
        for rest, most in zip(rests, (50, 100, 200, 400, 800, 1000, 1000), strict=True):
            self.assertTrue(most / 2 <= rest <= most + 1, rests)

    async def test_a_long_wait_is_told_at_more_addresses(self):
        servers = [await self.serve() for _ in range(5)]
        async with Starling(*servers, patience=60) as starling:
            call = asyncio.create_task(starling.write([report("slow")]))
            await self.await_word(lambda _: len(self.told) == len(servers))
            self.freed.set()
            await call

    async def test_a_wait_is_told_on_ever_new_connections_to_one_address_though_each_answers(self):
        with mock.patch.object(Route, "visit_apart", autospec=True, side_effect=Route.visit_apart) as visits:
            call = asyncio.create_task(self.starling.write([report("slow")]))
            await self.await_word(lambda ms: ms > 300)
        self.assertGreaterEqual(visits.call_count, 9)
        await self.await_word(lambda _: len(self.last_words) > 12)
        self.assertNotIn(0, self.last_words.values())
        self.freed.set()
        await call
        await self.await_word(lambda ms: ms == 0)
