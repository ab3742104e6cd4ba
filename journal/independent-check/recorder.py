#!/usr/bin/env python3
"""As Recorder.java, through the Python client, on the keys of its jobs `mix` and `handed`. Usage: recorder.py ADDRESSES FOLDER"""
import hashlib
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lhstore


def text(row: str, column: str, value: bytes | None) -> str:
    return f"{row}/{column} " + ("-" if value is None else f"{len(value)}:{hashlib.sha1(value).hexdigest()[:12]}")


class Record:
    def __init__(self, path: Path) -> None:
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def log(self, *fields: object) -> None:
        os.write(self.file, (" ".join(map(str, fields)) + "\n").encode())


def settle(store: lhstore.Store, handle: str) -> int | None:
    while True:
        try:
            return store.outcome(handle)
        except lhstore.UnavailableError:
            time.sleep(0.1)


def update(store: lhstore.Store, record: Record) -> None:
    keys = list({(f"r{random.randrange(300)}", f"c{random.randrange(12)}") for _ in range(random.randint(1, 4))})
    asked = time.monotonic_ns()
    with store.begin() as tx:
        found, start = tx.get_all(keys), tx.timestamp()
        record.log("T", start, asked, time.monotonic_ns())
        record.log("G", start, *(text(*key, found.get(key)) for key in keys))
        values = {key: None if random.random() < 0.1 else random.randbytes(random.choice([30, 2000])) for key in keys}
        for key, value in values.items():
            tx.delete(*key) if value is None else tx.put(*key, value)
        record.log("W", start, *(text(*key, value) for key, value in values.items()))
        try:
            tx.commit()
            commit = tx.commit_timestamp
        except lhstore.UnknownOutcomeError as error:
            record.log("U", start)
            commit = settle(store, error.handle)
        except lhstore.Error:
            commit = None
        record.log(f"C {start} {commit}" if commit else f"A {start}")


def read_changes(store: lhstore.Store, record: Record) -> None:
    with store.snapshot() as earlier:
        since = earlier.timestamp()
    time.sleep(random.random())
    with store.snapshot() as later:
        changes = list(later.changes(since))
        record.log("G", later.timestamp(), *(text(*change) for change in changes))
        record.log("D", since, later.timestamp(), *(f"{row}/{column}" for row, column, _ in changes))


def work(number: int) -> None:
    folder = Path(sys.argv[2])
    record, job = Record(folder / "python.rec"), update if number else read_changes
    with lhstore.connect(sys.argv[1], tls=os.environ.get("LHSTORE_TLS"), timeout=30 if number % 2 else 3) as store:
        while not (folder / "stop").exists():
            began, result = time.monotonic_ns(), "ok"
            try:
                job(store, record)
            except (lhstore.UnavailableError, lhstore.TooOldError) as error:
                result = type(error).__name__
            record.log("J", f"python-{job.__name__}", result, began, time.monotonic_ns())
            time.sleep((0.02 if number else 3) * int(os.environ.get("SLOWER", "1")))


if __name__ == "__main__":
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(work, range(6)))
