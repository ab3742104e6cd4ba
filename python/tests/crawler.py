"""The Python worker of test_shared_work.py. It works until it is killed or its input closes."""

import asyncio
import sys
from functools import partial

import lhstore
from lhstore.aio.recipes import Combiner, Counter, DueQueue, Index


async def sign(tx, url, step):
    """In a column of the transaction's own, so that no conflict hides a step that is done twice."""
    tx.put(url, f"{step} {await tx.timestamp()}", b"python")


async def main():
    store = await lhstore.aio.connect(sys.argv[1])
    frontier, pages = await DueQueue(store, "frontier"), (await Index(store, "pages")).group("site")
    fetched, hosts = Counter(store, "fetched"), Combiner(store, "hosts")

    async def parse(tx, url, _):
        await sign(tx, url, "parsed")
        tx.trigger("rank", url)

    async def rank(tx, url, _):
        await sign(tx, url, "ranked")
        hosts.add(tx, {("host:" + url[-1], "pages"): 1})

    async def fetch(claim, tx):
        await frontier.finish(tx, claim)
        await sign(tx, claim.item, "content")
        pages.put(tx, claim.item)
        fetched.add(tx)

    await hosts.run(concurrency=2)
    await store.observers.run("parse", parse, concurrency=4)
    await store.observers.run("rank", rank, concurrency=4)
    closed = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    while not closed.done():
        try:
            for claim in await frontier.claim(5, 3):
                await store.transact(partial(fetch, claim), serializable=True)
        except lhstore.Error as error:
            print(repr(error))
        await asyncio.sleep(0.02)


asyncio.run(main())
