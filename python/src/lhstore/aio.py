"""The client for asyncio. A store belongs to the event loop that opened it."""

import asyncio
import math
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Generator, Iterable
from pathlib import Path
from typing import Any, AnyStr, Self, TypeVar, overload

from lhstore._attempt import Attempt, Attempts, K
from lhstore._cluster import Cluster, failure
from lhstore._encoding import Name, read_cursor, read_handle
from lhstore._feed import Position, Round
from lhstore._schema import OK, ROLLED_BACK
from lhstore._tag import client_tag

__all__ = ["Feed", "FeedBatch", "Snapshot", "Store", "Transaction", "connect"]

T = TypeVar("T")

#: More first reads than this wait in the process, where they hold no snapshot and cost the cluster nothing.
_MOST_STARTING = 512


def connect(
    addresses: str | Iterable[str] = "127.0.0.1:7400",
    *,
    tls: str | os.PathLike[str] | None = None,
    timeout: float = 30.0,
    link: str | None = None,
    name: str | None = None,
    priority: str = "normal",
) -> "Store":
    """Like `lhstore.connect`. Await the store, or enter it with `async with`."""
    seeds = [address.strip() for address in (addresses.split(",") if isinstance(addresses, str) else addresses)]
    if not seeds:
        raise ValueError("give at least one address")
    if not 0 < timeout < math.inf:
        raise ValueError(f"the timeout is a positive number of seconds, not {timeout}")
    tag = client_tag(name, priority)
    agent = os.environ.get("LHSTORE_LINK", "") if link is None else link
    return Store(Cluster(seeds, None if tls is None else Path(tls), timeout, agent.strip(), tag))


class _Resource:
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


class Snapshot(_Resource):
    """The keys as of one timestamp. See `lhstore.Snapshot`."""

    def __init__(self, attempt: Attempt) -> None:
        self._attempt = attempt

    async def _open(self) -> None:
        await self._attempt.start()

    async def timestamp(self) -> int:
        return await self._attempt.start()

    async def cursor(self) -> str:
        return await self._attempt.cursor()

    async def get(self, row: Name, column: Name = b"") -> bytes | None:
        return await self._attempt.get(row, column)

    async def get_all(self, keys: Iterable[K]) -> dict[K, bytes]:
        return await self._attempt.get_all(keys)

    def list(self, row: AnyStr, prefix: Name = "") -> AsyncIterator[tuple[AnyStr, bytes]]:
        return self._attempt.list_row(row, prefix)

    @overload
    def scan(self, *, row_prefix: str = "", column_prefix: str = "") -> AsyncIterator[tuple[str, str, bytes]]: ...
    @overload
    def scan(
        self, *, row_prefix: bytes = b"", column_prefix: bytes = b""
    ) -> AsyncIterator[tuple[bytes, bytes, bytes]]: ...
    def scan(self, *, row_prefix: Name = "", column_prefix: Name = "") -> AsyncIterator[tuple[Name, Name, bytes]]:
        return self._attempt.scan(row_prefix, column_prefix)

    @overload
    def changes(
        self, since: int | str, *, row_prefix: str = "", column_prefix: str = ""
    ) -> AsyncIterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self, since: int | str, *, row_prefix: bytes = b"", column_prefix: bytes = b""
    ) -> AsyncIterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(
        self, since: int | str, *, row_prefix: Name = "", column_prefix: Name = ""
    ) -> AsyncIterator[tuple[Name, Name, bytes | None]]:
        return self._attempt.changes(since, row_prefix, column_prefix)

    async def close(self) -> None:
        self._attempt.close()


class Transaction(Snapshot):
    """A snapshot with writes. See `lhstore.Transaction`. `put` and `delete` only buffer, so they are not awaited."""

    def put(self, row: Name, column: Name, value: bytes | bytearray | memoryview) -> None:
        self._attempt.put(row, column, value)

    def delete(self, row: Name, column: Name = b"") -> None:
        self._attempt.delete(row, column)

    async def commit(self) -> int:
        return await self._attempt.commit()

    @property
    def commit_timestamp(self) -> int | None:
        return self._attempt.commit_timestamp


class FeedBatch(_Resource):
    """A feed's changes up to one snapshot. See `lhstore.FeedBatch`."""

    def __init__(self, changes: Round) -> None:
        self._round = changes

    async def _open(self) -> None:
        await self._round.open()

    @overload
    def changes(
        self, *, row_prefix: str = "", column_prefix: str = ""
    ) -> AsyncIterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self, *, row_prefix: bytes = b"", column_prefix: bytes = b""
    ) -> AsyncIterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(
        self, *, row_prefix: Name = "", column_prefix: Name = ""
    ) -> AsyncIterator[tuple[Name, Name, bytes | None]]:
        return self._round.changes(row_prefix, column_prefix)

    async def cursor(self) -> str:
        return await self._round.attempt.cursor()

    async def acknowledge(self) -> None:
        await self._round.acknowledge()

    async def close(self) -> None:
        self._round.attempt.close()


class Feed:
    """A reader of a feed. See `lhstore.Feed`."""

    def __init__(self, store: "Store", position: Position) -> None:
        self._store = store
        self._position = position

    def read(self) -> FeedBatch:
        return FeedBatch(Round(self._position, self._store.snapshot()._attempt))

    async def position(self) -> str:
        return await self._position.cursor()

    async def acknowledge(self, cursor: str) -> None:
        async with self._store.snapshot() as now:
            if read_cursor(cursor)[0] > await now.timestamp():
                raise ValueError(f"the cursor {cursor} is in the future")
        await self._position.acknowledge(cursor)


class Store(_Resource):
    """A cluster. See `lhstore.Store`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._admission = asyncio.Semaphore(_MOST_STARTING)

    async def _open(self) -> None:
        await self._cluster.open()

    async def transact(self, function: Callable[[Transaction], Awaitable[T]]) -> T:
        attempts = self._attempts()
        while True:
            attempt = attempts.next()
            try:
                result = await function(Transaction(attempt))
                await attempt.finish()
                return result
            except BaseException as error:
                if not await attempts.may_rerun(attempt, error):
                    raise

    def _attempts(self) -> Attempts:
        return Attempts(self._cluster, self._admission)

    def begin(self) -> Transaction:
        return Transaction(Attempt(self._cluster, self._admission))

    def snapshot(self, at: int | None = None) -> Snapshot:
        return Snapshot(Attempt(self._cluster, self._admission, at=at))

    def feed(self, name: str, *, part: tuple[int, int] = (1, 1)) -> Feed:
        return Feed(self, Position(self._cluster, name, part))

    async def outcome(self, handle: str) -> int | None:
        generation, start, primary = read_handle(handle)
        deadline = self._cluster.deadline()
        if generation != self._cluster.generation:
            await self._cluster.find_nodes(deadline)
        if generation != self._cluster.generation and generation not in self._cluster.earlier_generations:
            raise ValueError("the handle is from another cluster, so this one can't tell whether it committed")
        response = await self._cluster.outcome(start, primary, None, deadline)
        if response.code not in (OK, ROLLED_BACK):
            raise failure(response)
        return int(response.timestamp) if response.code == OK else None

    async def close(self) -> None:
        await self._cluster.close()
