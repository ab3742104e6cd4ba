import asyncio
import functools
import math
import operator
import os
import threading
import time
from datetime import UTC, datetime, timedelta

import pytest
from conftest import eventually

import lhstore
from lhstore._runs import Runs
from lhstore.recipes import Combiner, Counter, DueQueue, Index, MergingCombiner, Versions


@pytest.mark.parametrize("error", [0, 0.1, 600, -600])
def test_an_item_that_is_due_now_is_claimed_at_once_whatever_this_clock_says(store, row, monkeypatch, error):
    right = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: right() + int(error * 1e9))
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9)
    queue = DueQueue(store, row, 1)
    store.transact(lambda tx: queue.add(tx, b"later", right() / 1e9 + 300))
    for _ in range(20):
        store.transact(lambda tx: queue.add(tx, b"now"))
        assert [claim.item for claim in queue.claim(10, 3600)] == [b"now"]


def test_an_item_is_held_by_one_claim_until_it_is_finished(store, row):
    queue = DueQueue(store, row, 4)
    items = {
        b"second": datetime(2001, 1, 1, tzinfo=UTC),
        b"first": 1.001,
        b"later": time.time() + 3600,
        b"never": math.inf,
    }
    store.transact(lambda tx: [queue.add(tx, *item) for item in items.items()])
    first, second = queue.claim(10, timedelta(hours=1))
    assert (first.item, first.due, first.claims, second.item) == (b"first", 1.001, 1, b"second")
    assert queue.claim(10, 60) == []

    brief = queue.extend(first, 0.001)
    (again,) = eventually(lambda: queue.claim(10, 3600))
    assert (again.item, again.claims) == (b"first", 2)
    for stale in (first, brief):
        with pytest.raises(lhstore.LeaseLostError):
            store.transact(lambda tx, stale=stale: queue.finish(tx, [second, stale]))
    store.transact(lambda tx: (queue.finish(tx, again), queue.put_back(tx, second, 5)))
    assert [(claim.item, claim.due, claim.claims) for claim in queue.claim(10, 60)] == [(b"second", 5, 2)]
    assert not store.transact(queue.is_empty)
    assert store.transact(DueQueue(store, row + " other").is_empty)


def test_a_claim_that_is_newer_than_its_transaction_is_a_conflict_and_not_lost(store, row):
    queue = DueQueue(store, row, 1)
    store.transact(lambda tx: queue.add(tx, b"item", 0))
    (claim,) = queue.claim(1, 600)
    with store.begin() as tx:
        tx.get(row, "takes the snapshot")
        longer = queue.extend(claim, 1200)
        queue.finish(tx, longer)
        with pytest.raises(lhstore.ConflictError):
            tx.commit()
    store.transact(lambda tx: queue.finish(tx, longer))
    assert store.transact(queue.is_empty)


def test_the_largest_claim_fits_a_commit(store, row):
    queue, item = DueQueue(store, row), os.urandom(32 << 10)
    for _ in range(4):
        store.transact(lambda tx: [queue.add(tx, item, 0) for _ in range(250)])
    claims = queue.claim(1000, 600)
    store.transact(lambda tx: queue.finish(tx, claims))
    assert [claim.item for claim in claims] == [item] * 1000 and store.transact(queue.is_empty)


def test_mistakes_are_refused(cluster, store, row):
    queue = DueQueue(store, row, 4)
    with store.begin() as tx:
        for mistake, complaint in [
            (lambda: DueQueue(store, row, 5), "created with 4 rows"),
            (lambda: Index(store, row, 0), "from 1 to 1024"),
            (lambda: queue.claim(0, 1), "1 to 1000 items"),
            (lambda: queue.claim(1, math.nan), "at least a millisecond"),
            (lambda: queue.add(tx, bytes(40_000)), "the limit is 32768"),
            (lambda: Counter(store, row).add(tx, 1 << 63), "64 bits"),
            (
                lambda: lhstore.aio.recipes.Index(lhstore.aio.connect(cluster.addresses), row).put(tx, "a"),
                "await the Index",
            ),
        ]:
            with pytest.raises((ValueError, RuntimeError), match=complaint):
                mistake()
        assert tx.commit() == tx.timestamp()


def test_a_counter_takes_additions_without_conflicts_and_folds_them(cluster, store, row, monkeypatch):
    async def main():
        async with lhstore.aio.connect(cluster.addresses, timeout=120) as own:
            counter = lhstore.aio.recipes.Counter(own, row)
            transactions = [await own.begin() for _ in range(20)]
            for i, tx in enumerate(transactions):
                counter.add(tx, i)
                counter.add(tx, -1)
            await asyncio.gather(*(tx.commit() for tx in transactions))
            assert (await counter.get(), await counter.fold(), await counter.get()) == (170, 39, 170)

    monkeypatch.setattr("lhstore.aio.recipes._counter._ADDITIONS_PER_FOLD", 1 << 60)
    asyncio.run(main())
    counter = Counter(store, row)
    store.transact(counter.add)
    monkeypatch.setattr("lhstore.aio.recipes._counter._ADDITIONS_PER_FOLD", 1)
    with store.begin() as dropped:
        counter.add(dropped)
    eventually(lambda: store.transact(lambda tx: [value for _, value in tx.list(row)]) == [(171).to_bytes(8)])


def test_a_combiner_folds_each_addition_once_also_when_its_folds_must_shrink(store, row):
    def listener(tx, changes):
        if len(changes) > 60:
            raise lhstore.LimitError("too much")
        for change in changes:
            tx.put(row, f"{change.row} {change.before}", b"%d" % (change.after - change.before))

    combiner = Combiner(store, row, 2)
    combiner.define()
    amounts = {(f"{row}{i}", "n" * 1000): i for i in range(200)}
    try:
        with combiner.run(listener):
            store.transact(lambda tx: [combiner.add(tx, amounts) for _ in range(3)])
            store.transact(lambda tx: combiner.add(tx, {(row + "1", "n" * 1000): -3}))
            store.observers.await_idle(120)
    finally:
        store.observers.drop(row)
    with store.snapshot() as snapshot:
        assert snapshot.get_all(amounts) == {key: b"%d" % (3 * i) for key, i in amounts.items() if i > 1}
        assert combiner.get(snapshot, row + "7", "n" * 1000) == 21
        assert sum(int(delta) for name, delta in snapshot.list(row) if name.split()[0] != row + "1") == 3 * sum(
            range(2, 200)
        )
        assert list(snapshot.scan(row_prefix=f"combiner:{row}")) == []


def test_a_queue_takes_another_stores_transaction(cluster, store, row):
    queue = DueQueue(store, row, 1)
    with lhstore.connect(cluster.addresses, timeout=120) as other:
        other.transact(lambda tx: queue.add(tx, b"item"))
        claims = queue.claim(1, 3600)
        other.transact(lambda tx: queue.finish(tx, claims))
        index, counter = Index(store, row), Counter(store, row)
        with other.snapshot() as now:
            assert (queue.is_empty(now), index.get(now, "a"), list(index.list(now))) == (True, None, [])
            assert counter.get(now) == 0
    assert [claim.item for claim in claims] == [b"item"]
    assert store.transact(queue.is_empty)


def test_a_fold_that_passes_its_deadline_is_halved(store, row, monkeypatch):
    monkeypatch.setattr("lhstore.aio._observers.Runs", functools.partial(Runs, deadline=3))
    counts, keys = Combiner(store, row, 1), [(row, str(i)) for i in range(10)]
    counts.define()
    store.transact(lambda tx: counts.add(tx, dict.fromkeys(keys, 1)))
    over = threading.Event()
    try:
        with counts.run(lambda _, changes: len(changes) <= 5 or over.wait()):
            eventually(lambda: len(store.transact(lambda tx: tx.get_all(keys))) == len(keys))
    finally:
        over.set()
        store.observers.drop(row)


def test_a_merge_function_that_returns_none_fails_and_loses_nothing(store, row):
    calls = []

    def merge(first, second):
        calls.append(first)
        return first + second if len(calls) > 1 else None

    combiner = MergingCombiner(store, row, int, merge, 1)
    combiner.define()
    try:
        with store.begin() as tx:
            combiner.add(tx, {(row, "n"): 1})
            combiner.add(tx, {(row, "n"): 2})
            tx.commit()
        with combiner.run():
            store.observers.await_idle(120)
    finally:
        store.observers.drop(row)
    assert store.transact(lambda tx: combiner.get(tx, row, "n")) == 3


@pytest.mark.parametrize(
    ("kind", "merge", "additions", "stored"),
    [
        (float, operator.add, [0.25, 2, -0.5], b"1.75"),
        (float, max, [-math.inf, math.inf], b"Infinity"),
        (int, min, [3, 0, 1 << 70], b"0"),
        (bytes, lambda a, b: bytes(sorted({*a, *b})), [b"", b"ca", b"b" * 16384], b"abc"),
    ],
)
def test_a_merge_function_meets_every_addition_also_in_folds_that_shrink(store, row, kind, merge, additions, stored):
    def listener(tx, changes):
        if len(changes) > 3:
            raise lhstore.LimitError("too much")
        tx.put(row, changes[0].column + " told", b"")

    combiner, keys = MergingCombiner(store, row, kind, merge, 1), [(row, str(i)) for i in range(5)]
    combiner.define()
    try:
        with combiner.run(listener):
            for addition in additions:
                store.transact(functools.partial(combiner.add, amounts=dict.fromkeys(keys, addition)))
            store.observers.await_idle(120)
    finally:
        store.observers.drop(row)
    with store.begin() as tx:
        assert tx.get_all(keys) == dict.fromkeys(keys, stored)
        assert (combiner.get(tx, row, "0"), combiner.get(tx, row, "none")) == (kind(stored), None)
        assert tx.get(row, "0 told") == b""
        with pytest.raises(TypeError):
            combiner.add(tx, {(row, "0"): "text"})


def test_a_version_conflicts_with_a_concurrent_deletion(store, row):
    versions = Versions(3)
    store.transact(lambda tx: versions.put(tx, row, "body", b"first"))
    with store.begin() as early:
        versions.put(early, row, "body", b"early")
        store.transact(lambda tx: versions.delete(tx, row, "body"))
        with pytest.raises(lhstore.ConflictError):
            early.commit()


def test_a_version_conflicts_with_one_that_finds_the_row_deleted(store, row):
    versions = Versions(3)
    store.transact(lambda tx: versions.put(tx, row, "body", b"first"))
    with store.begin() as earlier:
        versions.put(earlier, row, "body", b"earlier")
        with store.begin() as later:
            later.delete_row(row)
            versions.put(later, row, "body", b"later")
            earlier.commit()
            with pytest.raises(lhstore.ConflictError):
                later.commit()


def test_a_fold_writes_no_column_that_the_counter_did_not_have(store, row):
    counter = Counter(store, row)
    for _ in range(3):
        store.transact(counter.add)
    first = store.transact(lambda tx: next(iter(tx.list(row)))[0])
    counter.fold()
    assert store.transact(lambda tx: list(tx.list(row))) == [(first, (3).to_bytes(8))]


def test_versions_are_the_last_few_with_their_commits(store, row):
    versions, commits = Versions(3), []
    store.transact(lambda tx: tx.put(row, "body@example.org", b"another column"))
    for i in range(5):
        with store.begin() as tx:
            versions.put(tx, row, "body", b"%d" % i)
            commits.append(tx.commit())
    with store.begin() as tx:
        assert versions.get(tx, row, "body") == b"4"
        assert versions.list(tx, row, "body") == [(b"%d" % i, commits[i]) for i in (4, 3, 2)]
        assert versions.list(tx, row, "body", limit=1) == [(b"4", commits[4])]
        newest = int(tx.get(row, "body@").removeprefix(b"newest version "))
        assert [name for name, _ in tx.list(row)][:4] == ["body@", *(f"body@{newest - i:012}" for i in (2, 1, 0))]
        versions.delete(tx, row, "body")
        assert versions.get(tx, row, "body") is None
        assert list(tx.list(row)) == [("body@example.org", b"another column")]
