"""What the recipes have in common."""

import operator
import os
import time
from collections.abc import Generator
from typing import Any, Protocol, Self

from lhstore._attempt import Attempt
from lhstore._errors import LimitError
from lhstore.aio._store import Store

LONG = range(-(1 << 63), 1 << 63)

_DEFAULT_ROWS = 16
_MOST_ROWS = 1024


class Reader(Protocol):
    """A snapshot or a transaction, blocking or not."""

    _attempt: Attempt


class Writer(Reader, Protocol):
    """A transaction, blocking or not."""

    def put(self, row: str | bytes, column: str | bytes, value: bytes) -> None: ...

    def delete(self, row: str | bytes, column: str | bytes) -> None: ...

    def trigger(self, observer: str, row: str | bytes, column: str | bytes) -> None: ...


def unique() -> bytes:
    """16 bytes that begin as a timestamp does. With 84 random bits, they need not wait for the transaction's start."""
    return ((time.time_ns() // 1_000_000 << 84) | int.from_bytes(os.urandom(11)) >> 4).to_bytes(16)


def long_bytes(number: int) -> bytes:
    if (number := operator.index(number)) not in LONG:
        raise LimitError(f"an addition has 64 bits with its sign, and {number} needs more")
    return number.to_bytes(8, signed=True)


class SpreadOverRows:
    """The store keeps their number, since a user who took another would miss some. Awaiting it reads or stores that."""

    def __init__(self, store: Store, header: str, rows: int | None) -> None:
        if rows is not None and not 1 <= operator.index(rows) <= _MOST_ROWS:
            raise ValueError(f"the number of rows must be from 1 to {_MOST_ROWS}")
        self._store = store
        self._header = header
        self._wanted_rows = rows
        self._agreed_rows = 0

    def __await__(self) -> Generator[Any, None, Self]:
        rows = yield from self._store._attempts().run(self._agree).__await__()
        if self._wanted_rows not in (None, rows):
            raise ValueError(f"{self._header} was created with {rows} rows, and that can't be changed")
        self._agreed_rows = rows
        return self

    async def _agree(self, attempt: Attempt) -> int:
        if (stored := await attempt.get(self._header, "rows")) is None:
            stored = b"%d" % (self._wanted_rows or _DEFAULT_ROWS)
            attempt.put(self._header, "rows", stored)
        return int(stored)

    @property
    def _rows(self) -> int:
        if not self._agreed_rows:
            raise RuntimeError(f"await the {type(self).__name__} first")
        return self._agreed_rows
