"""A local cluster in which each node has a network namespace, and so an address and a firewall, of its own."""
import collections
import dataclasses
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable

import usage

HUB = "10.88.0.254"

# No port is shared with the machine, so any will do.
PORT = 7000
GATEWAYS = 8


def enter_namespaces() -> None:
    """Runs this script again with a network and process ids of its own. Nothing that it starts can outlive it."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child",
                              sys.executable, *sys.argv])
    ip("link set lo up", "link add name hub type bridge", f"address add {HUB}/24 dev hub", "link set hub up")


def ip(*commands: str, within: tuple[str, ...] = ()) -> None:
    subprocess.run([*within, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def address_of(index: int) -> str:
    return f"10.88.0.{index + 1}"


@dataclasses.dataclass
class Launch:
    """How `starling up` started a node."""
    starling: str
    command: list[str]
    environment: dict[str, str]


def learn_launches(starling: str, nodes: int, folder: pathlib.Path) -> list[Launch]:
    """Starts a cluster and stops it again, so that the nodes here get just the flags of any other local cluster."""
    def words(node: int, file: str) -> list[str]:
        pid = (folder / f"node-{node}/pid").read_text().strip()
        return pathlib.Path("/proc", pid, file).read_text().split("\0")[:-1]

    quietly = {"stdout": subprocess.DEVNULL, "check": True}
    subprocess.run([starling, "up", "--nodes", str(nodes), "--dir", folder, "--port", str(PORT)], **quietly)
    launches = [Launch(starling, words(node, "cmdline"), dict(word.split("=", 1) for word in words(node, "environ")))
                for node in range(nodes)]
    subprocess.run([starling, "down", "--dir", folder], **quietly)
    for data in folder.glob("node-*/data"):
        shutil.rmtree(data)
    return launches


class Node:
    def __init__(self, index: int, launch: Launch, folder: pathlib.Path):
        self.index = index
        self.address = address_of(index)
        self.name = f"{self.address}:{PORT + GATEWAYS + index}"
        self.api = f"{self.address}:{PORT + index % GATEWAYS}" if "--api" in launch.command else None
        self.folder = folder / f"node-{index}"
        self.environment = launch.environment | {"XDG_STATE_HOME": str(self.folder.resolve() / "notes")}
        self.command = self.adapt(launch.command)
        self.process: subprocess.Popen | None = None
        self.frozen = False
        # This process holds the namespace, while the node's own may come and go.
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.within = ("nsenter", f"--target={self.holder.pid}", "--net")
        ip(f"link add name node{index} type veth peer name wire netns {self.holder.pid}",
           f"link set node{index} master hub up")
        ip("link set lo up", f"address add {self.address}/24 dev wire", "link set wire up", within=self.within)

    def adapt(self, command: list[str]) -> list[str]:
        """Makes any node's command into this one's."""
        command = list(command)
        own = {"--dir": self.folder / "data", "--log": self.folder / "log", "--name": self.name, "--api": self.api,
               "--machine": self.folder.name}
        for option, value in own.items():
            if option in command:
                at = command.index(option)
                command[at:at + 2] = [option, str(value)] if value else []
        seeds = command.index("--seeds") + 1
        command[seeds] = re.sub(r"[\d.]+:(\d+)", lambda seed: f"{address_of(int(seed[1]) - PORT - GATEWAYS)}:{seed[1]}",
                                command[seeds])
        return [*command, "--open"]

    def start(self) -> None:
        if self.process:
            self.process.wait()
        self.folder.mkdir(parents=True, exist_ok=True)
        with (self.folder / "out").open("a") as out:
            self.process = subprocess.Popen([*self.within, *self.command], env=self.environment, cwd=self.folder,
                                            stdin=subprocess.DEVNULL, stdout=out, stderr=out)

    def signal(self, number: int) -> None:
        self.frozen = number == signal.SIGSTOP
        self.process.send_signal(number)

    def drop(self, match: str) -> None:
        """Drops the incoming packets that match an nftables expression. Their senders learn nothing."""
        self.nft(f"table ip fault {{ chain incoming {{ type filter hook input priority 0; {match} drop; }}; }}")

    def plug(self, connected: bool) -> None:
        """Takes its wire off the hub, or puts it back. The node's own end stays up."""
        ip(f"link set node{self.index} {'master hub' if connected else 'nomaster'}")

    def heal(self) -> None:
        self.nft("flush ruleset")

    def nft(self, script: str) -> None:
        subprocess.run([*self.within, "nft", "-f", "-"], input=script, text=True, check=True)

    def get(self, path: str, seconds: float) -> str:
        """The text is empty if the node gives none in time."""
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(f"http://{self.api}{path}", timeout=seconds) as reply:
                return reply.read().decode()
        except OSError:
            return ""

    def status(self) -> dict | None:
        return json.loads(self.get("/v1/status", 1) or "null")

    def metrics(self) -> collections.Counter[str]:
        return usage.series_in(self.get("/metrics", 3))

    def remove(self) -> None:
        ip(f"link delete node{self.index}")
        for process in filter(None, [self.process, self.holder]):
            process.kill()
            process.wait()
        for part in ("data", "notes"):
            shutil.rmtree(self.folder / part, ignore_errors=True)


def is_whole(status: dict | None) -> bool:
    return bool(status) and all(shard["copies"] >= 3 for shard in status["shards"])


def is_clean(status: dict | None) -> bool:
    return is_whole(status) and not status["problems"]


class Cluster:
    """Its nodes run within a `with`. Their logs stay in the folder."""

    def __init__(self, launches: list[Launch], folder: pathlib.Path, prepare: Callable[[Node], None] = lambda _: None):
        self.prepare = prepare
        self.launches = launches
        self.folder = folder
        self.nodes: list[Node] = []

    def add(self) -> None:
        index = len(self.nodes)
        self.nodes.append(Node(index, self.launches[min(index, len(self.launches) - 1)], self.folder))
        self.prepare(self.nodes[-1])
        self.nodes[-1].start()

    def gateways(self) -> list[Node]:
        return [node for node in self.nodes if node.api]

    def has_settled(self, node: Node) -> bool:
        return bool(node.get("/settledz", 3)) if node.api else is_clean(self.nodes[0].status())

    def await_health(self) -> None:
        deadline = time.monotonic() + 90
        while not (is_clean(status := self.nodes[0].status()) and len(status["nodes"]) == len(self.nodes)):
            if time.monotonic() > deadline:
                sys.exit(f"The cluster was not healthy after 90 s. Its logs are in {self.folder}.")
            time.sleep(0.3)

    def __enter__(self) -> "Cluster":
        for _ in self.launches:
            self.add()
        # A release without this command founds its cluster by itself.
        subprocess.run([self.launches[0].starling, "init", "--server", self.nodes[0].api], capture_output=True)
        return self

    def __exit__(self, *_) -> None:
        for node in self.nodes:
            node.remove()
