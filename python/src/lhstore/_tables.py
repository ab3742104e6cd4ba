"""Tables, and their names."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeAlias

from lhstore._errors import RefusedError, UnavailableError
from lhstore._schema import Message, Request

_ORDERED_KIND = 2


@dataclass(frozen=True)
class Table:
    """A space of rows of its own, from `Store.table`. Once it is dropped its keys are refused, even if another gets its name."""

    name: str
    id: int

    @property
    def ordered(self) -> bool:
        """Whether its scans give rows in byte order, and read only the rows that they give."""
        return self.id >> 56 == _ORDERED_KIND


#: As `table=` takes it. None is the default table.
In: TypeAlias = Table | str | None

DEFAULT = Table("default", 0)


def _is_first_copy(job: Message) -> bool:
    """Until that has ended, a standby does not know its source's tables."""
    plan = job.restore
    is_copying = job.state == job.RUNNING and plan.phase != plan.UNDOING
    return bool(is_copying and plan.HasField("standby") and not plan.standby.whole.timestamp)


class Tables:
    """What one store has taken each name for."""

    def __init__(self, ask: Callable[[Message], Awaitable[Message]]) -> None:
        self._ask = ask
        self._opened = {DEFAULT.name: DEFAULT}

    async def open(self, name: str) -> Table:
        """Only a name that the nearest node lacks needs the control group."""
        if not isinstance(name, str):
            raise TypeError(f"a table's name is a str, not {type(name).__name__}")
        if name == DEFAULT.name:
            return DEFAULT
        table = (await self.existing(confirmed=False)).get(name) or (await self.existing()).get(name)
        if table is None:
            raise RefusedError(f"there is no table named {name}: see `lhstore table list`")
        self._opened[name] = table
        return table

    async def existing(self, confirmed: bool = True) -> dict[str, Table]:
        header = await self._ask(Request(fetch_table={"since": 2**63 - 1, "page": 0, "confirmed": confirmed}))
        if confirmed and any(_is_first_copy(job) for job in header.table.jobs):
            raise UnavailableError("this standby has not finished its first copy: see `lhstore standby status`")
        return {entry.name: Table(entry.name, entry.id) for entry in header.table.tables.entries if not entry.dropped}

    def is_unopened(self, table: In) -> bool:
        return isinstance(table, str) and table not in self._opened

    async def of(self, table: In) -> Table:
        return await self.open(str(table)) if self.is_unopened(table) else self.known(table)

    def known(self, table: In) -> Table:
        """For the calls that can't wait."""
        if table is None or isinstance(table, Table):
            return table or DEFAULT
        if not isinstance(table, str):
            raise TypeError(f"a table is a Table or its name, not {type(table).__name__}")
        if table not in self._opened:
            raise RefusedError(f"this store has not opened the table {table}: call `store.table` first")
        return self._opened[table]
