"""The calls that block. Each runs on the store's own event loop, and a transaction's function on the caller's thread."""

import os
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import AnyStr, Self, TypeVar, Unpack, overload

from lhstore import aio
from lhstore._attempt import Attempt, Entry, K
from lhstore._columns import Bounds, Columns
from lhstore._encoding import Key, Name, names_of
from lhstore._feed import Round
from lhstore._listing import BlockingListing
from lhstore._loop_thread import LoopThread, blocking
from lhstore._parts import Part
from lhstore._runs import DEADLINE_SECONDS
from lhstore._scans import Count, Prefixes, Rows, Scanning
from lhstore._slow import OnSlow
from lhstore._tables import In, Table
from lhstore._threads import MOST_THREADS, Threads, finished, require_plain

T = TypeVar("T")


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
    """Finds the cluster through any of the addresses: `HOST:PORT`, with commas between them.

    `tls` is the `client` folder that `lhstore certs` made. `timeout` is the seconds that each call may take, and for
    which `transact` keeps rerunning. `link` is the address of this machine's `lhstore link`: by default the variable
    `LHSTORE_LINK`, and none if it is empty. `name` shows in `top` and `locks`, and is by default the script's. With the
    `priority` "batch", the store gets what others leave over.

    With `on_slow=(seconds, listener)`, the listener gets a `SlowTransaction` for each that took so long. It runs on the
    store's own thread, and so must be quick and not call the store.
    """
    return Store(
        aio.connect(addresses, tls=tls, timeout=timeout, link=link, name=name, priority=priority, on_slow=on_slow)
    )


class Snapshot:
    """The keys as of one timestamp. Close it: an open one keeps old versions from being cleaned up."""

    def __init__(self, attempt: Attempt, loop: LoopThread) -> None:
        self._attempt = attempt
        self._loop = loop

    def _in(self, table: In) -> In:
        """A name is looked up when the store first meets it."""
        tables = self._attempt.tables
        return self._loop.run(lambda: tables.of(table)) if tables.is_unopened(table) else table

    def timestamp(self) -> int:
        """It sees the commits below this."""
        return self._loop.run(self._attempt.start)

    def cursor(self) -> str:
        """Its timestamp, and whose history that is in. Save it as a later snapshot's `since`."""
        return self._loop.run(self._attempt.cursor)

    def get(self, row: Name, column: Name = b"", *, table: In = None) -> bytes | None:
        """None if the key is absent."""
        known = self._in(table)
        return self._loop.run(lambda: self._attempt.get(row, column, table=known))

    def get_entry(self, row: Name, column: Name = b"", *, table: In = None) -> Entry | None:
        """The value with its commit's timestamp. It costs the node more than `get`."""
        known = self._in(table)
        return self._loop.run(lambda: self._attempt.get_entry(row, column, known))

    def get_all(self, keys: Iterable[K], *, table: In = None) -> dict[K, bytes]:
        """Reads `(row, column)` tuples in parallel. Absent keys are left out."""
        # The iterable may be a listing, which must not run on the loop's thread.
        wanted, known = tuple(keys), self._in(table)
        return self._loop.run(lambda: self._attempt.get_all(wanted, known))

    def list(
        self, row: AnyStr, prefix: Name = "", *, table: In = None, **bounds: Unpack[Bounds]
    ) -> Iterator[tuple[AnyStr, bytes]]:
        """A row's `(column, value)` pairs in byte order, fetched page by page. Columns have the type of `row`.

        They are from `start` on or `after` that column, and below `stop`, also if it goes in `reverse`. A `limit` spares
        the node the rest.
        """
        return BlockingListing(self._attempt.list_row(row, Columns(prefix, **bounds), self._in(table)), self._loop.run)

    @overload
    def scan(
        self, *, row_prefix: str = "", column_prefix: str | Sequence[str] = "", table: In = None, **options: Unpack[Scanning]
    ) -> Iterator[tuple[str, str, bytes]]: ...
    @overload
    def scan(
        self, *, row_prefix: bytes = b"", column_prefix: bytes | Sequence[bytes] = b"", table: In = None, **options: Unpack[Scanning]
    ) -> Iterator[tuple[bytes, bytes, bytes]]: ...
    def scan(
        self, *, row_prefix: Name = "", column_prefix: Prefixes = "", table: In = None, **options: Unpack[Scanning]
    ) -> Iterator[tuple[Name, Name, bytes]]:
        """Each `(row, column, value)` once: by row in an ordered table, and otherwise in no useful order.

        Rows and columns are bytes if a prefix or a bound is. `column_prefix` may be a list, of which any will do.
        In an ordered table, `start` is the lowest row, and `stop` the first that is left out.
        `part=(3, 8)` reads the third of eight. `after` is the `(row, column)` that an interrupted scan gave last.
        """
        return BlockingListing(self._attempt.scan(row_prefix, column_prefix, options, self._in(table)), self._loop.run)

    def count(
        self, *, row_prefix: Name = "", column_prefix: Prefixes = "", table: In = None, **options: Unpack[Rows]
    ) -> Count:
        """How many keys and rows that scan would give. The nodes count them, and send only numbers."""
        known = self._in(table)
        return self._loop.run(lambda: self._attempt.count(row_prefix, column_prefix, options, known))

    @overload
    def changes(
        self, since: int | str, *, row_prefix: str = "", column_prefix: str = "", table: In = None, **part: Unpack[Part]
    ) -> Iterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self,
        since: int | str,
        *,
        row_prefix: bytes = b"",
        column_prefix: bytes = b"",
        table: In = None,
        **part: Unpack[Part],
    ) -> Iterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(
        self,
        since: int | str,
        *,
        row_prefix: Name = "",
        column_prefix: Name = "",
        table: In = None,
        **part: Unpack[Part],
    ) -> Iterator[tuple[Name, Name, bytes | None]]:
        """As `scan`, for the keys that were written or deleted since that snapshot. A deleted key's value is None."""
        return BlockingListing(
            self._attempt.changes(since, row_prefix, column_prefix, part, self._in(table)), self._loop.run
        )

    def close(self) -> None:
        self._attempt.end()
        self._loop.post(self._attempt.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Transaction(Snapshot):
    """A snapshot with writes, which its own reads see. Closing it without a commit drops them."""

    def put(self, row: Name, column: Name, value: bytes | bytearray | memoryview, *, table: In = None) -> None:
        self._attempt.put(row, column, value, self._in(table))

    def delete(self, row: Name, column: Name = b"", *, table: In = None) -> None:
        self._attempt.delete(row, column, self._in(table))

    def delete_row(self, row: Name, *, table: In = None) -> int:
        """Deletes the columns that the row has in this transaction, all or none, and gives their number.

        One that another transaction adds meanwhile stays, unless this one is serializable, in which case they conflict.
        """
        known = self._in(table)
        return self._loop.run(lambda: self._attempt.delete_row(row, known))

    def trigger(self, observer: str, row: Name, column: Name = b"", *, table: In = None) -> None:
        """Notifies the observer of the key if this commits, without writing the key. Triggers never conflict."""
        self._attempt.trigger(observer, row, column, self._in(table))

    def commit(self) -> int:
        """For a transaction from `begin`. Gives the commit timestamp, or with no writes the start."""
        return self._loop.run(self._attempt.commit)

    @property
    def commit_timestamp(self) -> int | None:
        """None until it has committed."""
        return self._attempt.commit_timestamp


class FeedBatch:
    """A feed's changes up to one snapshot. Close it once you have applied them.

    Until then it keeps other readers from its rows, and old versions from being cleaned up.
    """

    def __init__(self, changes: Round, loop: LoopThread) -> None:
        self._round = changes
        self._loop = loop
        self._snapshot = Snapshot(changes.attempt, loop)

    @overload
    def changes(
        self, *, row_prefix: str = "", column_prefix: str = "", table: In = None
    ) -> Iterator[tuple[str, str, bytes | None]]: ...
    @overload
    def changes(
        self, *, row_prefix: bytes = b"", column_prefix: bytes = b"", table: In = None
    ) -> Iterator[tuple[bytes, bytes, bytes | None]]: ...
    def changes(
        self, *, row_prefix: Name = "", column_prefix: Name = "", table: In = None
    ) -> Iterator[tuple[Name, Name, bytes | None]]:
        """As `Snapshot.changes` gives them. Each call begins again.

        They raise LeaseLostError if this reader was paused or cut off, and another has taken over.
        """
        return BlockingListing(
            self._round.changes(row_prefix, column_prefix, self._snapshot._in(table)), self._loop.run
        )

    def cursor(self) -> str:
        """The snapshot that these changes lead to. It also names the feed, the part and the prefixes asked for."""
        return self._loop.run(self._round.cursor)

    def acknowledge(self) -> None:
        """Says that all its changes have been dealt with, and returns once that is durable."""
        self._loop.run(self._round.acknowledge)

    def close(self) -> None:
        self._snapshot.close()
        if self._loop.usable:
            self._loop.run(self._round.close)
        else:
            self._loop.post(self._round.abandon)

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
        """All that has changed from the last acknowledgement until now. It waits while another reader has the rows."""
        return FeedBatch(self._loop.run(self._feed.read)._round, self._loop)

    def position(self) -> str:
        """The cursor up to which all of this reader's rows have been acknowledged."""
        return self._loop.run(self._feed.position)

    def acknowledge(self, cursor: str) -> None:
        """For a caller that has only the batch's cursor. Any other is refused, if it would move the feed."""
        self._loop.run(lambda: self._feed.acknowledge(cursor))

    def skip_to(self, cursor: str) -> None:
        """Moves this reader's rows to any snapshot's cursor. The changes up to there never come, read or not."""
        self._loop.run(lambda: self._feed.skip_to(cursor))


class Worker:
    """One call of `run`."""

    def __init__(self, worker: aio.Worker, loop: LoopThread) -> None:
        self._worker = worker
        self._loop = loop
        loop.run(lambda: worker)

    def close(self) -> None:
        """Gives back the work that has not begun, and waits for the runs in progress, until their deadlines."""
        if self._loop.usable:
            self._loop.run(self._worker.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Observers:
    """Functions that run after keys change, each in a transaction of its own.

    For each change, at least one run that sees it commits, and for one notification at most one does.
    """

    def __init__(self, observers: aio.Observers, loop: LoopThread) -> None:
        self._aio = observers
        self._loop = loop

    define = blocking(aio.Observers.define)
    drop = blocking(aio.Observers.drop)
    backlog = blocking(aio.Observers.backlog)
    await_idle = blocking(aio.Observers.await_idle)
    status = blocking(aio.Observers.status)
    workers = blocking(aio.Observers.workers)
    definitions = blocking(aio.Observers.definitions)

    def run(
        self,
        name: str,
        function: Callable[[Transaction, str, str], object],
        *,
        concurrency: int = 16,
        deadline: float = DEADLINE_SECONDS,
        serializable: bool = False,
    ) -> Worker:
        """Calls `function(tx, row, column)` for the observer's notifications, on other threads, until it is closed.

        As in `transact`, it may run again, so it should change nothing but the transaction. If it raises, or takes more
        than `deadline` seconds, nothing is written, and that key is tried again later.
        """
        require_plain(function)
        threads = Threads(deadline)

        def call(attempt: Attempt, key: Key) -> Awaitable[None]:
            return threads.call(key, partial(function, Transaction(attempt, self._loop), *names_of(key)))

        worker = self._aio._worker(name, call, min(concurrency, MOST_THREADS), serializable, deadline=deadline)
        return Worker(worker, self._loop)


class Store:
    """A cluster. Make one for a process, and share it among its threads."""

    def __init__(self, store: aio.Store) -> None:
        self._store = store
        self._loop = LoopThread()
        self.observers = Observers(store.observers, self._loop)
        try:
            self._loop.run(lambda: store)
        except BaseException:
            self.close()
            raise

    def transact(self, function: Callable[[Transaction], T], *, serializable: bool = False) -> T:
        """Runs the function, commits, and gives its result. If it raises, nothing is written.

        After a conflict it runs again on a new snapshot, so it should have no other effects. If it is `serializable`,
        it commits only if all that it got and listed is unchanged.
        """
        attempts = self._store._attempts(serializable)
        while True:
            attempt = attempts.next()
            try:
                result = finished(function(Transaction(attempt, self._loop)))
                self._loop.run(attempt.finish)
                return result
            except BaseException as error:
                if not (self._loop.usable and self._loop.run(partial(attempts.may_rerun, attempt, error))):
                    raise

    def begin(self, *, serializable: bool = False) -> Transaction:
        """A transaction that you commit or close yourself. Conflicts are yours to handle."""
        return Transaction(self._loop.run(lambda: self._store.begin(serializable=serializable))._attempt, self._loop)

    def snapshot(self, at: int | None = None) -> Snapshot:
        """A view of every commit that has been acknowledged, or of those with a timestamp below `at`."""
        return Snapshot(self._loop.run(lambda: self._store.snapshot(at))._attempt, self._loop)

    def table(self, name: str) -> Table:
        """The table that has this name now, for `table=`. It asks a node, so keep the answer.

        `table=` also takes the name, which then means the table that this store has last found under it.
        """
        return self._loop.run(lambda: self._store.table(name))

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
