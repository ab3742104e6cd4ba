"""The logic of a feed's reader, under both the asyncio calls and the blocking ones."""

import asyncio
import contextlib
import secrets
import time
from functools import partial
from typing import Any, TypeAlias

from lhstore._attempt import Attempt
from lhstore._encoding import Name, encode, read_cursor, write_cursor
from lhstore._errors import Error, RefusedError
from lhstore._feed_lease import Lease
from lhstore._listing import Paged
from lhstore._net._cluster import Cluster
from lhstore._parts import Stretch, positions
from lhstore._schema import FeedOrder, Message, Request
from lhstore._tables import In

_MOST_PARTS = 1024

_Filter: TypeAlias = tuple[int, bytes, bytes]


class Position:
    """What the cluster keeps for one part of a feed."""

    def __init__(self, cluster: Cluster, name: str, part: tuple[int, int]) -> None:
        number, count = part
        if not 1 <= number <= count <= _MOST_PARTS:
            raise ValueError(f"there is no part {number} of {count}: parts count from 1, up to {_MOST_PARTS}")
        self.cluster = cluster
        self._name = name
        first, last = positions(part)
        self.bounds = {"first": first, "last": last}

    def order(self, **fields: Any) -> Message:
        return FeedOrder(name=self._name, **fields)

    async def state(self) -> Message:
        return (await self.ask(self.order(read=self.bounds))).feeds[0]

    async def cursor(self) -> str:
        state = await self.state()
        return write_cursor(_oldest(state), state.generation)

    async def acknowledge(self, cursor: str, unfinished: bool = False) -> None:
        timestamp, generation, origin = read_cursor(cursor)
        if not origin:
            state = await self.state()
            if generation == state.generation and timestamp <= _oldest(state):
                return
            raise RefusedError(
                f"the cursor {cursor} does not say what was read from the feed {self._name}, so it could skip changes: "
                "read it again, and save the batch's whole cursor"
            )
        order = FeedOrder.FromString(origin)
        if order.name != self._name:
            raise RefusedError(f"the cursor is of the feed {order.name}, not of {self._name}")
        if order.acknowledge != self.order(acknowledge=self.bounds).acknowledge:
            raise RefusedError(f"the cursor is of another part of the feed {self._name}: give the part that was read")
        order.generation, order.acknowledge.timestamp, order.reading.unfinished = generation, timestamp, unfinished
        await self.ask(order)

    async def skip_to(self, cursor: str) -> None:
        timestamp, generation, _ = read_cursor(cursor)
        reached = {**self.bounds, "timestamp": timestamp}
        await self.ask(self.order(acknowledge=reached, generation=generation, skips=True))

    async def ask(self, order: Message) -> Message:
        return await self.cluster.ask(Request(admin={"feed": order}))


class Round:
    """The changes from a position up to one snapshot."""

    def __init__(self, position: Position, attempt: Attempt) -> None:
        self.attempt = attempt
        self._position = position
        self._state: Message = None
        self._snapshot = (0, 0)
        self._reading = {"reader": secrets.randbits(64) | 1}
        #: None below feature level 7, without the right to move the feed, and once it is closed.
        self._lease: Lease | None = None
        #: The tables and the prefixes of rows and columns that its reader has asked for.
        self._filters: set[_Filter] = set()
        #: What a cursor says was read, if it was taken before any were asked for.
        self._promised: set[_Filter] = set()

    async def open(self) -> None:
        # In this order, so that no position is above the snapshot.
        if self._state is None:
            await self._take_part()
        self._snapshot = read_cursor(await self.attempt.cursor())[:2]
        if self._lease:
            self._lease.snapshot = self._snapshot[0]

    async def _take_part(self) -> None:
        position, asked_at = self._position, time.monotonic()
        try:
            opening = position.order(read=position.bounds, reading={**self._reading, "step": "OPEN"})
            state = (await position.ask(opening)).feeds[0]
        except RefusedError:
            # One whose certificate may not move the feed only looks, and keeps nobody waiting. Other refusals recur.
            state = await position.state()
        self._state = state
        self._reading["seen"] = max(part.acknowledgement for part in state.parts)
        if state.HasField("lease"):
            order = position.order(read=position.bounds, reading=self._reading, created=state.created)
            self._lease = Lease(position.cluster, order, asked_at)

    def changes(self, row_prefix: Name, column_prefix: Name, table: In) -> Paged[tuple[Any, Any, bytes | None]]:
        state = self._opened()
        asked = self.attempt.table_id(table), encode(row_prefix), encode(column_prefix)
        if state.filters and not any(_covers(wide, asked) for wide in _filters_of(state)):
            raise RefusedError(
                f"the feed {state.name} is acknowledged by a reader of other prefixes or another table: "
                "give these keys a feed of their own"
            )
        if not all(_covers(asked, promised) for promised in self._promised):
            raise RefusedError("the batch's cursor says that more keys are read: take it after asking for the changes")
        self._filters.add(asked)
        passes = [(part, part.timestamp, False) for part in state.parts]
        # An earlier reader may have taken keys that have been deleted since, and died before it acknowledged them.
        passes += [(part, state.kept_from, True) for part in state.parts if not part.timestamp]

        async def fetch(wanted: dict[str, Any], resume: bytes) -> Message:
            """A resume point here has the number of its pass in front."""
            index = int.from_bytes(resume[:2])
            part, since, only_deletions = passes[index]
            source = partial(self.attempt.page_of_changes, since and write_cursor(since, state.generation))
            response = await Stretch(part.first.to_bytes(8), part.last).page(source, wanted, resume[2:])
            if only_deletions:
                deletions = [item for item in response.coordinated.items if item.deleted]
                del response.coordinated.items[:]
                response.coordinated.items.extend(deletions)
            if response.resume:
                response.resume = index.to_bytes(2) + response.resume
            else:
                response.resume = (index + 1).to_bytes(2) if index + 1 < len(passes) else b""
            return response

        listing = self.attempt.list_changes(fetch, asked[0], row_prefix, column_prefix)
        return self._lease.guard(listing) if self._lease else listing

    async def cursor(self) -> str:
        await self.open()
        if not self._filters:
            self._promised = _filters_of(self._state) or {(0, b"", b"")}
        return self._cursor(self._filters or self._promised)

    def _cursor(self, filters: set[_Filter]) -> str:
        state = self._opened()
        acknowledgement = self._position.order(
            acknowledge=self._position.bounds,
            reading=self._reading,
            created=state.created,
            # Only its position tells a feed without that from a later one of its name.
            since=0 if state.created else _oldest(state),
            filters=[
                {"table": table, "row_prefix": rows, "column_prefix": columns}
                for table, rows, columns in sorted(filters)
            ],
        )
        return write_cursor(*self._snapshot, acknowledgement.SerializeToString())

    async def acknowledge(self) -> None:
        await self._position.acknowledge(self._cursor(self._filters))
        if self._lease:
            self._lease.unfinished = False

    async def close(self) -> None:
        self.attempt.close()
        lease, self._lease = self._lease, None
        if lease:
            # A pause that has cost the lease may also have run out its caller's timeout.
            await asyncio.shield(self._release(lease))

    async def _release(self, lease: Lease) -> None:
        if not await lease.release() and lease.unfinished:
            # Those changes may have been applied after another reader's newer ones.
            await self._position.acknowledge(self._cursor(set()), unfinished=True)

    def abandon(self) -> None:
        """For a caller that can't wait."""

        async def close() -> None:
            with contextlib.suppress(Error):
                await self.close()

        self._position.cluster.spawn(close())

    def _opened(self) -> Message:
        if self._state is None:
            raise RuntimeError("await the batch first, or enter it with `async with`")
        return self._state


def _filters_of(state: Message) -> set[_Filter]:
    return {(each.table, each.row_prefix, each.column_prefix) for each in state.filters}


def _covers(wide: _Filter, narrow: _Filter) -> bool:
    return narrow[0] == wide[0] and narrow[1].startswith(wide[1]) and narrow[2].startswith(wide[2])


def _oldest(state: Message) -> int:
    return int(min(part.timestamp for part in state.parts))
