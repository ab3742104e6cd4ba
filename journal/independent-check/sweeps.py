#!/usr/bin/env python3
"""Runs each kind of sweep beside writers of its keys, with a fault at its first change, and judges every key afterwards.
A recorder works on other keys, and check.py shows that no sweep touched those.

Usage: unshare --net sweeps.py NEW_FOLDER sweeps ROUNDS SEED BUILD
"""
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache
from typing import TypeVar

import lhstore

import faults
from faults import CLUSTER, NODES, cli, rng, say, tally
from recorder import settle

Key = tuple[str, str]
State = dict[Key, bytes]
Fault = Callable[[int], None]
T = TypeVar("T")
ROWS, EXPIRY = 12_000, 8


@cache
def store() -> lhstore.Store:
    return lhstore.connect(CLUSTER)


def read(body: Callable[[lhstore.Snapshot], T]) -> T:
    for _ in range(3):
        try:
            with store().snapshot() as snapshot:
                return body(snapshot)
        except lhstore.UnavailableError as error:
            say("a read failed:", error)
    raise AssertionError("no read in 90 s")


def now() -> int:
    return read(lambda snapshot: snapshot.timestamp())


def launch(*words: object) -> subprocess.Popen[str]:
    return subprocess.Popen([f"{faults.new}/bin/lhstore", *map(str, words), "--cluster", CLUSTER],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


class Keys:
    """A sweep is to match the columns `x...` of the rows under `inside`. Its rivals write only odd rows."""

    def __init__(self, name: str, rows: int = ROWS, column: str = "x") -> None:
        self.prefix, self.inside, self.column, self.rows = f"sweep/{name}/", f"sweep/{name}/in/", column, rows
        self.last: dict[Key, tuple[int, bytes | None]] = {}
        self.lock = threading.Lock()
        self.options = ["--row-prefix", self.inside, "--column-prefix", column]
        self.load([self.key(i) for i in range(rows)] + [(f"{self.inside}{i}", "y") for i in range(0, rows, 10)]
                  + [(f"{self.prefix}in{i}", column) for i in range(0, rows, 10)])

    def key(self, number: int) -> Key:
        return f"{self.inside}{number}", f"{self.column}:{number % 3}"

    def matches(self, key: Key) -> bool:
        return key[0].startswith(self.inside) and key[1].startswith(self.column)

    def load(self, keys: list[Key], deletions: float = 0) -> None:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda first: self.write(keys[first:first + 500], deletions), range(0, len(keys), 500)))

    def write(self, keys: list[Key], deletions: float = 0) -> None:
        values = {key: None if random.random() < deletions else random.randbytes(random.choice([20, 20, 20, 1500])) for key in keys}
        commit = None
        while not commit:
            try:
                with store().begin() as tx:
                    for key, value in values.items():
                        tx.delete(*key) if value is None else tx.put(*key, value)
                    tx.commit()
                    commit = tx.commit_timestamp
            except lhstore.UnknownOutcomeError as error:
                commit = settle(store(), error.handle)
            except (lhstore.ConflictError, lhstore.UnavailableError, lhstore.TooOldError):
                tally["rivals' reruns"] += 1
        with self.lock:
            self.last.update({key: (commit, value) for key, value in values.items() if commit > self.last.get(key, (0,))[0]})

    def written(self) -> State:
        return {key: value for key, (_, value) in self.last.items() if value is not None}

    def scan(self) -> State:
        return read(lambda snapshot: {(row, column): value for row, column, value in snapshot.scan(row_prefix=self.prefix)})

    def rival(self) -> None:
        self.write([self.key(random.randrange(1, self.rows + 500, 2)) for _ in range(3)])
        time.sleep(0.03)

    def first_change(self, since: int, command: subprocess.Popen[str]) -> int:
        """The sweep began before the timestamp that this returns."""
        def look(snapshot: lhstore.Snapshot) -> int:
            return snapshot.timestamp() * any(int(row[-1]) % 2 == 0 for row, _, _ in snapshot.changes(since, row_prefix=self.inside))

        while command.poll() is None:
            if seen := read(look):
                return seen
            time.sleep(0.02)
        return now()


@contextmanager
def repeating(job: Callable[[], None]) -> Iterator[None]:
    done = threading.Event()

    def repeat() -> None:
        while not done.is_set():
            job()

    with ThreadPoolExecutor(6) as pool:
        workers = [pool.submit(repeat) for _ in range(6)]
        try:
            yield
        finally:
            done.set()
    for worker in workers:
        worker.result()


def misjudged(keys: Keys, target: State, before: int, after: int, found: State) -> list[Key]:
    """The sweep began between `before` and `after`. It must take older keys to `target`, and leave all others."""
    def allowed(key: Key) -> list[bytes | None]:
        commit, value = keys.last.get(key, (0, None))
        if not keys.matches(key) or commit > after:
            return [value]
        return [target.get(key)] + [value] * (commit >= before)

    return [key for key in keys.last.keys() | found.keys() if found.get(key) not in allowed(key)]


def sweep(keys: Keys, words: list[object], target: State, fault: Fault, node: int) -> None:
    written = keys.written()
    due = sum(keys.matches(key) and written.get(key) != target.get(key) for key in keys.last)
    counted = cli(*words, *keys.options, "--dry-run")
    assert f" {due:,} key" in counted and keys.scan() == written, f"{due} keys are due, but: {counted}"
    with repeating(keys.rival):
        before, command = now(), launch(*words, *keys.options)
        after = keys.first_change(before, command)
        tally["faults during a sweep"] += command.poll() is None
        fault(node)
        out = command.communicate(timeout=120)[0]
    assert command.returncode == 0, f"{words} ended with {command.returncode}: {out}"
    found = keys.scan()
    wrong = misjudged(keys, target, before, after, found)
    spared = [key for key, (commit, _) in keys.last.items() if commit > after]
    say(words[0], fault.__name__, node, out.strip().splitlines()[-1], f"; due {due}, written meanwhile {len(spared)}, wrong {len(wrong)}")
    assert not wrong, f"{words}: {[(key, keys.last.get(key, (0,))[0]) for key in wrong[:5]]}, which began between {before} and {after}"
    tally.update({"keys judged": len(keys.last), "keys written during a sweep": len(spared)})
    for key in *spared[:1], keys.key(0), (f"{keys.inside}0", "y"), (f"{keys.inside}invented", "x"):
        assert misjudged(keys, target, before, after, {**found, key: b"forged"}) == [key], "a forgery went unnoticed"


def delete(name: str, fault: Fault, node: int) -> None:
    sweep(Keys(name), ["delete"], {}, fault, node)


def rewind(name: str, fault: Fault, node: int) -> None:
    keys = Keys(name)
    good, to = keys.written(), int(cli("hold", "create", name, "--for", "5m"))
    keys.load([*rng.sample(sorted(keys.last), ROWS * 3 // 4), *map(keys.key, range(ROWS, ROWS + 1000))], deletions=0.3)
    sweep(keys, ["rewind", "--to", to], good, fault, node)
    cli("hold", "release", name)


def expire(name: str, fault: Fault, node: int) -> None:
    """Rivals write keys again and again at about the age at which they expire. No key may be gone before its time."""
    keys, early = Keys(name, 3000), []

    def renew() -> None:
        some = [keys.key(random.randrange(1, keys.rows, 2)) for _ in range(10)]
        last = {key: keys.last[key][0] for key in some}
        found = read(lambda snapshot: snapshot.get_all(some))
        early.extend(key for key in some if key not in found and time.time() < (last[key] >> 20) / 1000 + EXPIRY)
        tally.update({"reads beside expiry": len(some), "of them expired": len(set(some) - found.keys())})
        keys.write(some)
        time.sleep(0.2)

    with repeating(renew):
        cli("expire", "set", name, *keys.options, "--after", f"{EXPIRY}s")
        time.sleep(EXPIRY - 3)
        fault(node)
        faults.healthy()
        time.sleep(EXPIRY)
        cli("expire", "drop", name)
        dropped = time.time()
    found = keys.scan()
    early += [key for key, (commit, _) in keys.last.items() if key not in found and dropped < (commit >> 20) / 1000 + EXPIRY]
    late = [key for key in map(keys.key, range(0, keys.rows, 2)) if key in found]
    wrong = [key for key, value in keys.written().items() if found.get(key, value if keys.matches(key) else None) != value]
    time.sleep(3)
    say("expire", fault.__name__, node, f"; left {len(found)}, early {len(early)}, late {len(late)}, wrong {len(wrong)}")
    assert not early + late + wrong, (early[:5], late[:5], wrong[:5])
    assert keys.scan() == found, "a dropped rule went on"


def backfill(name: str, fault: Fault, node: int) -> None:
    keys = Keys(name, ROWS, f"x{name}")

    def receipts(verb: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([f"{os.environ['JAVA_HOME']}/bin/java", "-cp", f"{faults.new}/client/*", faults.HERE / "Receipts.java",
                                 CLUSTER, verb, keys.column], stdout=subprocess.PIPE, stderr=open(faults.folder / "receipts.log", "a"))

    watcher = receipts("define")
    watcher.stdout.readline()
    command = launch("observers", "backfill", keys.column, "--row-prefix", keys.inside)
    assert watcher.wait(60) == 0
    tally["faults during a sweep"] += command.poll() is None
    fault(node)
    out = command.communicate(timeout=120)[0]
    assert command.returncode == 0, out
    assert receipts("run").wait(120) == 0
    expected = keys.written() | {(key[0], "receipt"): key[1].encode() for key in keys.last if keys.matches(key)}
    wrong = expected.items() ^ keys.scan().items()
    say("backfill", fault.__name__, node, out.strip().splitlines()[-1:], f"; wrong {len(wrong)}")
    assert not wrong, sorted(wrong)[:5]
    cli("observers", "--drop", keys.column)


def stop(name: str, _: Fault, node: int) -> None:
    """A node sleeps from the sweep's first change until the stop has returned."""
    keys = Keys(name, 12 * ROWS)
    before, command = now(), launch("delete", *keys.options)
    keys.first_change(before, command)
    faults.nodes[node].send_signal(signal.SIGSTOP)
    number = None
    while not number:
        number = re.search(r"^(\d+) +running", cli("sweeps"), re.MULTILINE)
        assert command.poll() is None, "the sweep ended before it could be stopped"
    stopped = launch("sweeps", "--stop", number[1])
    said = stopped.communicate(timeout=60)[0]
    then = keys.scan()
    faults.nodes[node].send_signal(signal.SIGCONT)
    time.sleep(5)
    say("stop", node, said.strip(), f"; left {len(then)} of {len(keys.last)};", command.communicate(timeout=60)[0].strip()[-100:])
    assert keys.scan() == then and then.items() <= keys.written().items(), "a stopped sweep went on"
    assert (stopped.returncode, command.returncode) == (0, 2), "the stop failed, or came too late to show anything"


def die_for_long(node: int) -> None:
    faults.kill(node)
    time.sleep(10)
    faults.start(node)


def rounds() -> None:
    faults.record("first", faults.new, "mix=4 read=1 die=1 handed=2".split())
    kinds = [delete, rewind, expire, backfill, delete, rewind, stop]
    others = [faults.crash_all, faults.wipe, faults.wake_isolated, faults.crash_two, faults.drain_and_undrain]
    rng.shuffle(others)
    nodes = rng.sample(NODES, len(NODES))
    for number in range(faults.seconds):
        fault = others[number // 2 % len(others)] if number % 2 else die_for_long
        kinds[number % len(kinds)](f"n{number}n", fault, nodes[number // 2 % len(nodes)])
        faults.healthy()
        tally[kinds[number % len(kinds)].__name__] += 1


def clear() -> None:
    """The closing scan must then have exactly the recorder's keys."""
    say(cli("delete", "--row-prefix", "sweep/").strip())


faults.main(faults.set_up, rounds, clear, faults.closing_checks)
