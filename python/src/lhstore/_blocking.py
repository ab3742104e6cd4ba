"""The calls that block. Each runs on the store's own event loop, and a transaction's function on the caller's thread."""

import inspect
import os
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import AnyStr, Self, TypeVar, overload

from lhstore import aio
from lhstore._attempt import Attempt, K
from lhstore._encoding import Name
from lhstore._feed import Round
from lhstore._listing import BlockingListing
from lhstore._loop_thread import LoopThread

T = TypeVar("T")


def connect(
    addresses: str | Iterable[str] = "127.0.0.1:7400",
    *,
    tls: str | os.PathLike[str] | None = None,
    timeout: float = 30.0,
    link: str | None = None,
    name: str | None = None,
    priority: str = "normal",
) -> "Store":
    """Finds the cluster through any of the addresses: `HOST:PORT`, with commas between them.

    `tls` is the `client` folder that `lhstore certs` made. `timeout` is the seconds that each call may take, and for
    which `transact` keeps rerunning. `link` is the address of this machine's `lhstore link`: by default the variable
    `LHSTORE_LINK`, and none if it is empty. `name` shows in `top` and `locks`, and is by default the script's. With the
    `priority` "batch", the store gets what others leave over.
    """
    return Store(aio.connect(addresses, tls=tls, timeout=timeout, link=link, name=name, priority=priority))


class Snapshot:
    """The keys as of one timestamp. Close it: an open one keeps old versions from being cleaned up."""

    def __init__(self, attempt: Attempt, loop: LoopThread) -> None:
        self._attempt = attempt
        self._loop = loop

    def timestamp(self) -> int:
        """It sees the commits below this."""
        return self._loop.run(self._attempt.start)

    def cursor(self) -> str:
        """Its timestamp, and whose history that is in. Save it as a later snapshot's `since`."""
        return self._loop.run(self._attempt.cursor)

    def get(self, row: Name, column: Name = b"") -> bytes | None:
        """None if the key is absent."""
        return self._loop.run(lambda: self._attempt.get(row, column))

    def get_all(self, keys: Iterable[K]) -> dict[K, bytes]:
        """Reads `(row, column)` tuples in parallel. Absent keys are left out."""
        # The iterable may be a listing, which must not run on the loop's thread.
        wanted = tuple(keys)
        return self._loop.run(lambda: self._attempt.get_all(wanted))

    def list(self, row: AnyStr, prefix: Name = "") -> Iterator[tuple[AnyStr, bytes]]:
        """A row's `(column, value)` pairs in byte order, fetched page by page. Columns have the type of `row`."""
        return BlockingListing(self._attempt.list_row(row, prefix), self._loop.run)

    @overload
    def scan(self, *, row_prefix: str = "", column_prefix: str = "") -> Iterator[tuple[str, str, bytes]]: ...
    @overload
    def scan(self, *, row_prefix: bytes = b"", column_prefix: bytes = b"") -> Iterator[tuple[bytes, bytes, bytes]]: ...
    def scan(self, *, row_prefix: Name = "", column_prefix: Name = "") -> Iterator[tuple[Name, Name, bytes]]:
        """Each `(row, column, value)` once, in no useful order. Rows and columns are bytes if a prefix is."""
        return BlockingListing(self._attempt.scan(row_prefix, column_prefix), self._loop.run)

    @overload
    def changes(
        self, since: int | str, *, row_prefix: str = "", column_prefix: str = ""
    ) -> Iterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self, since: int | str, *, row_prefix: bytes = b"", column_prefix: bytes = b""
    ) -> Iterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(
        self, since: int | str, *, row_prefix: Name = "", column_prefix: Name = ""
    ) -> Iterator[tuple[Name, Name, bytes | None]]:
        """As `scan`, for the keys that were written or deleted since that snapshot. A deleted key's value is None."""
        return BlockingListing(self._attempt.changes(since, row_prefix, column_prefix), self._loop.run)

    def close(self) -> None:
        self._attempt.end()
        self._loop.post(self._attempt.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Transaction(Snapshot):
    """A snapshot with writes, which its own reads see. Closing it without a commit drops them."""

    def put(self, row: Name, column: Name, value: bytes | bytearray | memoryview) -> None:
        self._attempt.put(row, column, value)

    def delete(self, row: Name, column: Name = b"") -> None:
        self._attempt.delete(row, column)

    def commit(self) -> int:
        """For a transaction from `begin`. Gives the commit timestamp, or with no writes the start."""
        return self._loop.run(self._attempt.commit)

    @property
    def commit_timestamp(self) -> int | None:
        """None until it has committed."""
        return self._attempt.commit_timestamp


class FeedBatch:
    """A feed's changes up to one snapshot. Close it: an open one keeps old versions from being cleaned up."""

    def __init__(self, changes: Round, loop: LoopThread) -> None:
        self._round = changes
        self._loop = loop
        self._snapshot = Snapshot(changes.attempt, loop)

    @overload
    def changes(self, *, row_prefix: str = "", column_prefix: str = "") -> Iterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self, *, row_prefix: bytes = b"", column_prefix: bytes = b""
    ) -> Iterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(self, *, row_prefix: Name = "", column_prefix: Name = "") -> Iterator[tuple[Name, Name, bytes | None]]:
        """As `Snapshot.changes` gives them. Each call begins again."""
        return BlockingListing(self._round.changes(row_prefix, column_prefix), self._loop.run)

    def cursor(self) -> str:
        """The snapshot that these changes lead to."""
        return self._snapshot.cursor()

    def acknowledge(self) -> None:
        """Says that all its changes have been dealt with, and returns once that is durable."""
        self._loop.run(self._round.acknowledge)

    def close(self) -> None:
        self._snapshot.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Feed:
    """A reader of a feed, or of one part of it. Changes come again until they are acknowledged."""

    def __init__(self, feed: aio.Feed, loop: LoopThread) -> None:
        self._feed = feed
        self._loop = loop

    def read(self) -> FeedBatch:
        """All that has changed from the last acknowledgement until now. It may be nothing."""
        return FeedBatch(self._loop.run(self._feed.read)._round, self._loop)

    def position(self) -> str:
        """The cursor up to which all of this reader's rows have been acknowledged."""
        return self._loop.run(self._feed.position)

    def acknowledge(self, cursor: str) -> None:
        """For a caller that no longer has the batch. An earlier cursor than the feed's changes nothing."""
        self._loop.run(lambda: self._feed.acknowledge(cursor))


class Store:
    """A cluster. Make one for a process, and share it among its threads."""

    def __init__(self, store: aio.Store) -> None:
        self._store = store
        self._loop = LoopThread()
        try:
            self._loop.run(lambda: store)
        except BaseException:
            self.close()
            raise

    def transact(self, function: Callable[[Transaction], T]) -> T:
        """Runs the function, commits, and gives its result. If it raises, nothing is written.

        After a conflict it runs again on a new snapshot, so it should have no other effects.
        """
        attempts = self._store._attempts()
        while True:
            attempt = attempts.next()
            try:
                result = function(Transaction(attempt, self._loop))
                if inspect.iscoroutine(result):
                    result.close()
                    raise TypeError("an async function needs a store from lhstore.aio.connect")
                self._loop.run(attempt.finish)
                return result
            except BaseException as error:
                if not (self._loop.usable and self._loop.run(partial(attempts.may_rerun, attempt, error))):
                    raise

    def begin(self) -> Transaction:
        """A transaction that you commit or close yourself. Conflicts are yours to handle."""
        return Transaction(self._loop.run(self._store.begin)._attempt, self._loop)

    def snapshot(self, at: int | None = None) -> Snapshot:
        """A view of every commit that has been acknowledged, or of those with a timestamp below `at`."""
        return Snapshot(self._loop.run(lambda: self._store.snapshot(at))._attempt, self._loop)

    def feed(self, name: str, *, part: tuple[int, int] = (1, 1)) -> Feed:
        """A reader of a feed that `lhstore feed create` made. `part=(3, 8)` is the third of eight that share it."""
        return Feed(self._store.feed(name, part=part), self._loop)

    def outcome(self, handle: str) -> int | None:
        """Settles an `UnknownOutcomeError`: the commit timestamp, or None if it has not committed and now never will."""
        return self._loop.run(lambda: self._store.outcome(handle))

    def close(self) -> None:
        self._loop.stop(self._store.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
