"""large_reader.py fill | AT_ONCE SECONDS: gets values of 8 MB for that long, and prints how many came and failed."""
import asyncio
import os
import sys
import time

import lhstore.aio


async def main():
    async with lhstore.aio.connect(os.environ["LHSTORE_CLUSTER"]) as store:
        if sys.argv[1] == "fill":
            for row in range(16):
                async def put(tx):
                    tx.put(f"page{row}", "", os.urandom(8_000_000))
                await store.transact(put)
            return
        end = time.monotonic() + int(sys.argv[2])
        came = failed = 0

        async def reader(turn):
            nonlocal came, failed
            while time.monotonic() < end:
                turn += 1
                try:
                    async with store.snapshot() as snapshot:
                        await snapshot.get(f"page{turn % 16}", "")
                    came += time.monotonic() < end
                except lhstore.Error:
                    failed += 1

        await asyncio.gather(*map(reader, range(int(sys.argv[1]))))
        print(came, failed)

asyncio.run(main())
