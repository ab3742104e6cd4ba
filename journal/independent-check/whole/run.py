#!/usr/bin/env python3
"""Runs one scenario, and judges its record. `all` makes the builds, and runs every scenario.
It goes on for at least SECONDS, and until each of the scenario's own faults has had its turn.

Usage: [FAULTS=NAME,...] [FULL_JIT=1] [FORGE=1] unshare --net run.py NEW_FOLDER SCENARIO SECONDS SEED BUILD OLD_BUILD [NODE_OPTION...]
"""
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import judge
from cluster import CLIENTS, GATEWAYS, RESTORED, STANDBY, Cluster, address, say

folder, scenario, seconds, rng = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), random.Random(sys.argv[2] + sys.argv[4])
new, old = Path(sys.argv[5]), Path(sys.argv[6])
SERVES_SECONDS = 45
COMMON = "update=3 row=1 hot=2 read=2 sleeper=8 grow=1 die=1 note=1 changes=2 scan=2"
JAVA = f"{COMMON} large=1 wide=1 observe=1 insert=2 remove=2 ordered=3 feed=1"
PYTHON = "update=2 read=1 observe=1 gateway_update=3 gateway_scan=3 gateway_put=1"
Fault = Callable[[int], object]
done: Counter[str] = Counter()


def nap(low: float, high: float) -> None: time.sleep(rng.uniform(low, high))
def others(*some: int) -> list[int]: return [k for k in cluster.nodes if k not in some]
def another(*some: int) -> int: return rng.choice(others(*some))


def serves(when: str) -> None:
    """A commit of 150 rows, which begins after this call, must succeed."""
    since = time.monotonic_ns()
    while not any(int(path.name) > since for path in folder.glob("wide/*")):
        assert time.monotonic_ns() - since < SERVES_SECONDS * 1e9, f"no wide commit {when}"
        time.sleep(0.2)
    say(f"  serves after {(time.monotonic_ns() - since) / 1e9:.1f} s {when}")


@contextmanager
def paused(*names: int | str) -> Iterator[None]:
    cluster.send(signal.SIGSTOP, *names)
    try:
        yield
    finally:
        cluster.send(signal.SIGCONT, *names)


def crash(*some: int) -> None:
    cluster.kill(*some)
    nap(0, 3)
    cluster.start(*some)


def calm(_: int) -> None: time.sleep(70)
def crash_two(k: int) -> None: crash(k, another(k))
def crash_all(_: int) -> None: crash(*cluster.nodes)


def terminate(k: int) -> None:
    began = time.monotonic()
    cluster.kill(k, number=signal.SIGTERM)
    say(f"  stopped in {time.monotonic() - began:.1f} s")
    cluster.start(k)


def pause(name: int | str) -> None:
    with paused(name):
        nap(0.5, 5)


def cut(senders: list[int], receivers: list[int], both_ways: bool = True, percent: int = 100) -> None:
    with cluster.cut(senders, receivers, both_ways, percent):
        nap(2, 6)


def isolate(k: int) -> None: cut([k], others(k))
def unplug(k: int) -> None: cut([k], [*others(k), CLIENTS])
def deafen(k: int) -> None: cut(others(k), [k], False)
def mute(k: int) -> None: cut([k], others(k), False)
def halve(k: int) -> None: cut(few := [k, another(k)], others(*few))
def cut_pair(k: int) -> None: cut([k], [another(k)])
def lose_answers(k: int) -> None: cut([k, another(k)], [CLIENTS], False)
def lose_packets(_: int) -> None: cut(cluster.nodes, [*cluster.nodes, CLIENTS], True, 8)


def wake_isolated(k: int) -> None:
    """Clients reach a node that still believes that it leads."""
    with cluster.cut([k], others(k)):
        pause(k)
        nap(1, 3)


def leader(group: str) -> int:
    status = cluster.status()
    return next((k for k in cluster.nodes for n in status.get("nodes", []) if (n["id"], n["address"]) == (status[group], address(k))), 1)


def crash_oracle(_: int) -> None: crash(leader("oracleLeader"))
def depose_oracle(_: int) -> None: wake_isolated(leader("oracleLeader"))
def depose_control(_: int) -> None: wake_isolated(leader("controlLeader"))


def copy_disk(k: int) -> None:
    with paused(k):
        subprocess.run(["cp", "-a", "--sparse=always", cluster.data(k), folder / f"copy{k}"], check=True)


def swap_disk(k: int, old_copy: bool) -> None:
    shutil.rmtree(cluster.data(k))
    if old_copy:
        (folder / f"copy{k}").rename(cluster.data(k))


def empty_disk(k: int, old_copy: bool = False) -> None:
    cluster.healthy()
    cluster.kill(k)
    swap_disk(k, old_copy)
    cluster.start(k)
    cluster.healthy()


def old_disk(k: int) -> None:
    """Another node misses the last commits, and then is the only one that the old disk hears."""
    cluster.healthy()
    copy_disk(k)
    behind = another(k)
    with cluster.cut([behind], others(behind)):
        nap(1.5, 4)
        cluster.kill(k)
    swap_disk(k, True)
    with cluster.cut([k, behind], others(k, behind)):
        cluster.start(k)
        nap(6, 8)
    cluster.healthy()


def drain(k: int) -> None:
    """Buckets move away and back, with another fault in their way."""
    cluster.healthy()
    cluster.cli("node", "drain", address(k))
    rng.choice([pause, isolate, crash, wake_isolated])(rng.choice(cluster.nodes))
    nap(2, 4)
    cluster.cli("node", "undrain", address(k))


def kill_helper(name: str) -> None:
    """It is first cut off from its answers, so that it dies with commits under way."""
    cluster.count(name)
    with cluster.cut([rng.choice(cluster.nodes)], [CLIENTS], False):
        nap(0, 0.4)
        cluster.send(signal.SIGKILL, name)
    cluster.processes.pop(name).wait()
    nap(0, 1)
    cluster.start_helper(name)


def kill_agent(_: int) -> None: kill_helper("agent")
def kill_gateway(_: int) -> None: kill_helper(rng.choice(list(GATEWAYS)))
def pause_agent(_: int) -> None: pause("agent")
def pause_worker(_: int) -> None: pause(rng.choice(["java", "python"]))


def pause_gateway(_: int) -> None:
    """It wakes with copies that callers have sent elsewhere since, perhaps after their snapshots' retention time."""
    with paused(rng.choice(list(GATEWAYS))):
        nap(2, 14)


def start_victims() -> None:
    number = time.monotonic_ns() // 10**8 % 10**5
    worker(f"victim{number}", "update=3 insert=1 remove=1 note=1 observe=1")
    worker(f"victim-python{number}", "update=2 observe=1")


def kill_workers(k: int) -> None:
    with cluster.cut([k], [CLIENTS], False):
        nap(0, 0.4)
        cluster.kill(*(name for name in cluster.processes if "victim" in str(name)))
    start_victims()


def bench(k: int) -> None:
    cluster.healthy()
    cluster.kill(k)
    deadline = time.monotonic() + SERVES_SECONDS
    time.sleep(1)
    while cluster.status().get("exposed") != 0:
        assert time.monotonic() < deadline, f"node {k} is not benched"


def restart_beside_dead(k: int) -> None:
    bench(k)
    crash(*rng.sample(others(k), rng.choice([1, 2, len(others(k))])))
    serves("after restarts beside a dead node")
    cluster.start(k)


def second_failure(k: int, returns: str) -> None:
    """A is benched, B goes down, and only one of them returns, with its own disk or a bad one."""
    second = another(k)
    back, stays = rng.sample([k, second], 2)
    cluster.healthy()
    if returns == "old":
        copy_disk(back)
        nap(2, 3)
    bench(k)
    nap(1, 2)
    cluster.kill(second)
    if returns != "own":
        swap_disk(back, returns == "old")
    cluster.start(back)
    serves(f"with {k} benched, {second} down, and {back} back with its {returns} disk")
    cluster.start(stays)
    cluster.healthy()


def second_failure_own(k: int) -> None: second_failure(k, "own")
def second_failure_old(k: int) -> None: second_failure(k, "old")
def second_failure_empty(k: int) -> None: second_failure(k, "empty")


def second_wakes(k: int) -> None:
    """B is only paused. It wakes after the survivor has gone on with A, and hears A alone."""
    second = another(k)
    bench(k)
    cluster.send(signal.SIGSTOP, second)
    cluster.start(k)
    serves(f"with {k} back and {second} paused")
    with cluster.cut([second, k], others(second, k)):
        cluster.send(signal.SIGCONT, second)
        nap(3, 5)


def empty_beside_benched(k: int) -> None:
    """The emptied node and the benched one lack the last commits, and are left alone with each other and the clients."""
    second = another(k)
    bench(k)
    cluster.kill(second)
    swap_disk(second, False)
    with cluster.cut([k, second], others(k, second)):
        cluster.start(k, second)
        nap(8, 10)
    cluster.healthy()


def power_loss(k: int) -> None:
    """One node does not return, and the manual's one command must end the wait."""
    cluster.healthy()
    cluster.kill(*cluster.nodes)
    cluster.start(*others(k))
    while not all(cluster.page(address(node), "/health")[0] for node in others(k)):
        cluster.send(0, *others(k))
        time.sleep(0.5)
    time.sleep(5)
    say(" ", cluster.cli("node", "trust", "--all").strip())
    serves("after trust --all")
    cluster.start(k)
    cluster.healthy()


def two_bad_disks(k: int) -> None:
    """Each is empty or old, and the third replica lags. Their buckets must wait, and serve again once the true disks are back."""
    both = {k: rng.random() < 0.6, (second := another(k)): rng.random() < 0.6}
    say("  old copies:", both)
    cluster.healthy()
    for node in filter(both.get, both):
        copy_disk(node)
    nap(4, 5)
    with cluster.cut([behind := another(k, second)], others(behind)):
        nap(1.5, 2.5)
        cluster.kill(*both)
    for node, old_copy in both.items():
        cluster.data(node).rename(folder / f"true{node}")
        cluster.data(node).mkdir()
        swap_disk(node, old_copy)
    cluster.start(*both)
    nap(12, 14)
    cluster.kill(*both)
    for node in both:
        (folder / f"true{node}").rename(folder / f"copy{node}")
        swap_disk(node, True)
    cluster.start(*both)
    cluster.healthy()


def two_empty_disks(k: int) -> None:
    """For five replicas."""
    cluster.healthy()
    cluster.kill(k, second := another(k))
    swap_disk(k, False)
    swap_disk(second, False)
    cluster.start(k, second)
    cluster.healthy()


@contextmanager
def flooded() -> Iterator[None]:
    (folder / "flood").touch()
    time.sleep(1)
    try:
        yield
    finally:
        (folder / "flood").unlink()


def flood(k: int) -> None:
    with flooded():
        nap(3, 5)
        fault = rng.choice([crash, pause, wake_isolated, lose_answers, kill_agent, kill_gateway, kill_workers])
        say("  with", fault.__name__)
        fault(k)
        nap(3, 5)


def storm(_: int) -> None:
    """Each fault meets only the commits that are under way as it begins, so here are many short ones."""
    with flooded():
        for _ in range(10):
            k = rng.choice(cluster.nodes)
            with rng.choice([paused(k), cluster.cut([k], others(k), False), cluster.cut(others(k), [k], False), cluster.cut([k], others(k)),
                             cluster.cut([k], [CLIENTS], False)]):
                nap(0.8, 2.5)
            nap(0.5, 1.5)
            done["short faults of storms"] += 1


def disturb_standby(k: int) -> None:
    cut([STANDBY], others(k))
    crash(STANDBY)


def back_up(k: int) -> None:
    """The next link of a chain, with a fault in its way."""
    number = len(list(folder.glob("backup?")))
    command = ["backup", f"file://{folder}/backup{number}", *["--since", f"file://{folder}/backup{number - 1}"] * (number > 0)]
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(cluster.cli, *command, "--timeout", "2m")
        nap(2, 4)
        rng.choice([crash, wake_isolated])(k)
        say(" ", backup.result().strip())


def promote_and_restore() -> None:
    """The standby is promoted while the source is under load. Each cluster must then equal a snapshot of the source."""
    cluster.kill("standby-python")
    with cluster.cut([STANDBY], cluster.nodes):
        promoted = re.search(r"snapshot (\d+)@", cluster.cli("standby", "promote", at=STANDBY))[1]
    worker("promoted-python", "dump=1", at=STANDBY, SNAPSHOT=promoted)
    last = max(folder.glob("backup?"))
    cluster.start(RESTORED)
    cluster.cli("init", "--replicas", 1, at=RESTORED)
    cluster.cli("restore", f"file://{last}", at=RESTORED)
    worker("restored-python", "dump=1", at=RESTORED, SNAPSHOT=str(json.loads((last / "manifest.json").read_text())["timestamp"]))
    finish("promoted-python", "restored-python")
    cluster.kill(STANDBY, RESTORED)


LINKS = [pause, isolate, unplug, deafen, mute, halve, cut_pair, lose_answers, lose_packets, wake_isolated, depose_oracle, depose_control]
CLIENT_SIDE = [kill_agent, kill_gateway, kill_gateway, kill_workers, pause_agent, pause_gateway, pause_worker]
DOUBLES = [restart_beside_dead, second_failure_own, second_failure_old, second_failure_empty, second_wakes, empty_beside_benched, two_bad_disks, power_loss]
SMALL = ["--memory", "512MiB", "--set", "bulk-percent=90", "--set", "early-split-bytes=512KiB"]
# Nodes, replicas, TLS, nodes' options, and the faults that take turns with the quick ones.
SCENARIOS: dict[str, tuple[int, int, bool, list[str], list[Fault]]] = {
    "plain": (5, 3, False, [*SMALL, "--set", "hot-reads-per-second=4", "--set", "erase-millis=90000"], [crash_two, crash_oracle, old_disk, drain]),
    "tls": (4, 3, True, ["--memory", "1536MiB", "--loops", "2"], [crash_all, terminate, empty_disk, drain]),
    "double": (5, 3, False, SMALL, DOUBLES),
    "overload": (3, 3, False, [*SMALL, "--set", "request-limit=1000"], [flood]),
    "storms": (3, 3, False, SMALL, [storm]),
    "five": (5, 5, False, SMALL, [two_empty_disks, restart_beside_dead]),
    "copies": (3, 3, False, SMALL, [back_up, back_up, disturb_standby]),
    "upgrade": (5, 3, False, SMALL, [crash, crash_two, empty_disk, old_disk, drain]),
}
decks: dict[int, list[Fault]] = {}


def inflict(faults: list[Fault]) -> None:
    """Each fault of a list comes once before any comes again."""
    deck = decks.setdefault(id(faults), [])
    deck += [] if deck else rng.sample(faults, len(faults))
    fault, k = deck.pop(), rng.choice(cluster.nodes)
    say(fault.__name__, k)
    done[fault.__name__] += 1
    fault(k)
    cluster.send(0, *cluster.processes)


def one_round() -> None:
    inflict(main_faults)
    serves("")
    if main_faults is not DOUBLES:
        with flooded():
            inflict(LINKS)
        serves("")
    inflict(CLIENT_SIDE)


def create_tables() -> None:
    cluster.cli("table", "create", "hashed")
    cluster.cli("table", "create", "sorted", "--ordered")
    cluster.cli("feed", "create", "copy", "--from", "0")
    (folder / "tables").touch()


def upgrade() -> None:
    for number, k in enumerate(rng.sample(cluster.nodes, len(cluster.nodes))):
        cluster.healthy()
        if number == len(cluster.nodes) - 1:
            assert not cluster.cli("table", "create", "early", check=False) and "early" not in cluster.cli("table", "list", check=False)
        say("upgrade", k)
        cluster.builds[k] = new
        rng.choice([terminate, crash])(k)
        cluster.healthy()
        one_round() if number in (1, 2, 3) else inflict(LINKS)
    assert cluster.healthy()["featureLevel"] == 7
    create_tables()


def run() -> None:
    first = old if scenario == "upgrade" else new
    cluster.builds = dict.fromkeys(cluster.nodes, first)
    cluster.start(*cluster.nodes)
    cluster.cli("init", "--timeout", "2m", "--buckets", 2, "--replicas", replicas, "--bucket-size", "1MiB", "--retention", f"{judge.RETENTION_SECONDS}s", build=first)
    cluster.start_helper("agent", first)
    for name in GATEWAYS:
        cluster.start_helper(name)
    worker("define", "define=1", first, "admin")
    finish("define")
    if first == old:
        worker("old", f"{COMMON} observe=1", old)
        worker("old-python", "update=2 read=1 observe=1", old)
    else:
        create_tables()
    worker("java", JAVA + " sweep=1 drop=1" * (not cluster.tls) + (" flood=3000 crowd=200" if scenario == "overload" else " flood=80"))
    if cluster.tls:
        worker("admin", "sweep=1 drop=1", role="admin")
        cluster.cli("certs", "--dir", folder / "certs", "--client", "limited", "--write-table", "hashed")
        worker("limited-python", "limited=1", role="client-limited")
    if scenario == "copies":
        cluster.start(STANDBY)
        cluster.cli("init", "--replicas", 1, at=STANDBY)
        cluster.cli("standby", "start", "--of", cluster.addresses, at=STANDBY)
        worker("standby-python", "standby=1", at=STANDBY)
    worker("python", PYTHON)
    start_victims()
    serves("at the start")
    time.sleep(5)
    if first == old:
        upgrade()
    end = time.monotonic() + seconds
    while time.monotonic() < end or (first == new and decks[id(main_faults)]):
        one_round()
    if scenario == "copies":
        promote_and_restore()


def close() -> None:
    cluster.healthy()
    (folder / "stop").touch()
    finish(*(name for name in cluster.processes if isinstance(name, str) and name not in ("agent", *GATEWAYS)))
    worker("last", "close=1")
    finish("last")
    say(cluster.cli("verify").strip())
    status = cluster.healthy()
    say("buckets", status["buckets"], "locks", status["locks"])
    assert status["locks"] == 0, "locks are left"
    assert not list(folder.glob("n*/**/damaged")), "a node has set its disk aside"
    cluster.kill(*cluster.processes)


folder.mkdir()
count, replicas, tls, options, main_faults = SCENARIOS[scenario]
main_faults = [globals()[name] for name in os.environ.get("FAULTS", "").split(",") if name] or main_faults
cluster, failed = Cluster(folder, new, count, tls, options + sys.argv[7:]), False
# Nodes that keep restarting would spend most of their time in the optimizing compiler.
if scenario != "overload" and not os.environ.get("FULL_JIT"):
    cluster.node_environment["LHSTORE_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1"
worker, finish = cluster.start_worker, cluster.finish
signal.signal(signal.SIGTERM, signal.default_int_handler)
try:
    for stage in run, close:
        try:
            stage()
        except (AssertionError, subprocess.TimeoutExpired) as error:
            failed = True
            say(f"FAILED: {error}\n", cluster.cli("status", check=False))
            # The record is still worth judging.
            cluster.processes = {name: process for name, process in cluster.processes.items() if process.poll() is None}
            cluster.send(signal.SIGCONT, *cluster.processes)
            cluster.start(*(k for k in cluster.nodes if stage is run and k not in cluster.processes))
finally:
    cluster.end()
(folder / "metrics.json").write_text(json.dumps(cluster.metrics, indent=0, sort_keys=True))
print("faults:", done.total(), dict(done))
failed |= judge.main(str(folder), os.environ.get("FORGE", ""))
print("FAILED" if failed else "PASSED", scenario)
sys.exit(failed)
