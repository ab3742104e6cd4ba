import random
import tracemalloc

import pytest
import zstandard

import lhstore
from lhstore import _attempt
from lhstore._encoding import VALUE_BYTES, pack, unpack

PAGE = b"".join(b"<p>line %d</p>" % i for i in range(40_000))


def test_python_and_java_read_each_others_zstd(cluster, store, row, tmp_path, monkeypatch):
    forms = []

    def noting(stored):
        forms.append(stored[0])
        return unpack(stored)

    monkeypatch.setattr(_attempt, "unpack", noting)
    (tmp_path / "page").write_bytes(PAGE)
    cluster.run("put", row, "java", "--file", tmp_path / "page", "--cluster", cluster.addresses)
    store.transact(lambda tx: tx.put(row, "python", PAGE))
    assert store.transact(lambda tx: [tx.get(row, "java"), tx.get(row, "python")]) == [PAGE, PAGE]
    assert forms == [2, 2]
    assert cluster.run("get", row, "python", "--cluster", cluster.addresses).rstrip(b"\n") == PAGE


def test_zstd_is_only_for_large_values_in_a_cluster_that_asks_for_it():
    cases = [(PAGE, True), (PAGE, False), (PAGE[:8191], True), (random.randbytes(9000), True)]
    assert [pack(*case)[0] for case in cases] == [2, 1, 1, 0]
    assert all(unpack(pack(value, zstd)) == value for value, zstd in cases)


def test_a_frame_that_is_too_large_or_not_whole_is_refused():
    sound = zstandard.compress(PAGE)
    large = zstandard.compress(bytes(VALUE_BYTES + 1))
    understated = large.replace((VALUE_BYTES + 1).to_bytes(4, "little"), (100_000).to_bytes(4, "little"), 1)
    unsized = zstandard.ZstdCompressor(write_content_size=False).compress(PAGE)
    for frame in (b"", b"junk", sound[:-1], sound + sound, large, understated, unsized):
        with pytest.raises(lhstore.Error, match="does not know"):
            unpack(b"\2" + frame)


@pytest.mark.parametrize("call", ["list", "scan", "changes"])
def test_a_page_of_sparse_values_is_unpacked_one_value_at_a_time(store, row, call):
    sparse = bytes(1 << 20)
    with store.snapshot() as before:
        for first in range(0, 100, 20):
            store.transact(lambda tx, first=first: [tx.put(row, f"{i:02}", sparse) for i in range(first, first + 20)])
        with store.snapshot() as now:
            entries = {
                "list": lambda: now.list(row),
                "scan": lambda: now.scan(row_prefix=row),
                "changes": lambda: now.changes(before.cursor(), row_prefix=row),
            }[call]
            tracemalloc.start()
            try:
                values = [type(entry[-1]) is bytes and entry[-1] == sparse for entry in entries()]
                peak = tracemalloc.get_traced_memory()[1]
            finally:
                tracemalloc.stop()
    assert values == [True] * 100
    assert peak < 16 << 20
