import asyncio

import pytest

import lhstore


@pytest.fixture(scope="module")
def pages(cluster):
    cluster.run("table", "create", "sorted", "--ordered", "--cluster", cluster.addresses)
    keys = [(f"site{site}/{page}", column) for site in range(30) for page in range(40) for column in ("body", "title")]
    keys += [("site7/wide", f"link{number}") for number in range(1500)]
    with lhstore.connect(cluster.addresses) as store:
        table = store.table("sorted")
        store.transact(lambda tx: [tx.put(row, column, b"v", table=table) for row, column in keys])
    return table, sorted(keys)


def keys_of(entries):
    return [(row, column) for row, column, _ in entries]


def test_rows_come_in_order_within_their_bounds(store, pages):
    table, keys = pages
    with store.snapshot() as now:
        assert table.ordered
        assert list(now.scan(table=table)) == [(row, column, b"v") for row, column in keys]
        within = [key for key in keys if "site2" <= key[0] < "site8"]
        assert keys_of(now.scan(table=table, start="site2", stop="site8")) == within
        assert now.count(table=table, start="site2", stop="site8") == (len(within), len(dict(within)))
        after = ("site7/wide", "link5")
        rest = [key for key in keys if key > after and key[0].startswith("site7/")]
        assert keys_of(now.scan(table=table, row_prefix="site7/", after=after)) == rest
        assert now.count(table=table, row_prefix="site7/", after=after).keys == len(rest)
        parts = [keys_of(now.scan(table=table, part=(number, 3))) for number in (1, 2, 3)]
        assert all(part == sorted(part) for part in parts)
        assert sorted(key for part in parts for key in part) == keys


@pytest.mark.parametrize("hash_order", [False, True])
def test_keys_only_several_prefixes_and_counts(store, pages, hash_order):
    table, keys = pages
    wanted = [key for key in keys if key[1].startswith(("ti", "link1"))]
    with store.snapshot() as now:
        found = now.scan(table=table, column_prefix=["ti", "link1"], keys_only=True, hash_order=hash_order)
        assert sorted(found) == [(row, column, b"") for row, column in wanted]
        count = now.count(table=table, column_prefix=["ti", "link1"], hash_order=hash_order)
        assert count == lhstore.Count(keys=len(wanted), rows=1201)


def test_own_writes_take_their_places(store, pages):
    table, _ = pages
    with store.begin() as tx:
        tx.put("site1/10a", "title", b"own", table=table)
        tx.delete("site1/10", "body", table=table)
        found = keys_of(tx.scan(table=table, start="site1/10", stop="site1/11"))
        assert found == [("site1/10", "title"), ("site1/10a", "title")]
        assert tx.count(table=table, row_prefix="site1/10") == (2, 2)


def test_asyncio_counts(cluster, pages):
    table, _ = pages

    async def count():
        async with lhstore.aio.connect(cluster.addresses) as store, store.snapshot() as now:
            return await now.count(table=table, row_prefix="site3/")

    assert asyncio.run(count()) == (80, 40)


def test_a_reversed_range_or_a_plain_table_is_refused(store, pages):
    with store.snapshot() as now:
        with pytest.raises(ValueError, match="reversed"):
            now.scan(table=pages[0], start="b", stop="a")
        with pytest.raises(ValueError, match="only an ordered table"):
            now.scan(start="a")
