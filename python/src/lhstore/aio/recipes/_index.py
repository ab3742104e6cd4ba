"""Sorted terms, spread over rows."""

import copy
from typing import Any, Self, Unpack
from zlib import crc32

from lhstore._columns import Bounds, Columns
from lhstore._encoding import Name, encode, naming
from lhstore._listing import Paged
from lhstore.aio._store import Store
from lhstore.aio.recipes._shared import Reader, SpreadOverRows, Writer


class Index(SpreadOverRows):
    """See `lhstore.recipes.Index`. Await it before you use it."""

    def __init__(self, store: Store, name: str, rows: int | None = None) -> None:
        super().__init__(store, name + "#index", name + "#index//", rows, name + "#index/copy#index")

    def group(self, group: str) -> Self:
        """A part with terms and rows of its own, such as one site's. A new index stands for the group ""."""
        part = copy.copy(self)
        part._stem = encode(self._header + "/" + group + "/")
        return part

    def put(self, tx: Writer, term: Name, value: bytes = b"") -> None:
        tx.put(self._row_of(term), term, value)
        self._wrote(tx)

    def delete(self, tx: Writer, term: Name) -> None:
        tx.delete(self._row_of(term), term)
        self._wrote(tx)

    async def get(self, snapshot: Reader, term: Name) -> bytes | None:
        await self._confirm(snapshot._attempt)
        return await snapshot._attempt.get(self._row_of(term), term)

    def list(self, snapshot: Reader, prefix: Name = "", **bounds: Unpack[Bounds]) -> Paged[tuple[Any, bytes]]:
        """The `(term, value)` pairs in order, as a row's listing gives them. Terms have the type of `prefix`."""
        return self._list_all(snapshot._attempt, Columns(prefix, **bounds), naming(prefix))

    def _row_of(self, term: Name) -> bytes:
        return self._row(crc32(encode(term)) % self._rows)

    def _finds(self, rows: int, row: int, column: bytes) -> bool:
        return crc32(column) % rows == row
