"""Work that falls due. docs/ordered-work.md has the layout, which Java's workers share."""

import functools
import math
import operator
import time
from collections.abc import Awaitable, Callable, Generator, Iterable
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta
from typing import Any, Self, TypeVar

from lhstore._attempt import Attempt
from lhstore._columns import Columns
from lhstore._encoding import Key, decode
from lhstore._errors import Error, LeaseLostError, LimitError, UnknownOutcomeError
from lhstore._times import Times
from lhstore.aio._store import Store
from lhstore.aio._transactions import Transaction
from lhstore.aio.recipes._claim_spread import ClaimSpread, share
from lhstore.aio.recipes._shared import Reader, SpreadOverRows, Writer, unique

#: A claim moves its items, and so many of this size fit one frame even if they don't compress.
_ITEM_BYTES = 32 << 10
_MOST_CLAIMED = 1000
_LAST_MILLI = (1 << 48) - 1
_SLACK_MILLIS = 250
#: If every commit is slow, no renewal helps.
_MOST_RENEWALS = 3

_Held = TypeVar("_Held")


@dataclass(frozen=True, slots=True)
class Claim:
    """An item, and the right to finish it or put it back."""

    item: bytes
    #: How often the item has been claimed since it was added, this time included.
    claims: int
    _row: bytes = field(repr=False)
    _id: bytes = field(repr=False)
    _due: int = field(repr=False)
    _lease_end: int = field(repr=False)

    @property
    def due(self) -> float:
        """In Unix seconds."""
        return self._due / 1000

    @property
    def lease_end(self) -> float:
        """From then on another may claim the item. Until one does, this claim still holds."""
        return self._lease_end / 1000

    @property
    def _key(self) -> Key:
        return self._row, b"claimed:%012x:" % (_LAST_MILLI - self._lease_end) + _waiting(
            self._due, self._id, self.claims
        )


class DueQueue(SpreadOverRows):
    """See `lhstore.recipes.DueQueue`. Await it before you use it."""

    def __init__(self, store: Store, name: str, rows: int | None = None) -> None:
        super().__init__(store, name + "#queue", name + "#queue/", rows)
        self._times = Times(store._cluster)

    def __await__(self) -> Generator[Any, None, Self]:
        yield from self._times.now(may_guess=True).__await__()
        return (yield from super().__await__())

    def add(self, tx: Writer, item: bytes, due: float | datetime | None = None) -> None:
        """Adds up to 32 KiB if the transaction commits. It is due at that Unix time, or now. Equal items stay apart."""
        if (size := memoryview(item).nbytes) > _ITEM_BYTES:
            raise LimitError(f"an item has {size} bytes, and the limit is {_ITEM_BYTES}")
        name = unique()
        column = _waiting(self._due_millis(due), name.hex(".", 8).encode(), 0)
        tx.put(self._row_names[int.from_bytes(name) % self._rows], column, item)
        self._wrote(tx)

    async def claim(self, most: int, lease: float | timedelta) -> list[Claim]:
        """Claims 1 to 1,000 items for so many seconds, in a transaction of its own. It gives fewer only if no more are due.

        If it raises, what it may have claimed returns after the lease.
        """
        if not 1 <= operator.index(most) <= _MOST_CLAIMED:
            raise ValueError(f"a claim is for 1 to {_MOST_CLAIMED} items")
        millis = _lease_millis(lease)
        has_run = False

        async def take(held: list[Claim], attempt: Attempt) -> list[Claim]:
            nonlocal has_run
            window, has_run = self._spread.window(most, has_run), True
            now = await self._times.now()
            kept = await attempt.get_all([claim._key for claim in held]) if held else {}
            claims = []
            for claim in held:
                if claim._key in kept:
                    attempt.delete(*claim._key)
                    claims.append(self._put_until(Transaction(attempt), claim, now + millis))
            needed = most - len(claims)
            found = share(await self._claimable(attempt, now, needed, window), needed) if needed else []
            for row, column, item in found:
                due, name, earlier = _parse(column)
                claims.append(Claim(item, earlier + 1, row, name, due, min(now + millis, _LAST_MILLI)))
                attempt.delete(row, column)
                attempt.put(*claims[-1]._key, item)
                self._wrote(Transaction(attempt))
            return claims

        return await _fresh(
            millis, list[Claim](), lambda held: self._store._attempts().run(functools.partial(take, held))
        )

    async def finish(self, tx: Writer, claims: Claim | Iterable[Claim]) -> None:
        """Removes one claim's item, or several in one round trip, if the transaction commits.

        Raises `LeaseLostError`, and finishes none, if a claim no longer holds.
        """
        keys = [claim._key for claim in ([claims] if isinstance(claims, Claim) else claims)]
        await self._require_held(tx, keys)
        with tx._attempt.all_or_none():
            for key in keys:
                tx.delete(*key)

    async def _is_newer(self, key: Key, tx: Writer) -> bool:
        """Whether the claim holds, and was made or extended after the transaction's start. Its commit then conflicts."""
        async with self._store.snapshot(await tx._attempt.start()) as then, self._store.snapshot() as now:
            return await then.get(*key) is None and await now.get(*key) is not None

    async def _require_held(self, tx: Writer, keys: list[Key]) -> None:
        held = await tx._attempt.get_all(keys)
        for row, column in keys:
            if (row, column) not in held and not await self._is_newer((row, column), tx):
                raise LeaseLostError(
                    f"the claim {decode(column)} in {decode(row)} has ended, or gone to another worker"
                )

    async def put_back(self, tx: Writer, claim: Claim, due: float | datetime | None = None) -> None:
        """As `finish`, but the item falls due again."""
        column = _waiting(self._due_millis(due), claim._id, claim.claims)
        await self._require_held(tx, [claim._key])
        with tx._attempt.all_or_none():
            tx.delete(*claim._key)
            tx.put(claim._row, column, claim.item)
        self._wrote(tx)

    async def extend(self, claim: Claim, lease: float | timedelta) -> Claim:
        """Gives the claim a new lease from now, in a transaction of its own. The result takes its place."""
        millis = _lease_millis(lease)

        async def renew(held: Claim, tx: Transaction) -> Claim:
            await self.finish(tx, held)
            return self._put_until(tx, held, await self._times.now() + millis)

        return await _fresh(millis, claim, lambda held: self._store.transact(functools.partial(renew, held)))

    def _put_until(self, tx: Transaction, claim: Claim, lease_end: int) -> Claim:
        longer = replace(claim, _lease_end=min(lease_end, _LAST_MILLI))
        tx.put(*longer._key, claim.item)
        self._wrote(tx)
        return longer

    async def is_empty(self, snapshot: Reader) -> bool:
        """Whether every item has been finished."""
        return await anext(self._list_all(snapshot._attempt, Columns(limit=1)), None) is None

    async def _claimable(
        self, attempt: Attempt, now: int, needed: int, window: int
    ) -> list[tuple[bytes, bytes, bytes]]:
        """The first of one row, or of all if that has too few."""
        columns = Columns(start=b"claimed:%012x" % (_LAST_MILLI - now), stop=b"due:%012x" % (now + 1), limit=window)
        rows, first = self._row_names, self._spread.next_row()
        found = [(rows[first], column, item) async for column, item in attempt.list_row(rows[first], columns)]
        if len(found) >= needed:
            self._spread.reached[first] = _parse(found[needed - 1][1])[0]
            return found
        merged = self._list_all(attempt, columns)
        return [(rows[merged.row], column, item) async for column, item in merged]

    def _due_millis(self, due: float | datetime | None) -> int:
        return self._times.reached() if due is None else _millis(due)

    def _finds(self, rows: int, row: int, column: bytes) -> bool:
        return row < rows

    @functools.cached_property
    def _row_names(self) -> list[bytes]:
        return [self._row(row) for row in range(self._rows)]

    @functools.cached_property
    def _spread(self) -> ClaimSpread:
        return ClaimSpread(self._rows)


def _waiting(due: int, name: bytes, claims: int) -> bytes:
    return b"due:%012x:%s:%d" % (due, name, claims)


def _parse(column: bytes) -> tuple[int, bytes, int]:
    """What `_waiting` was given, also for a claimed item."""
    try:
        _, due, name, claims = column.split(b":")[2 if column.startswith(b"claimed:") else 0 :]
        return int(due, 16), name, int(claims)
    except ValueError:
        raise Error(f"a queue's row has a column that is no item: {column!r}") from None


def _millis(due: float | datetime) -> int:
    seconds = due.timestamp() if isinstance(due, datetime) else due
    if math.isnan(seconds):
        raise ValueError("the due time is not a number")
    # A float may fall just short of the millisecond that it was made from.
    return int(min(max(seconds * 1000 + 0.01, 0), _LAST_MILLI))


async def _fresh(lease_millis: int, held: _Held, renew: Callable[[_Held], Awaitable[_Held]]) -> _Held:
    """A lease's end is fixed before its commit, so one that has lost over a tenth to waiting is renewed."""
    for renewals in range(1 + _MOST_RENEWALS):
        began = time.monotonic()
        try:
            held = await renew(held)
        except Error as error:
            if not renewals or isinstance(error, UnknownOutcomeError | LeaseLostError):
                raise
            # The caller would take the error to mean that nothing has committed.
            break
        if (time.monotonic() - began) * 1000 <= max(_SLACK_MILLIS, lease_millis / 10):
            break
    return held


def _lease_millis(lease: float | timedelta) -> int:
    seconds = lease.total_seconds() if isinstance(lease, timedelta) else lease
    if not seconds >= 0.001:
        raise ValueError("a lease must be at least a millisecond")
    return round(min(seconds * 1000, _LAST_MILLI))
