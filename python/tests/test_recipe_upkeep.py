"""What keeps recipes whole and quick: sweeps and observers that spare them, their numbers of rows, and folds."""

import os
import random

import pytest
from conftest import eventually

import lhstore
from lhstore._net._cluster import Cluster
from lhstore.recipes import Counter, DueQueue, Index


def delete_counts(store, *rows):
    store.transact(lambda tx: [tx.delete(row, "rows") for row in rows])


def scan_for(monkeypatch, seconds):
    for limit in ("_SCAN_SECONDS", "_PROVING_SECONDS"):
        monkeypatch.setattr("lhstore.aio.recipes._leftovers." + limit, seconds, raising=False)


def test_only_an_observer_that_asks_for_recipes_hears_of_a_term(store, row, observer):
    index = Index(store, row)
    store.observers.define(row + "-all", row, with_recipes=True)
    try:
        store.transact(lambda tx: (index.put(tx, row + "s"), tx.put("page", row, b"")))
        eventually(lambda: store.observers.backlog(row + "-all") == 2)
        assert store.observers.backlog(observer) == 1
    finally:
        store.observers.drop(row + "-all")


def test_an_observer_gains_the_recipes_and_keeps_its_notifications(store, row, observer):
    index = Index(store, row)
    store.transact(lambda tx: tx.delete("page", row))
    store.observers.define(observer, row, with_recipes=True)
    store.observers.define(observer, row)
    store.transact(lambda tx: index.delete(tx, row + "s"))
    eventually(lambda: store.observers.backlog(observer) == 2)


@pytest.mark.parametrize("end", ["#index/page/2", "#index//0", "#index/" * 1000 + "/7"], ids=len)
def test_an_observer_hears_of_a_page_that_is_only_named_like_a_term(store, row, observer, end):
    store.transact(lambda tx: (tx.put("https://a/" + end, row, b""), tx.put("https://b/", row, b"")))
    eventually(lambda: store.observers.backlog(observer) == 2)


def test_a_queue_with_items_is_refused_even_if_the_default_would_find_them(store, row):
    queue = DueQueue(store, row, 4)
    store.transact(lambda tx: queue.add(tx, b"", 0))
    delete_counts(store, row + "#queue")
    with pytest.raises(ValueError, match=r"has items.*Open it once with the number"):
        DueQueue(store, row)
    DueQueue(store, row, 4)
    assert len(DueQueue(store, row).claim(10, 60)) == 1


def test_the_named_groups_of_an_older_releases_index_are_found(store, row, monkeypatch):
    scan_for(monkeypatch, 120)
    index = Index(store, row, 64).group("site")
    store.transact(lambda tx: [index.put(tx, f"term{i}") for i in range(100)])
    delete_counts(store, row + "#index", row + "#index/copy#index")
    for guess in (None, 16):
        with pytest.raises(ValueError, match="number of rows is gone"):
            Index(store, row, guess)
    Index(store, row, 64)


def test_in_a_store_too_large_to_scan_the_copy_tells_an_old_index_from_a_new_one(store, row, monkeypatch):
    scan_for(monkeypatch, 0)
    index = Index(store, row, 64).group("site")
    store.transact(lambda tx: index.put(tx, "term"))
    delete_counts(store, row + "#index")
    for guess in (None, 16):
        with pytest.raises(ValueError, match=r"may have items.*which was 64"):
            Index(store, row, guess)
    opened = Index(store, row, 64).group("site")
    assert store.transact(lambda tx: opened.get(tx, "term")) == b""


def test_in_a_store_too_large_to_scan_an_index_is_not_taken_for_new(store, row, monkeypatch):
    scan_for(monkeypatch, 0)
    index = Index(store, row, 2).group("site")
    store.transact(lambda tx: index.put(tx, "term"))
    delete_counts(store, row + "#index", row + "#index/copy#index")
    with pytest.raises(ValueError, match="too large to check that it is new"):
        Index(store, row)
    Index(store, row, 2)
    assert store.transact(lambda tx: Index(store, row).group("site").get(tx, "term")) == b""


def test_a_job_folds_what_earlier_ones_have_added_before_it_can_end(cluster, store, row, monkeypatch):
    store.transact(lambda tx: [tx.put(row, os.urandom(16), (1).to_bytes(8)) for _ in range(3000)])
    monkeypatch.setattr("lhstore.aio.recipes._counter._ADDITIONS_PER_FOLD", 1)
    monkeypatch.setattr("lhstore.aio.recipes._counter._WAIT_SECONDS", 60)
    with lhstore.connect(cluster.addresses, timeout=120) as job:
        job.transact(Counter(job, row).add)
    assert store.transact(lambda tx: len(list(tx.list(row)))) <= 2
    assert Counter(store, row).get() == 3001


def test_the_rows_of_an_index_share_a_budget_of_bytes(store, row, monkeypatch):
    monkeypatch.setattr("lhstore._columns._MERGED_BYTES", 4 * 10_000)
    index = Index(store, row, 4)
    store.transact(lambda tx: [index.put(tx, f"{i:03}", random.randbytes(1000)) for i in range(400)])
    call, sizes = Cluster.call, []

    async def measured(self, *arguments, **named):
        response = await call(self, *arguments, **named)
        sizes.append(response.ByteSize())
        return response

    monkeypatch.setattr(Cluster, "call", measured)
    assert store.transact(lambda tx: [term for term, _ in index.list(tx)]) == [f"{i:03}" for i in range(400)]
    assert max(sizes) < 15_000
