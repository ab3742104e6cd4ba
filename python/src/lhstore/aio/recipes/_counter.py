"""A counter whose additions never conflict."""

import asyncio
import contextlib
import random
from functools import partial

from lhstore._attempt import Attempt
from lhstore._columns import Columns
from lhstore._encoding import Name, encode
from lhstore._tables import In
from lhstore.aio._store import Store
from lhstore.aio.recipes._shared import LONG, Reader, Writer, long_bytes, unique

_ADDITIONS_PER_FOLD = 1000
_DELTAS_PER_FOLD = 50_000
#: The first gets somewhere in the time that is waited for it.
_FIRST_FOLDS = (5000, _DELTAS_PER_FOLD, _DELTAS_PER_FOLD, _DELTAS_PER_FOLD)
_WAIT_SECONDS = 5.0


class Counter:
    """See `lhstore.recipes.Counter`."""

    def __init__(self, store: Store, row: Name, *, table: In = None) -> None:
        self._table = store._cluster.tables.known(table)
        self._store = store
        self._row = encode(row)
        self._folding: asyncio.Task[None] | None = None
        self._has_waited = self._has_folded = False

    def add(self, tx: Writer, delta: int = 1) -> None:
        """Adds if and when the transaction commits."""
        tx._attempt.put(self._row, unique(), long_bytes(delta), self._table)
        if random.randrange(_ADDITIONS_PER_FOLD) == 0:
            self._store._cluster.soon(self._begin_folds)
            tx._attempt.last_steps[self._table, self._row] = self._await_folds

    async def get(self, snapshot: Reader | None = None) -> int:
        """The sum in that snapshot, or now."""
        if snapshot is None:
            async with self._store.snapshot() as now:
                return await self.get(now)
        deltas = snapshot._attempt.list_row(self._row, Columns(), self._table)
        return sum([int.from_bytes(delta, signed=True) async for _, delta in deltas])

    async def fold(self) -> int:
        """Folds up to 50,000 deltas into the first now, and says how many. The value does not change."""
        return await self._store._attempts().run(self._fold)

    def _begin_folds(self) -> asyncio.Task[None]:
        async def fold() -> None:
            # One that fails changes nothing, and the next does its work.
            with contextlib.suppress(Exception):
                for most in (_DELTAS_PER_FOLD,) if self._has_folded else _FIRST_FOLDS:
                    if await self._store._attempts().run(partial(self._fold, most=most)) < most - 1:
                        break
                self._has_folded = True

        if self._folding is None or self._folding.done():
            self._folding = self._store._cluster.spawn(fold())
        return self._folding

    async def _await_folds(self, adding: Attempt, deadline: float) -> None:
        """The program may be about to end. The wait is bounded, since the folds may need a turn that it has."""
        if not self._has_waited and adding._cluster is self._store._cluster:
            self._has_waited = True
            seconds = min(_WAIT_SECONDS, (deadline - adding._cluster.now()) / 2)
            await asyncio.wait([self._folding or self._begin_folds()], timeout=seconds)

    async def _fold(self, attempt: Attempt, most: int = _DELTAS_PER_FOLD) -> int:
        """It adds no column, since an import that brought back the folded ones would leave that beside them."""
        total = folded = 0
        first = None
        async for column, delta in attempt.list_row(self._row, Columns(limit=most), self._table):
            if (more := total + int.from_bytes(delta, signed=True)) in LONG:
                total = more
                if first is None:
                    first = column
                else:
                    attempt.delete(self._row, column, self._table)
                    folded += 1
        if folded and first is not None:
            attempt.put(self._row, first, long_bytes(total), self._table)
        return folded
