"""A store and its feeds, as asyncio programs see them."""

import asyncio
import math
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from pathlib import Path
from typing import TypeVar, overload

from lhstore._attempt import Attempt, Attempts
from lhstore._encoding import Name, read_cursor
from lhstore._feed import Position, Round
from lhstore._handle import Handle
from lhstore._net._cluster import Cluster, failure
from lhstore._schema import OK, ROLLED_BACK
from lhstore._slow import OnSlow, checked
from lhstore._tables import In, Table
from lhstore._tag import client_tag
from lhstore.aio._observers import Observers
from lhstore.aio._transactions import Resource, Snapshot, Transaction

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
    on_slow: OnSlow | None = None,
) -> "Store":
    """Like `lhstore.connect`. Await the store, or enter it with `async with`."""
    seeds = [address.strip() for address in (addresses.split(",") if isinstance(addresses, str) else addresses)]
    if not seeds:
        raise ValueError("give at least one address")
    if not 0 < timeout < math.inf:
        raise ValueError(f"the timeout is a positive number of seconds, not {timeout}")
    tag = client_tag(name, priority)
    agent = os.environ.get("LHSTORE_LINK", "") if link is None else link
    cluster = Cluster(seeds, None if tls is None else Path(tls), timeout, agent.strip(), tag)
    cluster.on_slow = checked(on_slow)
    return Store(cluster)


class FeedBatch(Resource):
    """A feed's changes up to one snapshot. See `lhstore.FeedBatch`."""

    def __init__(self, changes: Round) -> None:
        self._round = changes

    async def _open(self) -> None:
        await self._round.open()

    @overload
    def changes(
        self, *, row_prefix: str = "", column_prefix: str = "", table: In = None
    ) -> AsyncIterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self, *, row_prefix: bytes = b"", column_prefix: bytes = b"", table: In = None
    ) -> AsyncIterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(
        self, *, row_prefix: Name = "", column_prefix: Name = "", table: In = None
    ) -> AsyncIterator[tuple[Name, Name, bytes | None]]:
        return self._round.changes(row_prefix, column_prefix, table)

    async def cursor(self) -> str:
        return await self._round.cursor()

    async def acknowledge(self) -> None:
        await self._round.acknowledge()

    async def close(self) -> None:
        await self._round.close()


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
        await self._position.acknowledge(cursor)

    async def skip_to(self, cursor: str) -> None:
        async with self._store.snapshot() as now:
            if read_cursor(cursor)[0] > await now.timestamp():
                raise ValueError(f"the cursor {cursor} is in the future")
        await self._position.skip_to(cursor)


class Store(Resource):
    """A cluster. See `lhstore.Store`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._admission = asyncio.Semaphore(_MOST_STARTING)
        self.observers = Observers(cluster, partial(self._attempts, is_run=True))

    async def _open(self) -> None:
        await self._cluster.open()

    async def transact(self, function: Callable[[Transaction], Awaitable[T]], *, serializable: bool = False) -> T:
        return await self._attempts(serializable).run(lambda attempt: function(Transaction(attempt)))

    def _attempts(self, serializable: bool = False, is_run: bool = False) -> Attempts:
        return Attempts(self._cluster, self._admission, serializable, is_run)

    def begin(self, *, serializable: bool = False) -> Transaction:
        attempt = Attempt(self._cluster, self._admission, serializable=serializable)
        attempt.timeline = self._cluster.new_timeline()
        return Transaction(attempt)

    def snapshot(self, at: int | None = None) -> Snapshot:
        return Snapshot(Attempt(self._cluster, self._admission, at=at))

    async def table(self, name: str) -> Table:
        """See `lhstore.Store.table`. Here `table=` takes a name only after this call."""
        return await self._cluster.tables.open(name)

    def feed(self, name: str, *, part: tuple[int, int] = (1, 1)) -> Feed:
        return Feed(self, Position(self._cluster, name, part))

    async def outcome(self, handle: str) -> int | None:
        parsed = Handle.parse(handle)
        generation = parsed.generation
        deadline = self._cluster.deadline()
        if generation != self._cluster.generation:
            await self._cluster.find_nodes(deadline)
        if generation != self._cluster.generation and generation not in self._cluster.earlier_generations:
            raise ValueError("the handle is from another cluster, so this one can't tell whether it committed")
        response = await self._cluster.outcome(parsed, None, deadline)
        if response.code not in (OK, ROLLED_BACK):
            raise failure(response)
        return int(response.timestamp) if response.code == OK else None

    async def close(self) -> None:
        await self._cluster.close()
