"""Real nodes, each in a network namespace of its own, on a bridge in the caller's. Clients, gateways and the agent are beside the bridge."""
import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

CLIENTS, PORT, PATIENCE_SECONDS = 100, 24000, 120
# Each of these is a cluster by itself.
STANDBY, RESTORED = 50, 51
AGENT, GATEWAYS = "127.0.0.1:24100", {"gateway1": "127.0.0.1:24101", "gateway2": "127.0.0.1:24102"}


def host(k: int) -> str: return f"10.24.0.{k}"
def address(k: int) -> str: return f"{host(k)}:{PORT}"
def say(*words: object) -> None: print(f"{time.monotonic():.1f}", *words, flush=True)


class Cluster:
    def __init__(self, folder: Path, build: Path, count: int, tls: bool, options: list[str]) -> None:
        self.folder, self.build, self.tls, self.options = folder, build, tls, options
        self.nodes = list(range(1, count + 1))
        self.addresses = ",".join(map(address, self.nodes))
        self.builds: dict[int, Path] = {}
        self.processes: dict[int | str, subprocess.Popen] = {}
        self.spaces: dict[int, subprocess.Popen] = {}
        self.metrics: Counter[str] = Counter()
        self.node_environment: dict[str, str] = {}
        assert subprocess.check_output(["ip", "route"]) == b"", "run this under unshare --net"
        self.ip(None, "link set lo up", "link add name hub type bridge", f"addr add {host(CLIENTS)}/24 dev hub", "link set hub up")
        if tls:
            subprocess.run([build / "bin/lhstore", "certs", "--dir", folder / "certs", "--hosts", "127.0.0.1"], check=True, capture_output=True)

    def inside(self, k: int | None) -> list[str]:
        return [] if k is None else ["nsenter", "--net", "--target", str(self.spaces[k].pid)]

    def ip(self, k: int | None, *commands: str) -> None:
        subprocess.run([*self.inside(k), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def plug_in(self, k: int) -> None:
        self.spaces[k] = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.spaces[k].stdout.readline()
        self.ip(None, f"link add name to{k} type veth peer name wire netns {self.spaces[k].pid}", f"link set to{k} master hub up")
        self.ip(k, "link set lo up", f"addr add {host(k)}/24 dev wire", "link set wire up")

    @contextmanager
    def cut(self, senders: Iterable[int], receivers: Iterable[int], both_ways: bool = True, percent: int = 100) -> Iterator[None]:
        """Packets vanish as they arrive, so no sender gets an error."""
        links = {(a, b) for a in senders for b in receivers}
        links |= {(b, a) for a, b in links if both_ways}
        table, some = f"cut{time.monotonic_ns()}", f"numgen random mod 100 < {percent}" * (percent < 100)

        def rules(k: int, text: str) -> None:
            subprocess.run([*self.inside(None if k == CLIENTS else k), "nft", "-f", "-"], input=text + "\n", text=True, check=True)

        for k in {b for _, b in links}:
            sources = ", ".join(host(a) for a, b in links if b == k)
            rules(k, f"table ip {table} {{ chain arrivals {{ type filter hook input priority 0; ip saddr {{ {sources} }} {some} drop; }}; }}")
        try:
            yield
        finally:
            for k in {b for _, b in links}:
                rules(k, f"delete table ip {table}")

    def certificate(self, role: str) -> list[str]:
        return ["--tls", f"{self.folder}/certs/{role}"] * self.tls

    def data(self, k: int) -> Path:
        return self.folder / f"n{k}"

    def spawn(self, name: int | str, command: list[object], environment: dict[str, str]) -> None:
        self.processes[name] = subprocess.Popen(list(map(str, command)), cwd=self.folder, env=os.environ | environment,
                                                stdout=open(self.folder / f"{name}.log", "a"), stderr=subprocess.STDOUT)

    def start(self, *some: int) -> None:
        for k in some:
            if k not in self.spaces:
                self.plug_in(k)
            self.spawn(k, [*self.inside(k), self.builds.get(k, self.build) / "bin/lhstore", "node", "--data", self.data(k), "--listen", address(k),
                           "--join", self.addresses if k < STANDBY else address(k), "--machine", f"m{k}", *(self.certificate("node") or ["--insecure"]), *self.options], self.node_environment)

    def start_helper(self, name: str, build: Path | None = None) -> None:
        """One gateway has a short timeout, so that it answers 503 and 504."""
        words = ["link", "--listen", AGENT, *self.certificate("client")] if name == "agent" else [
            "gateway", "--listen", GATEWAYS[name], "--cluster", self.addresses, "--timeout", "1s" if name == "gateway1" else "10s", *self.certificate("node")]
        self.spawn(name, [(build or self.build) / "bin/lhstore", *words],
                   {"LHSTORE_JAVA_OPTS": "-XX:TieredStopAtLevel=1" + " -Xmx1g" * (name != "agent")} | ({"LHSTORE_LINK": AGENT} if name == "gateway2" else {}))

    def start_worker(self, name: str, jobs: str, build: Path | None = None, role: str = "client", at: int = 0, **environment: str) -> None:
        build, common = build or self.build, [address(at) if at else self.addresses, AGENT, self.folder, name]
        if "python" in name:
            command = [sys.executable, Path(__file__).resolve().with_name("worker.py"), *common, ",".join(GATEWAYS.values())]
        else:
            command = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED",
                       f"-XX:{'ArchiveClassesAtExit' if name == 'define' else 'SharedArchiveFile'}={self.folder}/{build.name}.jsa",
                       "-cp", f"{build}/client/lhstore-client-all.jar:{build}/workers.jar", "TableWorker" if build == self.build else "Worker", *common]
        environment |= {"LHSTORE_TLS": self.certificate(role)[1]} if self.tls else {}
        self.spawn(name, command + jobs.split(), environment | {"PYTHONPATH": f"{build}/python"})

    def finish(self, *names: str) -> None:
        for name in names:
            assert self.processes[name].wait(150) == 0, name
            del self.processes[name]

    def page(self, where: str, path: str) -> tuple[int, str]:
        context = None
        if self.tls:
            files = self.folder / "certs/admin"
            context = ssl.create_default_context(cafile=files / "ca.crt")
            context.check_hostname = False
            context.load_cert_chain(files / "tls.crt", files / "tls.key")
        connection = http.client.HTTPSConnection(where, timeout=2, context=context) if context else http.client.HTTPConnection(where, timeout=2)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def count(self, name: int | str) -> None:
        """Sums the counters of all processes, to show that a run has used what it means to test."""
        if isinstance(name, int) or name == "agent":
            for line in self.page(AGENT if name == "agent" else address(name), "/metrics")[1].splitlines():
                if "_total" in line and line.startswith("lhstore_"):
                    metric, value = line.rsplit(" ", 1)
                    self.metrics[metric.removeprefix("lhstore_").replace("_total", "")] += int(float(value))

    def send(self, number: int, *names: int | str) -> None:
        for name in names:
            assert self.processes[name].poll() is None, f"{name} ended by itself with {self.processes[name].returncode}"
            self.processes[name].send_signal(number)

    def kill(self, *names: int | str, number: int = signal.SIGKILL) -> None:
        for name in names:
            self.count(name)
        self.send(number, *names)
        for name in names:
            self.processes[name].wait(30)
            del self.processes[name]

    def cli(self, *words: object, check: bool = True, build: Path | None = None, at: int = 0) -> str:
        done = subprocess.run([(build or self.build) / "bin/lhstore", *map(str, words), "--cluster", address(at) if at else self.addresses, *self.certificate("admin")],
                              cwd=self.folder, capture_output=True, text=True, timeout=200)
        assert not check or done.returncode == 0, f"{words}: {done.returncode} {done.stdout} {done.stderr}"
        return done.stdout

    def status(self) -> dict:
        return json.loads(self.cli("status", "--json", check=False) or "{}")

    def healthy(self) -> dict:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            self.send(0, *self.processes)
            if all(self.page(address(k), "/health")[0] == 200 for k in self.nodes) and (status := self.status()).get("healthy"):
                return status
            assert time.monotonic() < deadline, f"not healthy after {PATIENCE_SECONDS} s"
            time.sleep(0.5)

    def end(self) -> None:
        for process in [*self.processes.values(), *self.spaces.values()]:
            process.kill()
            process.wait()
