import asyncio
import queue

import pytest
from conftest import eventually

import lhstore
from lhstore._notices import encoded
from lhstore._schema import Request
from lhstore._tag import client_tag


@pytest.fixture
def told():
    return queue.Queue()


@pytest.fixture
def watched(cluster, told):
    with lhstore.connect(cluster.addresses, timeout=120, on_slow=(0, told.put)) as store:
        yield store


def test_a_wait_for_a_lock_is_told_with_its_key_and_owner(store, watched, told, row):
    def holdups():
        """The lock expires after 1.5 s, which a crowded machine may spend before the read."""
        key = encoded((row.encode(), b"score"))
        with store.snapshot() as now:
            lock = Request(key=key, timestamp=now.timestamp(), prewrite={"primary": key})
        lock.client = client_tag("holder", "normal")
        store._loop.run(lambda: store._store._cluster.ask(lock))
        watched.transact(lambda tx: tx.get(row, "score"))
        return [wait for wait in told.get(timeout=120).holdups if "by holder on" in wait.cause]

    (wait,) = eventually(holdups)
    assert wait[:3] == ("get", row, "score")
    assert wait.seconds >= 0.1


def test_each_transaction_is_told_once_with_its_attempts_and_steps(store, watched, told, row):
    def raced(tx):
        if tx.get(row) is None:
            store.transact(lambda other: other.put(row, "", b"first"))
        tx.put(row, "", b"second")

    watched.transact(raced)
    with pytest.raises(ZeroDivisionError):
        watched.transact(lambda tx: tx.get(row) and 1 / 0)
    with watched.begin() as tx:
        tx.put(row, "", b"third")
        tx.commit()

    rerun, failed, plain = (told.get(timeout=120) for _ in range(3))
    assert (rerun.attempts, rerun.committed, failed.committed, plain.committed) == (2, True, False, True)
    assert {step[:2] for step in rerun.steps} == {("read", 1), ("commit", 1), ("read", 2), ("commit", 2)}
    assert told.empty()


def test_quick_transactions_are_not_told_and_a_mistake_is_refused(cluster, told, row):
    with lhstore.connect(cluster.addresses, timeout=120, on_slow=(3600, told.put)) as store:
        store.transact(lambda tx: tx.get(row))
        store.transact(lambda tx: tx.get(row))
    assert told.empty()
    with pytest.raises(ValueError, match="a pair"):
        lhstore.connect(cluster.addresses, on_slow=told.put)


def test_closing_the_store_leaves_a_commit_that_was_sent_unknown(cluster, store, row):
    async def close_beside_commits():
        closing = await lhstore.aio.connect(cluster.addresses, on_slow=(60, print))
        transactions = [closing.begin() for _ in range(20)]
        for column, tx in enumerate(transactions):
            await tx.get(row, str(column))
            tx.put(row, str(column), b"sent")
        commits = [asyncio.create_task(tx.commit()) for tx in transactions]
        await asyncio.wait(commits, return_when=asyncio.FIRST_COMPLETED, timeout=0.001)
        await closing.close()
        return await asyncio.gather(*commits, return_exceptions=True)

    results = asyncio.run(close_beside_commits())
    assert [result for result in results if not isinstance(result, int | lhstore.Error)] == []
    with store.snapshot() as now:
        for column, result in enumerate(results):
            assert isinstance(result, int | lhstore.UnknownOutcomeError) or now.get(row, str(column)) is None
