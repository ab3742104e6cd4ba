#!/usr/bin/env python3
"""Runs five nodes of 512 MiB and some recorders through a scenario, and then check.py. It needs root, for a network
namespace of its own, in which each node has its own user and loopback address, so that links can be cut.

Usage: unshare --net faults.py NEW_FOLDER SCENARIO SECONDS SEED BUILD [OLDER_BUILD]
A build is an unpacked release archive. Put the Recorder.java of its own time into an older one.
Scenarios: faults, power (with ../powercut.c: lost writes and jumping clocks),
calm (hot rows, no faults), large (8 MiB values), deposed (leaders that clients reach and nodes don't),
lag (a node dies while another catches up), lag-large (the same with 8 MiB values), clocks (as power, with rare faults),
upgrade (node by node, with faults), reopen (all nodes at once), long (transactions of 600 rows of 8 KiB, and backups under load),
long-alone (the same with no other load, and no faults but killed workers), merges (as large, with many small values, so that large nodes merge),
all (observers, holds, scans in parts and backups, through SIGTERM, two emptied disks and the usual faults),
leases (that load, with leaders and oracles that are deposed and don't know it), all-power (that load, with the faults of power),
emptied (that load, with two emptied disks again and again), handed (commits that nodes coordinate, with the usual faults and slow nodes),
twins (two processes as one node), outage (two nodes stay down until clean-up goes on without their buckets).
In handed and all, the interpreter must have the Python client. changes.py, sweeps.py, erasure.py and fleet.py add scenarios of their own.
Except in upgrade and reopen, OLDER_BUILD only gives one recorder its client.
SLOWER=4 makes the clients pause four times as long, for a machine with few cores.
MEMORY=2GiB,512MiB gives the nodes these sizes in turn. From 1 GiB on, a node has another collector and a longer log tail.
"""
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
folder, scenario, seconds, seed, new = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), int(sys.argv[4]), sys.argv[5]
old = sys.argv[6] if len(sys.argv) > 6 else new
RETENTION, ERASE_SECONDS = 10, 60 if scenario == "erasure" else 30
MEMORY = os.environ.get("MEMORY", "512MiB").split(",")
JOBS = "mix=6 read=3 list=1 grow=1 churn=2 die=1 big=1 same=3 peek=2".split()
HANDED = "handed=16 glance=2 race=2 hot=4 aged=1".split()
SPECIAL_JOBS = {"large": ["huge=12"], "calm": ["hot=256"], "clocks": ["aged=4"], "deposed": ["sleeper=40", "mix=24"],
                "handed": [*HANDED, "crowd=160"], "twins": [*HANDED, "sleeper=24"], "outage": ["handed=24", "mix=16", "die=4", "aged=1"],
                "merges": ["bulk=6"], "lag": ["wide=1", "same=6", "churn=2"], "lag-large": ["wide=1", "huge=3"],
                "long": ["long=1", "longdie=3", "longread=3", "scan=2"], "long-alone": ["longdie=1", "longread=1", "scan=1"]}
VICTIM_JOBS = {"long": ["mix=6", "long=2"], "long-alone": ["long=1"]}.get(scenario, ["mix=6"])
FEATURES = "handed=6 glance=4 race=3 note=4 observe=1 sleeper=24 filter=1 aged=1 hot=4".split()
HOLDS = [] if scenario in ("leases", "outage") else ["hold=1"]  # They keep most old versions from being cleaned up.
OBSERVED = scenario in ("all", "all-power", "leases", "emptied", "changes")
POWER = scenario in ("power", "clocks", "all-power")
if OBSERVED:
    JOBS = "mix=6 read=3 list=1 grow=2 churn=1 die=1 same=1 peek=1 note=2 observe=1".split()
    SPECIAL_JOBS[scenario], VICTIM_JOBS = FEATURES + ["parts=1"] * len(HOLDS), ["mix=4", "note=3", "observe=1"]
NODES, TWIN = range(1, 6), 6
nodes, builds, recorders, tally, peak = {}, dict.fromkeys(NODES, old if scenario in ("upgrade", "reopen") else new), {}, Counter(), Counter()
backups = {}
node_options, admin_options = {new: [], old: []}, []
rng = random.Random(seed)


def host(k): return f"127.0.1.{k}"
def address(k): return f"{host(k)}:{24500 + k}"
def data(k): return folder / f"n{k}" / "data"
def say(*words): print(f"{time.monotonic():.1f}", *words, flush=True)
def ip(words): subprocess.run(["ip", *words.split()], check=True)
def nap(low, high): time.sleep(rng.uniform(low, high))


CLUSTER = ",".join(map(address, NODES))


def cli(*words, check=True):
    done = subprocess.run([f"{new}/bin/lhstore", *map(str, words), "--cluster", CLUSTER, *admin_options], capture_output=True, text=True)
    assert not check or done.returncode == 0, f"{words}: {done.returncode} {done.stdout} {done.stderr}"
    return done.stdout


def start(k, *options):
    data(k).mkdir(parents=True, exist_ok=True)
    subprocess.run(["chown", "-R", str(5000 + k), data(k).parent], check=True)
    preload = [f"LD_PRELOAD={folder}/powercut.so", "POWERCUT_SKEW=1"] if POWER else []
    slow = ["--set", "election-millis=6000"] if scenario in ("deposed", "leases") and k == 1 else []
    if scenario in ("erasure", "changes"):  # Only a compaction drops the records of deletions.
        slow += ["--set", f"erase-millis={ERASE_SECONDS * 1000}"]
    if scenario == "leases":
        # A lease outlasts an election, and no node is called flapping, after which it would lead nothing.
        slow += ["--set", "lease-millis=5000", "--set", "down-millis=20000"]
    nodes[k] = subprocess.Popen(
        ["setpriv", f"--reuid={5000 + k}", "--inh-caps=+dac_override", "--ambient-caps=+dac_override",  # They share backups.
         "env", *preload, f"{builds.get(k, new)}/bin/lhstore", "node", "--data", data(k),
         "--listen", address(k), "--join", CLUSTER, "--memory", MEMORY[(k - 1) % len(MEMORY)], *slow, *node_options[builds.get(k, new)], *options], cwd=folder,
        stdout=open(folder / f"n{k}.log", "a"), stderr=subprocess.STDOUT)


def kill(*victims):
    for k in victims:
        assert nodes[k].poll() is None, f"node {k} ended by itself with {nodes[k].returncode}"
        peak[k] = max(peak[k], int(Path(f"/proc/{nodes[k].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10)
        try:
            for line in urllib.request.urlopen(f"http://{address(k)}/metrics", timeout=2).read().decode().splitlines():
                if line.startswith("lhstore_") and "{" not in line:
                    tally[line.split()[0]] += float(line.split()[1])
        except (OSError, http.client.HTTPException):
            pass
    for k in victims:
        nodes[k].kill()
    for k in victims:
        nodes[k].wait()


def healthy():
    deadline = time.monotonic() + 120
    while True:
        for name, process in {**nodes, **recorders}.items():
            assert process.poll() is None, f"{name} ended by itself with {process.returncode}"
        status = json.loads(cli("status", "--json", check=False) or "{}")
        if status.get("healthy"):
            return status
        assert time.monotonic() < deadline, f"not healthy after two minutes: {status.get('problems')}"
        time.sleep(0.5 * int(os.environ.get("SLOWER", "1")))


def record(name, build, jobs, *options, cluster=CLUSTER):
    recorders[name] = subprocess.Popen(
        [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx3g", "-XX:+UseParallelGC", *options, "-cp", f"{build}/client/*",
         (HERE if build == new else Path(build)) / "Recorder.java", cluster, folder, name, *jobs], stderr=open(folder / f"{name}.log", "w"))


def record_python() -> None:
    """The Python client works on the same keys as the Java ones."""
    recorders["python"] = subprocess.Popen([sys.executable, HERE / "recorder.py", CLUSTER, folder], stderr=open(folder / "python.log", "w"))


def cut(senders, receivers, both_ways, meanwhile=lambda: nap(1, 6)):
    """Clients still reach everybody."""
    links = [(a, b) for a in senders for b in receivers]
    links += [(b, a) for a, b in links if both_ways]
    for verb in "add", "del":
        rules = "".join(f"rule {verb} pref 10 from {host(a)} to {host(b)} blackhole\n" for a, b in links)
        subprocess.run(["ip", "-batch", "-"], input=rules, text=True, check=True)
        if verb == "add":
            meanwhile()


def others(*some): return [k for k in NODES if k not in some]
def isolate(k): cut([k], others(k), True)
def deaf(k): cut(others(k), [k], False)
def mute(k): cut([k], others(k), False)


def halve(k):
    few = [k, rng.choice(others(k))]
    cut(few, others(*few), True)


def pause(k):
    nodes[k].send_signal(signal.SIGSTOP)
    nap(0.3, 5)
    nodes[k].send_signal(signal.SIGCONT)


def wake_isolated(k): cut([k], others(k), True, lambda: (pause(k), nap(1, 3)))


def isolate_slow_node(_):
    """Its timers run as on a slow clock, so it believes for seconds that it still leads."""
    cut([1], others(1), True, lambda: nap(3, 6))
    nap(4, 8)


def crash(*victims):
    kill(*victims)
    nap(0, 4)
    for k in victims:
        start(k)


def lag_then_lose_another(k):
    """The node is cut off and not restarted, so it stays proven, and every bucket must commit without the dead one."""
    healthy()
    cut([k], others(k), True, lambda: nap(4, 12))
    nap(0, 2)
    dead = rng.choice(others(k))
    kill(dead)
    killed = time.monotonic_ns()
    while not any(line.startswith("J wide ok") and line.endswith("\n") and int(line.split()[3]) > killed
                  for line in open(folder / "second.rec")):
        assert time.monotonic_ns() - killed < 25e9, f"no wide commit for 25 s after node {dead} died"
        time.sleep(0.5)
    started = time.monotonic_ns()
    start(dead)
    healthy()
    say(f"a wide commit after {(started - killed) / 1e9:.1f} s, healthy {(time.monotonic_ns() - started) / 1e9:.1f} s after the restart")


def crash_two(k): crash(k, rng.choice(others(k)))
def crash_all(_): crash(*NODES)


def oracle():
    status = healthy()
    return int(next(n["address"] for n in status["nodes"] if n["id"] == status["oracleLeader"])[-1])


def wake_oracle_isolated(_): wake_isolated(oracle())
def isolate_oracle(_): isolate(oracle())
def terminate_oracle(_): terminate(oracle())


def terminate(k):
    began = time.monotonic()
    nodes[k].terminate()
    code, took = nodes[k].wait(30), time.monotonic() - began
    say(f"exit {code} after {took:.2f} s")
    start(k)
    assert took < 8, f"node {k} took {took} s to stop"


def crash_oracle(_):
    """Then it leaves the safe point time to move."""
    crash(oracle())
    nap(15, 30)


def wipe(k):
    kill(k)
    shutil.rmtree(data(k).parent)
    start(k)


def wipe_two(k):
    """A third node has missed their last commits, so their groups must wait until one of the disks is back."""
    second, third = rng.sample(others(k), 2)
    cut([third], others(third), True, lambda: (nap(3, 4), kill(k, second), nap(3, 4)))
    data(k).rename(folder / "copy")
    shutil.rmtree(data(second).parent)
    start(k)
    start(second)
    nap(8, 12)
    kill(k)
    shutil.rmtree(data(k))
    (folder / "copy").rename(data(k))
    start(k)
    # A restarted disk beside an empty one waits for the operator's word, as the restart rule says.
    deadline = time.monotonic() + 120
    while not (status := json.loads(cli("status", "--json", check=False) or "{}")).get("healthy") and time.monotonic() < deadline:
        if "came back empty while" in str(status.get("problems")):
            say(cli("node", "trust", "--all"))
            break


def old_disk(k):
    copy = folder / "copy"
    kill(k)
    shutil.copytree(data(k), copy)
    start(k)
    healthy()
    nap(2, 5)
    kill(k)
    shutil.rmtree(data(k))
    copy.rename(data(k))
    start(k)


def twin(k):
    """Clients reach only the older process. First the newer is heard by all, then the older and a witness are left to themselves."""
    healthy()
    if rng.random() < 0.6:
        nodes[k].send_signal(signal.SIGSTOP)
        shutil.copytree(data(k), data(TWIN))
        nodes[k].send_signal(signal.SIGCONT)
    witness = rng.choice(others(k))
    rest = others(k, witness)
    cut([k], [*rest, TWIN], True, lambda: (cut([k], [witness], True, lambda: (start(TWIN, "--advertise", address(k)), nap(14, 18))),
                                           cut([witness], [*rest, TWIN], True, lambda: nap(4, 7))))
    deadline = time.monotonic() + 30
    while nodes[k].poll() is None and nodes[TWIN].poll() is None and time.monotonic() < deadline:
        time.sleep(0.2)
    older, newer = nodes[k].poll(), nodes[TWIN].poll()
    say(f"exit codes: older {older}, newer {newer}")
    nodes[TWIN].kill()
    nodes.pop(TWIN).wait()
    assert (older is None) != (newer is None), "exactly one of two processes must exit"
    if newer is None:
        shutil.rmtree(data(k))
        data(TWIN).rename(data(k))
        start(k)
    shutil.rmtree(data(TWIN).parent)
    healthy()


def stutter(k):
    """The node runs for a fifth of the time, so that it is slow and not down."""
    for _ in range(80):
        nodes[k].send_signal(signal.SIGSTOP)
        time.sleep(0.12)
        nodes[k].send_signal(signal.SIGCONT)
        time.sleep(0.03)


def outage(k):
    """The oracle and the control group keep their quorums, and some buckets don't."""
    healthy()
    dead = [k, rng.choice(others(k))]
    kill(*dead)
    killed = time.time()
    time.sleep(110)
    passed = (json.loads(cli("status", "--json", check=False))["safePoint"] >> 20) / 1000 - killed
    say(f"the safe point is {passed:.0f} s past the loss", cli("status", check=False))
    for node in dead:
        start(node)
    assert passed > 20, "clean-up did not go on"
    healthy()
    time.sleep(25)


def drain_and_undrain(k):
    node = next(n["id"] for n in healthy()["nodes"] if n["address"] == address(k))
    cli("node", "drain", node)
    nap(0, 2)
    rng.choice([pause, isolate, crash, wake_isolated])(rng.choice(NODES))
    healthy()
    cli("node", "undrain", node)


def kill_worker(_):
    name = next(n for n in recorders if n.startswith("victim"))
    recorders.pop(name).kill()
    record(f"{name}x", new, VICTIM_JOBS)


def kill_worker_in_long_commit(_):
    """It waits until a commit of long keys has begun and not ended."""
    path, deadline = folder / f"{next(n for n in recorders if n.startswith('victim'))}.rec", time.monotonic() + 10
    while time.monotonic() < deadline:
        lines = [line.split(None, 3) for line in open(path) if line[0] in "WCAU" and line.endswith("\n")] if path.exists() else []
        if {f[1] for f in lines if f[0] == "W" and "~" in f[2]} - {f[1] for f in lines if f[0] != "W"}:
            break
        time.sleep(0.02)
    nap(0, 0.2)
    kill_worker(_)


def back_up(_):
    """The faults that follow hit it. Every other one is written by the nodes."""
    place = folder / f"backup{len(backups)}"

    def save():
        place.mkdir(0o777)
        time.sleep(2)
        for attempt in range(8):
            try:
                resume = ["--resume"] * any(place.iterdir())
                return say("backup", attempt, cli("backup", url(place), *resume).strip())
            except AssertionError as e:
                say("backup interrupted:", e)

    backups[place] = threading.Thread(target=save, daemon=True)
    backups[place].start()


def url(place): return place if int(place.name[-1]) % 2 else f"file://{place}"


def run_faults(faults, duration):
    end, due = time.monotonic() + duration, []
    while time.monotonic() < end:
        due = due or rng.sample(faults, len(faults))
        fault, k = due.pop(), rng.choice(NODES)
        say(fault.__name__, k)
        tally[fault.__name__] += 1
        # The promises allow one lost or old disk at a time. Other faults may follow before the cluster has healed.
        if fault in (wipe, wipe_two, old_disk):
            healthy()
        fault(k)
        if fault in (wipe, wipe_two, old_disk) or rng.random() < 0.3:
            healthy()
        nap(1, 5)
    healthy()


def set_up():
    ip("link set lo up")
    Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("1")  # Or a killed node's last frames arrive after a cut.
    ip("rule add pref 100 table local")
    ip("rule del pref 0")
    for k in *NODES, TWIN:
        ip(f"route add local 127.0.1.0/24 dev lo src {host(k)} table {k}")
        ip(f"rule add pref 20 uidrange {5000 + k}-{5000 + k} table {k}")
    if POWER:
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", folder / "powercut.so", HERE.parent / "powercut.c"], check=True)
    for k in NODES:
        start(k)
    cli("init", "--buckets", 32 if scenario == "outage" else 1, "--bucket-size", "4MiB", "--retention", f"{RETENTION}s")
    healthy()


def load_with_faults():
    links = [isolate, wake_isolated, deaf, mute, halve, pause]
    usual = [*links, crash, crash_two, crash_all, wipe, old_disk, kill_worker]
    if OBSERVED:
        record("define", new, [], "-Ddefine=true")
        assert recorders.pop("define").wait(60) == 0
    if scenario != "long-alone":
        record("first", old, JOBS + ["scan=1", *HOLDS])
    record("second", old if scenario == "reopen" else new, SPECIAL_JOBS.get(scenario, JOBS + ["hot=24", "aged=1"]),
           *["-Dtimeout=2"] * (scenario == "outage"))
    record("victim", new, VICTIM_JOBS)
    if scenario in ("handed", "all"):
        record_python()
    time.sleep(10)
    if scenario == "calm":
        time.sleep(seconds)
    elif scenario == "all":
        run_faults([*usual, terminate, terminate_oracle, wake_oracle_isolated, wipe_two, drain_and_undrain, kill_worker, back_up], seconds)
    elif scenario == "handed":
        run_faults([*usual, pause, stutter, terminate, wake_oracle_isolated], seconds)
    elif scenario in ("twins", "outage"):
        run_faults([twin if scenario == "twins" else outage], seconds)
    elif scenario == "emptied":
        run_faults([wipe_two], seconds)
    elif scenario == "all-power":
        run_faults([crash, crash_all, crash_two, wake_isolated, terminate, wake_oracle_isolated, kill_worker, back_up], seconds)
    elif scenario == "leases":
        run_faults([isolate_slow_node, isolate_slow_node, wake_isolated, wake_oracle_isolated, isolate_oracle, deaf, mute,
                    terminate_oracle, drain_and_undrain], seconds)
    elif scenario == "deposed":
        run_faults([isolate_slow_node, isolate_slow_node, wake_isolated], seconds)
    elif scenario == "clocks":
        run_faults([crash_oracle], seconds)
    elif scenario in ("large", "merges"):
        run_faults([crash, pause, isolate, wipe], seconds)
    elif scenario.startswith("lag"):
        run_faults([lag_then_lose_another], seconds)
    elif scenario == "power":
        run_faults([crash, crash, crash_all, crash_two, pause, wake_isolated, isolate], seconds)
    elif scenario == "long":
        run_faults([*usual, *[kill_worker_in_long_commit] * 4, back_up, back_up], seconds)
    elif scenario == "long-alone":
        run_faults([*[kill_worker_in_long_commit] * 3, back_up], seconds)
    elif scenario == "faults":
        run_faults([*usual, drain_and_undrain], seconds)
    else:
        steps = [[k] for k in rng.sample(NODES, 5)] if scenario == "upgrade" else [NODES]
        for step in steps:
            run_faults(usual if scenario == "upgrade" else links, seconds / (len(steps) + 0.5))
            say("upgrade", *step)
            builds.update(dict.fromkeys(step, new))
            crash(*step)
            healthy()
        run_faults(links, seconds / (2 * len(steps) + 1))


def closing_checks():
    (folder / "stop").touch()
    for name, recorder in recorders.items():
        assert recorder.wait(150) == 0, name
    record("last", new, ["drain=1" if OBSERVED else "scan=1"])
    assert recorders["last"].wait(150) == 0
    recorders.clear()
    if not backups and scenario not in ("handed", "twins", "outage", "changes", "sweeps", "erasure"):
        back_up(None)
    for thread in backups.values():
        thread.join(150)
    say(cli("verify").strip())
    time.sleep(5)
    status = healthy()
    say("buckets", status["buckets"], "locks", status["locks"], "replicas", [n["replicas"] for n in status["nodes"]])
    assert status["locks"] == 0, "locks are left"
    kill(*NODES)
    assert not list(folder.glob("n*/data/damaged")), "a node set its disk aside"


def restore_backups():
    """Each of the last two goes into a new cluster of three nodes, one of which is killed meanwhile. Its scan joins the record."""
    handles = [f"-Dhandle={line.split()[1]}" for path in folder.glob("*.rec") for line in open(path) if line.startswith("K ")]
    for place in list(backups)[-2:]:
        lhstore, home = f"{new}/bin/lhstore", folder / f"restored-{place.name}"
        try:
            subprocess.run([lhstore, "cluster", "up", "--dir", home, "--nodes", "3", "--port", "24520", "--memory", "512MiB"], capture_output=True)
            addresses = ",".join(f"127.0.0.1:{port}" for port in range(24520, 24523))
            restore, k = subprocess.Popen([lhstore, "restore", url(place), "--cluster", addresses]), rng.randint(1, 3)
            nap(1.5, 3)
            os.kill(int((home / f"node-{k}/pid").read_text()), signal.SIGKILL)
            assert restore.wait(120) == 0, place
            timestamp = json.loads((place / "manifest.json").read_text())["timestamp"]
            record(home.name, new, ["restored=1"], f"-Dbackup={timestamp}", *handles[:1], cluster=addresses)
            assert recorders.pop(home.name).wait(100) == 0 and "\nN " in (folder / f"{home.name}.rec").read_text(), place
        finally:
            subprocess.run([lhstore, "cluster", "down", "--dir", home], capture_output=True)


def main(*stages: Callable[[], None]) -> None:
    folder.mkdir()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failure = None
    try:
        for stage in stages:
            try:
                stage()
            except (AssertionError, subprocess.TimeoutExpired) as e:
                failure = e
                say("FAILED:", e, cli("status", check=False))
                for k in (k for k in NODES if nodes[k].poll() is None):
                    with open(folder / f"n{k}.metrics", "ab") as out:
                        subprocess.run(["curl", "-sm2", f"http://{address(k)}/health", f"http://{address(k)}/metrics"], stdout=out)
    finally:
        for process in [*nodes.values(), *recorders.values()]:
            process.kill()
    (folder / "tally.json").write_text(json.dumps(tally, indent=0))
    say({name: n for name, n in tally.items() if not name.startswith("lhstore_")}, "peak MiB", dict(peak))
    sys.exit(subprocess.run([sys.executable, HERE / "check.py", folder, str(RETENTION)]).returncode or bool(failure))


if __name__ == "__main__":
    main(set_up, load_with_faults, closing_checks, restore_backups)
