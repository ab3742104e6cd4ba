"""Calls that must fail, and what they leave behind."""

import asyncio

import pytest

import lhstore
from lhstore.aio.recipes._due_queue import _fresh
from lhstore.recipes import Combiner, DueQueue, Index


def is_refused_when_full(tx, row, call):
    for column in "01234567":
        tx.put(row, column, bytes((8 << 20) - len(row) - 80))
    with pytest.raises(lhstore.LimitError):
        call()
    for column in "01234567":
        tx.delete(row, column)


def delete_counts(store, name):
    store.transact(lambda tx: [tx.delete(name + kind, "rows") for kind in ("#queue", "#index")])


def fill(store, index, queue):
    store.transact(lambda tx: [(index.put(tx, f"term{i}"), queue.add(tx, b"", 0)) for i in range(100)])


def test_a_refused_finish_or_put_back_keeps_the_claims_and_the_transaction(store, row):
    queue = DueQueue(store, row, 1)
    store.transact(lambda tx: [queue.add(tx, bytes(1000), 0) for _ in range(20)])
    claims = queue.claim(20, 3600)
    store.transact(lambda tx: is_refused_when_full(tx, row, lambda: queue.finish(tx, claims)))
    store.transact(lambda tx: is_refused_when_full(tx, row, lambda: queue.put_back(tx, claims[0], 0)))
    store.transact(lambda tx: queue.finish(tx, claims))
    assert store.transact(queue.is_empty)


def test_a_refused_addition_leaves_no_trigger(store, row):
    """A trigger of an observer that does not exist would have the commit refused."""
    amounts = {(f"{row}{i}", ""): 1 for i in range(100)}
    undefined = Combiner(store, "undefined", 16)
    store.transact(lambda tx: is_refused_when_full(tx, row, lambda: undefined.add(tx, amounts)))


def test_a_refused_read_is_no_dependency(store, row):
    with store.begin(serializable=True) as tx:
        with pytest.raises(lhstore.LimitError):
            tx.get_all((row, str(i)) for i in range(100_001))
        store.transact(lambda other: other.put(row, "0", b""))
        assert tx.get(row, "one more") is None
        tx.put(row, "result", b"")
        tx.commit()


def test_a_scan_that_is_resumed_gives_all_own_writes(store, row):
    rows = [f"{row}/{i}" for i in range(60)]
    store.transact(lambda tx: [tx.put(name, "", b"stored") for name in rows[:40]])
    with store.begin() as tx:
        for name in rows[20:]:
            tx.put(name, "", b"own")
        tx.delete(rows[0])
        found, after = [], None
        while entry := next(tx.scan(row_prefix=row, after=after), None):
            found.append(entry)
            after = entry[:2]
    assert sorted(found) == sorted((name, "", b"own" if name in rows[20:] else b"stored") for name in rows[1:])


def test_a_writer_stores_a_deleted_number_of_rows_again(store, row):
    index, queue = Index(store, row, 64).group("site"), DueQueue(store, row, 128)
    delete_counts(store, row)
    fill(store, index, queue)
    opened = Index(store, row).group("site")
    assert store.transact(lambda tx: len(list(opened.list(tx)))) == 100
    assert len(DueQueue(store, row).claim(1000, 60)) == 100


def test_what_was_created_anew_with_other_rows_refuses_its_old_users(store, row):
    index, queue = Index(store, row, 64), DueQueue(store, row, 2)
    delete_counts(store, row)
    Index(store, row), DueQueue(store, row)
    for call in (
        lambda tx: index.put(tx, "term"),
        lambda tx: index.delete(tx, "term"),
        lambda tx: index.get(tx, "term"),
        lambda tx: list(index.list(tx)),
        lambda tx: queue.add(tx, b"", 0),
        lambda tx: queue.claim(1, 60),
        queue.is_empty,
    ):
        with pytest.raises(lhstore.RefusedError, match="16 rows"):
            store.transact(call)


def test_nobody_guesses_a_deleted_number_of_rows_that_would_hide_what_is_left(store, row):
    fill(store, Index(store, row, 4), DueQueue(store, row, 128))
    delete_counts(store, row)
    for recipe in (Index, DueQueue):
        with pytest.raises(ValueError, match="number of rows"):
            recipe(store, row)
    Index(store, row, 4)
    assert len(DueQueue(store, row, 128).claim(1000, 60)) == 100


def test_a_purge_hides_nothing_that_a_transaction_across_it_writes(cluster, store, row):
    index, queue = Index(store, row, 64).group("site"), DueQueue(store, row, 128)
    with store.begin() as tx:
        for i in range(100):
            index.put(tx, f"term{i}")
            queue.add(tx, b"", 0)
        tx.get(row, "takes the snapshot")
        cluster.run("delete", "--row-prefix", row + "#", "--cluster", cluster.addresses)
        index, queue = Index(store, row).group("site"), DueQueue(store, row)
        tx.commit()
    assert store.transact(lambda tx: len(list(index.list(tx)))) == 100
    assert len(queue.claim(1000, 60)) == 100


def test_a_renewal_that_did_not_commit_leaves_the_lease_that_did():
    async def stalling(held):
        if held == "extended":
            raise lhstore.UnavailableError("no answer")
        await asyncio.sleep(0.3)
        return "extended"

    assert asyncio.run(_fresh(1000, "old", stalling)) == "extended"
    with pytest.raises(lhstore.UnavailableError):
        asyncio.run(_fresh(1000, "extended", stalling))


def test_an_index_whose_number_is_gone_hides_no_named_group(store, row):
    fill(store, Index(store, row, 64).group("site"), DueQueue(store, row))
    delete_counts(store, row)
    try:
        opened = Index(store, row).group("site")
    except ValueError:
        return
    assert store.transact(lambda tx: len(list(opened.list(tx)))) == 100
