"""What processes have used so far, as Linux and the nodes' metrics count it."""
import collections
import contextlib
import os
import pathlib
import re
import urllib.request
from collections.abc import Iterator

HAS_SCHEDSTAT = os.path.exists("/proc/self/schedstat")


def field(path: pathlib.Path, name: str) -> int:
    return int(re.search(rf"^{name}:\s*(\d+)", path.read_text(), re.M)[1])


def nodes_in(folder: pathlib.Path) -> list[int]:
    return [int(pid.read_text()) for pid in sorted(folder.glob("node-*/pid"))]


def times_in(folder: pathlib.Path) -> tuple[str, float, float]:
    """A process's or thread's name, and its seconds of user and system time."""
    name, rest = re.match(r"\d+ \((.*)\) (.*)", (folder / "stat").read_text()).groups()
    user, system = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in rest.split()[11:13])
    return name, user, system


def threads_of(pids: list[int]) -> Iterator[tuple[pathlib.Path, str, float, float]]:
    """Each thread's folder, its kind, and its seconds of user and system time."""
    for task in (task for pid in pids for task in pathlib.Path(f"/proc/{pid}").glob("task/*")):
        try:
            name, user, system = times_in(task)
        except OSError:
            continue  # The thread has ended.
        yield task, re.sub(r"[-#\d ]+", "", name)[:12], user, system


def by_thread(pids: list[int]) -> collections.Counter[tuple[str, str]]:
    """Seconds of CPU, by the thread's kind and its id."""
    return collections.Counter({(kind, task.name): user + system for task, kind, user, system in threads_of(pids)})


def of_threads(pids: list[int]) -> collections.Counter[tuple[str, str]]:
    """Seconds of CPU, seconds of waiting for a core, and wake-ups, by the kind of thread and the measure."""
    used: collections.Counter[tuple[str, str]] = collections.Counter()
    for task, own, user, system in threads_of(pids):
        try:
            wakes = field(task / "status", "voluntary_ctxt_switches")
            queued = int((task / "schedstat").read_text().split()[1]) / 1e9 if HAS_SCHEDSTAT else 0
        except OSError:
            continue
        used.update({(own, "user"): user, (own, "system"): system})
        for kind in ("all", own):
            used.update({(kind, "wakes"): wakes, (kind, "queued"): queued})
    for pid in pids:  # Only a process's own count keeps the time of its threads that have ended.
        with contextlib.suppress(OSError):
            _, user, system = times_in(pathlib.Path(f"/proc/{pid}"))
            used.update({("all", "user"): user, ("all", "system"): system})
    return used


def print_threads(used: collections.Counter[tuple[str, str]], seconds: float) -> None:
    """Leaves out the kinds that take under a hundredth."""
    cores = {kind: (used[kind, "user"] + used[kind, "system"]) / seconds for kind, _ in used}
    print("threads       user system queued wakes/s")
    for kind in sorted(cores, key=cores.get, reverse=True):
        if cores[kind] > cores["all"] / 100:
            user, system, wakes = (used[kind, measure] / seconds for measure in ("user", "system", "wakes"))
            print(f"{kind:12} {user:5.2f} {system:6.2f} {used[kind, 'queued'] / seconds:6.2f} {wakes:7.0f}")


def resident_mb(pids: list[int]) -> list[int]:
    return [field(pathlib.Path(f"/proc/{pid}/status"), "VmRSS") >> 10 for pid in pids]


def disk_bytes(pids: list[int]) -> int:
    return sum(field(pathlib.Path(f"/proc/{pid}/io"), "write_bytes") for pid in pids)


def loopback_bytes() -> int:
    return field(pathlib.Path("/proc/net/dev"), r"\s*lo")


def metrics(ports: range) -> collections.Counter[str]:
    """Each series, summed over the nodes on these local ports."""
    sums: collections.Counter[str] = collections.Counter()
    for port in ports:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10) as reply:
            sums.update(series_in(reply.read().decode()))
    return sums


def series_in(text: str) -> collections.Counter[str]:
    return collections.Counter({series: float(value) for series, value in re.findall(r"^([^#].*) (\S+)$", text, re.M)})
