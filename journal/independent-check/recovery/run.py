#!/usr/bin/env python3
"""Records clients across recoveries and restores on real processes, and judges the record. Exits 0 if all is right.

Usage, from a checkout's root, with JAVA_HOME set: run.py FOLDER [FIRST_OF_20_PORTS] [SEED]
"""
import concurrent.futures
import datetime
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import time

import judge

ROOT = pathlib.Path(sys.argv[1]).resolve()
PORT = int(sys.argv[2]) if len(sys.argv) > 2 else 11600
DICE = random.Random(int(sys.argv[3]) if len(sys.argv) > 3 else 1)
LHSTORE = "bin/lhstore"
BACKUP = ROOT / "backup"
BEGAN = time.time()
processes = []


def now():
    return time.time_ns() // 1000


def spawn(command, **options):
    processes.append(subprocess.Popen([str(part) for part in command], text=True, **options))
    return processes[-1]


def until(what, condition, seconds=90):
    end = time.time() + seconds
    while not condition():
        assert time.time() < end, what
        time.sleep(0.02)


class Cluster:
    def __init__(self, name, port, size, *init):
        self.name, self.port, self.folder, self.nodes = name, port, ROOT / name, {}
        self.folder.mkdir(parents=True)
        self.addresses = ",".join(f"127.0.0.1:{port + node}" for node in range(1, size + 1))
        for node in range(1, size + 1):
            self.start(node)
        self.run("init", "--timeout", "90s", "--retention", "120s", *init)

    def say(self, *words):
        print(f"{time.time() - BEGAN:4.0f} {self.name}:", *words, flush=True)

    def note(self, *fields):
        with open(self.folder / "operator.rec", "a") as file:
            print(*fields, file=file)

    def start(self, node):
        self.nodes[node] = spawn(
            [LHSTORE, "node", "--data", self.folder / f"n{node}", "--listen", f"127.0.0.1:{self.port + node}",
             "--join", self.addresses, "--machine", f"n{node}", "--memory", "512MiB"],
            stdout=open(self.folder / f"n{node}.log", "a"), stderr=subprocess.STDOUT)

    def signal(self, number, *nodes):
        self.say(number.name, *nodes)
        for node in nodes:
            self.nodes[node].send_signal(number)
        if number == signal.SIGKILL:
            for node in nodes:
                self.nodes[node].wait()

    def pause(self, node, seconds):
        self.signal(signal.SIGSTOP, node)
        time.sleep(seconds)
        self.signal(signal.SIGCONT, node)

    def start_empty(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.folder / f"n{node}")
            self.start(node)
        emptied = r"^bucket \d+ +\S+ +- +" + ",".join(map(str, sorted(nodes)))
        until("they are back", lambda: re.search(emptied, self.finish(self.command("recover")), re.MULTILINE))

    def command(self, *words):
        self.say(*words)
        return spawn([LHSTORE, *words, "--cluster", self.addresses], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def finish(self, command):
        out = command.communicate(timeout=150)[0]
        with open(self.folder / "commands.log", "a") as file:
            print(*command.args[1:], "=>", command.returncode, "\n" + out[:20_000], file=file)
        return out

    def run(self, *words, again=(3,)):
        """As an operator would, it repeats a command that could not reach the cluster."""
        for _ in range(12):
            command = self.command(*words)
            out = self.finish(command)
            if command.returncode not in again:
                break
            self.say("exit", command.returncode, out.strip().splitlines()[-1][:200])
        assert command.returncode == 0, f"{words} ended with {command.returncode}: {out[-1500:]}"
        return out

    def witness(self, name, *options):
        jvm = [f"{os.environ['JAVA_HOME']}/bin/java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", *options]
        return spawn(
            [*jvm, "-cp", "client/target/lhstore-client-all.jar", pathlib.Path(__file__).with_name("Witness.java"), self.addresses, self.folder, name],
            stderr=open(self.folder / f"{name}.log", "w"))

    def commits(self, more):
        """Waits for so many more."""
        def count():
            time.sleep(0.3)
            return sum(len(re.findall(r"^W \d+ \d+ \d+ \d", file.read_text(), re.MULTILINE)) for file in self.folder.glob("*.rec"))
        goal = count() + more
        until(f"{self.name} commits", lambda: count() >= goal)

    def recover(self, lost, *options, backup=0, meanwhile=None):
        words = ["recover", "--lost", ",".join(map(str, lost)), "--accept-loss", *options]
        began = now()
        for _ in range(12 if meanwhile else 0):
            first = self.command(*words)
            recorded = any("is recorded" in line for line in first.stdout)
            first.kill()
            if recorded:
                meanwhile()
                break
        out = self.run(*words)
        ended = now()
        for first, last, doubt in re.findall(r"^bucket \d+ +(\w+)-(\w+) .*?(all its keys|any write|writes since \S+)", out, re.MULTILINE):
            since = int(datetime.datetime.fromisoformat(doubt.split()[-1]).timestamp() * 1e6) if "since" in doubt else 0
            self.note("L", began, ended, int(first, 16), int(last, 16), since, backup if doubt == "all its keys" else 0)
        for start, fate in re.findall(r"started at (\d+),.*(completed|TORN|rolled back)", out):
            self.note("C", began, ended, start, fate.replace(" ", "-"))
        self.say("rebuilt:", *re.findall(r"^(?:the oracle|the control group)|\d+ groups", out, re.MULTILINE), "; no survivor:", out.count("all its keys"))

    def end(self, *witnesses):
        (self.folder / "stop").touch()
        for witness in witnesses:
            assert witness.wait(90) == 0, "the closing scan failed"
        for node, process in self.nodes.items():
            assert process.poll() is None, f"node {node} of {self.name} has stopped"
        self.run("verify", again=(1, 3))


def recoveries(pool):
    cluster = Cluster("recovered", PORT, 5, "--buckets", "8", "--bucket-size", "256KiB")
    (cluster.folder / "write").touch()
    steady, sleepy = cluster.witness("steady"), cluster.witness("sleepy")
    cluster.commits(1000)
    at = int(re.search(r"^\d{15,}", cluster.run("hold", "create", "audit", "--for", "10m"), re.MULTILINE)[0])
    backup = cluster.command("backup", f"file://{BACKUP}", "--at", at)
    until("the backup begins", (BACKUP / "plan.json").exists)
    cluster.pause(DICE.randint(1, 5), 2)
    assert cluster.finish(backup) and backup.returncode == 0, "the backup failed"
    began = now()
    saved = dict(re.findall(r"^(k\d+)\s+(\d+)\|", cluster.run("scan", "--at", at), re.MULTILINE))
    cluster.note("R", at, began, now(), *(f"k{i}={saved.get(f'k{i}', '-')}" for i in range(2000)))
    restored = pool.submit(restores, saved, at)

    # Two disks are lost while a survivor lags. The command is killed, another survivor pauses, and a client sleeps through it all.
    lagging, paused, *lost = DICE.sample(range(1, 6), 4)
    cluster.signal(signal.SIGSTOP, lagging)
    time.sleep(2.5)
    sleepy.send_signal(signal.SIGSTOP)
    asleep = now()
    cluster.signal(signal.SIGKILL, *lost)
    cluster.signal(signal.SIGCONT, lagging)
    cluster.start_empty(*lost)
    cluster.recover(lost, meanwhile=lambda: cluster.pause(paused, 2))
    cluster.note("P", asleep, now())
    sleepy.send_signal(signal.SIGCONT)
    cluster.commits(300)
    until("it is healthy", lambda: (check := cluster.command("status", "--check"), cluster.finish(check))[0].returncode == 0)
    cluster.commits(300)

    # All nodes of a bucket freeze, and with them a majority of the oracle and the control group. They wake once they are given up.
    lost = [int(node) for node in re.findall(r"^(\d+) +127", cluster.run("locate", "k0"), re.MULTILINE)]
    assert len(lost) == 3, lost
    cluster.signal(signal.SIGSTOP, *lost)
    cluster.start(6)
    cluster.recover(lost, "--backup", f"file://{BACKUP}", backup=at)
    cluster.commits(100)
    cluster.signal(signal.SIGCONT, *lost)
    for node in lost:
        cluster.nodes.pop(node).wait(30)
    cluster.commits(500)
    cluster.end(steady, sleepy)
    restored.result()


def restores(saved, at):
    cluster = Cluster("restored", PORT + 10, 3, "--buckets", "4", "--bucket-size", "256KiB")
    witness = cluster.witness("steady", "-Drestores=true")
    until("it is read", lambda: any("\nR " in file.read_text() for file in cluster.folder.glob("*.rec")))

    def begin(count):
        """Only the command can read a plain folder, so the job waits once that is killed."""
        command = cluster.command("restore", BACKUP)
        until("it loads", lambda: len(list(cluster.folder.glob("loading-*"))) >= count)
        time.sleep(DICE.random() / 2)
        command.kill()

    begin(1)
    cluster.run("restore", "--abandon")
    time.sleep(2)
    began = now()
    begin(2)
    (cluster.folder / "write").touch()
    lost = DICE.sample(range(1, 4), 2)
    cluster.signal(signal.SIGKILL, *lost)
    cluster.start_empty(*lost)
    cluster.recover(lost)
    joined = cluster.command("restore", f"file://{BACKUP}")
    time.sleep(2)
    cluster.pause(DICE.randint(1, 3), 2)
    cluster.finish(joined)
    if joined.returncode != 0:
        cluster.run("restore", f"file://{BACKUP}")
    # Its commit timestamp is not told. Nothing that the recovery reported may excuse it.
    cluster.note("W", at, began, now(), "restored", *(f"{key}={value}" for key, value in saved.items()))
    cluster.commits(500)
    cluster.end(witness)


def main():
    subprocess.run([LHSTORE, "--version"], check=True)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        try:
            recoveries(pool)
        finally:
            for process in processes:
                process.kill()
    right = [judge.report(ROOT / name) for name in ("recovered", "restored")]
    unnoticed = judge.doctor(judge.load(ROOT / "recovered"))
    print(f"forgeries that went unnoticed: {unnoticed}; {time.time() - BEGAN:.0f} s")
    return 0 if all(right) and not unnoticed else 1


sys.exit(main())
