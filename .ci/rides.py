"""Runs the example dispatchers through both balancers while nodes and dispatchers fail, and checks what they say."""
import bisect
import collections
import itertools
import json
import signal
import subprocess
import threading
import time
from typing import Any, Iterator

from harness import Cluster, until

CARS = [f"cab-{number}" for number in range(6)]
LEASE_MICROS = 3_000_000
FRESH_SECONDS = 0.5


class Fleet:
    """Reports every car through every node, and notes when each sequence number was acknowledged."""

    def __init__(self, cluster: Cluster) -> None:
        self.acks: list[tuple[float, int]] = []
        self.over = threading.Event()
        self.lock = threading.Lock()
        cluster.stack.callback(self.over.set)
        seqs = itertools.count(1)
        for port in cluster.ports:
            threading.Thread(target=self.drive, args=[cluster, port, seqs], daemon=True).start()

    def drive(self, cluster: Cluster, port: int, seqs: Iterator[int]) -> None:
        while not self.over.wait(0.1):
            seq = next(seqs)
            body = "\n".join(json.dumps({"op": "update", "id": car, "seq": seq, "lon": -73.98 + seq / 1e6, "lat": 40.75,
                                         "tags": ["free"]}) for car in CARS)
            if cluster.call(port, "/v1/write", body)[1].count(b'"applied"') == len(CARS):
                with self.lock:
                    self.acks.append((time.time(), max(seq, self.acked_by(time.time()))))

    def acked_by(self, moment: float) -> int:
        place = bisect.bisect(self.acks, (moment, 0))
        return self.acks[place - 1][1] if place else 0


class Dispatcher:
    def __init__(self, cluster: Cluster, name: str, command: list[object]) -> None:
        self.cluster, self.name, self.command = cluster, name, command
        self.log = cluster.folder / f"{name}.jsonl"
        self.start()

    def start(self) -> None:
        with self.log.open("ab") as log:
            log.write(b"\n")
            log.flush()
            self.process: subprocess.Popen = self.cluster.start(*self.command, stdout=log)

    def kill(self) -> None:
        assert self.process.poll() is None, f"{self.name} has stopped by itself"
        self.process.kill()
        self.process.wait()

    def events(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.log.read_text().split("\n")[:-1] if line]

    def successes(self) -> tuple[int, int]:
        assert self.process.poll() is None, f"{self.name} has stopped by itself"
        events = self.events()
        return sum(event["event"] == "renewed" for event in events), sum(map(is_fresh, events))


def is_fresh(event: dict[str, Any]) -> bool:
    return event["event"] == "shown" and not event["stale"]


def all_ride(dispatchers: list[Dispatcher], when: str) -> None:
    before = [dispatcher.successes() for dispatcher in dispatchers]
    until(f"each dispatcher renews a claim and shows a fresh driver {when}", lambda: all(
        now > then for dispatcher, earlier in zip(dispatchers, before)
        for now, then in zip(dispatcher.successes(), earlier)))


def freeze(processes: list[subprocess.Popen], seconds: float) -> None:
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    for process in processes:
        process.send_signal(signal.SIGCONT)


def cause_faults(cluster: Cluster, dispatchers: list[Dispatcher]) -> None:
    all_ride(dispatchers, "at the start")
    for port in cluster.ports:
        freeze([cluster.nodes[port]], 2)
        all_ride(dispatchers, "after a node froze")
    freeze([dispatcher.process for dispatcher in dispatchers[::2]], 4)
    all_ride(dispatchers, "after some slept for longer than a lease")
    for port, doomed in zip(cluster.ports, [dispatchers[::2], dispatchers[1::2], []]):
        cluster.nodes[port].kill()
        for dispatcher in doomed:
            dispatcher.kill()
            dispatcher.start()
        all_ride(dispatchers, "while a node is dead")
        cluster.start_node(port)
        until("the node is back", lambda: cluster.answers([port]) and cluster.is_healthy())


def check_claims(events: list[dict[str, Any]]) -> None:
    """A ride holds its car from its claim to its last renewal, and for a lease more if it never came to release it."""
    ended = {event["ride"] for event in events if event["event"] == "ended"}
    held = collections.defaultdict(list)
    for event in events:
        if event["event"] in ("claimed", "renewed"):
            held[event["id"], event["ride"]].append(event["snapshot"])
    spans = sorted((car, min(snapshots), max(snapshots) + LEASE_MICROS * (ride not in ended), ride)
                   for (car, ride), snapshots in held.items())
    for one, other in itertools.pairwise(spans):
        assert one[0] != other[0] or one[2] <= other[1], f"Claimed twice: {one} and {other}"
    abandoned = sum(ride not in ended for _, ride in held)
    assert abandoned, "No dispatcher was killed during a ride"
    print(f"ok: no car was claimed twice in {len(spans)} rides, of which {abandoned} lost their dispatcher")


def check_freshness(events: list[dict[str, Any]], fleet: Fleet) -> None:
    fresh = list(filter(is_fresh, events))
    for event in fresh:
        due = fleet.acked_by(event["at"] - FRESH_SECONDS)
        assert event["cars"] and event["cars"][0]["seq"] >= due, f"Shown as fresh, but {due} was due: {event}"
    stale = sum(event["event"] == "shown" and event["stale"] and bool(event["cars"]) for event in events)
    assert stale, "No fault made a result stale"
    print(f"ok: none of {len(fresh)} fresh results was old, and {stale} were shown as stale")


def check(cluster: Cluster, commands: dict[str, list[object]]) -> None:
    fleet = Fleet(cluster)
    dispatchers = [Dispatcher(cluster, f"{language}-{balancer}", [*command, f"https://127.0.0.1:{port}"])
                   for language, command in commands.items() for balancer, port in cluster.balancers.items()]
    cause_faults(cluster, dispatchers)
    for dispatcher in dispatchers:
        dispatcher.kill()
    free, port = json.dumps({"ids": CARS, "filter": {"none": ["claimed"]}}), cluster.ports[0]
    until("no car is stranded", lambda: cluster.call(port, "/v1/query", free)[1].count(b"cab-") == len(CARS))
    fleet.over.set()
    events = [event for dispatcher in dispatchers for event in dispatcher.events()]
    check_claims(events)
    check_freshness(events, fleet)
