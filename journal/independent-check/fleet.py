#!/usr/bin/env python3
"""Runs the recorders through a link agent, against nodes of two loops and a relay, through double faults.
Wherever the manual promises that the cluster serves with no operator, or after one command, a commit in every bucket is demanded.

Usage: [TLS=1] [JOBS=crowd=140,...] [SET=NAME=VALUE] [FAULTS=NAME,...] unshare --net fleet.py NEW_FOLDER fleet|upgrade SECONDS SEED BUILD [OLDER_BUILD]
"""
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from unittest.mock import patch

import faults
from faults import (
    NODES,
    address,
    cli,
    data,
    folder,
    healthy,
    kill,
    nap,
    new,
    old,
    others,
    recorders,
    rng,
    say,
    start,
)

AGENT = "127.0.0.1:24399"
LHSTORE = f"{new}/bin/lhstore"
PATIENCE_SECONDS = 25
RELAY = faults.TWIN
MARK_SLOTS, COPY_SLOTS, HEADER_BYTES = (0, 4096), (8192, 24576), 28


def status() -> dict:
    return json.loads(cli("status", "--json", check=False) or "{}")


def start_agent() -> None:
    recorders["agent"] = subprocess.Popen([LHSTORE, "link", "--listen", AGENT], stdout=open(folder / "agent.log", "a"), stderr=subprocess.STDOUT)


def count(where: str, certificate: str, *names: str) -> None:
    """Adds these metrics to the tally, to show that the run has used what it means to test."""
    files = folder / "certs" / certificate
    url = ["-k", "--cert", files / "tls.crt", "--key", files / "tls.key", f"https://{where}/metrics"] if files.exists() else [f"http://{where}/metrics"]
    for line in subprocess.run(["curl", "-sm3", *url], capture_output=True, text=True).stdout.splitlines():
        name = line.split("{")[0].split(" ")[0].removeprefix("lhstore_")
        if name in names:
            faults.tally[name] += int(float(line.split()[-1]))


def stop_agent() -> None:
    count(AGENT, "client", "link_frames_total", "link_detours_total", "link_timestamp_requests_total", "link_timestamp_batches_total")
    agent = recorders.pop("agent")
    assert agent.poll() is None, "the agent ended by itself"
    agent.kill()
    agent.wait()


def crash_agent(_: int) -> None:
    stop_agent()
    demand_commit("without the agent")
    start_agent()


def pause_agent(k: int) -> None:
    """It wakes with old requests and old timestamps in its queues."""
    recorders["agent"].send_signal(signal.SIGSTOP)
    try:
        demand_commit("beside a paused agent")
        if rng.random() < 0.5:
            faults.pause(k)
    finally:
        recorders["agent"].send_signal(signal.SIGCONT)


def demand_commit(when: str) -> None:
    since = time.monotonic_ns()
    while not any(line.startswith("J wide ok") and line.endswith("\n") and int(line.split()[3]) > since for line in open(folder / "wide.rec")):
        assert time.monotonic_ns() - since < PATIENCE_SECONDS * 1e9, f"no wide commit {when}"
        time.sleep(0.3)
    say(f"a wide commit after {(time.monotonic_ns() - since) / 1e9:.1f} s {when}")


def bench(k: int) -> None:
    healthy()
    kill(k)
    deadline = time.monotonic() + PATIENCE_SECONDS
    time.sleep(3)
    while status().get("exposed") != 0:
        assert time.monotonic() < deadline, f"node {k} is not benched"


def restart_beside_dead(k: int) -> None:
    bench(k)
    faults.crash(*rng.sample(others(k), rng.choice([1, 2, 4])))
    demand_commit("after a restart beside a dead node")
    start(k)


def old_disk_beside_dead(k: int) -> None:
    """The copy is from before the bench or from within it."""
    other, copy, within = rng.choice(others(k)), folder / "copy", rng.random() < 0.5
    bench(k) if within else healthy()
    kill(other)
    shutil.copytree(data(other), copy)
    start(other)
    demand_commit("after the copy")
    if not within:
        bench(k)
    victims = [other, *rng.sample(others(k, other), rng.choice([0, 3]))]
    say("old disk", other, "from within the bench" if within else "from before", "restarts", victims)
    kill(*victims)
    shutil.rmtree(data(other))
    copy.rename(data(other))
    for victim in victims:
        start(victim)
    demand_commit("with an old disk beside a dead node")
    start(k)
    healthy()


def empty_disk_beside_dead(k: int) -> None:
    """The emptied node and the benched one are left alone together, and lack the last commits."""
    bench(k)
    other = rng.choice(others(k))
    kill(other)
    shutil.rmtree(data(other).parent)
    faults.cut([k, other], others(k, other), True, lambda: (start(other), start(k), nap(8, 10)))
    healthy()


def power_loss(k: int) -> None:
    """One node does not return."""
    healthy()
    kill(*NODES)
    for node in others(k):
        start(node)
    await_answers(others(k))
    say(cli("node", "trust", "--all"))
    demand_commit("after trust --all")
    start(k)
    healthy()


def lose_last_batches(_: int) -> None:
    """Every log's segments lose the batches that have copies. If those did not come back, all replicas would lack commits."""
    healthy()
    kill(*NODES)
    for path in folder.glob("n[1-5]/**/LOG_END"):
        end = path.read_bytes()
        marked = max(end[at + 8:at + 16] for at in MARK_SLOTS)
        headers = [end[at:at + HEADER_BYTES] for at in COPY_SLOTS if end[at + 8:at + 16] >= marked]
        for segment in path.parent.glob("log/*.segment"):
            with open(segment, "r+b") as file:
                content = file.read()
                for header in filter(content.__contains__, headers):
                    file.seek(content.index(header))
                    file.write(bytes(4096))
                    faults.tally["batches lost"] += 1
    for k in NODES:
        start(k)
    healthy()
    assert not list(folder.glob("n*/**/damaged")), "a node set its disk aside"


def await_answers(some: list[int]) -> None:
    deadline = time.monotonic() + 60
    while not all(socket.socket().connect_ex((faults.host(k), 24500 + k)) == 0 for k in some):
        assert time.monotonic() < deadline, "nodes don't start"
        time.sleep(0.3)
    time.sleep(5)


def lose_one_of_the_pair(k: int) -> None:
    other = rng.choice(others(k))
    lost = next(n["id"] for n in healthy()["nodes"] if n["address"] == address(other))
    bench(k)
    kill(other)
    shutil.rmtree(data(other).parent)
    start(k)
    await_answers([k])
    advice = cli("status", check=False)
    say(cli("node", "trust", "--all", *["--lost", lost] * (f"--lost {lost}" in advice)))
    demand_commit("after trust --all --lost")
    start(other)
    healthy()


def control_leader() -> int:
    now = healthy()
    return next((int(n["address"][-1]) for n in now["nodes"] if n["id"] == now["controlLeader"]), 1)


def crash_control(_: int) -> None:
    faults.crash(control_leader())


def wake_control_isolated(_: int) -> None:
    faults.wake_isolated(control_leader())


def start_relay() -> None:
    """The five nodes' first loops all hold the control group, and so relay for nobody."""
    with patch.dict(faults.node_options, {new: [word for word in faults.node_options[new] if word != "--loops=2"]}):
        start(RELAY, "--role", "relay")


def crash_relay(_: int) -> None:
    count(address(RELAY), "admin", "reports_relayed_total")
    kill(RELAY)
    demand_commit("without the relay")
    start_relay()


def pause_relay(_: int) -> None:
    faults.pause(RELAY)


def long_pause(k: int) -> None:
    """It is passed over and benched, and wakes while another node restarts."""
    healthy()
    faults.nodes[k].send_signal(signal.SIGSTOP)
    nap(17, 20)
    other = rng.choice(others(k))
    kill(other)
    faults.nodes[k].send_signal(signal.SIGCONT)
    nap(1, 3)
    start(other)


def set_up() -> None:
    if os.environ.get("TLS"):
        subprocess.run([LHSTORE, "certs", "--dir", folder / "certs"], check=True, capture_output=True)
        os.environ["LHSTORE_TLS"] = str(folder / "certs/client")
        faults.admin_options += ["--tls", folder / "certs/admin"]
        for options in faults.node_options.values():
            options += ["--tls", folder / "certs/node"]
    faults.node_options[new] += ["--loops=2", "--set", "nodes-per-relay=2"]
    faults.node_options[new] += [f"--set={setting}" for setting in os.environ.get("SET", "").split()]
    os.environ["LHSTORE_LINK"] = AGENT
    faults.set_up()
    start_agent()


def load_with_faults() -> None:
    light = ["-XX:TieredStopAtLevel=1"]
    with patch.dict(os.environ, {"LHSTORE_TLS": str(folder / "certs/admin")} if faults.admin_options else {}):
        faults.record("define", new, [], "-Ddefine=true", *light)
    assert recorders.pop("define").wait(60) == 0, "no observer"
    faults.OBSERVED, faults.VICTIM_JOBS = True, ["mix=1", "begun=1"]
    faults.record("first", old, ["mix=1", "read=1", "grow=4", "scan=1"], *light)
    faults.record("second", new, "mix=1 handed=1 begun=2 glance=1 race=1 note=1 observe=1 sleeper=8 list=1 die=1".split(), *light)
    faults.record("wide", new, ["wide=1"], "-Dtimeout=5", *light)
    faults.record("victim", new, faults.VICTIM_JOBS, *light)
    faults.record_python()
    if os.environ.get("JOBS"):
        faults.record("more", new, os.environ["JOBS"].split(","), *light)
    time.sleep(15)
    simple = [crash_agent, pause_agent, faults.wake_isolated, crash_control, wake_control_isolated, faults.kill_worker]
    double = [restart_beside_dead, old_disk_beside_dead, empty_disk_beside_dead, power_loss, lose_one_of_the_pair, long_pause,
              lose_last_batches]
    if faults.scenario == "upgrade":
        for k in rng.sample(NODES, len(NODES)):
            say("upgrade", k)
            faults.builds[k] = new
            faults.crash(k)
            healthy()
            faults.run_faults(simple, 1)
    start_relay()
    time.sleep(8)
    simple += [crash_relay, pause_relay]
    chosen = os.environ.get("FAULTS", "").split(",")
    faults.run_faults([fault for fault in simple + double if fault.__name__ in chosen] or simple + double, faults.seconds)


def count_and_stop_agent() -> None:
    for k in faults.nodes:
        count(address(k), "admin", "reports_relayed_total", "benches_total", "linked_clients", "coordinated_commits_total",
              "rows_indexed_lookups_total")
    stop_agent()


if __name__ == "__main__":
    faults.main(set_up, load_with_faults, count_and_stop_agent, faults.closing_checks)
