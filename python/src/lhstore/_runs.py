"""An observer's runs: a transaction for each notice, within a deadline."""

import asyncio
import contextlib
import logging
import math
import operator
import time
from collections.abc import Awaitable, Callable
from typing import TypeAlias

from lhstore import _notices
from lhstore._attempt import Attempt, Attempts
from lhstore._encoding import Key, names_of
from lhstore._errors import UnavailableError
from lhstore._net._cluster import Cluster, HandledError
from lhstore._schema import NoticeList
from lhstore._supply import Item, Supply

DEADLINE_SECONDS = 120.0

Function: TypeAlias = Callable[[Attempt, Key], Awaitable[object]]
#: It is entered before a key's transaction starts, and left after its commit.
Guard: TypeAlias = Callable[[Key], contextlib.AbstractAsyncContextManager[object]]

_MOST_RUNS = 1 << 20
_FAILURE_CHARS = 300
_LOG_EVERY_SECONDS = 1.0


class Runs:
    def __init__(
        self,
        cluster: Cluster,
        attempts: Callable[[], Attempts],
        observer: str,
        function: Function,
        concurrency: int,
        deadline: float = DEADLINE_SECONDS,
        guard: Guard = contextlib.nullcontext,
    ) -> None:
        if operator.index(concurrency) < 1:
            raise ValueError("the concurrency must be at least 1")
        if not deadline > 0:
            raise ValueError(f"the deadline of a run is a positive number of seconds, not {deadline}")
        self.observer = _notices.checked_name(observer)
        self.supply = Supply(cluster, observer, min(concurrency, _MOST_RUNS), self._begin)
        self._cluster = cluster
        self._attempts = attempts
        self._function = function
        self._deadline = deadline
        self._guard = guard
        self._logged_at = -math.inf

    def _begin(self, item: Item) -> None:
        attempts = self._attempts()

        def expire() -> None:
            """A function that goes on regardless can't commit, and holds back neither its key nor clean-up."""
            if task.done():
                return
            task.remove_done_callback(finish)
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
            attempts.abandon()
            task.cancel()
            self._ended(item, UnavailableError(f"the run passed its deadline of {self._deadline} s"))

        def finish(_: object) -> None:
            timer.cancel()
            self._ended(item, asyncio.CancelledError() if task.cancelled() else task.exception())

        task = self._cluster.spawn(self._run(attempts, item.notice))
        task.add_done_callback(finish)
        timer = asyncio.get_running_loop().call_later(self._deadline, expire)

    async def _run(self, attempts: Attempts, notice: bytes) -> None:
        async def handle(attempt: Attempt) -> None:
            # The commit clears what came before the start, which must not wait for the function's first read.
            await attempt.start()
            attempt.clear(notice)
            await self._function(attempt, key)

        async def reopen(attempt: Attempt) -> None:
            """Its notices come back as triggers, which find the keys wherever they are by now."""
            for spilled in NoticeList.FromString(await attempt.get_internal(notice)).notices:
                attempt.trigger(self.observer, *names_of(_notices.subject(spilled)))
            attempt.clear(notice)

        if _notices.is_page(notice):
            await attempts.run(reopen)
        else:
            key = _notices.subject(notice)
            async with self._guard(key):
                await attempts.run(handle)

    def _ended(self, item: Item, error: BaseException | None) -> None:
        if error is None or isinstance(error, HandledError) or self._cluster.closed:
            self.supply.ended(item, None, handled_elsewhere=error is not None)
            return
        message = type(error).__name__
        with contextlib.suppress(Exception):
            message += f": {error}"[:_FAILURE_CHARS].encode(errors="backslashreplace").decode()
        self.supply.ended(item, message)
        if time.monotonic() >= self._logged_at + _LOG_EVERY_SECONDS:
            self._logged_at = time.monotonic()
            logging.getLogger("lhstore").warning("a run of %s failed, and comes again", self.observer, exc_info=error)
