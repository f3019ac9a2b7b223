"""The faults that `faults` can cause in a test bed."""
import argparse
import collections
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable

from testbed import Cluster, Node

SLOW_PERIOD_SECONDS = 0.02
USUAL_DEPTHS = {"slow": 0.9, "loss": 0.05, "squeeze": 0.55}
OF_A_NODE = ["freeze", "unplug", "kill", "stop", "restart", "slow", "drain"]
OF_A_LINK = ["cut", "one-way", "large", "loss"]
ROLES = ["leader", "voter", "ledger", "regions", "gateway", "other"]

Fault = collections.namedtuple("Fault", "kind roles depth length")


def fault_of(word: str) -> Fault:
    kind, _, roles = word.partition(":")
    fault = Fault(kind, roles.split("-") if roles else [], None, None)
    needed = 1 if kind in OF_A_NODE else 2 if kind in OF_A_LINK else 0 if kind in ("join", "roll", "squeeze") else None
    if len(fault.roles) != needed or not set(fault.roles) <= set(ROLES):
        raise argparse.ArgumentTypeError(f"there is no fault '{word}'. Try freeze:leader, cut:gateway-ledger or join.")
    return fault


def node_in_role(role: str, candidates: list[Node], status: dict) -> Node:
    def work(node: Node) -> tuple[bool, float]:
        own = next((entry for entry in status["nodes"] if entry["name"] == node.name), {"voter": False})
        return (node.name == status["leader"]) == (role == "leader"), {
            "leader": 0,
            "voter": own["voter"],
            "ledger": sum(node.name in shard["replicas"] for shard in status["shards"]),
            "regions": sum(region["queries"] for region in status["regions"] if region["owner"] == node.name),
            "gateway": own.get("gateway", {}).get("queries", 0),
            "other": not own["voter"],
        }[role]

    return max(candidates, key=work)


def slow_down(node: Node, depth: float) -> Callable[[], None]:
    over = threading.Event()

    def throttle() -> None:
        while not over.is_set():
            node.signal(signal.SIGSTOP)
            time.sleep(depth * SLOW_PERIOD_SECONDS)
            node.signal(signal.SIGCONT)
            time.sleep((1 - depth) * SLOW_PERIOD_SECONDS)

    threading.Thread(target=throttle, daemon=True).start()
    return over.set


def break_link(fault: Fault, sender: Node, receiver: Node) -> Callable[[], None]:
    which = {"large": "meta length > 1000", "loss": f"numgen random mod 10000 < {round(10000 * (fault.depth or 0))}"}
    ways = [(sender, receiver)] if fault.kind == "one-way" else [(sender, receiver), (receiver, sender)]
    for source, target in ways:
        target.drop(f"ip saddr {source.address} {which.get(fault.kind, '')}")
    return lambda: [target.heal() for _, target in ways]


def drain(starling: str, node: Node, witness: Node) -> Callable[[], None]:
    command = [starling, "drain", "--server", witness.api, node.name]
    waiting = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return lambda: (waiting.kill(), subprocess.run([*command, "--undo"], stdout=subprocess.DEVNULL))


def roll(cluster: Cluster) -> None:
    for node in cluster.nodes:
        began = time.monotonic()
        node.signal(signal.SIGTERM)
        node.start()
        stopped = time.monotonic()
        while not cluster.has_settled(node):
            time.sleep(0.2)
        print(f"{node.folder.name} stopped in {stopped - began:.1f} s,",
              f"and settled in {time.monotonic() - stopped:.1f} s", file=sys.stderr)


def cause(fault: Fault, cluster: Cluster, hit: list[Node], witness: Node) -> Callable[[], object]:
    """Returns what ends the fault."""
    match fault.kind:
        case "freeze":
            hit[0].signal(signal.SIGSTOP)
            return lambda: hit[0].signal(signal.SIGCONT)
        case "unplug":
            hit[0].plug(False)
            return lambda: hit[0].plug(True)
        case "kill" | "stop" | "restart":
            hit[0].signal(signal.SIGKILL if fault.kind == "kill" else signal.SIGTERM)
            return hit[0].start
        case "slow":
            return slow_down(hit[0], fault.depth)
        case "drain":
            return drain(cluster.launches[0].starling, hit[0], witness)
        case "roll":
            threading.Thread(target=roll, args=[cluster], daemon=True).start()
            return lambda: None
        case "join":
            cluster.add()
            return lambda: None
        case _:
            return break_link(fault, *hit)


def victims(fault: Fault, cluster: Cluster) -> tuple[list[Node], Node]:
    """The nodes in the fault's roles, and a gateway that it spares."""
    while not (status := cluster.nodes[0].status()):
        time.sleep(0.2)
    hit: list[Node] = []
    for role in sorted(fault.roles, key=lambda role: role != "leader"):
        hit.append(node_in_role(role, [node for node in cluster.nodes if node not in hit], status))
    if fault.roles[1:] == ["leader"]:
        hit.reverse()
    print(f"{fault.kind}:", *(node.folder.name for node in hit), file=sys.stderr)
    return hit, next(node for node in cluster.gateways() if node not in hit)


def case_of(fault: Fault) -> list:
    """Its name, depth and length."""
    name = ":".join(filter(None, [fault.kind, "-".join(fault.roles)]))
    return [name, fault.depth or "", "for good" if fault.length is None else fault.length]
