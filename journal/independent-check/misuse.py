#!/usr/bin/env python3
"""Gives the commands for changes, sweeps and chains bad input, and broken and foreign links. Each must be refused in one line, and change nothing.

Usage: misuse.py NEW_FOLDER BUILD FIRST_OF_20_PORTS
"""
import json
import os
import shlex
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FOLDER, LHSTORE, PORT = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve() / "bin/lhstore", int(sys.argv[3])
HOME, OTHER = PORT, PORT + 10
BAD = """
changes | changes --from x | changes --from -1 | changes --from '' | changes --from 1 | changes --from 10d | changes --from 2999-01-01T00:00:00Z
changes --from 9223372036854775807 | changes --from 99999999999999999999 | changes --from 2027-01-07T09:00:00 | changes --from 1970-01-01T00:00:00Z
changes --from 1960-01-01T00:00:00Z | changes --from 30000d | changes --from 99999999999999d | changes --from 1s --to 5s | changes --from 0 --to 1
changes --from 0 --to 1s --follow | changes --from 0 --part 0/4 | changes --from 0 --part 5/4 | changes --from 1 --follow
changes --from 9223372036854775807 --follow | changes --from 0 --after-column c | changes --from 0 --follow --after-row r1
get r1 c --at 10d | get r1 c --at yesterday | get r1 c --at 2999-01-01T00:00:00Z | scan --at 30000d | scan --at 1970-01-01T00:00:00Z
delete | delete --row-prefix '' | delete --row-prefix '' --column-prefix '' | delete r1 --row-prefix r | delete r1 c --dry-run | delete --dry-run
rewind --row-prefix r | rewind --to 1s | rewind --to 0 --row-prefix r | rewind --to 1 --row-prefix r | rewind --to 10d --row-prefix r
rewind --to 30000d --row-prefix r | rewind --to 1970-01-01T00:00:00Z --row-prefix r | rewind --to 2999-01-01T00:00:00Z --row-prefix r
rewind --to 9223372036854775807 --row-prefix r | rewind --to 1s --row-prefix ''
expire set a --after 1h | expire set a --column-prefix c | expire set a --column-prefix '' --after 1s | expire set a --column-prefix c --after 0
expire set a --column-prefix c --after 0s | expire set a --column-prefix c --after -1s | expire set a --column-prefix c --after 90
expire set '' --column-prefix c --after 1h | expire set 'a\tb' --column-prefix c --after 1h | expire set a --column-prefix c --after 99999999999999d
expire drop none | observers backfill none | observers backfill '' | sweeps --stop 99999 | sweeps --stop x | sweeps --stop -1
hold create h --deletions-only | hold create h --for 1h --deletions-only --at 1 | hold create h --for 2000d --deletions-only
backup new1 --since missing | backup new2 --since new2 | backup chain/b --since chain/a | backup new3 --since chain/c --skip-unavailable
backup file://{0}/new4 --since chain/c | backup new5 --since foreign/a | backup new6 --chain-for -1d | backup new7 --chain-for 2000d
backup new8 --since gap/c | backup new9 --since unfinished/c | backup new10 --since swapped/c | backup new11 --since ''
"""
BROKEN = ["gap", "rootless", "unfinished", "swapped", "flipped", "cut", "lost", "loop", "skipping"]
failures: list[str] = []


def run(line: str, *codes: int, port: int = HOME) -> str:
    began = time.monotonic()
    try:
        done = subprocess.run([LHSTORE, *shlex.split(line)], cwd=FOLDER, capture_output=True, text=True, timeout=40,
                              env=os.environ | {"LHSTORE_CLUSTER": f"127.0.0.1:{port}"})
    except subprocess.TimeoutExpired:
        done = subprocess.CompletedProcess(line, -1, "", "it did not end")
    right = done.returncode in (codes or (0,)) and "\tat " not in done.stderr and "Exception" not in done.stderr
    if not right:
        failures.append(line)
    if codes or not right:
        print("ok " if right else "BAD", f"{line} => {done.returncode} in {time.monotonic() - began:.0f} s: {done.stderr.strip()[-300:]}", flush=True)
    return done.stdout


def expect(what: str, holds: bool) -> None:
    print("ok " if holds else "BAD", what, flush=True)
    failures.extend([what] * (not holds))


def make_chain(name: str, port: int) -> list[str]:
    """Returns the keys at each link. The deletions are past the retention time when the next link is taken."""
    run(f"cluster up --dir nodes{port} --nodes 3 --port {port} --memory 512MiB --retention 5s")
    run("import keys.jsonl", port=port)
    states = []
    for link, since, prefix in ("a", "", "r2"), ("b", f"--since {name}/a", "r3"), ("c", f"--since {name}/b", "r4"):
        run(f"backup {name}/{link} {since}", port=port)
        states.append(run("scan", port=port))
        run(f"delete --row-prefix {prefix}", port=port)
        run(f"put r2 c {link}", port=port)
        time.sleep(6)
    return states


def break_chains() -> None:
    def largest(name: str) -> Path:
        return max((FOLDER / name / "b").glob("*.keys"), key=lambda path: path.stat().st_size)

    for name in BROKEN:
        shutil.copytree(FOLDER / "chain", FOLDER / name)
    for path in "gap/b", "rootless/a", "swapped/b", "loop/b", "skipping/b":
        shutil.rmtree(FOLDER / path)
    (FOLDER / "unfinished/b/SHA256SUMS").unlink()
    shutil.copytree(FOLDER / "foreign/b", FOLDER / "swapped/b")
    shutil.copytree(FOLDER / "chain/c", FOLDER / "loop/b")
    shutil.copytree(FOLDER / "chain/a", FOLDER / "skipping/b")
    content = bytearray(largest("flipped").read_bytes())
    content[len(content) // 2] ^= 1
    largest("flipped").write_bytes(content)
    os.truncate(largest("cut"), len(content) // 2)
    largest("lost").unlink()


def check(pool: ThreadPoolExecutor) -> None:
    (FOLDER / "keys.jsonl").write_text("".join(json.dumps({"row": f"r{i}", "column": "c", "value": str(i)}) + "\n" for i in range(2000)))
    states, _ = pool.map(make_chain, ("chain", "foreign"), (HOME, OTHER))
    break_chains()
    before = run("scan"), run("hold list"), run("expire list")
    list(pool.map(lambda line: run(line.strip(), 1, 2), BAD.format(FOLDER).strip().replace("\n", "|").split("|")))
    after = run("scan"), run("hold list"), run("expire list")
    names = [[line.split()[:2] for line in holds.splitlines()] for holds in (before[1], after[1])]
    expect("bad input changed no key or rule", before[::2] == after[::2])
    expect(f"bad input left no hold: {names[1]}", names[0] == names[1])
    run("backup chain/d --since chain/c --chain-for 0")
    time.sleep(12)
    run("backup chain/e --since chain/d", 0, 2)

    run(f"cluster down --dir nodes{OTHER}")
    run(f"cluster up --dir empty --nodes 3 --port {OTHER} --memory 512MiB")
    list(pool.map(lambda name: run(f"restore {name}/c --check", 1, 2, port=OTHER), BROKEN))
    for number, name in enumerate(BROKEN):
        run(f"restore {'file://' * (number % 2)}{FOLDER}/{name}/c", 2, port=OTHER)
    expect("broken chains loaded nothing", not run("scan", port=OTHER))
    since = run("hold create before --for 1h --deletions-only", port=OTHER).strip()
    (FOLDER / "chain").rename(FOLDER / "moved")
    run("restore moved/b", port=OTHER)
    expect("the middle link of a moved chain restores", run("scan", port=OTHER) == states[1] != states[2])
    run(f"changes --from {since}", 2, port=OTHER)
    run("backup moved/f --since moved/b", 2, port=OTHER)


FOLDER.mkdir()
try:
    with ThreadPoolExecutor(4) as workers:
        check(workers)
finally:
    for cluster in FOLDER.glob("*/addresses"):
        run(f"cluster down --dir {cluster.parent}")
print("FAILED" if failures else "PASSED", failures)
sys.exit(bool(failures))
