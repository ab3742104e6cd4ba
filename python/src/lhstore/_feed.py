"""The logic of a feed's reader, under both the asyncio calls and the blocking ones."""

from functools import partial
from typing import Any

from lhstore._attempt import Attempt
from lhstore._encoding import Name, encode, read_cursor, write_cursor
from lhstore._errors import RefusedError
from lhstore._listing import Listing
from lhstore._net._cluster import Cluster
from lhstore._parts import Stretch, positions
from lhstore._schema import Message, Request

_MOST_PARTS = 1024


class Position:
    """What the cluster keeps for one part of a feed."""

    def __init__(self, cluster: Cluster, name: str, part: tuple[int, int]) -> None:
        number, count = part
        if not 1 <= number <= count <= _MOST_PARTS:
            raise ValueError(f"there is no part {number} of {count}: parts count from 1, up to {_MOST_PARTS}")
        self._cluster = cluster
        self._name = name
        first, last = positions(part)
        self._bounds = {"first": first, "last": last}
        #: The prefixes that were last read here. A bare cursor is taken to be for those.
        self.filters: set[tuple[bytes, bytes]] = set()

    async def state(self) -> Message:
        return (await self._ask(read=self._bounds)).feeds[0]

    async def cursor(self) -> str:
        state = await self.state()
        return write_cursor(_oldest(state), state.generation)

    async def acknowledge(self, cursor: str, filters: set[tuple[bytes, bytes]] | None = None, **reader: Any) -> None:
        timestamp, generation = read_cursor(cursor)
        read = self.filters if filters is None else filters
        reader["filters"] = [{"row_prefix": rows, "column_prefix": columns} for rows, columns in read]
        await self._ask(acknowledge={**self._bounds, "timestamp": timestamp}, generation=generation, **reader)

    async def _ask(self, **order: Any) -> Message:
        return await self._cluster.ask(Request(admin={"feed": {"name": self._name, **order}}))


class Round:
    """The changes from a position up to one snapshot."""

    def __init__(self, position: Position, attempt: Attempt) -> None:
        self.attempt = attempt
        self._position = position
        self._state: Message = None
        #: The prefixes of rows and columns that its reader has asked for.
        self._filters: set[tuple[bytes, bytes]] = set()

    async def open(self) -> None:
        # In this order, so that no position is above the snapshot.
        if self._state is None:
            self._state = await self._position.state()
        await self.attempt.start()
        # After the snapshot, so that no cursor of this feed is as new as another feed of its name.
        if (await self._position.state()).created != self._state.created:
            raise RefusedError(f"the feed {self._state.name} has been dropped and created anew: read it again")

    def changes(self, row_prefix: Name, column_prefix: Name) -> Listing[tuple[Any, Any, bytes | None]]:
        state = self._opened()
        rows, columns = encode(row_prefix), encode(column_prefix)
        covered = (rows.startswith(f.row_prefix) and columns.startswith(f.column_prefix) for f in state.filters)
        if state.filters and not any(covered):
            raise RefusedError(
                f"the feed {state.name} is acknowledged by a reader of other prefixes: give these keys a feed of their own"
            )
        self._filters.add((rows, columns))
        self._position.filters = self._filters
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

        return self.attempt.list_changes(fetch, row_prefix, column_prefix)

    async def acknowledge(self) -> None:
        state = self._opened()
        cursor = await self.attempt.cursor()
        await self._position.acknowledge(cursor, since=_oldest(state), created=state.created, filters=self._filters)

    def _opened(self) -> Message:
        if self._state is None:
            raise RuntimeError("await the batch first, or enter it with `async with`")
        return self._state


def _oldest(state: Message) -> int:
    return int(min(part.timestamp for part in state.parts))
