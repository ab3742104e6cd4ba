"""python_slow_link.py ADDRESSES TASKS BYTES AT_ONCE: each task stores one page under a key of its own, with the default timeout of 30 s."""
import asyncio
import collections
import os
import sys
import time

import lhstore
import lhstore.aio

tasks, size, at_once = map(int, sys.argv[2:])
async def main():
    async with lhstore.aio.connect(sys.argv[1]) as store:
        places, ends, began = asyncio.Semaphore(at_once), collections.Counter(), time.monotonic()
        async def one(i):
            async def write(tx): tx.put(f"page{i}", "content", os.urandom(size))
            async with places:
                try: await store.transact(write); ends["ok"] += 1
                except lhstore.Error as e: ends[type(e).__name__] += 1
        await asyncio.gather(*map(one, range(tasks)))
        print(dict(ends), f"in {time.monotonic() - began:.1f} s")
        sys.exit(ends["ok"] != tasks)
asyncio.run(main())
