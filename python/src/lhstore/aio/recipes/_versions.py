"""The last few values of a key."""

import operator

from lhstore._attempt import Attempt, Entry
from lhstore._columns import Columns
from lhstore._encoding import Name, encode, millis_of
from lhstore._tables import In
from lhstore.aio.recipes._shared import Reader, Writer

#: Each call lists the names of them all.
_MOST = 1000
_DIGITS = 12
_MILLIS_AT_2026 = 1_767_225_600_000
_HIGHEST_FIRST_NUMBER = 900_000_000_000


class Versions:
    """See `lhstore.recipes.Versions`."""

    def __init__(self, keep: int) -> None:
        if not 1 <= operator.index(keep) <= _MOST:
            raise ValueError(f"the number of versions must be from 1 to {_MOST}")
        self._keep = keep

    async def put(self, tx: Writer, row: Name, column: Name, value: bytes, *, table: In = None) -> None:
        """Adds the newest, and deletes those that are then too many."""
        attempt = tx._attempt
        table = await attempt.tables.of(table)
        stored = await _newest_first(attempt, row, column, table)
        number = _next(stored) if stored else _first_number(await attempt.start())
        with attempt.all_or_none():
            _exclude_older_clients(attempt, row, column, stored, table)
            attempt.put(row, _head(column) + _digits(number), value, table)
            attempt.put(row, _head(column), b"newest version " + _digits(number), table)
            for old in stored[self._keep - 1 :]:
                attempt.delete(row, old, table)

    async def get(self, snapshot: Reader, row: Name, column: Name = b"", *, table: In = None) -> bytes | None:
        """The newest."""
        attempt = snapshot._attempt
        table = await attempt.tables.of(table)
        stored = await _newest_first(attempt, row, column, table)
        return await attempt.get(row, stored[0], table=table) if stored else None

    async def delete(self, tx: Writer, row: Name, column: Name = b"", *, table: In = None) -> None:
        """Deletes them all."""
        attempt = tx._attempt
        table = await attempt.tables.of(table)
        stored = await _newest_first(attempt, row, column, table)
        with attempt.all_or_none():
            _exclude_older_clients(attempt, row, column, stored, table)
            # Number 0 never exists. Its deletion tells a live import that the head was no column of the user's.
            for name in [_head(column), _head(column) + _digits(0), *stored]:
                attempt.delete(row, name, table)

    async def list(
        self, snapshot: Reader, row: Name, column: Name = b"", *, limit: int = _MOST, table: In = None
    ) -> "list[Entry]":
        """The newest first, each with its commit's timestamp."""
        if operator.index(limit) < 0:
            raise ValueError("the limit must not be negative")
        attempt = snapshot._attempt
        table = await attempt.tables.of(table)
        stored = (await _newest_first(attempt, row, column, table))[: min(limit, self._keep)]
        return [entry for version in stored if (entry := await attempt.get_entry(row, version, table))]


def _head(column: Name) -> bytes:
    return encode(column) + b"@"


def _digits(number: int) -> bytes:
    return b"%0*d" % (_DIGITS, number)


def _first_number(start: int) -> int:
    """Above the deleted versions that a rewind may yet bring back. Unlike the time of day, it never goes back."""
    return max(1, min(millis_of(start) - _MILLIS_AT_2026, _HIGHEST_FIRST_NUMBER))


def _next(stored: list[bytes]) -> int:
    return int(stored[0][-_DIGITS:]) + 1 if stored else 1


def _exclude_older_clients(attempt: Attempt, row: Name, column: Name, stored: list[bytes], table: In) -> None:
    """A client of 0.7.0 writes no head, and so conflicts only at this column."""
    attempt.delete(row, _head(column) + _digits(_next(stored)), table)


async def _newest_first(attempt: Attempt, row: Name, column: Name, table: In) -> list[bytes]:
    prefix = _head(column)
    listing = attempt.list_row(encode(row), Columns(prefix, reverse=True, keys_only=True), table)
    return [name async for name, _ in listing if len(name) == len(prefix) + _DIGITS and name[-_DIGITS:].isdigit()]
