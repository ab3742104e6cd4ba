"""A search for the items of a queue or an index whose number of rows is in question, or which may be new."""

import asyncio
import re
from collections.abc import Callable

from lhstore._attempt import Attempt
from lhstore._columns import Columns
from lhstore._errors import Error
from lhstore._lookalikes import MOST_ROWS

#: An index's named groups can be anywhere, and a large store takes hours to pass.
_SCAN_SECONDS = 2.0
#: A busy machine must not make a small store look large.
_PROVING_SECONDS = 15.0
#: So many, of the rows that there should be, have to fit their number.
_SAMPLED = 256
_GROUP_AND_NUMBER = re.compile(rb".*/(0|[1-9]\d{0,3})", re.DOTALL)


class Leftovers:
    def __init__(self, rows: int, finds: Callable[[int, int, bytes], bool]) -> None:
        """`finds` says whether a user of so many rows would find a column in a row."""
        self.any = False
        #: A user of that number of rows would miss one.
        self.any_misplaced = False
        #: It has looked everywhere.
        self.is_whole = True
        self._rows = rows
        self._finds = finds

    async def sample(self, attempt: Attempt, stem: bytes) -> None:
        """Looks into every row that can follow the stem."""

        async def sample(row: int) -> None:
            listing = attempt.list_row(stem + b"%d" % row, Columns(limit=max(1, _SAMPLED // self._rows)))
            listing.be_one_of(MOST_ROWS)
            async for column, _ in listing:
                self._see(row, column)

        await asyncio.gather(*map(sample, range(MOST_ROWS)))

    async def scan(self, attempt: Attempt, groups: bytes, must_prove: bool) -> None:
        """Looks for the groups whose rows begin so, for a while.

        A caller that `must_prove` goes on only if it is whole, so it takes longer then, and raises what stops it.
        """
        try:
            async with asyncio.timeout(_PROVING_SECONDS if must_prove else _SCAN_SECONDS):
                async for row, column, _ in attempt.scan(groups, b"", {}):
                    if (term := _GROUP_AND_NUMBER.fullmatch(row, len(groups))) and int(term[1]) < MOST_ROWS:
                        self._see(int(term[1]), column)
                    if self.any_misplaced:
                        return
        except (TimeoutError, Error) as failure:
            if must_prove and isinstance(failure, Error):
                raise
            self.is_whole = False

    def _see(self, row: int, column: bytes) -> None:
        self.any = True
        self.any_misplaced |= not self._finds(self._rows, row, column)
