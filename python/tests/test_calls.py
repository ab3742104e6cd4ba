import asyncio
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import lhstore
from lhstore._net._cluster import Cluster
from lhstore._writes import Writes


def put_all(store, values):
    def write(tx):
        for (row, column), value in values.items():
            tx.put(row, column, value)

    store.transact(write)


def test_a_snapshot_keeps_its_view_and_an_old_one_can_be_taken_again(store, row):
    put_all(store, {(row, "a"): b"1", (row, "empty"): b""})
    with store.snapshot() as before:
        store.transact(lambda tx: tx.delete(row, "a"))
        assert before.get_all([(row, "a"), (row, b"empty"), (row, "no")]) == {(row, "a"): b"1", (row, b"empty"): b""}
        with store.snapshot(at=before.timestamp()) as again, store.snapshot() as after:
            assert (again.get(row, "a"), after.get(row, "a")) == (b"1", None)
    with pytest.raises(ValueError, match="future"):
        store.snapshot(at=2**62)


def test_listings_and_scans_show_own_writes_over_many_pages(store, row):
    expected = {f"c{i:05}": random.randbytes(500) for i in range(0, 6_000, 2)}
    put_all(store, {(row, column): value for column, value in expected.items()} | {(row, "other"): b""})
    with store.begin() as tx:
        for i in [*random.sample(range(6_000), 300), 99_999]:
            tx.put(row, f"c{i:05}", b"own")
            expected[f"c{i:05}"] = b"own"
        for column in random.sample(sorted(expected), 100):
            tx.delete(row, column)
            del expected[column]
        assert list(tx.list(row, prefix="c")) == sorted(expected.items())
        assert sorted(tx.scan(row_prefix=row, column_prefix="c")) == [(row, *item) for item in sorted(expected.items())]
        assert tx.get_all((row, column) for column, _ in tx.list(row, "c")) == {
            (row, c): v for c, v in expected.items()
        }


def test_changes_lead_from_one_snapshot_to_a_later_one(store, row):
    put_all(store, {(row, "kept"): b"1", (row, "gone"): b"1"})
    with store.snapshot() as before:
        put_all(store, {(row, "new"): b""})
        store.transact(lambda tx: tx.delete(row, "gone"))
        with store.snapshot() as after:
            assert list(after.changes(before.timestamp(), row_prefix=row)) == [(row, "gone", None), (row, "new", b"")]
            assert len(list(after.changes(before.cursor(), row_prefix=row))) == 2
            with pytest.raises(lhstore.TooOldError, match="another cluster"):
                list(after.changes(f"{before.timestamp()}@{1:016x}"))
            with pytest.raises(ValueError, match="earlier"):
                list(before.changes(after.timestamp()))


def test_names_come_back_in_the_type_asked_for_and_any_bytes_survive(store, row):
    put_all(store, {(row, b"\xff\0"): b"x"})
    with store.snapshot() as snapshot:
        assert list(snapshot.list(row.encode())) == [(b"\xff\0", b"x")]
        assert list(snapshot.scan(row_prefix=row.encode())) == [(row.encode(), b"\xff\0", b"x")]
        [(column, _)] = snapshot.list(row)
        assert snapshot.get(row, column) == b"x"


def test_values_too_large_for_one_answer(store, row):
    values = {(f"{row}{i}", ""): random.randbytes(size) for i, size in enumerate([8 << 20, *[300_000] * 20])}
    values[row, "compressed"] = bytes(8 << 20)
    put_all(store, values)
    assert store.transact(lambda tx: tx.get_all(values)) == values


def test_many_long_keys_get_a_stand_in_for_their_primary(store, row):
    values = {(f"{row}{i}", "c" * 3200): b"v" for i in range(600)}
    put_all(store, values)
    assert store.transact(lambda tx: tx.get_all(values)) == values


def test_bad_input_is_refused_and_changes_nothing(store, row):
    with store.begin() as tx:
        tx.put(row, "", b"kept")
        with pytest.raises(lhstore.LimitError):
            tx.put(row, "", bytes((8 << 20) + 1))
        with pytest.raises(lhstore.LimitError):
            tx.get("r" * 8193)
        for value in ("text", 5, None):
            with pytest.raises(TypeError):
                tx.put(row, "", value)
        with pytest.raises(TypeError):
            tx.get_all(["ab"])
        tx.commit()
        with pytest.raises(RuntimeError):
            tx.put(row, "", b"late")
    with pytest.raises(lhstore.LimitError):
        put_all(store, {(row, str(i)): random.randbytes(8 << 20) for i in range(4)})

    async def forgotten(tx):
        tx.put(row, "", b"never run")

    with pytest.raises(TypeError):
        store.transact(forgotten)
    with pytest.raises(ValueError):
        lhstore.connect("no-port")
    assert store.transact(lambda tx: list(tx.list(row))) == [("", b"kept")]


def test_the_second_writer_meets_a_conflict(store, row):
    with store.begin() as late:
        put_all(store, {(row, ""): b"first"})
        late.put(row, "", b"second")
        with pytest.raises(lhstore.ConflictError):
            late.commit()


def test_a_function_that_raises_writes_nothing_and_is_not_rerun(store, row):
    runs = []

    def fail(tx):
        runs.append(tx.put(row, "", b"x"))
        raise lhstore.ConflictError("of some other transaction")

    with pytest.raises(lhstore.ConflictError):
        store.transact(fail)
    assert len(runs) == 1
    assert store.transact(lambda tx: tx.get(row)) is None


def test_threads_lose_no_update(store, row):
    def add(tx):
        count = int(tx.get(row) or 0) + 1
        tx.put(row, "", b"%d" % count)
        return count

    with ThreadPoolExecutor(8) as pool:
        assert sorted(pool.map(store.transact, [add] * 32)) == list(range(1, 33))


def test_tasks_take_turns_on_two_hot_keys(cluster, row):
    runs = []

    async def add(tx):
        runs.append(tx)
        counts = await asyncio.gather(tx.get(row + "a"), tx.get(row + "b"))
        assert counts[0] == counts[1]
        for name in "ab":
            tx.put(row + name, "", b"%d" % (int(counts[0] or 0) + 1))

    async def main():
        async with lhstore.aio.connect(cluster.addresses, timeout=120) as store:
            await asyncio.gather(*(store.transact(add) for _ in range(40)))
            async with store.snapshot() as snapshot:
                return [item async for item in snapshot.list(row + "a")]

    assert asyncio.run(main()) == [("", b"40")]
    assert len(runs) < 300, "turns save most reruns"


def test_a_deletion_of_an_empty_row_takes_a_turn_after_a_conflict(store, row):
    held = []

    def delete(tx):
        tx.delete_row(row)
        held.append(bool(tx._attempt._turns.held))
        if len(held) == 1:
            store.transact(lambda other: other.delete_row(row))

    store.transact(delete)
    assert held[:2] == [False, True]


@pytest.fixture
def steps(monkeypatch):
    call, steps = Cluster.call, []

    async def noting(cluster, request, *arguments, **options):
        response = await call(cluster, request, *arguments, **options)
        steps.append((request.coordinate.WhichOneof("step"), response.Code.Name(response.code)))
        return response

    monkeypatch.setattr(Cluster, "call", noting)
    return steps


def test_a_large_value_waits_for_room(store, row, steps):
    for size in (1000, 1 << 20):
        store.transact(lambda tx, size=size: tx.put(row, "", os.urandom(size)))
    writing = [step for step in steps if step[0] in ("ask_room", "commit")]
    assert writing == [("commit", "OK"), ("ask_room", "OK"), ("commit", "OK")]


def test_so_do_many_small_values_but_not_deletions(store, row, steps):
    columns = [str(column) for column in range(4000)]
    store.transact(lambda tx: [tx.put(row, column, b"small") for column in columns])
    store.transact(lambda tx: [tx.delete(row, column) for column in columns])
    writing = [step for step in steps if step[0] in ("ask_room", "commit")]
    assert writing == [("ask_room", "OK"), ("commit", "OK"), ("commit", "OK")]


def test_large_commits_that_end_with_one_row_wait_at_different_keys():
    large, small = Writes(), Writes()
    for number in range(10):
        large.put((b"%d" % number, b""), bytes(200_000))
        small.put((b"%d" % number, b""), b"small")
    orders = [large.primary_first((), start << 20, "") for start in range(1, 101)]
    assert all(order[0] == (b"0", b"") and sorted(order) == list(large.values) for order in orders)
    assert len({order[-1] for order in orders}) == 9
    assert small.primary_first((), 1 << 20, "") == list(small.values)


def test_a_trigger_is_never_the_primary_since_its_outcome_would_be_forgotten():
    page = (b"long" * 50, b"")
    alone, beside = Writes(), Writes()
    beside.put(page, b"")
    for writes in (alone, beside):
        writes.trigger("rank", (b"a", b""))
        writes.stamp_triggers(1 << 20)
    assert beside.primary_first((), 1 << 20, "")[0] == page
    assert alone.primary_first((), 1 << 20, "")[1:] == list(alone.values)


def test_a_store_remembers_its_commits_timestamp_for_a_recovery(store, row):
    with store.begin() as tx:
        tx.put(row, "", b"")
        commit = tx.commit()
    assert store._store._cluster._highest_issued >= commit


def test_a_slow_function_keeps_its_turns_on_many_hot_keys(store, row):
    rows = [f"{row}{i}" for i in range(20)]
    runs, done = [], []

    def add(tx, rows):
        for name in rows:
            tx.put(name, "", b"%d" % (int(tx.get(name) or 0) + 1))

    def slowly(tx):
        runs.append(tx)
        add(tx, rows)
        time.sleep(2.5)

    def keep_adding(name):
        while not done:
            store.transact(lambda tx: add(tx, [name]))
            time.sleep(0.2)

    with ThreadPoolExecutor(len(rows)) as pool:
        fast = pool.map(keep_adding, rows)
        try:
            store.transact(slowly)
        finally:
            done.append(True)
        list(fast)
    assert 2 <= len(runs) <= 3


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_or_closed_store_says_so(store, row):
    if (child := os.fork()) == 0:
        try:
            store.snapshot()
        except RuntimeError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    store.close()
    with pytest.raises(RuntimeError, match="closed"):
        store.transact(lambda tx: tx.get(row))
