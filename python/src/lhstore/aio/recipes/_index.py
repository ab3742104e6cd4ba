"""Sorted terms, spread over rows."""

import copy
from typing import Any, Self, Unpack
from zlib import crc32

from lhstore._columns import Bounds, Columns, MergedRows
from lhstore._encoding import Name, encode, naming
from lhstore._listing import Paged
from lhstore.aio._store import Store
from lhstore.aio.recipes._shared import Reader, SpreadOverRows, Writer


class Index(SpreadOverRows):
    """See `lhstore.recipes.Index`. Await it before you use it."""

    def __init__(self, store: Store, name: str, rows: int | None = None) -> None:
        super().__init__(store, name + "#index", rows)
        self._stem = encode(self._header + "//")

    def group(self, group: str) -> Self:
        """A part with terms and rows of its own, such as one site's. A new index stands for the group ""."""
        part = copy.copy(self)
        part._stem = encode(self._header + "/" + group + "/")
        return part

    def put(self, tx: Writer, term: Name, value: bytes = b"") -> None:
        tx.put(self._row_of(term), term, value)

    def delete(self, tx: Writer, term: Name) -> None:
        tx.delete(self._row_of(term), term)

    async def get(self, snapshot: Reader, term: Name) -> bytes | None:
        return await snapshot._attempt.get(self._row_of(term), term)

    def list(self, snapshot: Reader, prefix: Name = "", **bounds: Unpack[Bounds]) -> Paged[tuple[Any, bytes]]:
        """The `(term, value)` pairs in order, as a row's listing gives them. Terms have the type of `prefix`."""
        terms = Columns(prefix, **bounds)
        rows = [snapshot._attempt.list_row(self._stem + b"%d" % row, terms) for row in range(self._rows)]
        return MergedRows(rows, terms, naming(prefix))

    def _row_of(self, term: Name) -> bytes:
        return self._stem + b"%d" % (crc32(encode(term)) % self._rows)
