#!/usr/bin/env python3
"""Drives a courier through a stored fence, and only then reads its events. Usage: geofence.py [SERVER...]"""
import asyncio
import os
import sys
import time

from starling_client import Starling

CORNERS = [[-0.13, 51.50], [-0.12, 51.50], [-0.12, 51.51], [-0.13, 51.51], [-0.13, 51.50]]


async def main() -> None:
    async with Starling(*sys.argv[1:] or ["127.0.0.1:7000"], token=os.environ.get("STARLING_TOKEN")) as starling:
        fences = await starling.change_fences([{"op": "put", "fence": "zone-1", "version": 1, "channel": "zones",
                                                "within": {"type": "Polygon", "coordinates": [CORNERS]}}])

        # The phone sends three fixes at once, which it took ten seconds apart.
        seq, now = time.time_ns() // 1000, time.time_ns() // 1_000_000
        reports = await starling.write(
            {"op": "update", "id": "courier-1", "seq": seq + i, "lon": lon, "lat": 51.505,
             "fixTime": now - 10_000 * (2 - i), "ttlSeconds": 60}
            for i, lon in enumerate((-0.135, -0.125, -0.115)))
        if not {fences[0]["outcome"], *(report["outcome"] for report in reports)} <= {"applied", "duplicate"}:
            sys.exit(f"Not all was applied: {fences} {reports}")

        # A service would store each event's cursor with its own work, and give that as `after` when it starts.
        async for event in starling.events("zones"):
            if event["id"] == "courier-1" and event["seq"] >= seq:
                if event["event"] == "enter":
                    print(f"{event['id']} entered {event['fence']}")
                else:
                    print(f"{event['id']} left {event['fence']} after {(event['time'] - event['entered']) // 1000} s")
                    break


asyncio.run(main())
