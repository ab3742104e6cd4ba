"""Structures that Python and Java programs can share. Each runs its namesake in `lhstore.aio.recipes`, and is thread-safe."""

import copy
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import wraps
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, Unpack

from lhstore._attempt import Attempt
from lhstore._blocking import Snapshot, Store, Transaction, Worker
from lhstore._columns import Bounds
from lhstore._encoding import Name
from lhstore._listing import BlockingListing
from lhstore._loop_thread import blocking
from lhstore._runs import DEADLINE_SECONDS
from lhstore._tables import In
from lhstore._threads import MOST_THREADS, Threads, require_plain
from lhstore.aio import recipes as aio
from lhstore.aio.recipes import Change, Claim, Merged
from lhstore.aio.recipes._additions import C, Queues

__all__ = ["Change", "Claim", "Combiner", "Counter", "DueQueue", "Index", "Merged", "MergingCombiner", "Versions"]

P = ParamSpec("P")
T = TypeVar("T")


def _buffering(method: Callable[Concatenate[Any, P], None]) -> Callable[Concatenate[Any, P], None]:
    """For a method that only buffers writes, and so needs no event loop."""

    @wraps(method)
    def call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> None:
        method(self._aio, *args, **kwargs)

    return call


def _reading(method: Callable[Concatenate[Any, P], Awaitable[T]]) -> Callable[Concatenate[Any, P], T]:
    """For a method that reads in a snapshot or a transaction. That may be another store's, which has its own loop."""

    @wraps(method)
    def call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> T:
        reader: Snapshot = next((given for given in (*args, *kwargs.values()) if isinstance(given, Snapshot)), self)
        return reader._loop.run(lambda: method(self._aio, *args, **kwargs))

    return call


class DueQueue:
    """Work that falls due, such as a crawl frontier, for any number of workers.

    An item stays until a transaction that finishes it commits. One claim holds it at a time, and it can be claimed again
    once that one's lease has ended. A new queue is spread over 16 rows, or the 1 to 1,024 given.
    """

    def __init__(self, store: Store, name: str, rows: int | None = None) -> None:
        self._loop = store._loop
        self._aio = self._loop.run(lambda: aio.DueQueue(store._store, name, rows))

    add = _buffering(aio.DueQueue.add)
    claim = blocking(aio.DueQueue.claim)
    put_back = _reading(aio.DueQueue.put_back)
    extend = blocking(aio.DueQueue.extend)
    is_empty = _reading(aio.DueQueue.is_empty)

    def finish(self, tx: Transaction, claims: Claim | Iterable[Claim]) -> None:
        """Removes the items if the transaction commits. Raises `LeaseLostError` if a claim no longer holds."""
        # The iterable may call the store, and so must not run on the loop's thread.
        listed = claims if isinstance(claims, Claim) else tuple(claims)
        tx._loop.run(lambda: self._aio.finish(tx, listed))


class Index:
    """Sorted terms with values, which writers keep in their own transactions. Only writers of the same term conflict.

    Each group of a new index is spread over 16 rows, or the 1 to 1,024 given.
    """

    def __init__(self, store: Store, name: str, rows: int | None = None) -> None:
        self._loop = store._loop
        self._aio = self._loop.run(lambda: aio.Index(store._store, name, rows))

    put = _buffering(aio.Index.put)
    delete = _buffering(aio.Index.delete)
    get = _reading(aio.Index.get)

    def group(self, group: str) -> Self:
        """A part with terms and rows of its own, such as one site's."""
        part = copy.copy(self)
        part._aio = self._aio.group(group)
        return part

    def list(self, snapshot: Snapshot, prefix: Name = "", **bounds: Unpack[Bounds]) -> Iterator[tuple[Any, bytes]]:
        """The `(term, value)` pairs in order, as a row's listing gives them. Terms have the type of `prefix`."""
        return BlockingListing(self._aio.list(snapshot, prefix, **bounds), snapshot._loop.run)


class Counter:
    """A number that any transactions may add to without conflicting. Its row must hold nothing else.

    Each addition has a column of its own, and now and then one starts a fold of them in the background.
    The first time, its commit waits for that, since the program may be about to end.
    """

    def __init__(self, store: Store, row: Name, *, table: In = None) -> None:
        self._loop = store._loop
        self._aio = aio.Counter(store._store, row, table=store.table(table) if isinstance(table, str) else table)

    add = _buffering(aio.Counter.add)
    get = _reading(aio.Counter.get)
    fold = blocking(aio.Counter.fold)


class _Folding(Generic[C]):
    def __init__(self, store: Store, queues: Queues[Any, C]) -> None:
        self._loop = store._loop
        self._aio = queues

    define = blocking(Queues.define)
    add = _buffering(Queues[Any, Any].add)

    def run(self, listener: Callable[[Transaction, list[C]], object] | None = None, *, concurrency: int = 16) -> Worker:
        """Folds until the worker is closed. What `listener(tx, changes)` writes commits exactly with those changes."""
        if listener is None:
            return Worker(self._aio.run(concurrency=concurrency), self._loop)
        require_plain(listener)
        threads = Threads(DEADLINE_SECONDS)

        def tell(attempt: Attempt, queue: bytes, changes: list[C]) -> Awaitable[None]:
            return threads.call(queue, lambda: listener(Transaction(attempt, self._loop), changes))

        return Worker(self._aio._run(tell, min(concurrency, MOST_THREADS)), self._loop)


class Combiner(_Folding[Change]):
    """Numbers at any keys, to which any transactions may add without conflicting. Nothing else should write those keys.

    An observer of this name folds the queued additions into the keys a moment later, each exactly once.
    """

    def __init__(self, store: Store, name: str, queues: int = 4) -> None:
        super().__init__(store, aio.Combiner(store._store, name, queues))

    get = _reading(aio.Combiner.get)


class MergingCombiner(_Folding[Merged[T]]):
    """A `Combiner` of `int`, `float` or `bytes`, with a merge function of your own, such as `max` or `operator.add`.

    Each addition is merged in exactly once, but in any order and grouping, so the function must be associative and
    commutative. It runs on the store's own thread, and so must be quick and not call the store.
    """

    def __init__(self, store: Store, name: str, kind: type[T], merge: Callable[[T, T], T], queues: int = 4) -> None:
        super().__init__(store, aio.MergingCombiner(store._store, name, kind, merge, queues))

    get = _reading(aio.MergingCombiner[Any].get)


class Versions:
    """The last 1 to 1,000 values of a key, however old they are. Nothing fetches a value that it does not return.

    Each has a column of its own: the key's, `@`, and a number of 12 digits. The one without a number names the newest.
    Concurrent changes of one key conflict.
    """

    def __init__(self, keep: int) -> None:
        self._aio = aio.Versions(keep)

    put = _reading(aio.Versions.put)
    get = _reading(aio.Versions.get)
    delete = _reading(aio.Versions.delete)
    list = _reading(aio.Versions.list)
