"""The last few values of a key."""

import operator

from lhstore._attempt import Attempt, Entry
from lhstore._columns import Columns
from lhstore._encoding import Name, encode
from lhstore._tables import In
from lhstore.aio.recipes._shared import Reader, Writer

#: Each call lists the names of them all.
_MOST = 1000
_DIGITS = 12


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
        with attempt.all_or_none():
            attempt.put(row, _next(stored, column), value, table)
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
            # The numbers begin anew, so a concurrent put would hide later ones if it didn't conflict.
            for version in [*stored, _next(stored, column)]:
                attempt.delete(row, version, table)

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


def _next(stored: list[bytes], column: Name) -> bytes:
    return encode(column) + b"@%0*d" % (_DIGITS, int(stored[0][-_DIGITS:]) + 1 if stored else 1)


async def _newest_first(attempt: Attempt, row: Name, column: Name, table: In) -> list[bytes]:
    prefix = encode(column) + b"@"
    listing = attempt.list_row(encode(row), Columns(prefix, reverse=True, keys_only=True), table)
    return [name async for name, _ in listing if len(name) == len(prefix) + _DIGITS and name[-_DIGITS:].isdigit()]
