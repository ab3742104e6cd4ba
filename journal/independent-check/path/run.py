#!/usr/bin/env python3
"""Runs two of Mixed.java against four nodes that are killed, paused, emptied and drained, and then judge.py.

Usage: [TLS=1] run.py NEW_FOLDER SECONDS SEED LHSTORE JARS FIRST_PORT [NODE_OPTION...]
"""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import judge

folder, seconds, rng = Path(sys.argv[1]), int(sys.argv[2]), random.Random(sys.argv[3])
lhstore, jars, port = sys.argv[4:7]
NODES = [f"127.0.0.1:{int(port) + k}" for k in range(4)]
CLUSTER, TLS = ",".join(NODES), bool(os.environ.get("TLS"))
COUNTED = "rechecks recheck_conflicts imported_keys relayed_reads relayed_read_questions coordinated_commits turns".split()
processes: dict[str, subprocess.Popen] = {}
tally: Counter[str] = Counter()


def tls(role: str) -> list[str]:
    return ["--tls", f"{folder}/certs/{role}"] * TLS


def cli(*words: str, check: bool = True) -> str:
    return subprocess.run([lhstore, *words, "--cluster", CLUSTER, *tls("admin")], stdout=subprocess.PIPE, text=True, check=check).stdout


def start(node: str) -> None:
    processes[node] = subprocess.Popen(
        [lhstore, "node", "--data", folder / node[-5:], "--listen", node, "--join", CLUSTER, "--set", "hot-reads-per-second=4", *tls("node"), *sys.argv[7:]],
        stdout=open(folder / f"{node[-5:]}.log", "a"), stderr=subprocess.STDOUT)


def record(name: str, role: str = "client") -> None:
    processes[name] = subprocess.Popen(
        [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"{jars}/*",
         Path(__file__).parent / "Mixed.java", CLUSTER, folder / "stop", name],
        stdout=open(folder / f"{name}.rec", "w"), stderr=open(folder / f"{name}.log", "w"),
        env=os.environ | ({"LHSTORE_TLS": tls(role)[1]} if TLS else {}))


def healthy() -> dict:
    deadline = time.monotonic() + 120
    while not (status := json.loads(cli("status", "--json", check=False) or "{}")).get("healthy"):
        assert time.monotonic() < deadline, status.get("problems")
    return status


def kill(*nodes: str) -> None:
    files = folder / "certs/admin"
    for node in nodes:
        assert processes[node].poll() is None, f"{node} ended by itself"
        url = ["-k", "--cert", files / "tls.crt", "--key", files / "tls.key", f"https://{node}/metrics"] if TLS else [f"http://{node}/metrics"]
        for line in subprocess.run(["curl", "-sm3", *url], capture_output=True, text=True).stdout.splitlines():
            if (name := line.split(" ")[0].split("{")[0].removeprefix("lhstore_").removesuffix("_total")) in COUNTED:
                tally[name] += int(float(line.split()[-1]))
    for node in nodes:
        processes[node].kill()
    for node in nodes:
        processes[node].wait()


def crash(*nodes: str) -> None:
    kill(*nodes)
    time.sleep(rng.uniform(0, 4))
    for node in nodes:
        start(node)
    healthy()


def pause(name: str) -> None:
    processes[name].send_signal(signal.SIGSTOP)
    time.sleep(rng.uniform(0.3, 4))
    processes[name].send_signal(signal.SIGCONT)


def crash_all(_: str) -> None:
    crash(*NODES)


def pause_worker(_: str) -> None:
    pause(rng.choice("ab"))


def wipe(node: str) -> None:
    healthy()
    kill(node)
    shutil.rmtree(folder / node[-5:])
    start(node)
    healthy()


def drain(node: str) -> None:
    number = next(str(n["id"]) for n in healthy()["nodes"] if n["address"] == node)
    cli("node", "drain", number)
    pause(rng.choice(NODES))
    time.sleep(3)
    cli("node", "undrain", number)


def run() -> None:
    if TLS:
        subprocess.run([lhstore, "certs", "--dir", folder / "certs"], check=True, capture_output=True)
    for node in NODES:
        start(node)
    cli("init", "--buckets", "2", "--bucket-size", "1MiB", "--retention", "10s")
    healthy()
    record("define", "admin")
    assert processes["define"].wait(100) == 0
    record("a")
    record("b")
    while not all("\ncommit " in (folder / f"{name}.rec").read_text() for name in "ab"):
        assert processes["a"].poll() is None and processes["b"].poll() is None, "a recorder has ended"
        time.sleep(5)
    end, faults = time.monotonic() + seconds, []
    while time.monotonic() < end:
        faults = faults or rng.sample([crash, crash, pause, pause, pause, pause, pause_worker, crash_all, wipe, drain], 10)
        fault, node = faults.pop(), rng.choice(NODES)
        print(time.strftime("%X"), fault.__name__, node, flush=True)
        tally[fault.__name__] += 1
        fault(node)
        time.sleep(rng.uniform(1, 5))
    (folder / "stop").touch()
    assert processes["a"].wait(150) == processes["b"].wait(150) == 0
    record("last")
    assert processes["last"].wait(200) == 0
    print(cli("verify").strip(), "buckets:", healthy()["buckets"])
    kill(*NODES)


folder.mkdir()
signal.signal(signal.SIGTERM, signal.default_int_handler)
try:
    run()
finally:
    for process in processes.values():
        process.kill()
    print(dict(tally), flush=True)
sys.exit(judge.main(str(folder)))
