"""Small updates a second from one process with asyncio: `updates.py lhstore ADDRESSES`, or `postgres CONNINFO`.

An update reads one of many counters, adds one in the program, and writes it. The sum is checked at the end.
"""

import argparse
import asyncio
import random
import time
import uuid
from collections.abc import Awaitable, Callable
from functools import partial

import psycopg

import lhstore

KEYS = 100_000
WARM_UP_SECONDS = 3

Update = Callable[[str], Awaitable[object]]


async def measure(updates: list[Update], seconds: float) -> int:
    """Runs each in a task of its own, prints the figures, and gives the number of updates."""
    latencies: list[float] = []
    running = True

    async def work(update: Update) -> None:
        while running:
            began = time.perf_counter()
            await update(str(random.randrange(KEYS)))
            latencies.append(time.perf_counter() - began)

    workers = asyncio.gather(*map(work, updates))
    await asyncio.sleep(WARM_UP_SECONDS)
    first, began, cpu = len(latencies), time.perf_counter(), time.process_time()
    await asyncio.sleep(seconds)
    took, cpu, timed = time.perf_counter() - began, time.process_time() - cpu, sorted(latencies[first:])
    running = False
    await workers
    p99 = timed[len(timed) * 99 // 100]
    print(
        f"{len(timed) / took:.0f} updates/s, {cpu / len(timed) * 1e6:.0f} us of client CPU each, p99 {p99 * 1e3:.0f} ms"
    )
    return len(latencies)


async def on_lhstore(options: argparse.Namespace) -> None:
    column = uuid.uuid4().hex[:8]

    async def add(key: str, tx: lhstore.aio.Transaction) -> None:
        tx.put(key, column, b"%d" % (int(await tx.get(key, column) or 0) + 1))

    async def load(first: int, tx: lhstore.aio.Transaction) -> None:
        for key in range(first, first + 1000):
            tx.put(str(key), column, b"0")

    async with lhstore.aio.connect(options.address) as store:
        for first in range(0, KEYS, 1000):
            await store.transact(partial(load, first))
        done = await measure([lambda key: store.transact(partial(add, key))] * options.in_flight, options.seconds)
        async with store.snapshot() as snapshot:
            assert done == sum([int(value) async for _, _, value in snapshot.scan(column_prefix=column)])


async def on_postgres(options: argparse.Namespace) -> None:
    async def add(connection: psycopg.AsyncConnection, key: str) -> None:
        while True:
            try:
                async with connection.transaction():
                    cursor = await connection.execute("select value from counters where key = %s", [key])
                    [(value,)] = await cursor.fetchall()
                    await connection.execute("update counters set value = %s where key = %s", [value + 1, key])
                return
            except psycopg.errors.SerializationFailure:
                pass

    async def add_on_server(connection: psycopg.AsyncConnection, key: str) -> None:
        await connection.execute("update counters set value = value + 1 where key = %s", [key])

    level = r"read\ committed" if options.one_statement else r"repeatable\ read"
    settings = f"-c default_transaction_isolation={level}"
    connections = [
        await psycopg.AsyncConnection.connect(options.address, autocommit=True, options=settings)
        for _ in range(options.in_flight)
    ]
    execute = connections[0].execute
    await execute("create table counters (key text primary key, value int)")
    try:
        await execute("insert into counters select i::text, 0 from generate_series(0, %s - 1) i", [KEYS])
        await execute("vacuum analyze counters")
        update = add_on_server if options.one_statement else add
        done = await measure([partial(update, connection) for connection in connections], options.seconds)
        assert await (await execute("select sum(value) from counters")).fetchone() == (done,)
    finally:
        await execute("drop table counters")
        for connection in connections:
            await connection.close()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("system", choices=["lhstore", "postgres"])
parser.add_argument("address")
parser.add_argument("--seconds", type=float, default=10)
parser.add_argument("--in-flight", type=int, default=64)
parser.add_argument("--one-statement", action="store_true", help="PostgreSQL adds by itself, in one round trip")
arguments = parser.parse_args()
asyncio.run((on_lhstore if arguments.system == "lhstore" else on_postgres)(arguments))
