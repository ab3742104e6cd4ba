"""Numbers at any keys, whose additions are queued, and folded by an observer."""

import asyncio
import contextlib
import operator
import re
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import NamedTuple, TypeAlias

from lhstore._attempt import Attempt, K
from lhstore._columns import Columns
from lhstore._encoding import Key, Name, decode, key_of, millis_of, read_row, stored_row, unscoped
from lhstore._errors import Error, LimitError, RefusedError, UnavailableError
from lhstore._notices import checked_name, hash_of_row
from lhstore._tables import DEFAULT, In
from lhstore._writes import refuse_reserved
from lhstore.aio._observers import Worker
from lhstore.aio._store import Store
from lhstore.aio._transactions import Transaction
from lhstore.aio.recipes._shared import Reader, Writer, long_bytes, unique

_MOST_QUEUES = 4096
_RECORD_BYTES = 64 << 10
#: A worker that knows no tables takes such a key's row for 32 KiB long. It fails only if the record is shorter.
_TABLES_RECORD_BYTES = 15 << 10
_KEYS_PER_FOLD = 5000
#: Other workers may finish the slots that this one has halved.
_SIZES_KEPT = 100_000
#: A fold that takes longer no longer keeps the next waiting. Conflicts keep the two right.
_TURN_SECONDS = 5.0
_PARKED = b"\xff\xff"


class _Numbers(NamedTuple):
    row: str
    column: str
    before: int
    after: int


class Change(_Numbers):
    """A number that a fold has changed. Its table is no part of the tuple."""

    table = DEFAULT


#: It is also given the row of the queue.
Listener: TypeAlias = Callable[[Attempt, bytes, list[Change]], Awaitable[object]]


class Combiner:
    """See `lhstore.recipes.Combiner`."""

    def __init__(self, store: Store, name: str, queues: int = 4) -> None:
        if operator.index(queues) < 1:
            raise ValueError("a combiner needs at least one queue")
        self._observers = store.observers
        self._name = checked_name(name)
        self._queues = min(queues, _MOST_QUEUES)

    async def define(self) -> None:
        """Defines its observer. Additions that were queued when that was dropped are folded after all."""
        await self._observers.define(self._name)

    def add(self, tx: Writer, amounts: Mapping[K, int], *, table: In = None) -> None:
        """Adds to each `(row, column)` if the transaction commits. If it raises, it has added to none."""
        queues: dict[int, list[bytearray]] = defaultdict(lambda: [bytearray()])
        table_id = tx._attempt.table_id(table)
        for name, amount in amounts.items():
            row, column = key_of(name, table_id)
            refuse_reserved(row)
            records = queues[hash_of_row(row) % self._queues]
            if len(records[-1]) >= (_TABLES_RECORD_BYTES if table_id else _RECORD_BYTES):
                records.append(bytearray())
            records[-1] += stored_row(row) + len(column).to_bytes(2) + column + long_bytes(amount)
        with tx._attempt.all_or_none():
            for queue, records in queues.items():
                for record in records:
                    self._enqueue(tx, f"combiner:{self._name}:{queue}", bytes(record))

    def _enqueue(self, tx: Writer, row: str, record: bytes) -> None:
        """One notification covers a queue's additions of one second, its slot, so a fold never lists older ones."""
        name = unique()
        slot = (millis_of(int.from_bytes(name[:8])) // 1000).to_bytes(8)
        tx.trigger(self._name, row, slot)
        tx.put(row, slot + name, record)

    async def get(self, snapshot: Reader, row: Name, column: Name = b"", *, table: In = None) -> int:
        """The number as folded so far. After `await_idle` it holds every addition."""
        return int(await snapshot._attempt.get(row, column, table=await snapshot._attempt.tables.of(table)) or 0)

    def run(
        self, listener: Callable[[Transaction, list[Change]], Awaitable[object]] | None = None, *, concurrency: int = 16
    ) -> Worker:
        """Folds until the worker is closed. What `listener(tx, changes)` writes commits exactly with those changes."""
        if listener is None:
            return self._run(None, concurrency)
        if not callable(listener):
            raise TypeError(f"a listener must be callable, not {type(listener).__name__}")
        return self._run(lambda attempt, _, changes: listener(Transaction(attempt), changes), concurrency)

    def _run(self, listener: Listener | None, concurrency: int) -> Worker:
        folds = _Folds(self._name, listener)
        return self._observers._worker(self._name, folds.fold, concurrency, False, guard=folds.guard)


class _Folds:
    """One worker's folds. Those of a queue share their busiest keys, so they take turns."""

    def __init__(self, name: str, listener: Listener | None) -> None:
        self._name = name
        self._is_queue = re.compile(re.escape(f"combiner:{name}:".encode()) + rb"\d{1,4}").fullmatch
        self._listener = listener
        self._tables = {DEFAULT.id: DEFAULT}
        self._turns: dict[bytes, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._running: dict[bytes, int] = defaultdict(int)
        #: The most keys in the next fold of each slot that has had one too large, and the keys in its present one.
        self._sizes: dict[Key, int] = {}
        self._taken: dict[Key, int] = {}

    @contextlib.asynccontextmanager
    async def guard(self, slot: Key) -> AsyncIterator[None]:
        """What the listener needs is unknown beforehand, so a slot's folds halve after one too large or too slow."""
        async with self._turn(slot[0]) if self._is_queue(slot[0]) else contextlib.nullcontext():
            try:
                yield
            except LimitError:
                self._halve(slot)
                raise
            except asyncio.CancelledError:
                if slot in self._taken:
                    self._halve(slot)
                raise
            finally:
                self._taken.pop(slot, None)

    def _halve(self, slot: Key) -> None:
        if len(self._sizes) >= _SIZES_KEPT:
            self._sizes.clear()
        self._sizes[slot] = max(1, self._taken.get(slot, 0) // 2)

    @contextlib.asynccontextmanager
    async def _turn(self, queue: bytes) -> AsyncIterator[None]:
        await self._turns[queue].acquire()
        with contextlib.ExitStack() as turn:
            turn.callback(self._turns[queue].release)
            if self._running[queue] >= 2:
                # Or one queue would take all of the worker's places.
                raise UnavailableError("earlier folds of its queue have not returned")
            turn.callback(asyncio.get_running_loop().call_later(_TURN_SECONDS, turn.close).cancel)
            self._running[queue] += 1
            try:
                yield
            finally:
                self._running[queue] -= 1

    async def fold(self, attempt: Attempt, slot: Key) -> None:
        # A backfill or a trigger may name any key.
        if not self._is_queue(slot[0]):
            return
        sums = await self._dequeue(attempt, slot, self._sizes.get(slot, _KEYS_PER_FOLD))
        self._taken[slot] = len(sums)
        by_table: dict[int, dict[tuple[bytes, bytes], int]] = defaultdict(dict)
        for (scope, column), amount in sums.items():
            if amount:
                table, row = unscoped(scope)
                by_table[table][row, column] = amount
        changes = []
        for table, amounts in by_table.items():
            changes += await self._apply(attempt, table, amounts)
        if self._listener and changes:
            await self._listener(attempt, slot[0], changes)

    async def _apply(self, attempt: Attempt, table_id: int, amounts: dict[tuple[bytes, bytes], int]) -> list[Change]:
        """Additions to a table that has been dropped are left out, or they would hold up their queue for good."""
        if table_id not in self._tables:
            self._tables |= {table.id: table for table in (await attempt.tables.existing()).values()}
        if not (table := self._tables.get(table_id)):
            return []
        try:
            stored = await attempt.get_all(amounts, table)
        except RefusedError:
            if table == DEFAULT or table in (await attempt.tables.existing()).values():
                raise
            return []
        changes = []
        for (row, column), amount in amounts.items():
            before = int(stored.get((row, column), 0))
            if after := before + amount:
                attempt.put(row, column, b"%d" % after, table)
            else:
                attempt.delete(row, column, table)
            if self._listener:
                changes.append(Change(decode(row), decode(column), before, after))
                changes[-1].table = table
        return changes

    async def _dequeue(self, attempt: Attempt, slot: Key, most: int) -> dict[Key, int]:
        """Sums up the slot's additions to at most that many keys, and leaves the rest for another run."""
        sums: dict[Key, int] = defaultdict(int)
        read = 0
        async for name, record in attempt.list_row(slot[0], Columns(slot[1], limit=most + 1)):
            if record.startswith(_PARKED):
                raise Error("imported additions wait: run `lhstore import --finish` once every file is imported")
            read += 1
            at = 0
            while at < len(record) and len(sums) < most and read <= most:
                row, row_end = read_row(record, at)
                end = row_end + 2 + (record[row_end] << 8 | record[row_end + 1])
                amount = int.from_bytes(record[end : end + 8], signed=True)
                sums[row, record[row_end + 2 : end]] += amount
                at = end + 8
            if at < len(record) or read > most:
                attempt.put(slot[0], name, record[at:])
                attempt.trigger(self._name, *slot)
                break
            attempt.delete(slot[0], name)
        return sums
