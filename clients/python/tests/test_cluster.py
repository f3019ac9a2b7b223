"""The client against the cluster in STARLING_SERVER, which must want the token in STARLING_TOKEN."""
import asyncio
import os
import time
import unittest

from starling_client import Starling, StarlingError

SERVER = os.environ["STARLING_SERVER"]


def update(id, seq, lon, lat, **more):
    return {"op": "update", "id": id, "seq": seq, "lon": lon, "lat": lat, **more}


def ids(result):
    return [member["id"] for member in result.objects]


async def first(watch, holds):
    async with asyncio.timeout(120):
        async for result in watch:
            if not result.stale and holds(result):
                return result


class ClusterTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.starling = Starling(SERVER, token=os.environ["STARLING_TOKEN"] + "\n", retry_for=120)  # As in a file.
        self.addAsyncCleanup(self.starling.close)

    async def test_a_large_area_comes_whole_and_then_as_changes(self):
        area = {"circle": {"lon": 10, "lat": 10, "meters": 9000}}
        results = await self.starling.write((update(f"py-{n}", 1, 10 + n / 1e6, 10) for n in range(20_000)), live=False)
        self.assertLessEqual({result["outcome"] for result in results}, {"applied", "duplicate"})
        self.assertEqual(len((await self.starling.query(area)).objects), 20_000)
        self.assertEqual((await self.starling.query({**area, "count": True})).count, 20_000)
        members, count = self.starling.watch(area, moves=True), self.starling.watch({**area, "count": True})
        await first(members, lambda result: len(result.objects) == 20_000)

        await self.starling.write([{"op": "remove", "id": "py-0", "seq": 2}, update("py-1", 2, 10, 10.01)])
        result = await first(members, lambda result: result.count == 19_999 and any(
            member["lat"] == 10.01 for member in result.objects))
        self.assertEqual(set(ids(result)), {f"py-{n}" for n in range(1, 20_000)})
        self.assertEqual((await first(count, lambda result: result.count == 19_999)).objects, [])

    async def test_a_batch_has_one_snapshot_and_a_bad_query_fails_alone(self):
        await self.starling.write([update(f"py-row-{n}", 1, 15 + n / 100, 35) for n in range(50)], live=False)
        *nearest, bad, followed, counted = await self.starling.query_all([
            *({"nearest": {"lon": 15 + n / 100, "lat": 35, "k": 1}} for n in range(50)),
            {"nearest": {"lon": 15, "lat": 35, "k": 0}},
            {"ids": ["py-row-7"]},
            {"circle": {"lon": 15, "lat": 35, "meters": 1500}, "count": True}])
        self.assertEqual([ids(result) for result in nearest], [[f"py-row-{n}"] for n in range(50)])
        self.assertIsInstance(bad, StarlingError)
        self.assertEqual((ids(followed), counted.count), (["py-row-7"], 2))
        self.assertEqual({result.snapshot for result in [*nearest, followed]}, {counted.snapshot})
        with self.assertRaisesRegex(StarlingError, "10,?000 queries"):
            await self.starling.query_all([{"ids": ["a"]}] * 10_001)

    async def test_an_expired_driver_has_a_last_place_until_it_is_removed(self):
        fixed = int(time.time() - 600) * 1000
        await self.starling.write([update("py-gone", 1, 16, 16, fixTime=fixed, ttlSeconds=1)], live=False)
        self.assertIsNone(await self.starling.get("py-gone"))
        last = await self.starling.get("py-gone", absent=True)
        self.assertEqual((last["absent"], last["lon"]), ("expired", 16))
        self.assertAlmostEqual(last["fixTime"], fixed, delta=1)
        await self.starling.write([{"op": "remove", "id": "py-gone", "seq": 2}])
        self.assertIsNone(await self.starling.get("py-gone", absent=True))

    async def test_a_range_follows_the_fields_of_reports_and_marks(self):
        watch = self.starling.watch({"nearest": {"lon": 15, "lat": 55, "k": 1}, "include": ["fields", "heading"],
                                     "filter": {"where": {"py": {"min": 37}}}})
        await self.starling.write([update("py-f", 1, 15, 55, heading=270, fields={"py": 37})])
        self.assertEqual((await first(watch, lambda result: result.count == 1)).objects[0]["heading"], 270)
        await self.starling.write([{"op": "mark", "id": "py-f", "key": "k", "fields": {"rating": 4.72}}])
        await first(watch, lambda result: result.objects[0]["fields"] == {"py": 37, "rating": 4.72})
        bad, _ = await self.starling.write([update("py-f", 2, 15, 55, fields={"py": float("nan")}),
                                            update("py-f", 3, 15, 55, fields={"py": 36.9})])
        self.assertIn("fields.py", bad["error"])
        await first(watch, lambda result: result.count == 0)

    async def test_a_space_has_its_own_ids_and_limits(self):
        await self.starling.put_space("py", {"maxIds": 1})
        async with Starling(SERVER, token=os.environ["STARLING_TOKEN"], space="py", retry_for=120) as own:
            await own.write([update("py-own", 1, 15, 15)], live=False)
            self.assertEqual(ids(await first(own.watch({"nearest": {"lon": 0, "lat": 0, "k": 9}}), bool)), ["py-own"])
            self.assertIsNone(await self.starling.get("py-own"))
            [space] = [each for each in await self.starling.spaces() if each["name"] == "py"]
            self.assertEqual((space["maxIds"], space["use"]["ids"]), (1, 1))

            await self.starling.delete_space("py")
            with self.assertRaisesRegex(StarlingError, "no space"):
                await own.get("py-own")

    async def test_a_rider_moves_and_a_driver_is_followed(self):
        odd = "py/ü +?#"
        await self.starling.write([update(odd, 1, 11, 11, fixTime=1_790_000_000_000), update("py-b", 1, 11.01, 11)],
                                  live=False)
        self.assertAlmostEqual((await self.starling.get(odd))["fixTime"], 1_790_000_000_000, delta=1)
        self.assertIsNone(await self.starling.get("py-nobody"))
        with self.starling.watch({"nearest": {"lon": 11, "lat": 11, "k": 2}}) as watch:
            self.assertEqual(ids(await first(watch, bool)), [odd, "py-b"])
            watch.replace({"nearest": {"lon": 11.01, "lat": 11, "k": 2}})
            self.assertTrue(watch.result.stale)
            self.assertEqual(ids(await first(watch, bool)), ["py-b", odd])
            watch.replace({"ids": ["py-b"]})
            await self.starling.write([update("py-b", 2, -11, -11)])
            await first(watch, lambda result: [member["lon"] for member in result.objects] == [-11])
        self.assertEqual([result async for result in watch], [])

    async def test_a_claim_belongs_to_its_holder(self):
        await self.starling.write([update("py-car", 1, 12, 12)])
        claim = await self.starling.claim("py-car", "claimed", "a", 600)
        self.assertEqual(claim["expires"], claim["snapshot"] + 600_000_000)
        self.assertEqual((await self.starling.claim("py-car", "claimed", "b", 600))["reason"], "holder")
        self.assertEqual((await self.starling.claim("py-nobody", "claimed", "b", 600))["reason"], "absent")
        self.assertEqual((await self.starling.renew("py-car", "claimed", "b", 600))["outcome"], "conflict")
        await self.starling.release("py-car", "claimed", "b")
        self.assertEqual((await self.starling.renew("py-car", "claimed", "a", 600))["outcome"], "applied")
        await self.starling.release("py-car", "claimed", "a")
        self.assertEqual((await self.starling.get("py-car"))["marks"], [])

    async def test_outcomes_tell_what_did_not_take_effect(self):
        first = update("py-late", 2, 14, 14)
        _, other, late, old = await self.starling.write([
            first, {**first, "lon": 15}, update("py-late", 1, 14, 14, tags=["busy"]),
            update("py-old", 1, 14, 14, fixTime=1_790_000_000_000, ttlSeconds=1)], live=False)
        self.assertEqual([other["outcome"], late["outcome"], old.get("expired")], ["superseded", "superseded", True])
        self.assertEqual((await self.starling.get("py-late"))["tags"], ["busy"])

    async def test_bad_input_names_its_cause(self):
        results = await self.starling.write([update("py-nan", 1, float("nan"), 0), update("py-good", 1, 13, 13)])
        self.assertEqual([result["outcome"] == "invalid" for result in results], [True, False])
        bad = {"nearest": {"lon": 0, "lat": 99, "k": 1}}
        with self.assertRaisesRegex(StarlingError, "lat must be"):
            await self.starling.query(bad)
        with self.assertRaisesRegex(StarlingError, "lat must be"):
            await first(self.starling.watch(bad), bool)
        async with Starling(SERVER, token="not-the-right-token") as stranger:
            with self.assertRaisesRegex(StarlingError, "401"), self.assertLogs("starling_client"):
                await first(stranger.watch(bad), bool)

    async def test_events_go_on_from_a_cursor(self):
        put = {"op": "put", "fence": "py/ü", "version": 1, "channel": "py ü",
               "circle": {"lon": 15, "lat": 15, "meters": 9}}
        results = await self.starling.change_fences([put, {**put, "version": -1}])
        self.assertEqual(results[1]["outcome"], "invalid")
        self.assertIn(put, await self.starling.fences())
        await self.starling.write(update("py-taxi", seq, 16 - seq % 2, 15) for seq in range(1, 6))
        seen, cursor = [], None
        for _ in range(5):
            async for event in self.starling.events("py ü", cursor):
                seen, cursor = seen + [event["seq"]], event["cursor"]
                break
        self.assertEqual(seen, [1, 2, 3, 4, 5])
        self.assertEqual(ids(await self.starling.members("py/ü")), ["py-taxi"])
        self.assertIsNone(await self.starling.members("py-none"))
        with self.assertRaisesRegex(StarlingError, "another channel"):
            await anext(aiter(self.starling.events("other", cursor)))
