"""Listings within bounds, scans in parts, and what a serializable transaction depends on."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import lhstore

NAMES = [bytes(name) for size in range(4) for name in itertools.product(b"\0a\xff", repeat=size)]


@pytest.fixture
def short_pages(monkeypatch):
    monkeypatch.setattr("lhstore._columns._FIRST_PAGE_KEYS", 2)
    monkeypatch.setattr("lhstore._columns._PAGE_KEYS", 7)
    monkeypatch.setattr("lhstore._reads._SPAN_KEYS", 2)


@pytest.mark.parametrize("indexed", [False, True])
def test_a_listing_agrees_with_a_sorted_dict(store, row, short_pages, indexed):
    draw, row = random.Random(1), row.encode()
    index = lhstore.recipes.Index(store, row.decode(), 3).group("site")
    put = index.put if indexed else lambda tx, *rest: tx.put(row, *rest)
    delete = index.delete if indexed else lambda tx, column: tx.delete(row, column)
    listing = index.list if indexed else lambda tx, prefix, **bounds: tx.list(row, prefix, **bounds)
    model = dict.fromkeys(draw.sample(NAMES, 25), b"stored")
    store.transact(lambda tx: [put(tx, *entry) for entry in model.items()])
    with store.begin() as tx:
        for name in draw.sample(NAMES, 10):
            put(tx, name, b"own")
            model[name] = b"own"
        for name in draw.sample(NAMES, 10):
            delete(tx, name)
            model.pop(name, None)
        for _ in range(200):
            prefix = draw.choice([b"", draw.choice(NAMES[:13])])
            start, after, stop = (draw.choice([None, None, draw.choice(NAMES)]) for _ in range(3))
            reverse, limit = draw.random() < 0.5, draw.choice([None, draw.randrange(8)])
            expected = [
                (name, value)
                for name, value in sorted(model.items(), reverse=reverse)
                if name.startswith(prefix)
                and name >= (start or b"")
                and (after is None or name > after)
                and (stop is None or name < stop)
            ]
            bounds = {"start": start, "after": after, "stop": stop, "reverse": reverse, "limit": limit}
            assert list(listing(tx, prefix, **bounds)) == expected[:limit], (prefix, bounds)


def test_parts_add_up_to_the_whole_and_go_on_after_a_key(store, row):
    with store.snapshot() as before:
        since = before.cursor()
    store.transact(lambda tx: [tx.put(f"{row}{i // 2}", str(i), b"") for i in range(200)])
    with store.begin() as tx:
        whole = list(tx.scan(row_prefix=row))
        parts = [list(tx.scan(row_prefix=row, part=(i, 7))) for i in range(1, 8)]
        assert len(whole) == 200 and all(parts) and list(itertools.chain(*parts)) == whole
        assert list(tx.changes(since, row_prefix=row, part=(3, 7))) == parts[2]
        assert list(tx.scan(row_prefix=row, after=whole[50][:2])) == whole[51:]
        assert list(tx.scan(row_prefix=row, part=(2, 7), after=parts[1][0][:2])) == parts[1][1:]
        assert list(tx.scan(row_prefix=row, part=(1, 7), after=parts[1][0][:2])) == []
        tx.put(*parts[3][0][:2], b"own")
        own = [i for i in range(1, 8) for *_, value in tx.scan(row_prefix=row, part=(i, 7)) if value]
        assert own == [4]
        with pytest.raises(ValueError, match="count from 1"):
            tx.scan(part=(0, 7))


@pytest.mark.parametrize(
    ("read", "depends_on"),
    [
        (lambda tx, row: tx.get(row, "b"), "b"),
        (lambda tx, row: tx.get_all([(row, "a"), (row, "d")]), "ad"),
        (lambda tx, row: list(tx.list(row)), "abcdefghi"),
        (lambda tx, row: list(tx.list(row, "c")), "c"),
        (lambda tx, row: list(tx.list(row, after="b", stop="g")), "cdef"),
        (lambda tx, row: list(tx.list(row, limit=3)), "abcdef"),
        (lambda tx, row: list(tx.list(row, reverse=True, limit=3)), "defghi"),
        (lambda tx, row: list(tx.list(row, reverse=True, stop="i")), "abcdefgh"),
        (lambda tx, row: next(tx.list(row)), "ab"),
    ],
)
def test_a_serializable_commit_fails_just_if_what_it_was_shown_has_changed(store, row, short_pages, read, depends_on):
    def conflicts(changed):
        name = row + changed
        store.transact(lambda tx: [tx.put(name, column, b"") for column in "bdfh"])
        with store.begin(serializable=True) as tx:
            read(tx, name)
            store.transact(lambda other: other.put(name, changed, b"new"))
            tx.put(name + " result", "", b"")
            try:
                tx.commit()
            except lhstore.ConflictError:
                return True

    assert "".join(filter(conflicts, "abcdefghi")) == depends_on


def test_serializable_writers_keep_a_limit_that_spans_keys(store, row):
    def join(tx, member):
        if (count := len(list(tx.list(row)))) < 20:
            tx.put(row, str(member), b"%d" % count)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda i: store.transact(lambda tx: join(tx, i), serializable=True), range(32)))
    assert store.transact(lambda tx: sorted(int(place) for _, place in tx.list(row))) == list(range(20))
    for unchecked in (lambda tx: tx.scan(), lambda tx: tx.changes(0)):
        with pytest.raises(lhstore.RefusedError, match="can't scan"):
            store.transact(unchecked, serializable=True)


def test_a_reader_that_keeps_losing_takes_the_turn_of_what_it_reads(store, row):
    held = []

    def copy(tx):
        tx.put(row + " copy", "", tx.get(row) or b"")
        held.append(set(tx._attempt._turns.held))
        if len(held) < 4:
            store.transact(lambda other: other.put(row, "", b"%d" % len(held)))

    store.transact(copy, serializable=True)
    assert held == [set(), set(), set(), {(row.encode(), b"")}]
    assert store.transact(lambda tx: tx.get(row + " copy")) == b"3"


@pytest.mark.parametrize("listed", [False, True])
def test_a_slow_reader_of_many_busy_rows_takes_the_turns_of_all(store, row, listed):
    rows = [f"{row} {i}" for i in range(1024)]
    held = []

    def total(tx):
        found = [list(tx.list(each)) for each in rows] if listed else tx.get_all([(each, "") for each in rows])
        tx.put(row, "", b"%d" % len(found))
        held.append(len(tx._attempt._turns.held))
        if len(held) < 4:
            time.sleep(0.4)
            store.transact(lambda other: other.put(rows[len(held)], "", b""))

    store.transact(total, serializable=True)
    assert held[3:] == [len(rows) + 1]


def test_a_slow_reader_of_busy_keys_takes_no_turn_on_a_row_that_it_has_listed(store, row):
    inputs = [(row.encode(), b"%d" % i) for i in range(5)]
    held = []

    def total(tx):
        list(tx.list(row + " index"))
        tx.put(row, "total", b"%d" % len(tx.get_all(inputs)))
        held.append(set(tx._attempt._turns.held))
        if len(held) < 4:
            time.sleep(0.4)
            store.transact(lambda other: other.put(*inputs[len(held)], b""))

    store.transact(total, serializable=True)
    assert held[3:] == [{*inputs, (row.encode(), b"total")}]


def test_one_that_writes_where_it_lists_takes_all_rows_only_after_eight_changes(store, row):
    rows = [f"{row} {i}" for i in range(16)]
    held = []

    def total(tx):
        tx.put(rows[0], "", b"%d" % len([list(tx.list(each)) for each in rows]))
        held.append(sum(column != b"" for _, column in tx._attempt._turns.held))
        if len(held) < 9:
            time.sleep(0.2)
            store.transact(lambda other: other.put(rows[len(held)], "", b""))

    store.transact(total, serializable=True)
    assert held[7:] == [5, 16]


def test_readers_hold_a_turn_together(store, row):
    both = threading.Barrier(2, timeout=60)

    def copy(tx, name):
        tx.put(row + name, "", tx.get(row) or b"")
        if tx._attempt._turns.held - {((row + name).encode(), b"")}:
            both.wait()
            return
        if both.wait() == 0:
            store.transact(lambda other: other.put(row, "", b""))
        both.wait()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda name: store.transact(lambda tx: copy(tx, name), serializable=True), "ab"))
    assert not both.broken
