"""Nodes with TLS and tokens behind deploy/nginx.conf and deploy/haproxy.cfg, for the scripts of .ci/run."""
import contextlib
import http.client
import json
import os
import re
import shutil
import ssl
import subprocess
import tempfile
import time
from pathlib import Path
from typing import IO, Callable, Iterator, TypeVar

Found = TypeVar("Found")

PATIENCE_SECONDS = 300
QUERY = json.dumps({"nearest": {"lon": 30, "lat": 50, "k": 1}})


class Cluster:
    def __init__(self, folder: Path, stack: contextlib.ExitStack, nodes: int) -> None:
        self.folder, self.stack = folder, stack
        first = int(os.environ.get("FIRST_PORT") or subprocess.check_output([".ci/free-ports", str(2 * nodes + 2)]))
        self.ports = [first + node for node in range(nodes)]
        self.balancers = {"nginx": first + 2 * nodes, "haproxy": first + 2 * nodes + 1}
        subprocess.run(["./starling", "certs", "--dir", folder / "certs", "127.0.0.1,starling.example"], check=True)
        self.certs = folder / "certs/127.0.0.1"
        self.tls = ssl.create_default_context(cafile=self.certs / "ca.crt")
        self.token = re.findall(r"^admin (\S+)", (self.certs / "tokens").read_text(), re.M)[0]
        trust = dict.fromkeys(["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"], str(self.certs / "ca.crt"))
        self.environment = os.environ | trust | {"STARLING_NODE_SIZE": "small", "STARLING_TOKEN": self.token}
        self.nodes: dict[int, subprocess.Popen] = {}

    def start_nodes(self, starling: Path | str = "./starling") -> None:
        for port in self.ports:
            self.start_node(port, starling)
        until("the cluster is founded", lambda: self.call(self.ports[0], "/v1/init", "{}")[0] == 200)

    def start_node(self, port: int, starling: Path | str = "./starling") -> None:
        names = {api: f"127.0.0.1:{api + len(self.ports)}" for api in self.ports}
        self.nodes[port] = self.start(
            starling, "node", "--dir", self.folder / str(port), "--name", names[port],
            "--seeds", ",".join(list(names.values())[:3]), "--api", f"127.0.0.1:{port}", "--machine", port,
            "--hosts", 1, "--tls", self.certs, "--tokens", self.certs / "tokens", "--log", self.folder / f"{port}.log")

    def start(self, *command: object, stdout: IO[bytes] | int | None = None) -> subprocess.Popen:
        """The process ends with the cluster."""
        process = subprocess.Popen(list(map(str, command)), env=self.environment, stdout=stdout)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start_verify(self, *options: object) -> Callable[[], None]:
        """Returns what waits for its verdict."""
        record = Path(tempfile.mkdtemp(dir=self.folder), "history")
        process = self.start("./starling", "verify", "--record", record, *options, stdout=subprocess.PIPE)

        def check() -> None:
            report = process.communicate()[0].decode()
            print(report, flush=True)
            assert process.returncode == 0, "verify failed"

        return check

    def start_balancers(self, nodes: list[int]) -> list[subprocess.Popen]:
        nginx, haproxy = self.balancers.values()
        return [self.start("nginx", "-e", self.folder / "nginx.log", "-c", self.recipe("nginx.conf", nginx, nodes),
                           "-g", f"daemon off; master_process off; pid {self.folder}/nginx.pid;"),
                self.start("haproxy", "-q", "-f", self.recipe("haproxy.cfg", haproxy, nodes))]

    def recipe(self, name: str, port: int, nodes: list[int]) -> Path:
        """Fills the recipe in with these nodes and paths."""
        text = re.sub(r".*[bc]\.example.*\n", "", Path("deploy", name).read_text())
        text = re.sub(r".*a\.example.*\n", lambda line: "".join(
            line[0].replace(" a ", f" n{node} ").replace("a.example:7000", f"127.0.0.1:{node}") for node in nodes
        ), text)
        text = re.sub(":?7443", f"127.0.0.1:{port}", text).replace("/etc/starling/balancer", str(self.certs))
        files = "".join(f"{kind}_temp_path {self.folder}/{kind};" for kind in
                        ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (self.folder / name).write_text(text.replace("\nhttp {", "\nhttp { access_log off; " + files))
        return self.folder / name

    def call(self, port: int, path: str, body: str | IO[bytes] | None = None) -> tuple[int, bytes]:
        link = http.client.HTTPSConnection("127.0.0.1", port, context=self.tls, timeout=PATIENCE_SECONDS)
        try:
            link.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {self.token}"})
            response = link.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            link.close()

    def members(self, standby: bool) -> list[int]:
        status, body = self.call(self.balancers["haproxy"], "/v1/status")
        nodes = json.loads(body)["nodes"] if status == 200 else []
        return [int(node["api"].split(":")[1]) for node in nodes if node.get("standby", False) == standby]

    def is_healthy(self) -> bool:
        status, body = self.call(self.balancers["haproxy"], "/v1/status")
        return status == 200 and not json.loads(body).get("problems")

    def answers(self, ports: list[int]) -> bool:
        return all(self.call(port, "/v1/query", QUERY)[0] == 200 for port in ports)


def until(what: str, holds: Callable[[], Found]) -> Found:
    end = time.monotonic() + PATIENCE_SECONDS
    while not (found := holds()):
        assert time.monotonic() < end, f"Gave up waiting until {what}"
        time.sleep(0.2)
    print(f"ok: {what}", flush=True)
    return found


@contextlib.contextmanager
def scratch_cluster(nodes: int) -> Iterator[Cluster]:
    """Goes to the project's root, and installs the balancers from Debian if need be. Nothing is started yet.
    After a failure, the folder with the record and the logs is kept."""
    os.chdir(Path(__file__).resolve().parents[1])
    os.environ["PATH"] += ":/usr/sbin"
    subprocess.run([".ci/need", "nginx:nginx", "haproxy:haproxy"], check=True)
    folder = tempfile.mkdtemp()
    try:
        with contextlib.ExitStack() as stack:
            yield Cluster(Path(folder), stack, nodes)
    except (Exception, KeyboardInterrupt):
        subprocess.run([".ci/evidence", folder], check=True)
        folder = ""
        raise
    finally:
        shutil.rmtree(folder, ignore_errors=True)
