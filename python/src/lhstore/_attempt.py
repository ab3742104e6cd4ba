"""The logic of snapshots and transactions, under both the asyncio calls and the blocking ones."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from itertools import islice
from typing import Any, NamedTuple, TypeVar

from lhstore._columns import Columns, RowListing
from lhstore._encoding import (
    Key,
    Name,
    encode,
    key_of,
    naming,
    pack,
    read_cursor,
    scoped,
    unpack,
    unpack_later,
    unscoped,
    write_cursor,
)
from lhstore._errors import ConflictError, RefusedError, TooOldError, UnavailableError
from lhstore._handle import Handle
from lhstore._listing import Listing, OwnWrites
from lhstore._lookalikes import count_rows
from lhstore._net._cluster import Cluster, RecoveredError, back_off, failure
from lhstore._notices import OBSERVERS_ROW, key_name
from lhstore._parts import Fetch, Part, Stretch
from lhstore._reads import Reads
from lhstore._scans import Count, Prefixes, Rows, Scan, Scanning
from lhstore._schema import OK, Message, Request
from lhstore._slow import Timeline
from lhstore._tables import In
from lhstore._turns import Turns
from lhstore._writes import LARGE_BYTES, LOCK_BYTES, MOST_KEYS, Writes, refuse_reserved

K = TypeVar("K", bound=tuple[Name, Name])
T = TypeVar("T")

#: An overloaded node holds back only the transactions that need it, so a start names some of the rows to be written.
_ROWS_FOR_PERMIT = 16

_COUNTS_LEVEL = 7
_ROW_MARKS_LEVEL = 7
_VOUCHERS_LEVEL = 8
_READ_KEYS = 1024
_PARALLEL_READS = 8
#: With turns, so many failures on keys that it had already met are bad luck. More call for backing off too.
_FREE_FAILURES = 2
_MOST_ROOM_BYTES = 8 << 20
#: A transaction that has been open for longer takes a timestamp before it commits.
_LONG_SECONDS = 2.0


class Entry(NamedTuple):
    """A value, and the timestamp of its commit. That is 0 for the transaction's own write."""

    value: bytes
    timestamp: int


class Attempt:
    """A snapshot, or one attempt at a transaction. It takes its start with its first read, and holds it until it closes."""

    def __init__(
        self,
        cluster: Cluster,
        admission: asyncio.Semaphore,
        turns: Turns | None = None,
        at: int | None = None,
        serializable: bool = False,
    ) -> None:
        self.commit_timestamp: int | None = None
        self.timeline: Timeline | None = None
        #: It met a conflict or outlived its snapshot, so it did not and will not commit.
        self.beaten = False
        #: The next attempt will hold a turn that this one lacked.
        self.new_turn = False
        #: What recipes have left to do before the commit, since their writes can't await a read.
        self.last_steps: dict[object, Callable[[Attempt, float], Awaitable[None]]] = {}
        self._kept: dict[Key, bytes | None] = {}
        self.tables = cluster.tables
        self._cluster = cluster
        self._admission = admission
        self._turns = turns
        self._at = at
        self._writes = Writes()
        self._reads = Reads() if serializable else None
        self._start = 0
        self._asked_at = 0.0
        self._generation = 0
        self._starting = asyncio.Lock()
        self._contended: set[Key] = set()
        self._ended = False

    async def start(self, deadline: float | None = None) -> int:
        if not self._start:
            await self._read([], deadline or self._cluster.deadline())
        return self._start

    async def cursor(self) -> str:
        return write_cursor(await self.start(), self._generation)

    async def _timestamp_of(self, since: int | str, deadline: float) -> int:
        if isinstance(since, int):
            await self.start(deadline)
            if since > 0 and self._cluster.may_be_given_up(since):
                raise TooOldError(f"nodes that a recovery gave up may have issued timestamp {since}: give its cursor")
            return since
        timestamp, generation, _ = read_cursor(since)
        await self.start(deadline)
        if timestamp and generation != self._generation:
            raise TooOldError(f"the cursor {since} is from another cluster, or from before a recovery")
        return timestamp

    def table_id(self, table: In) -> int:
        return 0 if table is None else self.tables.known(table).id

    def _key(self, row: Name, column: Name, table: In) -> Key:
        return scoped(self.table_id(table), row), encode(column)

    async def get(self, row: Name, column: Name, deadline: float | None = None, table: In = None) -> bytes | None:
        key = self._key(row, column, table)
        if key in self._open_writes().values:
            return self._writes.values[key]
        (found,) = await self._read([key], deadline or self._cluster.deadline())
        self._depend_on([key])
        return self._value(key, found)

    async def get_entry(self, row: Name, column: Name, table: In) -> Entry | None:
        """It is a listing of one key, since the answer to a read has no commit."""
        key = self._key(row, column, table)
        if key in self._open_writes().values:
            return None if (own := self._writes.values[key]) is None else Entry(own, 0)
        span = {"from_column": key[1], "to_column": key[1] + b"\0", "dated": True}
        wanted = {"table": self.table_id(table), "row": encode(row), **span}
        page = await self._page(wanted, b"")
        while page.resume and not page.coordinated.items:
            page = await self._page(wanted, page.resume)
        self._depend_on([key])
        for item in page.coordinated.items:
            if not item.commit:
                raise RefusedError("this needs feature level 7: finish upgrading the nodes")
            return Entry(unpack(item.value), item.commit)
        return None

    async def get_once(self, key: tuple[bytes, bytes], deadline: float | None) -> bytes | None:
        """As `get`, but later calls give the first one's answer."""
        if key not in self._kept:
            self._kept[key] = await self.get(*key, deadline)
        return self._kept[key]

    def _depend_on(self, keys: list[Key]) -> None:
        if self._reads:
            self._open_writes()
            self._reads.got(keys)

    async def get_all(self, names: Iterable[K], table: In = None) -> dict[K, bytes]:
        table_id = self.table_id(table)
        keys = {name: key_of(name, table_id) for name in names}
        own = self._open_writes().values
        values = {key: own[key] for key in keys.values() if key in own}
        missing = [key for key in dict.fromkeys(keys.values()) if key not in values]
        batches = [missing[i : i + _READ_KEYS] for i in range(0, len(missing), _READ_KEYS)]
        deadline = self._cluster.deadline()
        while batches:
            window, batches = batches[:_PARALLEL_READS], batches[_PARALLEL_READS:]
            reads = [self._read(batch, deadline) for batch in window]
            answers = await asyncio.gather(*reads) if len(reads) > 1 else [await reads[0]]
            for batch, answer in zip(window, answers, strict=True):
                omitted = []
                for key, found in zip(batch, answer, strict=True):
                    if found.omitted:
                        omitted.append(key)
                    else:
                        values[key] = self._value(key, found)
                # As many as have just fitted will probably fit again. One alone always does.
                fitted = len(batch) - len(omitted)
                size = max(1, min(fitted, len(omitted) // 2))
                batches += [omitted[i : i + size] for i in range(0, len(omitted), size)]
        self._depend_on(missing)
        return {name: value for name, key in keys.items() if (value := values[key]) is not None}

    def list_row(self, row: Name, columns: Columns, table: In = None) -> RowListing:
        """The columns have the type of `row`."""
        return RowListing(
            self._page, scoped(self.table_id(table), row), columns, naming(row), self._open_writes(), self._reads
        )

    def scan(
        self, row_prefix: Name, column_prefix: Prefixes, options: Scanning, table: In = None
    ) -> Listing[tuple[Any, Any, bytes]]:
        self._refuse_if_serializable()
        known = self.tables.known(table)
        scan = Scan(known, row_prefix, column_prefix, **options)
        merge = OwnWrites(self._own_writes_in(scan), scan.place)

        def stored(items: Iterable[Message]) -> list[tuple[Key, bytes]]:
            return [
                ((scoped(known.id, item.row), item.column), b"" if scan.keys_only else unpack_later(item.value))
                for item in items
                if scan.takes_column(item.column)
            ]

        def named(entries: Iterable[tuple[Key, bytes]]) -> list[tuple[Any, Any, bytes]]:
            return [
                (scan.name(unscoped(row)[1]), scan.name(column), b"" if scan.keys_only else value)
                for (row, column), value in entries
            ]

        return Listing(
            partial(scan.page, self._page), lambda items: named(merge.into(stored(items))), lambda: named(merge.rest())
        )

    def _own_writes_in(self, scan: Scan) -> dict[Key, bytes | None]:
        return {key: value for key, value in self._open_writes().values.items() if scan.takes(key)}

    async def count(self, row_prefix: Name, column_prefix: Prefixes, options: Rows, table: In) -> Count:
        """The nodes don't know its own writes, so with any of those it counts the keys itself."""
        self._refuse_if_serializable()
        scan = Scan(self.tables.known(table), row_prefix, column_prefix, **options)
        if not self._own_writes_in(scan):
            await self.start()
            self._require_level(_COUNTS_LEVEL)
            return await scan.count(self._page)
        keys, rows, last = 0, 0, None
        async for row, _, _ in self.scan(row_prefix, column_prefix, {**options, "keys_only": True}, table):
            keys, rows, last = keys + 1, rows + (row != last), row
        return Count(keys, rows)

    def changes(
        self, since: int | str, row_prefix: Name, column_prefix: Name, part: Part, table: In = None
    ) -> Listing[tuple[Any, Any, bytes | None]]:
        """Named as in a scan. A transaction's own writes are not among them."""
        self._refuse_if_serializable()
        table_id = self.table_id(table)
        fetch = partial(Stretch.of(table_id, **part).page, partial(self.page_of_changes, since))
        return self.list_changes(fetch, table_id, row_prefix, column_prefix)

    def _refuse_if_serializable(self) -> None:
        if self._reads:
            raise RefusedError(
                "a serializable transaction can't scan or read changes, since its commit could not check them:"
                " list rows or keep an Index, or scan a separate snapshot"
            )

    @staticmethod
    def list_changes(
        fetch: Fetch, table: int, row_prefix: Name, column_prefix: Name
    ) -> Listing[tuple[Any, Any, bytes | None]]:
        name = naming(row_prefix, column_prefix)
        return Listing(
            partial(fetch, {"table": table, "row_prefix": encode(row_prefix), "column_prefix": encode(column_prefix)}),
            lambda items: [(name(i.row), name(i.column), None if i.deleted else unpack_later(i.value)) for i in items],
        )

    async def page_of_changes(self, since: int | str, wanted: dict[str, Any], resume: bytes) -> Message:
        deadline = self._cluster.deadline()
        timestamp = await self._timestamp_of(since, deadline)
        if not 0 <= timestamp <= await self.start():
            raise ValueError(f"changes are read from an earlier snapshot, and {since} is none")
        return await self._page({"since": timestamp, **wanted}, resume, deadline)

    def put(self, row: Name, column: Name, value: bytes | bytearray | memoryview, table: In = None) -> None:
        self._open_writes().put(self._key(row, column, table), value)

    def delete(self, row: Name, column: Name, table: In = None) -> None:
        self._open_writes().set(self._key(row, column, table), None)

    async def delete_row(self, row: Name, table: In) -> int:
        scoped_row = self._key(row, b"", table)[0]
        refuse_reserved(scoped_row)
        listing = self.list_row(encode(row), Columns(keys_only=True, limit=MOST_KEYS + 1), table)
        columns = [column async for column, _ in listing]
        self._require_level(_ROW_MARKS_LEVEL)
        with self.all_or_none():
            for column in columns:
                self.delete(row, column, table)
            self._writes.mark_deleted(scoped_row)
        return len(columns)

    def _require_level(self, level: int) -> None:
        """The answer with the transaction's start has told the cluster's."""
        if self._cluster.level < level:
            raise RefusedError(f"this needs feature level {level}: finish upgrading the nodes")

    def trigger(self, observer: str, row: Name, column: Name, table: In = None) -> None:
        self._open_writes().trigger(observer, self._key(row, column, table))

    def all_or_none(self) -> contextlib.AbstractContextManager[None]:
        return self._open_writes().all_or_none()

    def clear(self, notice: bytes) -> None:
        """Makes it an observer's run."""
        self._open_writes().clear(notice)

    async def get_internal(self, encoded: bytes) -> bytes:
        deadline = self._cluster.deadline()
        await self.start(deadline)
        response = await self._ask(Request(coordinate={"read": {"keys": [{"encoded": encoded}]}}), deadline)
        return unpack(stored) if (stored := response.coordinated.found[0].value) else b""

    async def commit(self) -> int:
        """Gives the commit timestamp, or with no writes the start."""
        if self._turns:
            raise RuntimeError("transact commits by itself, when the function returns")
        return await self._commit()

    async def _commit(self) -> int:
        self._open_writes()
        try:
            deadline = self._cluster.deadline()
            while self.last_steps:
                await self.last_steps.popitem()[1](self, deadline)
            start = self._start or await self.start(deadline)
            if terms := [key for key in self._writes.values if b"#index/" in key[0]]:
                await self._vouch(terms, deadline)
            self._open_writes()
            self._ended = True
            self.beaten = False
            self.commit_timestamp = await self._send_writes(deadline) if self._writes.values else start
            return self.commit_timestamp
        except (ConflictError, TooOldError):
            self.beaten = True
            raise
        finally:
            self.close()

    async def _vouch(self, terms: list[Key], deadline: float) -> None:
        """Observers pass over a key that is named like an index's term, unless its writer finds no such index."""
        for key in terms if self._cluster.level >= _VOUCHERS_LEVEL else ():
            counts = count_rows(key[0])
            # Where the store refuses to say, the key is left to its name.
            with contextlib.suppress(RefusedError):
                if counts and not await self._has_any_count(counts, deadline):
                    self._open_writes().trigger(None, key)

    async def _has_any_count(self, rows: list[bytes], deadline: float) -> bool:
        for row in rows:
            if self._writes.values.get(key_of((row, b"rows"))) or await self.get_once((row, b"rows"), deadline):
                return True
        return False

    async def finish(self) -> None:
        """After a transaction's function, which need not have used it."""
        if self._ended or self._start or self._writes.values:
            await self._commit()
        self.close()

    def end(self) -> None:
        """Refuses further calls. Any thread may call this."""
        self._ended = True

    def close(self) -> None:
        self.end()
        self._cluster.open_snapshots.remove(self)
        if self._turns:
            self._turns.release(self._turns.held)
        if self.timeline and not (self._turns and self.beaten):
            self.timeline.end(self.commit_timestamp is not None)

    async def _send_writes(self, deadline: float) -> int:
        values, turns = self._writes.values, self._turns
        request = Request(timestamp=self._start)
        order = request.coordinate
        if self._reads:
            self._reads.add_to(order.commit, values)
        if self._writes.triggers:
            self._writes.stamp_triggers(self._start)
        held: set[Key] = set()
        if turns:
            turns.ran()
        if turns and (turns.wanted or self._contended):
            turns.wanted = (turns.wanted & values.keys()) | (
                self._reads.guarded_by(turns.wanted) if self._reads else set()
            )
            turns.release(turns.held - turns.wanted)
            doomed = [key for key in self._contended if key in values and turns.want(key, self._start)]
            if doomed:
                turns.want_all_if_costly(values, self._start)
                turns.share_unwritten(values)
                self.new_turn = True
                raise ConflictError(f"others are queueing to write {doomed[0]}")
            held = turns.held & values.keys()
            for key in turns.held - held:
                order.commit.read_turns.add(**key_name(key))
            order.ticket, request.urgent = turns.ticket, bool(turns.held)
        keys = self._writes.primary_first(held, self._start, self._cluster.certified_name)
        add = order.commit.writes.add
        room = last_put = None
        size = 0
        for key in keys:
            write = add()
            name = write.key
            if key[0] == OBSERVERS_ROW:
                name.encoded = key[1]
            else:
                (name.table, name.row), name.column = unscoped(key[0]), key[1]
            if (value := values.get(key)) is not None:
                write.value = stored = pack(value, self._cluster.zstd)
                last_put = name
                size += len(stored)
                if len(stored) >= LARGE_BYTES and not room:
                    room = {"key": name, "bytes": len(stored)}
            size += LOCK_BYTES + len(key[0]) + len(key[1])
            if key in held:
                write.turn = True
        if not room and last_put and size >= LARGE_BYTES:
            # The last prewrite frees it. A commit that only deletes must not wait for a full disk.
            room = {"key": last_put, "bytes": min(size, _MOST_ROOM_BYTES)}
        if room:
            asking = Request(timestamp=self._start, coordinate={"ask_room": room})
            await self._cluster.call(asking, self._generation, deadline, timeline=self.timeline)
        handle = Handle.of(self._generation, self._start, await self._bound_of_commit(deadline), keys[0])
        response = await self._cluster.commit(request, handle, deadline, self.timeline)
        if response.code == OK:
            if turns:
                # A commit ends its turns by itself.
                turns.held = set()
            return int(response.timestamp)
        if turns and response.coordinated.HasField("refused"):
            self.new_turn = turns.want(keys[response.coordinated.refused], self._start)
            self.new_turn |= turns.want_all_if_costly(values, self._start)
        elif turns and self._reads and response.coordinated.HasField("read_turn"):
            changed = response.coordinated.read_turn
            self.new_turn = turns.want_for_read(
                (scoped(changed.table, changed.row), changed.column), self._reads.turns(), values, self._start
            )
            self.new_turn |= turns.want_all_if_costly(values, self._start)
        if turns:
            turns.share_unwritten(values)
        raise failure(response)

    async def _bound_of_commit(self, deadline: float) -> int:
        """Without one, its primary can tell its outcome only until clean-up passes its start, which may be at once."""
        if time.monotonic() - self._asked_at <= _LONG_SECONDS:
            return 0
        fresh = await self._cluster.call(Request(timestamps={"count": 1}), self._generation, deadline)
        if fresh.code != OK:
            raise failure(fresh)
        if self._start < fresh.fence:
            raise TooOldError(f"timestamp {self._start} is too old: history is kept from {fresh.fence} on")
        return int(fresh.timestamp)

    def _open_writes(self) -> Writes:
        if self._ended:
            raise RuntimeError("the snapshot or transaction has ended")
        return self._writes

    def _value(self, key: Key, found: Message) -> bytes | None:
        if found.contended:
            self._contended.add(key)
        # A stored value is never empty.
        return unpack(stored) if (stored := found.value) else None

    async def _read(self, keys: list[Key], deadline: float) -> Message:
        request = Request()
        read = request.coordinate.read
        read.SetInParent()
        for key in keys:
            read.keys.add(**key_name(key))
        if not self._start:
            async with _held(self._starting, deadline):
                if not self._start and self._at is not None:
                    await self._start_at(self._at, deadline)
                elif not self._start:
                    return (await self._read_first(request, deadline)).coordinated.found
        return (await self._ask(request, deadline)).coordinated.found

    async def _start_at(self, timestamp: int, deadline: float) -> None:
        newest = (await self._ask_for_start(Request(coordinate={"read": {}}), deadline)).timestamp
        if not 0 < timestamp <= newest:
            raise ValueError(f"{timestamp} is no timestamp, or is in the future: the newest is {newest}")
        try:
            if timestamp >= (await self._cluster.report_open(0, self._generation, deadline)).fence:
                await self._cluster.report_open(timestamp, self._generation, deadline)
        except RecoveredError:
            await self._start_at(timestamp, deadline)
        else:
            self._hold(timestamp)

    def _hold(self, start: int) -> None:
        self._open_writes()
        self._start = start
        self._cluster.open_snapshots.add(self, start)

    async def _read_first(self, request: Message, deadline: float) -> Message:
        self._open_writes()
        written = islice(self._writes.values, _ROWS_FOR_PERMIT)
        request.coordinate.read.written_rows.extend(unscoped(row)[1] for row, _ in written if row != OBSERVERS_ROW)
        turns = self._turns
        if turns and turns.wanted:
            request.coordinate.ticket = turns.ticket
            for key in turns.wanted:
                request.coordinate.read.turns.add(**key_name(key), shared=key in turns.shared)
            turns.held = set(turns.wanted)
            response = await self._ask_for_start(request, deadline)
            # The node asked for the start only once it had the turns.
            self._asked_at = time.monotonic()
        else:
            async with _held(self._admission, deadline):
                self._asked_at = time.monotonic()
                response = await self._ask_for_start(request, deadline)
        self._hold(response.timestamp)
        if turns:
            turns.run()
        return response

    async def _ask_for_start(self, request: Message, deadline: float) -> Message:
        if not self._cluster.generation:
            # Another task is still opening the store.
            await self._cluster.find_nodes(deadline)
        while True:
            self._generation = self._cluster.generation
            try:
                return await self._ask(request, deadline)
            except RecoveredError:
                self.beaten = False

    async def _page(self, page: dict[str, Any], resume: bytes, deadline: float | None = None) -> Message:
        deadline = deadline or self._cluster.deadline()
        await self.start(deadline)
        return await self._ask(Request(coordinate={"page": {**page, "resume": resume}}), deadline)

    async def _ask(self, request: Message, deadline: float) -> Message:
        self._open_writes()
        request.timestamp = self._start
        if self._turns and self._turns.held:
            request.urgent = True
        try:
            response = await self._cluster.call(request, self._generation, deadline, timeline=self.timeline)
            if response.code != OK:
                raise failure(response)
        except TooOldError:
            if not request.coordinate.page.since or await self._is_too_old(deadline):
                self.beaten = True
                # Only the oldest snapshot is reported, so this one would hide the sound ones.
                self._cluster.open_snapshots.remove(self)
            raise
        return response

    async def _is_too_old(self, deadline: float) -> bool:
        """For a refusal as too old that may be about another timestamp, which no rerun would mend."""
        try:
            return bool(self._start < (await self._cluster.report_open(0, self._generation, deadline)).fence)
        except RecoveredError:
            return True
        except UnavailableError:
            return False


class Attempts:
    """Decides whether a transaction runs again, and when."""

    def __init__(self, cluster: Cluster, admission: asyncio.Semaphore, serializable: bool, is_run: bool) -> None:
        self._cluster = cluster
        self._serializable = serializable
        self._latest: Attempt | None = None
        self._abandoned = False
        self._admission = admission
        self._turns = Turns(cluster, is_run)
        self._failures = 0
        self._timeline = cluster.new_timeline()

    def next(self) -> Attempt:
        self._latest = Attempt(self._cluster, self._admission, self._turns, None, self._serializable)
        self._latest.timeline = self._timeline
        if self._abandoned:
            self._latest.end()
        return self._latest

    def abandon(self) -> None:
        """No attempt commits from now on, unless its commit has begun."""
        self._abandoned = True
        if self._latest:
            self._latest.close()

    async def run(self, function: Callable[[Attempt], Awaitable[T]]) -> T:
        while True:
            attempt = self.next()
            try:
                result = await function(attempt)
                await attempt.finish()
                return result
            except BaseException as error:
                if not await self.may_rerun(attempt, error):
                    raise

    async def may_rerun(self, attempt: Attempt, error: BaseException) -> bool:
        """Ends an attempt that has failed. Only one that surely did not commit is ever run again."""
        attempt.close()
        if not (attempt.beaten and isinstance(error, ConflictError | TooOldError)) or self._turns.seconds_left() <= 0:
            if self._timeline:
                self._timeline.end(False)
            return False
        if self._timeline:
            self._timeline.attempts += 1
        if not attempt.new_turn:
            self._failures += 1
            if self._failures > _FREE_FAILURES:
                await back_off(self._failures - _FREE_FAILURES)
        return True


@contextlib.asynccontextmanager
async def _held(place: asyncio.Lock | asyncio.Semaphore, deadline: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout_at(deadline if place.locked() else None):
            await place.acquire()
    except TimeoutError:
        raise UnavailableError("timed out behind this store's other reads") from None
    try:
        yield
    finally:
        place.release()
