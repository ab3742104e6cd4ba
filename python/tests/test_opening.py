import asyncio
from concurrent.futures import ThreadPoolExecutor

from conftest import eventually

import lhstore


def test_tasks_may_await_one_store_at_once(cluster, row):
    async def read(store):
        async with (await store).snapshot() as snapshot:
            return await snapshot.get(row)

    async def main():
        store = lhstore.aio.connect(cluster.addresses, timeout=120)
        try:
            return await asyncio.gather(*(read(store) for _ in range(10)))
        finally:
            await store.close()

    assert asyncio.run(main()) == [None] * 10


def test_top_shows_a_stores_name_and_priority(cluster, row):
    with lhstore.connect(cluster.addresses, name=row, priority="batch") as store, ThreadPoolExecutor() as pool:

        def line_in_top():
            top = pool.submit(cluster.run, "top", "--clients", "--limit", "100", "--cluster", cluster.addresses)
            while not top.done():
                store.transact(lambda tx: tx.put(row, "", tx.get(row) or b""))
            return [line.split()[:2] for line in top.result().decode().splitlines() if row in line]

        assert eventually(line_in_top) == [[row, "batch"]]
