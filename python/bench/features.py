"""Times each feature on a small and a large input: features.py ADDRESSES [FEATURE]. Features.java does the same.

Run this first, since it writes the data that both read. Each line has microseconds of time and of this process's CPU.
"""

import asyncio
import queue
import sys
import time
import uuid

import lhstore
from lhstore.recipes import Combiner, DueQueue, Index

KEYS = 100_000
VALUE = bytes(100)
ADDRESSES, WANTED = sys.argv[1], "".join(sys.argv[2:])
OWN = uuid.uuid4().hex[:8]

store = lhstore.connect(ADDRESSES, timeout=120)
index = Index(store, "terms")


def measure(name, calls, units, call, prepare=lambda: None):
    """The first of two rounds warms up."""
    if WANTED in name:
        for _ in range(2):
            prepare()
            began, used = time.perf_counter(), time.process_time()
            for _ in range(calls):
                assert call() == units
        each = 1e6 / calls / units
        print(f"{name}: {(time.perf_counter() - began) * each:.1f} {(time.process_time() - used) * each:.1f}")


def count(listing):
    return lambda: store.transact(lambda tx: sum(1 for _ in listing(tx)))


def serializable(reads):
    def function(tx):
        tx.put(OWN, "", VALUE)
        return len(tx.get_all([(f"row{i}", "") for i in range(reads)]))

    return lambda: store.transact(function, serializable=True)


def load(tx, first):
    for i in range(first, first + 5000):
        tx.put("wide", f"{i:06}", VALUE)
        tx.put(f"row{i}", "", VALUE)
        index.put(tx, f"{i:06}", VALUE)


def work_off(items):
    claims = frontier.claim(items, 60)
    store.transact(lambda tx: frontier.finish(tx, claims))
    return len(claims)


def enqueue(items):
    return lambda: store.transact(lambda tx: [frontier.add(tx, VALUE, i) for i in range(items)])


def trigger(keys):
    store.transact(lambda tx: [tx.trigger(OWN, f"row{i}") for i in keys])


def notify_one():
    trigger([next(unused)])
    return called.get()


def drain():
    with store.observers.run(OWN, lambda tx, row, _: tx.put(OWN + row, "", tx.get(row)), concurrency=64):
        store.observers.await_idle(120)
    return 5000


async def drain_async():
    async def copy(tx, row, _):
        tx.put(OWN + row, "", await tx.get(row))

    async with lhstore.aio.connect(ADDRESSES) as own, own.observers.run(OWN, copy, concurrency=64):
        await own.observers.await_idle(120)
    return 5000


def combine(keys):
    store.transact(lambda tx: combiner.add(tx, {(f"{OWN}sum{i}", ""): 1 for i in range(keys)}))
    folded = 0
    while folded < keys:
        folded += called.get()
    store.observers.await_idle(120)
    return keys


if not store.transact(lambda tx: tx.get(f"row{KEYS - 1}")):
    for first in range(0, KEYS, 5000):
        store.transact(lambda tx, first=first: load(tx, first))
measure("list 10", 300, 10, count(lambda tx: tx.list("wide", stop="05", reverse=True, limit=10)))
measure("list 100,000", 2, KEYS, count(lambda tx: tx.list("wide", start="0")))
measure(
    "scan 100,000 in 4 parts",
    2,
    KEYS,
    count(lambda tx: (e for i in range(4) for e in tx.scan(row_prefix="row", part=(i + 1, 4)))),
)
measure(
    "scan 100,000 in 500 parts",
    1,
    KEYS,
    count(lambda tx: (e for i in range(500) for e in tx.scan(row_prefix="row", part=(i + 1, 500)))),
)
measure("index 10", 200, 10, count(lambda tx: index.list(tx, start="05", limit=10)))
measure("index 1,000", 20, 1000, count(lambda tx: index.list(tx, start="05", limit=1000)))
measure("index 100,000", 2, KEYS, count(index.list))
measure("serializable 2", 200, 2, serializable(2))
measure("serializable 10,000", 2, 10_000, serializable(10_000))
frontier = DueQueue(store, OWN)
measure("queue 1", 100, 1, lambda: work_off(1), enqueue(100))
measure("queue 1,000", 10, 1000, lambda: work_off(1000), enqueue(10_000))
called, unused = queue.SimpleQueue(), iter(range(KEYS))
store.observers.define(OWN)
with store.observers.run(OWN, lambda *_: called.put(1)):
    measure("observer 1", 100, 1, notify_one)
measure("observer 5,000", 1, 5000, drain, lambda: trigger(range(5000)))
measure("observer 5,000 asyncio", 1, 5000, lambda: asyncio.run(drain_async()), lambda: trigger(range(5000)))
combiner = Combiner(store, OWN)
with combiner.run(lambda _, changes: called.put(len(changes))):
    measure("combiner 1", 20, 1, lambda: combine(1))
    measure("combiner 20,000", 1, 20_000, lambda: combine(20_000))
store.observers.drop(OWN)
store.close()
