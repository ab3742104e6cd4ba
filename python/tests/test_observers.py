import asyncio
import sys
import threading
import time
from types import SimpleNamespace

import pytest
from conftest import eventually

import lhstore
from lhstore._net._cluster import Cluster


def status(store, observer):
    return next(each for each in store.observers.status() if each.name == observer)


def test_writes_and_triggers_each_lead_to_one_run(store, observer):
    keys = [(f"{observer}\udcff{i}", f"{observer}:{i}") for i in range(200)] + [("r" * 8192, "c" * 8192), ("", "")]

    def note(tx, row, column):
        tx.put(observer, f"run {tx.timestamp()}", b"%d" % keys.index((row, column)))

    store.transact(lambda tx: [tx.put(*key, b"") for key in keys[:100]])
    store.transact(lambda tx: [tx.trigger(observer, *key) for key in keys[100:] * 2])
    eventually(lambda: store.observers.backlog(observer) == len(keys))
    with pytest.raises(lhstore.UnavailableError, match="still have work"):
        store.observers.await_idle(0)
    with store.observers.run(observer, note, serializable=True):
        store.observers.await_idle(120)
        assert store.observers.workers(observer) == 1
    assert store.transact(lambda tx: sorted(int(i) for _, i in tx.list(observer))) == list(range(len(keys)))
    assert (status(store, observer).runs, status(store, observer).backlog) == (len(keys), 0)


def test_definitions_and_mistakes(store, observer):
    store.observers.define(observer, observer.encode())
    assert store.observers.definitions()[observer] == observer
    with pytest.raises(lhstore.RefusedError):
        store.observers.define(observer)
    for name in ("", "two words", "é", "x" * 101):
        with pytest.raises(ValueError, match="an observer's name"):
            store.observers.define(name)
    with pytest.raises(TypeError, match="plain function"):
        store.observers.run(observer, asyncio.sleep)
    store.observers.drop(observer)
    with pytest.raises(ValueError, match="define it first"):
        store.observers.run(observer, print)
    with pytest.raises(lhstore.RefusedError, match="define it first"):
        store.transact(lambda tx: (tx.put(observer, "", b""), tx.trigger(observer, "row")))
    assert store.transact(lambda tx: tx.get(observer)) is None


def test_a_survey_covers_the_file_once_from_any_image(store, observer, monkeypatch):
    store.transact(lambda tx: [tx.trigger(observer, str(i)) for i in range(300)])
    eventually(lambda: store.observers.backlog(observer) == 300)
    monkeypatch.setattr("lhstore._backlogs._BUCKETS_PER_REQUEST", 2)
    for image in (1, 3, 5):
        stale = property(lambda _, image=image: image, lambda *_: None)
        monkeypatch.setattr("lhstore._net._cluster.Cluster.buckets", stale, raising=False)
        assert store.observers.backlog(observer) == 300
        store.observers.define(observer, observer)


def test_a_run_that_fails_or_hangs_writes_nothing_and_comes_again(store, observer):
    mended, late_errors = threading.Event(), []

    def function(tx, row, _):
        tx.put(observer, row, b"mended" if mended.is_set() else b"early")
        if row == "exits" and not mended.is_set():
            sys.exit("\udcff")
        if row == "hangs" and not mended.is_set():
            mended.wait()
            with pytest.raises(RuntimeError) as refusal:
                tx.put(observer, "late", b"")
            late_errors.append(refusal)

    def messages():
        return {failure.row: failure.message for failure in status(store, observer).failures}

    store.transact(lambda tx: [tx.trigger(observer, row) for row in ("exits", "hangs", "works")])
    with store.observers.run(observer, function, concurrency=1, deadline=1):
        eventually(lambda: (now := status(store, observer)).failing == 2 and now.runs == 1)
        eventually(lambda: "SystemExit" in (told := messages())["exits"] and "deadline" in told["hangs"])
        assert store.transact(lambda tx: list(tx.list(observer))) == [("works", b"early")]
        mended.set()
        store.observers.await_idle(120)
    expected = {"exits": b"mended", "hangs": b"mended", "works": b"early"}
    assert late_errors and store.transact(lambda tx: dict(tx.list(observer))) == expected


def test_a_long_run_keeps_its_key_gives_back_the_others_and_is_awaited(store, observer):
    began, may_end, calls = threading.Event(), threading.Event(), []

    def slow(tx, row, _):
        calls.append(row)
        began.set()
        may_end.wait()
        time.sleep(0.2)

    store.transact(lambda tx: [tx.trigger(observer, str(i)) for i in range(30)])
    eventually(lambda: store.observers.backlog(observer) == 30)
    with store.observers.run(observer, slow, concurrency=1):
        began.wait()
        with store.observers.run(observer, lambda tx, row, _: calls.append(row)):
            eventually(lambda: store.observers.backlog(observer) <= 1)
            # Longer than a ticket lasts.
            time.sleep(3)
        may_end.set()
    assert calls.count(calls[0]) == 1
    assert store.observers.backlog(observer) == 0


def test_the_run_of_a_worker_that_was_taken_for_dead_neither_commits_nor_fails(cluster, store, observer, caplog):
    async def main():
        returned = asyncio.Event()

        async def stall(tx, *_):
            tx.put(observer, "stalled", b"")
            # It blocks its event loop, which so renews no ticket.
            with store.observers.run(observer, lambda tx, *_: tx.put(observer, "other", b"")):
                store.observers.await_idle(120)
            returned.set()

        async with lhstore.aio.connect(cluster.addresses, timeout=120) as own, own.observers.run(observer, stall):
            await returned.wait()

    store.transact(lambda tx: tx.trigger(observer, "row"))
    asyncio.run(main())
    assert store.transact(lambda tx: list(tx.list(observer))) == [("other", b"")]
    assert not caplog.records


def test_a_task_that_ignores_its_deadline_does_not_commit_and_closing_the_store_ends_the_worker(cluster, observer):
    async def main():
        cancelled = asyncio.Queue()

        async def stubborn(tx, *_):
            tx.put(observer, "", b"")
            try:
                await asyncio.Event().wait()
            except asyncio.CancelledError:
                cancelled.put_nowait(None)

        async with lhstore.aio.connect(cluster.addresses, timeout=120) as store:
            async with store.begin() as tx:
                tx.trigger(observer, "row")
                await tx.commit()
            worker = await store.observers.run(observer, stubborn, deadline=0.3)
            async with asyncio.timeout(30):
                await cancelled.get()
                await cancelled.get()
            assert await store.transact(lambda tx: tx.get(observer)) is None
        await worker.close()
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(main())


def test_the_work_of_a_node_that_the_worker_cannot_reach_comes_through_another(cluster, store, observer, monkeypatch):
    ask_at, hidden = Cluster.ask_at, cluster.addresses.split(",")[0]

    async def ask_unless_hidden(self, address, *rest):
        return None if address == hidden else await ask_at(self, address, *rest)

    monkeypatch.setattr(Cluster, "ask_at", ask_unless_hidden)
    store.transact(lambda tx: [tx.trigger(observer, str(i)) for i in range(100)])
    with store.observers.run(observer, lambda *_: None):
        store.observers.await_idle(120)
    assert status(store, observer).runs == 100


def test_observers_are_not_idle_while_a_backfill_runs(store, monkeypatch):
    ask = Cluster.ask

    async def with_backfill(self, request, *rest):
        response = await ask(self, request, *rest)
        if request.fetch_table.confirmed:
            response.table.jobs.add(state="RUNNING", sweep={"task": {"action": "BACKFILL"}})
        return response

    store.observers.await_idle(120)
    monkeypatch.setattr(Cluster, "ask", with_backfill)
    with pytest.raises(lhstore.UnavailableError):
        store.observers.await_idle(1)


def test_a_run_that_is_slower_than_the_timeout_is_rerun_with_its_turn(store, observer, monkeypatch):
    kept = []
    skipped = 0

    def slow(tx, row, column):
        nonlocal skipped
        turns = tx._attempt._turns
        kept.append(bool(turns.held) and turns._kept_until > clock.monotonic() + 1000)
        tx.put(observer, "busy", b"slow")
        if len(kept) == 1:
            store.transact(lambda other: other.put(observer, "busy", b"fast"))
            skipped = 1000

    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + skipped)
    monkeypatch.setattr("lhstore._turns.time", clock)
    with store.observers.run(observer, slow):
        store.transact(lambda tx: tx.trigger(observer, observer))
        eventually(lambda: store.observers.backlog(observer) == 0)
    assert kept == [False, True]
