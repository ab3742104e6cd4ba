"""Open bugs. Each test asserts the right behaviour, and must fail at that assertion."""

import asyncio

import pytest

import lhstore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unexpected exception ends the renewals for good")
def test_snapshots_are_renewed_after_an_unexpected_exception(cluster, monkeypatch):
    async def main():
        async with lhstore.aio.connect(cluster.addresses, timeout=120) as store, store.snapshot() as snapshot:
            call = store._cluster.call
            failed, renewed = asyncio.Event(), asyncio.Event()

            async def fail_the_first_renewal(request, *arguments):
                if request.timestamps.oldest_open:
                    if not failed.is_set():
                        failed.set()
                        raise MemoryError
                    renewed.set()
                return await call(request, *arguments)

            monkeypatch.setattr(store._cluster, "call", fail_the_first_renewal)
            await snapshot.timestamp()
            await asyncio.wait_for(failed.wait(), 120)
            await asyncio.wait([asyncio.create_task(renewed.wait())], timeout=5)
            assert renewed.is_set()

    asyncio.run(main())
