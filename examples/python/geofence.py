#!/usr/bin/env python3
"""Drives a courier through a zone and prints who is inside. Usage: geofence.py [SERVER...]"""
import asyncio
import os
import sys
import time

from starling_client import Starling

CORNERS = [[-0.13, 51.50], [-0.12, 51.50], [-0.12, 51.51], [-0.13, 51.51], [-0.13, 51.50]]


async def main() -> None:
    async with Starling(*sys.argv[1:] or ["127.0.0.1:7000"], token=os.environ.get("STARLING_TOKEN")) as starling:
        zone = starling.watch({"within": {"type": "Polygon", "coordinates": [CORNERS]}})
        for lon in (-0.135, -0.125, -0.115):
            seq = time.time_ns() // 1000
            [report] = await starling.write(
                [{"op": "update", "id": "courier-1", "seq": seq, "lon": lon, "lat": 51.505, "ttlSeconds": 60}])
            if report["outcome"] not in ("applied", "duplicate"):
                sys.exit(f"The report was not applied: {report}")
            while not (result := zone.result) or result.snapshot < report["snapshot"]:
                await asyncio.sleep(0.05)
            print(f"courier at {lon}, in the zone: {[member['id'] for member in result.objects]}")


asyncio.run(main())
