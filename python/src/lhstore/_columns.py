"""Listings of a row's columns, and of several rows' as one."""

import asyncio
import bisect
import math
import operator
import sys
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypedDict

from lhstore._encoding import Name, encode, unpack_later, unscoped
from lhstore._listing import Listing, OwnWrites, Paged
from lhstore._reads import Reads, Trail
from lhstore._schema import Message
from lhstore._writes import Writes

#: Short, since many callers want only the first few.
_FIRST_PAGE_KEYS = 1024
_PAGE_KEYS = 10_000
#: In the pages of all rows that are merged.
_MERGED_KEYS = 64_000
_MERGED_BYTES = 8 << 20


class Bounds(TypedDict, total=False):
    """Which columns to list, and how. The bounds are the same in both directions."""

    #: Only this column and those above it.
    start: Name | None
    #: Only the columns above this one.
    after: Name | None
    #: Only the columns below this one.
    stop: Name | None
    #: The highest column first.
    reverse: bool
    limit: int | None
    #: Every value comes empty, and the nodes send none.
    keys_only: bool


class Columns:
    """A prefix and `Bounds`, as one range."""

    def __init__(
        self,
        prefix: Name = b"",
        *,
        start: Name | None = None,
        after: Name | None = None,
        stop: Name | None = None,
        reverse: bool = False,
        limit: int | None = None,
        keys_only: bool = False,
    ) -> None:
        self.prefix = encode(prefix)
        self.reverse = reverse
        self.keys_only = keys_only
        self.limit = sys.maxsize if limit is None else operator.index(limit)
        if self.limit < 0:
            raise ValueError("the limit must not be negative")
        self.is_range = reverse or (start, after, stop) != (None, None, None)
        self.low = max(
            self.prefix, b"" if start is None else encode(start), b"" if after is None else encode(after) + b"\0"
        )
        ends = [] if stop is None else [encode(stop)]
        if stem := self.prefix.rstrip(b"\xff"):
            ends.append(stem[:-1] + (stem[-1] + 1).to_bytes())
        #: The first column beyond them, or empty for the row's end.
        self.high = min(ends, default=b"")
        if ends and self.high <= self.low:
            self.limit = 0


class RowListing(Listing[tuple[Any, bytes]]):
    """The stored columns, with what the transaction had written when it began."""

    def __init__(
        self,
        fetch: Callable[[dict[str, Any], bytes], Awaitable[Message]],
        row: bytes,
        columns: Columns,
        name: Callable[[bytes], Name],
        writes: Writes,
        reads: Reads | None,
    ) -> None:
        own = writes.in_row(row, columns.low, columns.high, columns.reverse, columns.limit)
        self._keys_only = columns.keys_only
        if columns.keys_only:
            own = {column: value and b"" for column, value in own.items()}
        self._own = OwnWrites(own, bytes, columns.reverse)
        super().__init__(self._fetch_page, self._merge, self._own.rest)
        self._source = fetch
        table, row_name = unscoped(row)
        self._wanted: dict[str, Any] = {"table": table, "row": row_name, "column_prefix": columns.prefix}
        self._wanted["keys_only"] = columns.keys_only
        if columns.is_range:
            self._wanted |= {"from_column": columns.low, "to_column": columns.high, "backwards": columns.reverse}
        self._name = name
        self._reverse = columns.reverse
        self._left = columns.limit
        self._page_keys, self._most_page_keys = _FIRST_PAGE_KEYS, _PAGE_KEYS
        self._last_page_keys = 0
        self._trail = None
        if not columns.limit:
            self.close()
        elif reads:
            self._trail = Trail(row, columns.low, columns.high, columns.reverse)
            reads.trails.append(self._trail)

    def _fetch_page(self, resume: bytes) -> Awaitable[Message]:
        # Each of its own writes may hide a key.
        keys = min(self._left + len(self._own.ahead), self._page_keys, self._most_page_keys)
        self._page_keys = 4 * keys
        return self._source({**self._wanted, "limit": keys}, resume)

    def be_one_of(self, rows: int) -> None:
        """Columns are spread at random, so it first asks for its share of the limit and three standard deviations."""
        share = self._left / rows
        self._page_keys = min(self._page_keys, int(share + 3 * math.sqrt(share)) + 3)
        self._most_page_keys = min(self._most_page_keys, _MERGED_KEYS // rows)
        self._wanted["bytes"] = _MERGED_BYTES // rows

    def top_up(self) -> Awaitable[None] | None:
        """The next page, if half of the last is used up."""
        wanted = min(self._last_page_keys // 2 + 1, self._left)
        return self.fill(len(self._ready) + 1) if len(self._ready) < wanted and not self._fetched_all else None

    def _merge(self, items: Message) -> Iterable[tuple[bytes, bytes]]:
        self._last_page_keys = len(items)
        return self._own.into([(item.column, b"" if self._keys_only else unpack_later(item.value)) for item in items])

    def take(self, end: type[Exception]) -> tuple[Any, bytes]:
        if not self._ready:
            if self._trail:
                self._trail.show_end()
            raise end
        column, value = super().take(end)
        if self._trail:
            self._trail.show(column)
        self._left -= 1
        if not self._left:
            self.close()
        return self._name(column), value

    def close(self) -> None:
        self._trail = None
        super().close()


class MergedRows(Paged[tuple[Any, bytes]]):
    """The same listing of several rows, as one in the order of the columns. It reads each only as far as it must."""

    def __init__(
        self,
        rows: list[RowListing],
        columns: Columns,
        name: Callable[[bytes], Name],
        confirm: Callable[[], Awaitable[object]],
    ) -> None:
        """The rows give their columns as bytes. `confirm` raises if they are not the right rows."""
        self._confirm = confirm
        self._rows = rows
        for row in rows:
            row.be_one_of(len(rows))
        self._name = name
        self._left = columns.limit
        self._next = -1 if columns.reverse else 0
        #: The next entry of each row that is not among the unread, with that row's number.
        self._heads: list[tuple[bytes, int, bytes]] = []
        self._unread = list(range(len(rows)))
        #: The number of the row that the last entry came from.
        self.row = 0

    @property
    def needs_page(self) -> bool:
        unread = self._unread
        return self._rows[unread[0]].needs_page if len(unread) == 1 else any(self._rows[i].needs_page for i in unread)

    async def fill(self) -> None:
        """Rows run out at about the same time, so they share one round trip."""
        await self._confirm()
        await asyncio.gather(*(page for row in self._rows if (page := row.top_up())))

    def take(self, end: type[Exception]) -> tuple[Any, bytes]:
        for row in self._unread:
            try:
                column, value = self._rows[row].take(StopIteration)
            except StopIteration:
                continue
            bisect.insort(self._heads, (column, row, value))
        if not self._heads:
            raise end
        column, self.row, value = self._heads.pop(self._next)
        self._unread = [self.row]
        self._left -= 1
        if not self._left:
            self.close()
        return self._name(column), value

    def close(self) -> None:
        self._heads, self._unread = [], []
