import asyncio
import contextlib
import json
import signal
import subprocess
import sys

import pytest

import lhstore
from lhstore._encoding import read_cursor
from lhstore._feed import Position
from lhstore._feed_lease import _BROKEN


def take(feed, row, acknowledge=True):
    with feed.read() as batch:
        changes = [(name, value) for name, _, value in batch.changes(row_prefix=row)]
        if acknowledge:
            batch.acknowledge()
    return changes


def test_parts_share_a_feed_and_changes_come_until_they_are_acknowledged(cluster, store, row):
    rows = [f"{row}{i:02}" for i in range(60)]
    store.transact(lambda tx: [tx.put(name, "", b"1") for name in rows])
    cluster.run("feed", "create", row, "--from", "0", "--cluster", cluster.addresses)

    assert len(take(store.feed(row), row, acknowledge=False)) == 60
    store.transact(lambda tx: tx.delete(rows[0]))
    second = take(store.feed(row, part=(2, 3)), row)
    rest = take(store.feed(row), row)

    assert 0 < len(second) < 60
    assert sorted(second + rest) == [(rows[0], None)] + [(name, b"1") for name in rows[1:]]
    assert take(store.feed(row), row) == []


def test_a_feed_that_is_created_again_takes_no_word_of_its_earlier_readers(cluster, store, row):
    store.transact(lambda tx: tx.put(row, "", b"1"))
    start = store.transact(lambda tx: tx.cursor())
    store.transact(lambda tx: tx.put(row, "", b"2"))
    cluster.run("feed", "create", row, "--from", start, "--cluster", cluster.addresses)
    feed = store.feed(row)
    with feed.read() as batch:
        cluster.run("feed", "drop", row, "--cluster", cluster.addresses)
        cluster.run("feed", "create", row, "--from", start, "--cluster", cluster.addresses)
        for acknowledge in (batch.acknowledge, lambda: feed.acknowledge(batch.cursor())):
            with pytest.raises(lhstore.RefusedError, match="read it again"):
                acknowledge()
    assert take(feed, row) == [(row, b"2")]


def test_a_batch_skips_nothing_of_a_feed_that_replaces_its_own_as_it_opens(cluster, store, row, monkeypatch):
    store.transact(lambda tx: tx.put(row, "", b"1"))
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    ask = Position.ask

    async def overtaken(position, request):
        monkeypatch.undo()
        old = await ask(position, request)
        for order in (("drop", row), ("create", row, "--from", "0")):
            await asyncio.to_thread(cluster.run, "feed", *order, "--cluster", cluster.addresses)
        return old

    monkeypatch.setattr(Position, "ask", overtaken)
    with store.feed(row).read() as batch:
        for acknowledge in (batch.acknowledge, lambda: store.feed(row).acknowledge(batch.cursor())):
            with pytest.raises(lhstore.RefusedError, match="read it again"):
                acknowledge()
    assert take(store.feed(row), row) == [(row, b"1")]


def test_nobody_reads_keys_that_an_acknowledgement_has_passed_over(cluster, store, row):
    cluster.run("feed", "create", row, "--from", "0", "--cluster", cluster.addresses)
    feed = store.feed(row)
    with feed.read() as batch:
        for end in "ab":
            assert list(batch.changes(row_prefix=row + end)) == []
        batch.acknowledge()
    assert take(feed, row + "b", acknowledge=False) == []
    for prefix, acknowledge in ((row + "c", False), (row + "a", True)):
        with pytest.raises(lhstore.RefusedError, match="a feed of their own"):
            take(feed, prefix, acknowledge)
    with feed.read() as batch:
        assert list(batch.changes(row_prefix=row + "a")) == []
        with pytest.raises(lhstore.RefusedError, match="a feed of their own"):
            feed.acknowledge(batch.cursor())


def test_the_position_of_a_new_feed_is_a_cursor(cluster, store, row):
    store.transact(lambda tx: tx.put(row, "", b"1"))
    cluster.run("feed", "create", row, "--from", "0", "--cluster", cluster.addresses)
    with store.snapshot() as now:
        assert list(now.changes(store.feed(row).position(), row_prefix=row)) == [(row, "", b"1")]


def test_the_empty_cursor_of_java_fits_any_cluster(store, row):
    store.transact(lambda tx: tx.put(row, "", b"1"))
    with store.snapshot() as now:
        assert list(now.changes("0@0000000000000000", row_prefix=row)) == [(row, "", b"1")]


def test_asyncio_acknowledges_a_saved_cursor(cluster, store, row):
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    store.transact(lambda tx: tx.put(row, "c", b"1"))

    async def read():
        async with lhstore.aio.connect(cluster.addresses) as other:
            feed = other.feed(row)
            async with feed.read() as batch:
                assert [change async for change in batch.changes(row_prefix=row)] == [(row, "c", b"1")]
                cursor = await batch.cursor()
            with pytest.raises(ValueError, match="future"):
                await feed.skip_to("3" + cursor.partition("+")[0][1:])
            await feed.acknowledge(cursor)
            return cursor

    assert asyncio.run(read()).partition("+")[0] == store.feed(row).position()
    with pytest.raises(lhstore.RefusedError, match="no feed"):
        store.feed("absent").read()


def test_a_bare_cursor_of_a_reader_of_fewer_keys_skips_nothing(cluster, store, row):
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    take(store.feed(row), row, acknowledge=True)
    store.transact(lambda tx: (tx.put(row + "a", "", b"1"), tx.put(row + "b", "", b"1")))
    with store.feed(row).read() as batch:
        list(batch.changes(row_prefix=row + "a"))
        with contextlib.suppress(lhstore.RefusedError):
            store.feed(row).acknowledge(batch.cursor())
    assert len(take(store.feed(row), row, acknowledge=False)) == 2


def test_only_a_batchs_own_cursor_moves_a_feed(cluster, store, row):
    for name in (row, row + "2"):
        cluster.run("feed", "create", name, "--cluster", cluster.addresses)
    store.transact(lambda tx: tx.put(row, "", b"1"))
    with store.feed(row).read() as batch:
        cursor = batch.cursor()
        with pytest.raises(lhstore.RefusedError, match="after asking"):
            batch.changes(row_prefix=row)
    for feed, text, error in (
        (store.feed(row), cursor.partition("+")[0], "could skip"),
        (store.feed(row + "2"), cursor, "of the feed"),
        (store.feed(row, part=(1, 2)), cursor, "another part"),
    ):
        with pytest.raises(lhstore.RefusedError, match=error):
            feed.acknowledge(text)
    with pytest.raises(ValueError, match="whole cursor"):
        store.feed(row).acknowledge(cursor.replace("+", "+AAAA"))
    assert take(store.feed(row), row, acknowledge=False) == [(row, b"1")]

    cluster.run("feed", "ack", row, cursor, "--cluster", cluster.addresses)
    assert take(store.feed(row), row, acknowledge=False) == []
    store.feed(row).acknowledge(cursor.partition("+")[0])


def test_a_second_reader_waits_for_the_first(cluster, store, row):
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    with lhstore.connect(cluster.addresses, timeout=3) as hasty:
        with store.feed(row, part=(1, 2)).read(), pytest.raises(lhstore.UnavailableError, match="another reader"):
            hasty.feed(row).read()
        hasty.feed(row).read().close()


PAUSED_READER = """
import json, sys, time, lhstore
with lhstore.connect(sys.argv[1], timeout=120) as store, store.feed(sys.argv[2]).read() as batch:
    changes = batch.changes(row_prefix=sys.argv[2])
    in_hand, opened_at = next(changes)[0], time.monotonic()
    while sys.argv[3] == "renewed" and batch._round._lease._asked_at < opened_at:
        time.sleep(0.05)
    print(json.dumps(in_hand), flush=True)
    input()
    try:
        next(changes)
    except lhstore.LeaseLostError:
        print("lost")
"""


@pytest.mark.parametrize("lease", ["new", "renewed"])
def test_what_a_paused_reader_may_have_overwritten_comes_again(cluster, store, row, lease):
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    store.transact(lambda tx: [tx.put(row + end, "", b"old") for end in "ab"])
    command = [sys.executable, "-c", PAUSED_READER, cluster.addresses, row, lease]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as reader:
        in_hand = json.loads(reader.stdout.readline())
        reader.send_signal(signal.SIGSTOP)
        try:
            store.transact(lambda tx: tx.delete(in_hand))
            assert (in_hand, None) in take(store.feed(row), row)
        finally:
            reader.send_signal(signal.SIGCONT)
        assert reader.communicate("\n")[0] == "lost\n"
    again = take(store.feed(row), row)
    # Until a renewal has told the cluster the batch's snapshot, the feed may go back to before the other key was written.
    other = (row + "b" if in_hand == row + "a" else row + "a", b"old")
    if lease == "new" and other in again:
        again.remove(other)
    assert again == [(in_hand, None)]
    assert take(store.feed(row), row) == []


def test_a_close_that_is_cancelled_still_has_the_feed_go_back(cluster, store, row):
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    store.transact(lambda tx: tx.put(row, "", b"old"))

    async def wake_past_a_timeout():
        async with lhstore.aio.connect(cluster.addresses) as paused:
            feed = paused.feed(row)
            batch = await feed.read()
            await anext(batch.changes(row_prefix=row))
            batch._round._lease._standing = _BROKEN
            store.transact(lambda tx: tx.put(row, "", b"new"))
            with store.snapshot() as successors:
                passed = successors.cursor()
            timestamp, generation, _ = read_cursor(passed)
            position = feed._position
            await position.ask(
                position.order(acknowledge={**position.bounds, "timestamp": timestamp}, generation=generation)
            )
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0):
                    await batch.close()
            async with asyncio.timeout(20):
                while await feed.position() == passed:
                    await asyncio.sleep(0.05)

    asyncio.run(wake_past_a_timeout())
    assert take(store.feed(row), row) == [(row, b"new")]


def test_a_lease_counts_from_when_it_was_asked_for(cluster, store, row, monkeypatch):
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    store.transact(lambda tx: tx.put(row, "", b"1"))
    ask = Position.ask

    async def wake_beside_a_spare():
        async with lhstore.aio.connect(cluster.addresses, timeout=60) as reader, contextlib.AsyncExitStack() as spare:

            async def answer_late(position, order):
                monkeypatch.undo()
                answer = await ask(position, order)
                await spare.enter_async_context(reader.feed(row).read())
                return answer

            monkeypatch.setattr(Position, "ask", answer_late)
            async with reader.feed(row).read() as batch:
                with pytest.raises(lhstore.LeaseLostError):
                    await anext(batch.changes(row_prefix=row))

    asyncio.run(wake_beside_a_spare())


def test_a_skip_holds_beside_an_open_batch(cluster, store, row):
    cluster.run("feed", "create", row, "--cluster", cluster.addresses)
    with store.feed(row).read() as batch:
        assert not list(batch.changes(row_prefix=row))
        store.transact(lambda tx: tx.put(row, "", b"1"))
        with store.snapshot() as now:
            store.feed(row).skip_to(now.cursor())
        batch.acknowledge()
    assert take(store.feed(row), row) == []
