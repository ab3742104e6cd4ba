"""A combiner's queues: how additions get into them, and out again in folds."""

import asyncio
import contextlib
import operator
import re
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Generic, TypeAlias, TypeVar

from lhstore._attempt import Attempt, K
from lhstore._columns import Columns
from lhstore._encoding import Key, key_of, millis_of, read_row, stored_row, unscoped
from lhstore._errors import Error, LimitError, RefusedError, UnavailableError
from lhstore._notices import checked_name, hash_of_row
from lhstore._tables import DEFAULT, In, Table
from lhstore._writes import refuse_reserved
from lhstore.aio._observers import Worker
from lhstore.aio._store import Store
from lhstore.aio._transactions import Transaction
from lhstore.aio.recipes._shared import Writer, unique

_MOST_QUEUES = 4096
_RECORD_BYTES = 64 << 10
#: A worker that knows no tables, or no operands, takes such a row for 32 KiB long. It fails only if the record is shorter.
_SHORT_RECORD_BYTES = 15 << 10
_KEYS_PER_FOLD = 5000
#: What a merge function makes of them may be as large.
_BYTES_PER_FOLD = 8 << 20
#: Other workers may finish the slots that this one has halved.
_SIZES_KEPT = 100_000
#: A fold that takes longer no longer keeps the next waiting. Conflicts keep the two right.
_TURN_SECONDS = 5.0
_PARKED = b"\xff\xff"
#: Begins a record whose amounts have their lengths in front.
HAS_OPERANDS = b"\xff\xfe"

#: An amount, and the change that a listener is told of.
T = TypeVar("T")
C = TypeVar("C")

#: It is also given the row of the queue.
Listener: TypeAlias = Callable[[Attempt, bytes, list[C]], Awaitable[object]]


class Queues(ABC, Generic[T, C]):
    _MARK = b""

    def __init__(self, store: Store, name: str, queues: int = 4) -> None:
        if operator.index(queues) < 1:
            raise ValueError("a combiner needs at least one queue")
        self._observers = store.observers
        self._name = checked_name(name)
        self._queues = min(queues, _MOST_QUEUES)

    async def define(self) -> None:
        """Defines its observer. Additions that were queued when that was dropped are folded after all."""
        await self._observers.define(self._name)

    def add(self, tx: Writer, amounts: Mapping[K, T], *, table: In = None) -> None:
        """Adds to each `(row, column)` if the transaction commits. If it raises, it has added to none."""
        queues: dict[int, list[bytearray]] = defaultdict(lambda: [bytearray()])
        table_id = tx._attempt.table_id(table)
        for name, amount in amounts.items():
            row, column = key_of(name, table_id)
            refuse_reserved(row)
            records = queues[hash_of_row(row) % self._queues]
            if len(records[-1]) >= (_SHORT_RECORD_BYTES if table_id or self._MARK else _RECORD_BYTES):
                records.append(bytearray())
            records[-1] += stored_row(row) + len(column).to_bytes(2) + column + self._amount_bytes(amount)
        with tx._attempt.all_or_none():
            for queue, records in queues.items():
                for record in records:
                    self._enqueue(tx, f"combiner:{self._name}:{queue}", self._MARK + record)

    def _enqueue(self, tx: Writer, row: str, record: bytes) -> None:
        """One notification covers a queue's additions of one second, its slot, so a fold never lists older ones."""
        name = unique()
        slot = (millis_of(int.from_bytes(name[:8])) // 1000).to_bytes(8)
        tx.trigger(self._name, row, slot)
        tx.put(row, slot + name, record)

    def run(
        self, listener: Callable[[Transaction, list[C]], Awaitable[object]] | None = None, *, concurrency: int = 16
    ) -> Worker:
        """Folds until the worker is closed. What `listener(tx, changes)` writes commits exactly with those changes."""
        if listener is None:
            return self._run(None, concurrency)
        if not callable(listener):
            raise TypeError(f"a listener must be callable, not {type(listener).__name__}")
        return self._run(lambda attempt, _, changes: listener(Transaction(attempt), changes), concurrency)

    def _run(self, listener: Listener[C] | None, concurrency: int) -> Worker:
        folds = _Folds(self, listener)
        return self._observers._worker(self._name, folds.fold, concurrency, False, guard=folds.guard)

    @abstractmethod
    def _amount_bytes(self, amount: T) -> bytes:
        """As a record has it."""

    @abstractmethod
    def _read_amount(self, record: bytes, at: int) -> tuple[T, int]:
        """Also gives the offset after it."""

    @abstractmethod
    def _merge(self, first: T, second: T) -> T: ...

    @abstractmethod
    def _write(self, attempt: Attempt, table: Table, key: Key, stored: bytes | None, amount: T) -> C | None:
        """Merges the amount into the key, and gives the change if that is one."""


class _Folds(Generic[T, C]):
    """One worker's folds. Those of a queue share their busiest keys, so they take turns."""

    def __init__(self, kind: Queues[T, C], listener: Listener[C] | None) -> None:
        name = kind._name
        self._kind = kind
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
        by_table: dict[int, dict[tuple[bytes, bytes], T]] = defaultdict(dict)
        for (scope, column), amount in sums.items():
            table, row = unscoped(scope)
            by_table[table][row, column] = amount
        changes = []
        for table, amounts in by_table.items():
            changes += await self._apply(attempt, table, amounts)
        if self._listener and changes:
            await self._listener(attempt, slot[0], changes)

    async def _apply(self, attempt: Attempt, table_id: int, amounts: dict[tuple[bytes, bytes], T]) -> list[C]:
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
        changes = (self._kind._write(attempt, table, key, stored.get(key), amount) for key, amount in amounts.items())
        return [change for change in changes if change]

    async def _dequeue(self, attempt: Attempt, slot: Key, most: int) -> dict[Key, T]:
        """Merges the slot's additions to at most that many keys, and leaves the rest for another run."""
        sums: dict[Key, T] = {}
        mark, read_amount, merge = self._kind._MARK, self._kind._read_amount, self._kind._merge
        read = size = 0
        async for name, record in attempt.list_row(slot[0], Columns(slot[1], limit=most + 1)):
            if record.startswith(_PARKED):
                raise Error("imported additions wait: run `lhstore import --finish` once every file is imported")
            if record.startswith(HAS_OPERANDS) != bool(mark):
                raise Error(
                    f"a Combiner and a MergingCombiner are both named {self._name},"
                    " and neither can fold the other's additions"
                )
            read += 1
            at = len(mark)
            while at < len(record) and len(sums) < most and read <= most and size < _BYTES_PER_FOLD:
                row, row_end = read_row(record, at)
                end = row_end + 2 + (record[row_end] << 8 | record[row_end + 1])
                key = row, record[row_end + 2 : end]
                amount, at = read_amount(record, end)
                sums[key] = merge(sums[key], amount) if key in sums else amount
            size += len(record)
            if at < len(record) or read > most:
                attempt.put(slot[0], name, mark + record[at:])
                attempt.trigger(self._name, *slot)
                break
            attempt.delete(slot[0], name)
        return sums
