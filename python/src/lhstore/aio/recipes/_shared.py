"""What the recipes have in common."""

import operator
import os
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Generator
from functools import partial
from typing import Any, Protocol, Self

from lhstore._attempt import Attempt
from lhstore._columns import Columns, MergedRows
from lhstore._encoding import Name, encode
from lhstore._errors import LimitError, RefusedError
from lhstore._lookalikes import MOST_ROWS
from lhstore.aio._store import Store
from lhstore.aio.recipes._leftovers import Leftovers

LONG = range(-(1 << 63), 1 << 63)

_DEFAULT_ROWS = 16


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


class SpreadOverRows(ABC):
    """The store keeps their number, since a user who took another would miss some. Awaiting it reads or stores that.

    No sweep deletes it, but a transaction or the loss of a bucket may, so every snapshot looks at it again.
    """

    def __init__(self, store: Store, header: str, stem: str, rows: int | None, copy: str = "") -> None:
        """The `stem` is what the rows have before their number. An index has a `copy` of it in another row."""
        if rows is not None and not 1 <= operator.index(rows) <= MOST_ROWS:
            raise ValueError(f"the number of rows must be from 1 to {MOST_ROWS}")
        self._store = store
        self._header = header
        self._copy = copy
        self._count_key = encode(header), b"rows"
        self._stem = encode(stem)
        self._wanted_rows = rows
        self._agreed_rows = self._fitting_rows = 0

    def __await__(self) -> Generator[Any, None, Self]:
        try:
            rows = yield from self._store._attempts().run(self._agree).__await__()
        except RefusedError:
            # A mere reader goes on without it, and the next writer stores it.
            if not (rows := self._fitting_rows):
                raise
        self._agreed_rows = rows
        return self

    @abstractmethod
    def _finds(self, rows: int, row: int, column: bytes) -> bool:
        """Whether a user of so many rows would find the column in that one."""

    async def _agree(self, attempt: Attempt) -> int:
        self._fitting_rows = 0
        copy_key = encode(self._copy or self._header), b"rows"
        found = await attempt.get_all([self._count_key, copy_key])
        stored, copy = int(found.get(self._count_key, 0)), int(found.get(copy_key, 0))
        rows = stored or self._wanted_rows or _DEFAULT_ROWS
        if self._wanted_rows not in (None, rows):
            raise ValueError(f"{self._header} was created with {rows} rows, and that can't be changed")
        disputed = copy not in (0, rows)
        if not stored or disputed:
            is_guess = disputed or not self._wanted_rows
            items = Leftovers(rows, self._finds)
            await items.sample(attempt, self._stem)
            if self._copy and not items.any_misplaced:
                await items.scan(attempt, encode(self._header + "/"), is_guess)
            if items.any_misplaced or (is_guess and (not items.is_whole or (not stored and items.any))):
                raise ValueError(self._advice(stored, copy, items.any))
        self._fitting_rows = rows
        if not stored:
            attempt.put(*self._count_key, b"%d" % rows)
        if copy != rows:
            attempt.put(*copy_key, b"%d" % rows)
        return rows

    def _advice(self, stored: int, copy: int, has_items: bool) -> str:
        header = self._header
        if not has_items and not copy:
            return (
                f"{header} has no number of rows, and the store is too large to check that it is new. Open it once with"
                f" a number: {_DEFAULT_ROWS} suits a new one, and an old one needs the number that it was created with"
            )
        return (
            f"{header} {'has' if has_items else 'may have'} items, but its number of rows is "
            + (f"wrong. Delete the column `rows` of {header}, and open" if stored else "gone. Open")
            + " it once with the number that it was created with"
            + (f", which was {copy}" if copy else f" ({_DEFAULT_ROWS} if none was given)")
            + f". To start afresh instead, delete the rows that begin with {header}/"
            + (f", and the column `rows` of {self._copy}" if copy else "")
        )

    async def _confirm(self, attempt: Attempt, deadline: float | None = None) -> bool:
        """Raises if the snapshot has another number, and says whether it has one."""
        stored = await attempt.get_once(self._count_key, deadline)
        if stored is not None and int(stored) != self._rows:
            raise RefusedError(
                f"{self._header} was opened with {self._rows} rows,"
                f" but was deleted and created with {int(stored)} rows: open it again"
            )
        return stored is not None

    async def _keep_count(self, attempt: Attempt, deadline: float) -> None:
        if not await self._confirm(attempt, deadline):
            attempt.put(*self._count_key, b"%d" % self._rows)

    def _wrote(self, tx: Writer) -> None:
        tx._attempt.last_steps[self._count_key, self._rows] = self._keep_count

    def _row(self, number: int) -> bytes:
        return self._stem + b"%d" % number

    def _list_all(self, attempt: Attempt, columns: Columns, name: Callable[[bytes], Name] = bytes) -> MergedRows:
        rows = [attempt.list_row(self._row(row), columns) for row in range(self._rows)]
        return MergedRows(rows, columns, name, partial(self._confirm, attempt))

    @property
    def _rows(self) -> int:
        if not self._agreed_rows:
            raise RuntimeError(f"await the {type(self).__name__} first")
        return self._agreed_rows
