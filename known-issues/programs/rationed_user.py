"""Usage: rationed_user.py batch|normal. Sixteen programs read a key, beside one whose load comes and goes."""
import asyncio
import collections
import os
import random
import sys
import time

import lhstore.aio

CLUSTER, MODE, END = os.environ["LHSTORE_CLUSTER"], sys.argv[1], time.time() + 40
seen, slowest = collections.Counter(), 0.0

async def read(store):
    global slowest
    began = time.time()
    try:
        await store.transact(lambda tx: tx.get(f"page{random.randrange(1000)}"))
        seen["answered"] += 1
        slowest = max(slowest, time.time() - began)
    except lhstore.UnavailableError as e:
        seen[f"after {time.time() - began:.0f} s: {e}"] += 1

async def program(i):
    async with lhstore.aio.connect(CLUSTER, name=f"program{i}", priority=MODE, timeout=10) as store:
        calls = []
        while time.time() < END:
            calls += [asyncio.create_task(read(store)) for _ in range(1 + i % 4)]
            await asyncio.sleep(random.uniform(0.01, 0.1))
        await asyncio.gather(*calls)

async def other():
    """Beside batch work, a few hundred reads a second. Beside normal work, a second's flood."""
    keys = [(f"other{i}", "") for i in range(1 if MODE == "batch" else 1000)]
    async with lhstore.aio.connect(CLUSTER) as store:
        while time.time() < END:
            until = time.time() + 1
            while time.time() < until:
                await store.transact(lambda tx: tx.get_all(keys))
                await asyncio.sleep(0.003)
            await asyncio.sleep(1.5 if os.environ["TRIGGER"] else 0)

async def main():
    await asyncio.gather(other(), *map(program, range(16)))
    lost = sum(n for what, n in seen.items() if what.endswith("no answer"))
    print(f"{'wrong' if lost else 'right'}: {dict(seen)}; the slowest answered call took {slowest:.1f} s")

asyncio.run(main())
