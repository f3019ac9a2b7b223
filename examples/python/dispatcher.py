#!/usr/bin/env python3
"""Gives two riders one ride after another in the nearest free car. Usage: dispatcher.py [SERVER...]"""
import asyncio
import json
import os
import sys
import time
import uuid

from starling_client import Filter, Starling, Watch

FREE: Filter = {"all": ["free"], "none": ["claimed"]}
LEASE_SECONDS = 3  # The cars of a dispatcher that dies are free again after this long.


def say(event: str, ride: str, **facts: object) -> None:
    print(json.dumps({"event": event, "ride": ride, **facts}), flush=True)


async def claim_nearest(starling: Starling, ride: str) -> str:
    with starling.watch({"nearest": {"lon": -73.9855, "lat": 40.758, "k": 5, "maxMeters": 5000},
                         "filter": FREE}) as nearby:
        async for result in nearby:
            for car in [] if result.stale else result.objects:
                # Other riders see the same car. Only the claim settles who gets it.
                claim = await starling.claim(car["id"], "claimed", ride, LEASE_SECONDS, FREE)
                if claim["outcome"] == "applied":
                    say("claimed", ride, **claim)
                    return car["id"]
    raise RuntimeError("The client was closed.")


async def show(driver: Watch, ride: str) -> None:
    while True:
        now, result = time.time(), driver.result
        say("shown", ride, at=now, stale=not result or result.stale, cars=result.objects if result else [])
        await asyncio.sleep(0.1)


async def rider(starling: Starling) -> None:
    while ride := uuid.uuid4().hex:
        car = await claim_nearest(starling, ride)
        with starling.watch({"ids": [car]}) as driver:
            screen = asyncio.create_task(show(driver, ride))
            for _ in range(2):
                await asyncio.sleep(LEASE_SECONDS / 3)
                renewal = await starling.renew(car, "claimed", ride, LEASE_SECONDS)
                say("renewed" if renewal["outcome"] == "applied" else "lost", ride, **renewal)
                if renewal["outcome"] != "applied":
                    break
            screen.cancel()
        say("ended", ride)
        await starling.release(car, "claimed", ride)


async def main() -> None:
    async with Starling(*sys.argv[1:] or ["127.0.0.1:7000"], token=os.environ.get("STARLING_TOKEN")) as starling:
        await asyncio.gather(rider(starling), rider(starling))

asyncio.run(main())
