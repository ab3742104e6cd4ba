import asyncio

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
