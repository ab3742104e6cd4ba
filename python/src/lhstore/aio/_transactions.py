"""Snapshots and transactions, as asyncio programs see them."""

from collections.abc import AsyncIterator, Generator, Iterable, Sequence
from typing import Any, AnyStr, Self, Unpack, overload

from lhstore._attempt import Attempt, Entry, K
from lhstore._columns import Bounds, Columns
from lhstore._encoding import Name
from lhstore._parts import Part
from lhstore._scans import Count, Prefixes, Rows, Scanning
from lhstore._tables import In


class Resource:
    """Opened by `await` or by `async with`."""

    async def _open(self) -> None:
        raise NotImplementedError

    async def close(self) -> None:
        raise NotImplementedError

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        try:
            await self._open()
        except BaseException:
            await self.close()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Snapshot(Resource):
    """The keys as of one timestamp. See `lhstore.Snapshot`."""

    def __init__(self, attempt: Attempt) -> None:
        self._attempt = attempt

    async def _open(self) -> None:
        await self._attempt.start()

    async def timestamp(self) -> int:
        return await self._attempt.start()

    async def cursor(self) -> str:
        return await self._attempt.cursor()

    async def get(self, row: Name, column: Name = b"", *, table: In = None) -> bytes | None:
        return await self._attempt.get(row, column, table=table)

    async def get_entry(self, row: Name, column: Name = b"", *, table: In = None) -> Entry | None:
        return await self._attempt.get_entry(row, column, table)

    async def get_all(self, keys: Iterable[K], *, table: In = None) -> dict[K, bytes]:
        return await self._attempt.get_all(keys, table)

    def list(
        self, row: AnyStr, prefix: Name = "", *, table: In = None, **bounds: Unpack[Bounds]
    ) -> AsyncIterator[tuple[AnyStr, bytes]]:
        return self._attempt.list_row(row, Columns(prefix, **bounds), table)

    @overload
    def scan(
        self, *, row_prefix: str = "", column_prefix: str | Sequence[str] = "", table: In = None, **options: Unpack[Scanning]
    ) -> AsyncIterator[tuple[str, str, bytes]]: ...
    @overload
    def scan(
        self, *, row_prefix: bytes = b"", column_prefix: bytes | Sequence[bytes] = b"", table: In = None, **options: Unpack[Scanning]
    ) -> AsyncIterator[tuple[bytes, bytes, bytes]]: ...
    def scan(
        self, *, row_prefix: Name = "", column_prefix: Prefixes = "", table: In = None, **options: Unpack[Scanning]
    ) -> AsyncIterator[tuple[Name, Name, bytes]]:
        return self._attempt.scan(row_prefix, column_prefix, options, table)

    async def count(
        self, *, row_prefix: Name = "", column_prefix: Prefixes = "", table: In = None, **options: Unpack[Rows]
    ) -> Count:
        return await self._attempt.count(row_prefix, column_prefix, options, table)

    @overload
    def changes(
        self, since: int | str, *, row_prefix: str = "", column_prefix: str = "", table: In = None, **part: Unpack[Part]
    ) -> AsyncIterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self,
        since: int | str,
        *,
        row_prefix: bytes = b"",
        column_prefix: bytes = b"",
        table: In = None,
        **part: Unpack[Part],
    ) -> AsyncIterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(
        self,
        since: int | str,
        *,
        row_prefix: Name = "",
        column_prefix: Name = "",
        table: In = None,
        **part: Unpack[Part],
    ) -> AsyncIterator[tuple[Name, Name, bytes | None]]:
        return self._attempt.changes(since, row_prefix, column_prefix, part, table)

    async def close(self) -> None:
        self._attempt.close()


class Transaction(Snapshot):
    """A snapshot with writes. See `lhstore.Transaction`. What only buffers, as `put` does, is not awaited."""

    def put(self, row: Name, column: Name, value: bytes | bytearray | memoryview, *, table: In = None) -> None:
        self._attempt.put(row, column, value, table)

    def delete(self, row: Name, column: Name = b"", *, table: In = None) -> None:
        self._attempt.delete(row, column, table)

    async def delete_row(self, row: Name, *, table: In = None) -> int:
        """It lists the row, so it is awaited."""
        return await self._attempt.delete_row(row, table)

    def trigger(self, observer: str, row: Name, column: Name = b"", *, table: In = None) -> None:
        self._attempt.trigger(observer, row, column, table)

    async def commit(self) -> int:
        return await self._attempt.commit()

    @property
    def commit_timestamp(self) -> int | None:
        return self._attempt.commit_timestamp
