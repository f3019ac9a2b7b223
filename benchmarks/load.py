"""The bench, as it runs against a test bed."""
import os
import pathlib
import subprocess
import threading

import common
from testbed import Cluster


class Load:
    def __init__(self, cluster: Cluster, seconds: float, options: list[str]):
        self.log: pathlib.Path = cluster.folder / "bench.log"
        self.measuring, self.measured = threading.Event(), threading.Event()
        self.bench = subprocess.Popen(
            [os.environ["BENCH"], "bench", "--server", ",".join(node.api for node in cluster.gateways()), "--json",
             "--trace", "--seconds", str(round(seconds)), *options],
            env={**os.environ, "STARLING_JAVA_OPTS": os.environ.get("BENCH_JAVA_OPTS", "")},
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.follower = threading.Thread(target=self.follow, daemon=True)
        self.follower.start()

    def follow(self) -> None:
        with self.log.open("w") as log:
            for line in self.bench.stdout:
                print(line, end="", file=log, flush=True)
                if line.startswith("Measuring"):
                    self.measuring.set()
                elif line.startswith("Measured"):
                    self.measured.set()
        self.measuring.set()
        self.measured.set()

    def figures(self) -> dict:
        """Waits for the end."""
        self.follower.join()
        return common.figures_in(self.log.read_text())
