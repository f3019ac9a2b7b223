#!/usr/bin/env python3
"""Drives a courier through a zone and prints who is inside. Usage: geofence.py [HOST:PORT]

Uses JSON over HTTP and only the standard library.
"""
import itertools
import json
import sys
import time
import urllib.error
import urllib.request

API = f"http://{sys.argv[1] if len(sys.argv) > 1 else '127.0.0.1:7000'}/v1"
CORNERS = [[-0.13, 51.50], [-0.12, 51.50], [-0.12, 51.51], [-0.13, 51.51], [-0.13, 51.50]]
ZONE = {"type": "Polygon", "coordinates": [CORNERS]}
PING_SECONDS = 0.1
FRESH_SECONDS = 0.5


def post(path, operation):
    """Sends one operation and yields the lines of the reply as they come. It waits out a failover."""
    while True:
        try:
            with urllib.request.urlopen(f"{API}/{path}", json.dumps(operation).encode(), timeout=30) as reply:
                yield from map(json.loads, reply)
                return
        except urllib.error.HTTPError as error:
            if error.code != 503:
                raise
            time.sleep(0.2)


def report(lon):
    """Moves the courier. A retry with the same sequence number is safe."""
    seq = time.time_ns() // 1000
    fix = {"op": "update", "id": "courier-1", "seq": seq, "lon": lon, "lat": 51.505, "ttlSeconds": 60}
    while True:
        [result] = post("write", fix)
        if result["outcome"] not in ("refused", "unknown"):
            break
        time.sleep(result["retryAfterMs"] / 1000)
    if result["outcome"] not in ("applied", "duplicate"):
        sys.exit(f"The report was not applied: {result}")


def watch(query):
    """Yields (ids, stale) whenever either changes. Lines can grow old in a socket, so it times its own pings."""
    lines = post("watch", {"op": "watch", "query": "zone", **query})
    stream = next(lines)["stream"]
    tokens, sent_at = itertools.count(1), {}
    pinged_at = fresh_until = 0
    ids = told = None
    stale = True
    for line in lines:
        if "error" in line:
            sys.exit(line["error"])
        if "objects" in line:
            ids = sorted(member["id"] for member in line["objects"])
            stale = stale or line["stale"]
        if "progress" in line:
            stale = line["stale"] or "zone" in line["except"]
            if line.get("pong") in sent_at:
                fresh_until = sent_at[line["pong"]] + FRESH_SECONDS
        now = time.monotonic()
        state = (ids, stale or now > fresh_until)
        if ids is not None and state != told:
            told = state
            yield state
        if now - pinged_at > PING_SECONDS:
            token, pinged_at = next(tokens), now
            sent_at[token] = now
            sent_at.pop(token - 10, None)
            list(post(f"watch/{stream}", {"op": "ping", "token": token}))


def main():
    report(-0.14)
    results = watch({"within": ZONE})
    for lon, expected in [(-0.135, []), (-0.125, ["courier-1"]), (-0.115, [])]:
        report(lon)
        ids = next(ids for ids, stale in results if ids == expected and not stale)
        print(f"courier at {lon}, in the zone: {ids}")


if __name__ == "__main__":
    main()
