import asyncio

import pytest
from conftest import eventually

import lhstore
from lhstore import recipes


@pytest.fixture(scope="module")
def command(cluster):
    return lambda *arguments: cluster.run(*arguments, "--cluster", cluster.addresses)


@pytest.fixture(scope="module")
def name(command):
    command("table", "create", "python")
    return "python"


def test_a_table_keeps_its_rows_from_any_that_imitate_them(store, name, row):
    table = store.table(name)
    own = row.encode()
    forged = b"\xff" + table.id.to_bytes(8) + own
    before = store.transact(lambda tx: tx.timestamp())

    def write(tx):
        tx.put(own, b"c", b"table", table=name)
        tx.put(own, b"c", b"default")
        tx.put(forged, b"c", b"forged")
        tx.put(b"\xfflhnote\xff", own, b"free", table=table)
        assert list(tx.scan(row_prefix=own, table=table)) == [(own, b"c", b"table")]
        assert list(tx.scan(row_prefix=forged)) == [(forged, b"c", b"forged")]

    store.transact(write)

    with store.snapshot() as now:
        assert now.get(own, "c", table=table) == b"table"
        assert now.get_all([(own, b"c"), (forged, b"c")]) == {(own, b"c"): b"default", (forged, b"c"): b"forged"}
        assert list(now.list(b"\xfflhnote\xff", table=table)) == [(own, b"free")]
        assert list(now.changes(before, row_prefix=own, table=table)) == [(own, b"c", b"table")]
        assert list(now.scan(row_prefix=own, after=(own, b"c"), table=table)) == []
        assert list(now.scan(row_prefix=own)) == [(own, b"c", b"default")]


def test_a_serializable_transaction_checks_its_reads_in_their_table(store, name, row):
    for changed_in, conflicts in ((None, False), (name, True)):
        with store.begin(serializable=True) as tx:
            tx.put(row + "-sum", "", b"%d" % len(list(tx.list(row, table=name))))
            store.transact(lambda other: other.put(row, "new", b"", table=changed_in))  # noqa: B023
            if conflicts:
                with pytest.raises(lhstore.ConflictError):
                    tx.commit()
            else:
                assert tx.commit()


def test_observers_and_recipes_work_in_a_table(store, name, row):
    table = store.table(name)
    sums, counter = recipes.Combiner(store, row + "-sums"), recipes.Counter(store, row + "-count", table=table)
    sums.define()
    store.observers.define(row, row, table=table)
    changes = []

    def observe(tx, changed, _):
        sums.add(tx, {(changed, "n"): 1}, table=table)
        counter.add(tx, 2)

    with store.observers.run(row, observe), sums.run(lambda _, folded: changes.extend(folded)):
        store.transact(lambda tx: (tx.put(row, row, b"", table=table), tx.put(row + "-default", row, b"")))
        eventually(lambda: store.transact(lambda tx: sums.get(tx, row, "n", table=table)))

    assert (changes[0], changes[0].table) == ((row, "n", 0, 1), table)
    assert (counter.get(), store.observers.backlog(row)) == (2, 0)
    assert store.transact(lambda tx: [tx.get(row, "n"), *tx.list(row + "-count")]) == [None]
    store.observers.drop(row)
    store.observers.drop(row + "-sums")


def test_a_record_of_additions_is_too_short_to_be_misread_by_a_worker_without_tables(store, name, row):
    with store.begin() as tx:
        amounts = {(f"{number:08192}", "c" * 8192 if number % 2 else ""): 1 for number in range(8)}
        recipes.Combiner(store, row, queues=1).add(tx, amounts, table=store.table(name))

        assert max(len(record) for _, record in tx.list(f"combiner:{row}:0")) < 1 << 15


def test_a_name_is_refused_to_additions_and_snapshots_that_meant_a_dropped_table(store, command, row):
    command("table", "create", "stats")
    store.table("stats")
    hits = recipes.Combiner(store, row)
    hits.define()
    with store.snapshot() as before:
        before.timestamp()
        command("table", "drop", "stats")
        command("table", "create", "stats")

        with pytest.raises(lhstore.RefusedError, match="has been dropped"):
            store.transact(lambda tx: hits.add(tx, {(row, "hits"): 1}, table="stats"))
        store.table("stats")
        with pytest.raises(lhstore.TooOldError, match="created again"):
            before.get(row, table="stats")
    store.observers.drop(row)


def test_a_table_that_is_made_again_is_a_new_one(cluster, store, command, row):
    with pytest.raises(lhstore.RefusedError, match="no table named again"):
        store.transact(lambda tx: tx.put(row, "", b"", table="again"))
    command("table", "create", "again")
    command("feed", "create", "again")
    old = store.table("again")
    store.transact(lambda tx: tx.put(row, "", b"old", table=old))
    with store.feed("again").read() as batch:
        assert list(batch.changes(table=old)) == [(row, "", b"old")]
        batch.acknowledge()
    command("table", "drop", "again")
    command("table", "create", "again")

    for stale in (old, "again"):
        with pytest.raises(lhstore.RefusedError, match="has been dropped"):
            store.transact(lambda tx: tx.put(row, "", b"", table=stale))  # noqa: B023
    with store.feed("again").read() as batch, pytest.raises(lhstore.RefusedError, match="another table"):
        batch.changes(table=store.table("again"))

    async def read():
        async with lhstore.aio.connect(cluster.addresses, timeout=120) as other, other.snapshot() as now:
            return await now.get(row, table=await other.table("again"))

    assert asyncio.run(read()) is None
    command("feed", "drop", "again")


@pytest.mark.parametrize("table", [None, "python"])
def test_a_row_is_deleted_and_a_value_has_its_commit(store, name, row, table):
    with store.begin() as tx:
        for written, column in ((row, "ab"), (row, "b"), (row + "1", "b")):
            tx.put(written, column, b"value", table=table)
        commit = tx.commit()

    with store.begin() as tx:
        tx.put(row, "own", b"value", table=table)
        entries = [tx.get_entry(row, column, table=table) for column in ("a", "ab", "own")]
        assert entries == [None, lhstore.Entry(b"value", commit), lhstore.Entry(b"value", 0)]
        assert list(tx.list(row, keys_only=True, table=table)) == [("ab", b""), ("b", b""), ("own", b"")]
        assert tx.delete_row(row, table=table) == 3
        tx.commit()

    with store.snapshot() as now:
        assert (list(now.list(row, table=table)), now.get(row + "1", "b", table=table)) == ([], b"value")


def test_an_import_leaves_out_a_row_that_was_deleted_before_it_came(cluster, store, name, row, tmp_path):
    dump = tmp_path / "dump.jsonl"
    dump.write_text("".join(f'{{"row":"{dumped}","value":"old"}}\n' for dumped in (row, row + "1")))
    at = f"--cluster={cluster.addresses}"
    cluster.run("hold", "create", row, "--for=1h", "--deletions-only", at)
    for table in (None, name):
        with store.begin() as tx:
            assert tx.delete_row(row, table=table) == 0
            assert [key for key in tx.scan(table=table) if key[0] == b"\xfflhnote\xff"] == []
            tx.commit()

        into = [f"--table={table}"] if table else []
        cluster.run("import", dump, f"--unless-changed-since={row}", f"--state={tmp_path}", *into, at)

        with store.snapshot() as now:
            assert [now.get(dumped, "", table=table) for dumped in (row, row + "1")] == [None, b"old"]
    cluster.run("hold", "release", row, at)
