"""A listing finds its transaction's writes without passing the others."""

import contextlib
import random

from lhstore._writes import Writes


class Counting(dict):
    """Counts the keys that are looked at."""

    looks = 0

    def __contains__(self, key):
        self.looks += 1
        return super().__contains__(key)

    def __iter__(self):
        self.looks += len(self)
        return super().__iter__()

    def items(self):
        self.looks += len(self)
        return super().items()


def test_a_listing_passes_neither_other_rows_nor_columns_beyond_its_range_or_limit(store, row):
    with store.begin() as tx:
        values = tx._attempt._writes.values = Counting()
        for i in range(2000):
            tx.put(row, f"{i:04}", b"")
            tx.put(f"{row}/{i}", "", b"")
        list(tx.list(row + "/"))
        values.looks = 0
        assert len(list(tx.list(row + "/7"))) == 1
        assert len(list(tx.list(row, prefix="007"))) == 10
        assert list(tx.list(row, reverse=True, limit=1)) == [("1999", b"")]
        assert values.looks < 50


def test_the_writes_in_a_range_are_those_that_were_not_taken_back():
    dice, writes = random.Random(1), Writes()

    def write():
        writes.set((dice.choice([b"a", b"b"]), dice.randbytes(1)), dice.choice([b"", None]))

    for _ in range(300):
        with contextlib.suppress(KeyError), writes.all_or_none():
            write(), write()
            if dice.random() < 0.5:
                raise KeyError
        low, high, reverse, limit = dice.randbytes(1), dice.randbytes(dice.randrange(2)), dice.random() < 0.5, 5
        expected = {}
        for row, column in sorted(writes.values, reverse=reverse):
            if row == b"a" and low <= column < (high or b"\xff\xff") and list(expected.values()).count(b"") < limit:
                expected[column] = writes.values[row, column]
        assert writes.in_row(b"a", low, high, reverse, limit) == expected
