#!/usr/bin/env python3
"""Under load, two of five nodes lose their disks while a third lags, and the cluster is recovered. Then the record is judged.

Each transaction writes one value to three keys. Only commits from the timestamp that `recover` names may be lost, and no read may show part of one.
Usage: unshare --net recovery.py NEW_FOLDER SEED BUILD [NODES]. With three nodes, the oracle and the control group are lost too.
"""
import random
import re
import signal
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import judge
from cluster import Cluster, say

folder, rng, build = Path(sys.argv[1]), random.Random(sys.argv[2]), Path(sys.argv[3])
# From that timestamp, for those who were told of their commit until that moment.
losses: list[tuple[int, int]] = []


def lose_and_recover() -> None:
    ids = {node["address"].split(":")[0].split(".")[-1]: node["id"] for node in cluster.healthy()["nodes"]}
    (folder / "flood").touch()
    time.sleep(12)
    lagging, *lost = rng.sample(cluster.nodes, 3)
    with cluster.cut([lagging], [k for k in cluster.nodes if k != lagging]):
        time.sleep(rng.uniform(2, 6))
        cluster.kill(*lost)
    # Later writes would settle the keys in doubt before they are read.
    (folder / "flood").unlink()
    time.sleep(4)
    report = cluster.cli("recover", "--lost", ",".join(str(ids[str(k)]) for k in lost), "--accept-loss", "--timeout", "2m")
    say(report[:1000])
    losses.append((min(map(int, re.findall(r"commits from timestamp (\d+)", report)), default=judge.NEVER), time.monotonic_ns()))
    cluster.start_worker("all", "all-triples=1")
    while "J\tall-triples" not in "".join(path.read_text() for path in folder.glob("all.rec")):
        cluster.send(0, "all")
        time.sleep(1)
    (folder / "flood").touch()
    time.sleep(5)


def check(record: judge.Record) -> tuple[Counter[str], Counter[str]]:
    wrong, counts = Counter[str](), Counter[str]()
    writer, keys = {(f[4], f[5]): f[0] for f in record["W"]}, {f[0]: f[4] for f in record["W"]}
    commits, failed = {name: int(commit) for name, commit, _ in record["C"]}, {f[0] for f in record["A"]}
    sent = {int(timestamp): int(asked) for timestamp, asked, _ in record["T"]}
    versions = defaultdict(list)
    for name, commit in commits.items():
        versions[keys[name]].append((commit, any(since <= commit and sent.get(commit, 0) < until for since, until in losses)))
    for snapshot, _, key, *found in record["R"]:
        name = writer.get((key, found[0]))
        earlier = [version for version in versions[key] if version[0] < int(snapshot)]
        seen = commits.get(name, judge.NEVER) if name else 0
        counts.update({"reads": 1, "reads that lack a commit, as reported": any(commit > seen for commit, _ in earlier)})
        wrong["part of a transaction"] += len(set(found[::2])) > 1
        wrong["invented"] += (not name and found[0] != judge.ABSENT) or name in failed or commits.get(name, 0) >= int(snapshot)
        wrong["lost, and not reported"] += any(commit > seen and not excused for commit, excused in earlier)
    first_above = judge.NEVER
    for timestamp, asked, got in sorted((tuple(map(int, f)) for f in record["T"]), reverse=True):
        wrong["a timestamp went back"] += asked > first_above
        first_above = min(first_above, got)
    wrong["two outcomes"], wrong["unexpected answer"] = len(failed & commits.keys()), len(record["X"])
    counts.update({"commits": len(commits), "refused as in doubt": sum(f[1] == "in_doubt" for f in record["J"])})
    return +wrong, counts


folder.mkdir()
cluster = Cluster(folder, build, int(sys.argv[4]) if sys.argv[4:] else 5, False, ["--memory", "512MiB"])
cluster.node_environment["LHSTORE_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1"
signal.signal(signal.SIGTERM, signal.default_int_handler)
try:
    cluster.start(*cluster.nodes)
    cluster.cli("init", "--timeout", "2m", "--buckets", 20, "--retention", f"{judge.RETENTION_SECONDS}s")
    cluster.start_helper("agent")
    cluster.cli("table", "create", "hashed")
    cluster.cli("table", "create", "sorted", "--ordered")
    (folder / "tables").touch()
    cluster.start_worker("java", "triple=100 triples=6")
    lose_and_recover()
    (folder / "stop").touch()
    cluster.finish("java", "all")
finally:
    cluster.end()
record = judge.load(folder)
wrong, counts = check(record)
last = max(record["R"], key=lambda f: (judge.ABSENT not in f, int(f[0])))
forged = [[*last[:-1], judge.ABSENT], [*last[:2], *(x for key in last[2::2] for x in (key, "1:1"))]]
caught = sum(bool(check(record | {"R": [line]})[0]) for line in forged)
print("faults: 1 recovery\ncounts:", dict(counts))
print(f"forgeries caught: {caught} of {len(forged)}")
failed = bool(wrong) or caught < len(forged)
print(f"FAILED {dict(wrong)}" if failed else "PASSED", "recovery")
sys.exit(failed)
