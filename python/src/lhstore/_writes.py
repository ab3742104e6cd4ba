"""A transaction's buffered writes."""

import bisect
import contextlib
from collections.abc import Collection, Iterator
from zlib import crc32

from lhstore._encoding import VALUE_BYTES, Key, scoped, unscoped
from lhstore._errors import LimitError
from lhstore._notices import OBSERVERS_ROW, is_trigger, row_marks, stamped, trigger

#: A value or a commit that is so long waits for room before it is sent.
LARGE_BYTES = 1 << 20
#: About what a lock takes on a node beside its key and value.
LOCK_BYTES = 320
MOST_KEYS = 100_000

_MOST_BYTES = 64 << 20
_PRIMARY_COPIES_BYTES = 4 << 20
_KEY_HEADER_BYTES = 10
_STAND_IN_PREFIX = b"\xfflhprim\xff"


class Writes:
    """A write that would break a limit changes nothing."""

    def __init__(self) -> None:
        #: None for a deletion.
        self.values: dict[Key, bytes | None] = {}
        self.triggers: list[Key] = []
        self._bytes = 0
        self._undo: contextlib.ExitStack | None = None
        #: Each row's columns in order, some of which may have been taken back. It is kept from the first listing on.
        self._columns: dict[bytes, list[bytes]] | None = None

    @contextlib.contextmanager
    def all_or_none(self) -> Iterator[None]:
        """If the block raises, its writes are taken back. It must not await, nor lie within another such block."""
        with contextlib.ExitStack() as undo:
            undo.callback(setattr, self, "_bytes", self._bytes)
            undo.callback(self.triggers.__delitem__, slice(len(self.triggers), None))
            self._undo = undo
            try:
                yield
            finally:
                self._undo = None
            undo.pop_all()

    def put(self, key: Key, value: bytes | bytearray | memoryview) -> None:
        if not isinstance(value, bytes | bytearray | memoryview):
            raise TypeError(f"a value is bytes, not {type(value).__name__}")
        value = bytes(value)
        if len(value) > VALUE_BYTES:
            raise LimitError(f"a value has {len(value)} bytes, and the limit is {VALUE_BYTES}")
        self.set(key, value)

    def set(self, key: Key, value: bytes | None) -> None:
        refuse_reserved(key[0])
        self._write(key, value)

    def clear(self, notice: bytes) -> None:
        self._write((OBSERVERS_ROW, notice), None)

    def mark_deleted(self, row: bytes) -> None:
        for mark in row_marks(row):
            self._write(mark, None)

    def trigger(self, observer: str | None, key: Key) -> None:
        unstamped = trigger(observer, key)
        if unstamped not in self.values:
            self._write(unstamped, None)
            self.triggers.append(unstamped)

    def stamp_triggers(self, start: int) -> None:
        for unstamped in self.triggers:
            self.values[stamped(unstamped, start)] = self.values.pop(unstamped)

    def _write(self, key: Key, value: bytes | None) -> None:
        size = self._bytes + len(value or b"")
        if key in self.values:
            size -= len(self.values[key] or b"")
        elif len(self.values) < MOST_KEYS:
            size += _length(key)
        else:
            raise LimitError(f"a transaction writes at most {MOST_KEYS} keys")
        if size > _MOST_BYTES:
            raise LimitError(f"a transaction has {size} bytes, and the limit is {_MOST_BYTES}")
        if self._undo and key in self.values:
            self._undo.callback(self.values.__setitem__, key, self.values[key])
        elif self._undo:
            self._undo.callback(self.values.pop, key, None)
        if self._columns is not None and key not in self.values:
            bisect.insort(self._columns.setdefault(key[0], []), key[1])
        self.values[key] = value
        self._bytes = size

    def in_row(self, row: bytes, low: bytes, high: bytes, reverse: bool, limit: int) -> dict[bytes, bytes | None]:
        """Those from `low` to `high`, or to the row's end if that is empty, as far as a listing with that limit can come."""
        if not self.values:
            return {}
        if self._columns is None:
            rows: dict[bytes, list[bytes]] = {}
            for written, column in self.values:
                rows.setdefault(written, []).append(column)
            for unsorted in rows.values():
                unsorted.sort()
            self._columns = rows
        columns = self._columns.get(row, [])
        places = range(bisect.bisect_left(columns, low), bisect.bisect_left(columns, high) if high else len(columns))
        found: dict[bytes, bytes | None] = {}
        for place in reversed(places) if reverse else places:
            if not limit:
                break
            if (column := columns[place]) not in found and (row, column) in self.values:
                found[column] = self.values[row, column]
                limit -= found[column] is not None
        return found

    def primary_first(self, turns: Collection[Key], start: int, client: str) -> list[Key]:
        """Every lock names the primary, so where that would take too much room, a short key stands in.

        So it does for a trigger, at which no outcome is kept.
        """
        candidates = [key for key in self.values if not is_trigger(key)] if self.triggers else self.values
        primary = min(turns or candidates, key=_length, default=None)
        if primary is None or (_length(primary) + _KEY_HEADER_BYTES) * len(self.values) > _PRIMARY_COPIES_BYTES:
            primary = scoped(0, _STAND_IN_PREFIX + start.to_bytes(8)), crc32(client.encode()).to_bytes(4)
        others = [key for key in self.values if key != primary]
        if others and self._bytes + LOCK_BYTES * len(self.values) >= LARGE_BYTES:
            # It waits at the node of its last put, which in the program's order may be the same for all.
            first = crc32(start.to_bytes(8)) % len(others)
            others = others[first:] + others[:first]
        return [primary, *others]


def refuse_reserved(scoped_row: bytes) -> None:
    table, row = unscoped(scoped_row)
    if table:
        return
    if len(row) == 16 and row.startswith(_STAND_IN_PREFIX):
        raise ValueError(f"rows of 16 bytes that begin with {_STAND_IN_PREFIX.hex(' ')} are reserved")
    if row == OBSERVERS_ROW:
        raise ValueError(f"the row {OBSERVERS_ROW.hex(' ')} is reserved")


def _length(key: Key) -> int:
    return len(key[0]) + len(key[1])
