"""The time that leases go by. A claim or an extension that has waited still returns a running one."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from lhstore import _times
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


@pytest.mark.parametrize(("lead", "believed"), [(200, True), (201, False)])
def test_a_workers_clock_may_lead_by_200_milliseconds(monkeypatch, lead, believed):
    told = 1_800_000_000_000

    async def ask(_):
        return SimpleNamespace(millis=told, disputed=False)

    monkeypatch.setattr(_times, "_wall", lambda: told + lead)
    monkeypatch.setattr(_times, "_steady", lambda: 0)
    assert asyncio.run(Times(SimpleNamespace(ask=ask)).now()) == (told + lead if believed else told)
