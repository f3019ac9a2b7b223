"""Samples the stacks of running JVMs with async-profiler, and sorts the samples into the stages of a report's way."""
import collections
import pathlib
import platform
import re
import subprocess
import zipfile

import common

PROFILER = "tools.profiler:async-profiler:4.1"
INTERVAL_NANOS = 2_000_000

# A sample belongs to the innermost frame that one of these matches.
SERVER_STAGES = {
    "Collector": r"^G1|GCTask|WorkerThread::run|GangWorker|ConcurrentGCThread|VMThread::run",
    "Compiler": r"CompileBroker",
    "Wake-ups": r"[eE]poll|futex|eventfd|eventFd|timerfd|Unsafe\.(un)?park|pthread_cond",
    "Log and checkpoints": r"starling/server/disk|starling/cluster/(storage|ledger/files)",
    "Sockets": r"netty/channel/unix|sun/nio/ch/(Socket|Net)",
    "Index": r"starling/index/",
    "Apply writes": r"starling/cluster/ledger",
    "Feeds": r"starling/cluster/feed",
    "Region hosts": r"starling/cluster/region",
    "Plan and forward": r"starling/cluster/queries",
    "Check and pack": r"starling/cluster/writes",
    "Cuts": r"starling/cluster/(sequencer|consensus)",
    "Manager": r"starling/cluster/(manager|placement|agent|state|memory)",
    "Public protocol": r"starling/server/api|io/grpc|handler/codec/http",
    "Transport and loops": r"starling/server/(transport|runtime)|starling/cluster/relay",
}
CLIENT_STAGES = {
    "Bench": r"starling/bench/|^G1|GCTask|WorkerThread::run|GangWorker|ConcurrentGCThread|CompileBroker",
    "Client: wake-ups": SERVER_STAGES["Wake-ups"] + r"|EPoll",
    "Client: sockets": SERVER_STAGES["Sockets"],
    "Client: writes": r"starling/client/\S*(Write|Batch|Submission|Holders)",
    "Client: one-shot queries": r"starling/client/\S*(AskLink|Calls)",
    "Client: results": r"starling/client/\S*(Watch|Standing|Frame|Results)",
    "Client: gRPC": r"io/grpc|io/netty",
}


def agent() -> pathlib.Path:
    """The profiler's library, which is fetched once."""
    folder = common.HERE / "target/profiler"
    library = folder / f"linux-{'arm64' if platform.machine() == 'aarch64' else 'x64'}/libasyncProfiler.so"
    if not library.exists():
        subprocess.run(["./mvnw", "-q", "-N", "dependency:copy", f"-Dartifact={PROFILER}",
                        f"-DoutputDirectory={folder}"], cwd=common.HERE.parent, check=True)
        with zipfile.ZipFile(next(folder.glob("*.jar"))) as jar:
            jar.extractall(folder)
    return library


def command(pids: list[int], words: str) -> None:
    """Tells the profiler in each process. `{pid}` stands for the process's id."""
    calls = [subprocess.Popen(["jcmd", str(pid), "JVMTI.agent_load", agent(), f'"{words.format(pid=pid)}"'],
                              stdout=subprocess.DEVNULL) for pid in pids]
    if any(call.wait() for call in calls):
        raise SystemExit("The profiler could not be attached.")


def shares(files: list[pathlib.Path], stages: dict[str, str]) -> dict[str, float]:
    """Each stage's share of the samples in files of collapsed stacks."""
    patterns = [(name, re.compile(pattern)) for name, pattern in stages.items()]
    samples: collections.Counter[str] = collections.Counter()
    for line in (line for file in files for line in file.read_text(errors="replace").splitlines()):
        stack, count = line.rsplit(" ", 1)
        frames = reversed(stack.split(";"))
        stage = next((name for frame in frames for name, pattern in patterns if pattern.search(frame)), "Other")
        samples[stage] += int(count)
    return {stage: count / samples.total() for stage, count in samples.most_common()}
