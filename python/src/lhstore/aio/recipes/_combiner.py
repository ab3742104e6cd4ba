"""Values at any keys, whose additions are queued, and folded by an observer."""

import json
import operator
from collections.abc import Callable
from typing import Any, Generic, NamedTuple

from lhstore._attempt import Attempt
from lhstore._encoding import Key, Name, decode
from lhstore._errors import LimitError
from lhstore._tables import DEFAULT, In, Table
from lhstore.aio._store import Store
from lhstore.aio.recipes._additions import HAS_OPERANDS, Queues, T
from lhstore.aio.recipes._shared import Reader, long_bytes

_OPERAND_BYTES = 16 << 10

#: JSON spells infinities as Java does.
_ENCODERS: dict[type, Callable[[Any], bytes]] = {
    int: lambda value: b"%d" % operator.index(value),
    float: lambda value: json.dumps(value * 1.0).encode(),
    bytes: lambda value: bytes(memoryview(value)),
}


class _Numbers(NamedTuple):
    row: str
    column: str
    before: int
    after: int


class Change(_Numbers):
    """A number that a fold has changed. Its table is no part of the tuple."""

    table = DEFAULT


class Merged(NamedTuple, Generic[T]):
    """A value that a fold has changed."""

    row: str
    column: str
    before: T | None
    after: T
    table: Table


class Combiner(Queues[int, Change]):
    """See `lhstore.recipes.Combiner`."""

    async def get(self, snapshot: Reader, row: Name, column: Name = b"", *, table: In = None) -> int:
        """The number as folded so far. After `await_idle` it holds every addition."""
        return int(await snapshot._attempt.get(row, column, table=await snapshot._attempt.tables.of(table)) or 0)

    def _amount_bytes(self, amount: int) -> bytes:
        return long_bytes(amount)

    def _read_amount(self, record: bytes, at: int) -> tuple[int, int]:
        return int.from_bytes(record[at : at + 8], signed=True), at + 8

    def _merge(self, first: int, second: int) -> int:
        return first + second

    def _write(self, attempt: Attempt, table: Table, key: Key, stored: bytes | None, amount: int) -> Change | None:
        if not amount:
            return None
        before = int(stored or 0)
        if after := before + amount:
            attempt.put(*key, b"%d" % after, table)
        else:
            attempt.delete(*key, table)
        change = Change(decode(key[0]), decode(key[1]), before, after)
        change.table = table
        return change


class MergingCombiner(Queues[T, Merged[T]]):
    """See `lhstore.recipes.MergingCombiner`."""

    _MARK = HAS_OPERANDS

    def __init__(self, store: Store, name: str, kind: type[T], merge: Callable[[T, T], T], queues: int = 4) -> None:
        if kind not in _ENCODERS or not callable(merge):
            raise TypeError("a merging combiner needs a kind, which is int, float or bytes, and then a function")
        super().__init__(store, name, queues)
        self._encode = _ENCODERS[kind]
        self._decode: Callable[[bytes], T] = kind
        self._function = merge

    async def get(self, snapshot: Reader, row: Name, column: Name = b"", *, table: In = None) -> T | None:
        """The value as folded so far. After `await_idle` it holds every addition."""
        stored = await snapshot._attempt.get(row, column, table=await snapshot._attempt.tables.of(table))
        return None if stored is None else self._decode(stored)

    def _amount_bytes(self, amount: T) -> bytes:
        if len(operand := self._encode(amount)) > _OPERAND_BYTES:
            raise LimitError(f"an addition of {len(operand)} bytes is over the limit of {_OPERAND_BYTES}")
        return len(operand).to_bytes(2) + operand

    def _read_amount(self, record: bytes, at: int) -> tuple[T, int]:
        end = at + 2 + int.from_bytes(record[at : at + 2])
        return self._decode(record[at + 2 : end]), end

    def _merge(self, first: T, second: T) -> T:
        if (merged := self._function(first, second)) is None:
            # It would pass for a key that has no value and gets none, and so lose its additions.
            raise TypeError("the merge function returned None")
        return merged

    def _write(self, attempt: Attempt, table: Table, key: Key, stored: bytes | None, amount: T) -> Merged[T] | None:
        before = None if stored is None else self._decode(stored)
        after = amount if before is None else self._merge(before, amount)
        # Java spells some fractions differently, so the bytes of an unchanged value may differ.
        if after == before:
            return None
        attempt.put(*key, self._encode(after), table)
        return Merged(decode(key[0]), decode(key[1]), before, after, table)
