"""Which keys a scan or a count takes, and in what order."""

import os.path
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

from lhstore._encoding import Key, Name, encode, key_of, naming, unscoped
from lhstore._notices import encoded
from lhstore._parts import Fetch, Part, Stretch, positions
from lhstore._schema import Message
from lhstore._tables import Table

#: One prefix, or any of several.
Prefixes: TypeAlias = Name | Sequence[Name]

_MOST_PREFIXES = 64
#: A scan that goes on after a key spends its first page on the rest of that row.
_BRIEF_PAGES = 2
_BRIEF_KEYS = 1024


class Rows(Part, total=False):
    """Which rows a scan or a count takes, besides by their prefix."""

    #: In an ordered table: only this row and those above it.
    start: Name | None
    #: In an ordered table: only the rows below this one.
    stop: Name | None
    #: Reads an ordered table like any other, which is quicker for more than about a fifth of the cluster's rows.
    hash_order: bool


class Scanning(Rows, total=False):
    """The options of a scan."""

    #: Every value comes empty. The nodes send none.
    keys_only: bool


class Count(NamedTuple):
    """What a scan would give."""

    keys: int
    #: Those that have at least one of the keys.
    rows: int


class Scan:
    def __init__(
        self,
        table: Table,
        row_prefix: Name,
        column_prefix: Prefixes,
        *,
        start: Name | None = None,
        stop: Name | None = None,
        hash_order: bool = False,
        keys_only: bool = False,
        part: tuple[int, int] = (1, 1),
        after: tuple[Name, Name] | None = None,
    ) -> None:
        prefixes = [column_prefix] if isinstance(column_prefix, str | bytes) else list(column_prefix)
        bounds = [row for row in (start, stop) if row is not None]
        if not 1 <= len(prefixes) <= _MOST_PREFIXES:
            raise ValueError(f"a scan has from 1 to {_MOST_PREFIXES} column prefixes, not {len(prefixes)}")
        if bounds and not table.ordered:
            raise ValueError(f"only an ordered table has ranges of rows, and {table.name} is not one")
        self.name = naming(row_prefix, *prefixes, *bounds)
        self.keys_only = keys_only
        self._table = table.id
        self._rows = encode(row_prefix)
        self._columns = tuple(map(encode, prefixes))
        self._from = encode(start or b"")
        self._to = None if stop is None else encode(stop)
        if self._to is not None and self._from > self._to:
            raise ValueError("the range of rows is reversed: it begins above its end")
        self._in_order = table.ordered and not hash_order
        self._after = key_of(after, table.id) if self._in_order and after is not None else None
        self._stretch = Stretch.of(table.id, part, None if self._in_order else after)
        self._first = positions(part)[0]
        self._pages = 0

    def place(self, key: Key) -> Key | bytes:
        """The keys come in the order of these."""
        return key if self._in_order else encoded(key)

    def takes(self, key: Key) -> bool:
        table, row = unscoped(key[0])
        return (
            table == self._table
            and row.startswith(self._rows)
            and self._from <= row
            and (self._to is None or row < self._to)
            and self.takes_column(key[1])
            and (self._after is None or key > self._after)
            and self._stretch.includes(key)
        )

    def takes_column(self, column: bytes) -> bool:
        """A node of an earlier release heeds only what the prefixes have in common."""
        return column.startswith(self._columns)

    def _wanted(self) -> dict[str, Any]:
        wanted = {
            "table": self._table,
            "row_prefix": self._rows,
            "from_row": self._from,
            "to_row": self._to,
            "column_prefix": os.path.commonprefix(self._columns),
            "column_prefixes": self._columns if len(self._columns) > 1 else (),
            "keys_only": self.keys_only,
        }
        if self._in_order:
            wanted |= {"ordered": True, "first": self._first, "last": self._stretch.last}
        return wanted

    def _start(self) -> bytes:
        return b"" if self._after is None else encoded(self._after) + b"\0"

    async def page(self, fetch: Fetch, resume: bytes) -> Message:
        if not self._in_order:
            return await self._stretch.page(fetch, self._wanted(), resume)
        brief = {"brief": True, "limit": _BRIEF_KEYS} if self._pages < _BRIEF_PAGES else {}
        response = await fetch(self._wanted() | brief, resume or self._start())
        self._pages += 1
        return response

    async def count(self, fetch: Fetch) -> Count:
        keys = rows = 0
        wanted = self._wanted() | {"count": True, "last": self._stretch.last}
        while True:
            counted = (await fetch(wanted, self._start() if self._in_order else self._stretch.first)).counted
            keys += counted.keys
            rows += counted.rows
            if not counted.rest:
                return Count(keys, rows)
            wanted["rest"] = counted.rest
