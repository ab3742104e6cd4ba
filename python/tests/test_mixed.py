"""Python and Java workers update the same keys through splits and kills, and the history checker judges them all."""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

from conftest import ROOT, LocalCluster

HERE = Path(__file__).parent
ROUNDS = int(os.environ.get("LHSTORE_MIXED_ROUNDS", "1"))
JAVA = [Path(os.environ["JAVA_HOME"], "bin/java"), "-cp", ROOT / "build/current/*", HERE / "Mixed.java"]


def test_the_history_of_python_and_java_workers_is_sound(tmp_path):
    logs, workers = [], []

    def start(*program):
        logs.append(tmp_path / f"{len(logs)}.log")
        logs[-1].touch()
        workers.append(subprocess.Popen([*program, cluster.addresses, logs[-1]], stdin=subprocess.PIPE))

    def await_commits():
        def commits(log):
            return log.read_text().count(" committed ")

        deadline = time.monotonic() + 120
        for log, goal in [(log, commits(log) + 30) for log in (*logs[:2], logs[-1])]:
            while commits(log) < goal:
                assert time.monotonic() < deadline, f"the worker of {log} is stuck"
                time.sleep(0.2)

    python = sys.executable, HERE / "mixed_worker.py"
    with LocalCluster(tmp_path / "cluster", "--nodes", "3", "--buckets", "2", "--bucket-size", "256KiB") as cluster:
        try:
            start(*JAVA, "work")
            start(*python)
            start(*python)
            for _ in range(ROUNDS):
                await_commits()
                node = random.randint(1, 3)
                cluster.signal(node)
                victim = workers.pop()
                victim.kill()
                victim.communicate()
                start(*python)
                await_commits()
                cluster.start(node)
                cluster.run("node", "ready", str(node), "--cluster", cluster.addresses, "--wait", "120s")
            for worker in workers:
                worker.communicate(timeout=120)
                assert worker.returncode == 0
        finally:
            for worker in workers:
                worker.kill()
        buckets = cluster.buckets()

    history = "".join(log.read_text() for log in logs)
    print(f"{history.count(' committed ')} commits, {ROUNDS} kills of a node and a worker, {buckets} buckets")
    assert buckets > 2
    subprocess.run([*JAVA, "check", *logs], check=True)
