"""Tells the oracle which snapshots are open, so that their versions stay."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from lhstore._net._connection import TICK_SECONDS

REPORT_SECONDS = 2.0


class OpenSnapshots:
    def __init__(self) -> None:
        self._timestamps: dict[int, int] = {}
        #: No report can keep a snapshot below this, and one would only stop clean-up.
        self.fence = 0

    def add(self, owner: object, timestamp: int) -> None:
        self._timestamps[id(owner)] = timestamp

    def remove(self, owner: object) -> None:
        self._timestamps.pop(id(owner), None)

    def clear(self) -> None:
        self._timestamps.clear()
        self.fence = 0

    async def keep_reporting(self, report: Callable[[int], Awaitable[object]]) -> None:
        """Reports the oldest at least every `REPORT_SECONDS`, and sooner if it is a new one that lasts."""
        clock = asyncio.get_running_loop().time
        before = reported = 0
        due = clock() + REPORT_SECONDS
        while True:
            await asyncio.sleep(TICK_SECONDS)
            # Whatever fails, the next tick tries again: no caller would learn that the reports had ended.
            with contextlib.suppress(Exception):
                oldest = min((t for t in self._timestamps.values() if t >= self.fence), default=0)
                lasting, before = oldest == before, oldest
                if oldest and (clock() >= due or (lasting and oldest != reported)):
                    await report(oldest)
                    reported, due = oldest, clock() + REPORT_SECONDS
