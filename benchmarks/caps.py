"""Measures what the nodes of a test bed use of one resource, and gives each only so much of it."""
import abc
import pathlib
import signal
import struct
import subprocess
import threading
import time

import common
from testbed import Node


class Resource(abc.ABC):
    unit: str
    per_unit: float

    def prepare(self, node: Node) -> None:
        """Comes before the node starts."""

    @abc.abstractmethod
    def used(self, node: Node) -> list[float]:
        """Counters that rise, each of which a cap limits by itself."""

    @abc.abstractmethod
    def cap(self, node: Node, per_second: float) -> None:
        """Replaces the node's cap."""

    def need(self, nodes: list[Node], seconds: float) -> float:
        """What the busiest node uses each second."""
        before, began = [count for node in nodes for count in self.used(node)], time.monotonic()
        time.sleep(seconds)
        after = [count for node in nodes for count in self.used(node)]
        return max(new - old for old, new in zip(before, after)) / (time.monotonic() - began)


class Links(Resource):
    unit, per_unit = "Mbit/s", 1e6 / 8

    def used(self, node: Node) -> list[float]:
        table = pathlib.Path(f"/proc/{node.holder.pid}/net/dev").read_text()
        columns = table.split("wire:")[1].split()
        return [int(columns[0]), int(columns[8])]

    def cap(self, node: Node, per_second: float) -> None:
        for within, device in [((), f"node{node.index}"), (node.within, "wire")]:
            subprocess.run([*within, *f"tc qdisc replace dev {device} root tbf rate {per_second:.0f}bps".split(),
                            "burst", "256k", "latency", "50ms"], check=True)


class Disks(Resource):
    """Reads are not limited."""
    unit, per_unit = "MB/s", 1e6

    def prepare(self, node: Node) -> None:
        library = node.folder.parent / "slow-disk.so"
        node.folder.mkdir(parents=True)
        if not library.exists():
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, common.HERE / "slow-disk.c"], check=True)
        (node.folder / "disk").write_bytes(bytes(16))
        node.environment |= {"LD_PRELOAD": str(library), "SLOW_DISK": str(node.folder / "disk")}

    def used(self, node: Node) -> list[float]:
        return list(struct.unpack("8xq", (node.folder / "disk").read_bytes()))

    def cap(self, node: Node, per_second: float) -> None:
        with (node.folder / "disk").open("r+b") as file:
            file.write(struct.pack("q", round(per_second)))


class Cpu(Resource):
    """Holds a process still once it has used its quota, much as a container's limit does, but without privileges."""
    unit, per_unit = "cores", 1
    TICK_SECONDS = 0.004
    SAVED_SECONDS = 0.1

    def __init__(self) -> None:
        self.quotas: dict[Node, float] = {}

    def used(self, node: Node) -> list[float]:
        return [time.clock_gettime(~node.process.pid << 3 | 2)]  # This is how Linux names a process's CPU clock.

    def cap(self, node: Node, per_second: float) -> None:
        first = node not in self.quotas
        self.quotas[node] = per_second
        if first:
            threading.Thread(target=self.throttle, args=[node], daemon=True).start()

    def throttle(self, node: Node) -> None:
        left, then, [used], stopped = 0.0, time.monotonic(), self.used(node), False
        while node.holder.returncode is None:
            time.sleep(self.TICK_SECONDS)
            try:
                now, [total], quota = time.monotonic(), self.used(node), self.quotas[node]
            except OSError:
                continue  # It is being restarted.
            left = min(quota * self.SAVED_SECONDS, left + quota * (now - then) - max(0, total - used))
            then, used = now, total
            if stopped != (left < 0) and not node.frozen:
                stopped = left < 0
                node.process.send_signal(signal.SIGSTOP if stopped else signal.SIGCONT)


RESOURCES: dict[str, type[Resource]] = {"links": Links, "disks": Disks, "cpu": Cpu}
