"""Random transactions for `test_mixed`, logged as Mixed.java reads them. It stops when its input closes."""

import asyncio
import itertools
import os
import random
import sys
import time
import zlib

import lhstore

ROWS = [f"r{i}" for i in range(40)]
COLUMNS = ["k0", "k1", "k2"]

log_file = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
names = (f"python-{os.getpid()}-{i}" for i in itertools.count())


def log(name, *words, at=None):
    os.write(log_file, " ".join(map(str, [at or time.monotonic_ns(), name, *words, "\n"])).encode())


def digest(value):
    return "-" if value is None else f"{len(value)}:{zlib.crc32(value)}"


async def transact(store):
    name = tx = None

    async def attempt(current):
        nonlocal name, tx
        if name:
            log(name, "aborted")
        name, tx = next(names), current
        log(name, "begin")
        keys = [(random.choice(ROWS), random.choice(COLUMNS)) for _ in range(random.randint(1, 3))]
        found = await tx.get_all(keys)
        log(name, "started", await tx.timestamp())
        for key in keys:
            log(name, "read", "/".join(key), digest(found.get(key)))
        for key in keys:
            if random.random() < 0.1:
                tx.delete(*key)
                log(name, "write", "/".join(key), "-")
            else:
                value = name.encode() * random.choice([1, 20, 500])
                tx.put(*key, value)
                log(name, "write", "/".join(key), digest(value))
        if random.random() < 0.2:
            row = keys[0][0]
            log(name, "listed", f"{row}/", *[f"{row}/{c} {digest(v)}" async for c, v in tx.list(row, "k")])
        # Makes the file grow.
        tx.put(name, "filler", random.randbytes(2000))
        log(name, "committing")

    try:
        await store.transact(attempt)
        commit = tx.commit_timestamp
    except lhstore.UnknownOutcomeError as e:
        commit = await store.outcome(e.handle)
    except (lhstore.UnavailableError, lhstore.ConflictError):
        commit = None
    log(name, f"committed {commit}" if commit else "aborted")


async def scan(store):
    log(name := next(names), "begin")
    async with store.snapshot() as snapshot:
        log(name, "started", await snapshot.timestamp())
        log(name, "scanned", "*", *[f"{r}/{c} {digest(v)}" async for r, c, v in snapshot.scan(column_prefix="k")])
    log(name, "aborted")


async def main():
    stop = asyncio.create_task(asyncio.to_thread(sys.stdin.read))

    async def work():
        while not stop.done():
            await (scan if random.random() < 0.02 else transact)(store)

    async with lhstore.aio.connect(sys.argv[1], timeout=120) as store:
        await asyncio.gather(*(work() for _ in range(4)))
        await scan(store)


asyncio.run(main())
