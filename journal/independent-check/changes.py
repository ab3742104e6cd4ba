#!/usr/bin/env python3
"""Reads and follows changes, and takes a chain of three backups, through the faults of faults.py. All that it gets joins the record.

Usage: unshare --net changes.py NEW_FOLDER changes SECONDS SEED BUILD
"""
import base64
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import faults
from faults import CLUSTER, NODES, cli, folder, rng, say, tally
from recorder import Record, text

LHSTORE = f"{faults.new}/bin/lhstore"
LINKS = [folder / "chain" / name for name in ("full", "second", "third")]


class Follower(threading.Thread):
    """Keeps a copy from `changes --follow`, and starts the command again from its last `complete` line whenever it ends."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.copy: dict[str, str] = {}
        self.complete, self.until, self.written = 0, float("inf"), 0.0
        self.exits: list[int] = []

    def run(self) -> None:
        self.record = Record(folder / "follower.rec")
        while self.complete < self.until:
            self.process = subprocess.Popen([LHSTORE, "changes", "--from", str(self.complete), "--follow", "--cluster", CLUSTER],
                                            stdout=subprocess.PIPE, stderr=open(folder / "follower.log", "a"))
            changes: list[str] = []
            for line in (json.loads(line) for line in self.process.stdout if line.endswith(b"\n")):
                if "complete" in line:
                    self.end_round(int(line["complete"]), changes)
                    changes = []
                else:
                    value = None if line.get("deleted") else line["value"].encode() if "value" in line else base64.b64decode(line["valueBase64"])
                    changes.append(text(line["row"], line["column"], value))
            self.exits.append(self.process.wait())

    def end_round(self, complete: int, changes: list[str]) -> None:
        self.record.log("G", complete, *changes)
        if self.complete:
            self.record.log("D", self.complete, complete, *(change.split()[0] for change in changes))
        self.copy.update(change.split() for change in changes)
        self.complete = complete
        if complete >= self.until or time.monotonic() > self.written + 30:
            self.written = time.monotonic()
            self.record.log("S", complete, *(f"{key} {value}" for key, value in self.copy.items() if value != "-"))
        if complete >= self.until:
            self.process.kill()


follower = Follower()


def kill_follower(_: int) -> None:
    follower.process.kill()


def url(place: Path) -> str:
    return f"file://{place}"


def add_link(index: int) -> None:
    """A node is killed once an incremental backup has claimed its place."""
    words = ["backup", url(LINKS[index]), *(["--since", url(LINKS[index - 1])] if index else [])]
    command = subprocess.Popen([LHSTORE, *words, "--cluster", CLUSTER], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while command.poll() is None and not (LINKS[index] / "plan.json").exists():
        time.sleep(0.005)
    if index:
        tally["kills during a backup"] += not (LINKS[index] / "SHA256SUMS").exists()
        faults.crash(rng.choice(NODES))
    say(*words, command.communicate(timeout=120)[0].strip())
    assert command.returncode == 0, f"{words} ended with {command.returncode}"


def load_with_faults() -> None:
    faults.record("define", faults.new, [], "-Ddefine=true")
    assert faults.recorders.pop("define").wait(60) == 0
    faults.record("first", faults.new, "mix=6 grow=2 churn=1 die=1 note=2 observe=1 handed=4 race=1 list=1 changes=8".split())
    faults.record("victim", faults.new, faults.VICTIM_JOBS)
    faults.record_python()
    follower.start()
    time.sleep(15)
    kinds = [faults.isolate, faults.wake_isolated, faults.deaf, faults.mute, faults.halve, faults.pause, faults.crash, faults.crash_two,
             faults.crash_all, faults.wipe, faults.old_disk, faults.kill_worker, faults.drain_and_undrain, faults.wake_oracle_isolated, kill_follower]
    rng.shuffle(kinds)
    LINKS[0].parent.mkdir(0o777)
    for index in range(3):
        faults.run_faults(kinds[index::3], faults.seconds / 3)
        add_link(index)


def closing_checks() -> None:
    (folder / "stop").touch()
    for recorder in faults.recorders.values():
        recorder.wait(150)
    follower.until = int(cli("hold", "create", "end", "--for", "1m"))
    follower.join(60)
    say("the follower's exit codes:", follower.exits)
    follower.process.kill()
    faults.closing_checks()
    assert not follower.is_alive() and set(follower.exits) == {-signal.SIGKILL}, "the follower stopped, or did not catch up"


def restore_chain() -> None:
    """The last link goes into three new nodes, one of which is killed once it loads keys. The scan joins the record."""
    home, addresses = folder / "restored", ",".join(f"127.0.0.1:{port}" for port in range(29000, 29003))
    try:
        subprocess.run([LHSTORE, "cluster", "up", "--dir", home, "--nodes", "3", "--port", "29000", "--memory", "512MiB"], capture_output=True)
        command = subprocess.Popen([LHSTORE, "restore", url(LINKS[-1]), "--cluster", addresses], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        say("restore:", next(line for line in command.stdout if line.startswith("restored")).strip())
        os.kill(int((home / f"node-{rng.randint(1, 3)}/pid").read_text()), signal.SIGKILL)
        say("restore, after the kill:", command.communicate(timeout=120)[0])
        assert command.returncode == 0, "the restore failed"
        timestamp = json.loads((LINKS[-1] / "manifest.json").read_text())["timestamp"]
        faults.record("restored", faults.new, ["restored=1"], f"-Dbackup={timestamp}", cluster=addresses)
        assert faults.recorders.pop("restored").wait(100) == 0 and "\nN " in (folder / "restored.rec").read_text()
    finally:
        subprocess.run([LHSTORE, "cluster", "down", "--dir", home], capture_output=True)


faults.main(faults.set_up, load_with_faults, closing_checks, restore_chain)
