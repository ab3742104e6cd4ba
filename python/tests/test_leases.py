"""A claim or an extension that has waited still returns a running lease."""

import asyncio
import time

from lhstore._times import Times
from lhstore.recipes import DueQueue


def test_a_lease_counts_from_after_a_wait(store, row, monkeypatch):
    queue = DueQueue(store, row, 1)
    store.transact(lambda tx: queue.add(tx, b"item", 1))
    prompt, woke = Times.now, []

    async def stall_once(times):
        now = await prompt(times)
        if not woke:
            await asyncio.sleep(1.5)
            woke.append(time.time())
        return now

    monkeypatch.setattr(Times, "now", stall_once)
    (claim,) = queue.claim(10, 1)
    assert claim.lease_end > woke.pop()
    longer = queue.extend(claim, 1)
    assert longer.lease_end > woke[0]
    assert longer.claims == 1
    store.transact(lambda tx: queue.finish(tx, longer))
    assert store.transact(queue.is_empty)
