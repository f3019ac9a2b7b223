#!/usr/bin/env python3
"""Drives a courier through a zone and prints who is inside. Usage: geofence.py [HOST:PORT]

Uses JSON over HTTP and only the standard library.
"""
import contextlib
import http.client
import itertools
import json
import queue
import sys
import threading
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


def in_background(work):
    threading.Thread(target=work, daemon=True).start()


def watch(query):
    """Yields (ids, stale) whenever either changes.

    Lines can grow old in a socket, and a frozen node sends none. So it times its own pings, and waits for nothing
    that the node must do: threads read and ping, and this loop looks at the clock.
    """
    lines = post("watch", {"op": "watch", "query": "zone", **query})
    stream = next(lines)["stream"]
    inbox, sent_at = queue.Queue(), {}

    def read():
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in lines:
                inbox.put(line)
        inbox.put({"error": "The stream has ended."})

    def ping():
        for token in itertools.count(1):
            sent_at[token] = time.monotonic()
            sent_at.pop(token - 10, None)
            with contextlib.suppress(OSError, http.client.HTTPException):
                list(post(f"watch/{stream}", {"op": "ping", "token": token}))
            time.sleep(PING_SECONDS)

    in_background(read)
    in_background(ping)
    fresh_until = 0
    ids = told = None
    stale = True
    while True:
        left = fresh_until - time.monotonic()
        try:
            line = inbox.get(timeout=left if left > 0 else PING_SECONDS)
        except queue.Empty:
            line = {}
        if "error" in line:
            sys.exit(line["error"])
        if "objects" in line:
            ids = sorted(member["id"] for member in line["objects"])
            stale = stale or line["stale"]
        if "progress" in line:
            stale = line["stale"] or "zone" in line["except"]
            fresh_until = max(fresh_until, sent_at.get(line.get("pong"), -FRESH_SECONDS) + FRESH_SECONDS)
        state = (ids, stale or time.monotonic() >= fresh_until)
        if ids is not None and state != told:
            told = state
            yield state


def main():
    report(-0.14)
    results = watch({"within": ZONE})
    for lon, expected in [(-0.135, []), (-0.125, ["courier-1"]), (-0.115, [])]:
        report(lon)
        ids = next(ids for ids, stale in results if ids == expected and not stale)
        print(f"courier at {lon}, in the zone: {ids}")


if __name__ == "__main__":
    main()
