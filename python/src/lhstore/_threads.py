"""The threads on which a blocking store's worker calls the user's function."""

import _thread
import asyncio
import contextlib
import inspect
import queue
import time
from collections.abc import Callable, Hashable
from typing import TypeVar

from lhstore._errors import UnavailableError

T = TypeVar("T")

MOST_THREADS = 4096

_IDLE_SECONDS = 5.0


def require_plain(function: object) -> None:
    if not callable(function) or inspect.iscoroutinefunction(function):
        raise TypeError("give a plain function: an async one needs a store from lhstore.aio.connect")


def finished(result: T) -> T:
    """Refuses the result of an async function, which has done nothing yet."""
    if inspect.iscoroutine(result):
        result.close()
        raise TypeError("an async function needs a store from lhstore.aio.connect")
    return result


class Threads:
    """All its state belongs to the event loop.

    It is no ThreadPoolExecutor, which takes no work once the main thread has returned, and waits at the exit for a
    function that hangs.
    """

    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._idle: dict[queue.SimpleQueue[Callable[[], None] | None], asyncio.TimerHandle] = {}
        #: For each key, how many calls have outlasted their runs, and when the last did.
        self._strays: dict[Hashable, tuple[int, float]] = {}

    async def call(self, key: Hashable, function: Callable[[], object]) -> None:
        """Nothing can end a stray, so each further one makes its key wait four times as long."""
        strays, since = self._strays.get(key, (0, 0))
        if strays and time.monotonic() < since + self._deadline * (4 ** (strays - 1) - 1):
            raise UnavailableError("its earlier runs passed their deadline, and have not returned")
        returned = self._begin(function)
        try:
            error = await asyncio.shield(returned)
        except asyncio.CancelledError:
            self._strays[key] = self._strays.get(key, (0, 0))[0] + 1, time.monotonic()
            returned.add_done_callback(lambda _: self._forget_stray(key))
            raise
        if error is not None:
            # A SystemExit would end the store's event loop.
            raise error if isinstance(error, Exception) else RuntimeError(f"the function raised {error!r}")

    def _forget_stray(self, key: Hashable) -> None:
        strays, since = self._strays.pop(key)
        if strays > 1:
            self._strays[key] = strays - 1, since

    def _begin(self, function: Callable[[], object]) -> asyncio.Future[BaseException | None]:
        loop = asyncio.get_running_loop()
        returned: asyncio.Future[BaseException | None] = loop.create_future()

        def work() -> None:
            error = None
            try:
                finished(function())
            except BaseException as e:  # noqa: BLE001 - its run raises it
                error = e
            # The loop may have closed meanwhile.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(rest, error)

        def rest(error: BaseException | None) -> None:
            returned.set_result(error)
            self._idle[inbox] = loop.call_later(_IDLE_SECONDS, retire)

        def retire() -> None:
            del self._idle[inbox]
            inbox.put(None)

        if self._idle:
            inbox, retirement = self._idle.popitem()
            retirement.cancel()
        else:
            inbox = queue.SimpleQueue()
            # Thread.start waits, and so under gevent would run other greenlets inside this task.
            _thread.start_new_thread(_serve, (inbox, loop))
        inbox.put(work)
        return returned


def _serve(inbox: "queue.SimpleQueue[Callable[[], None] | None]", loop: asyncio.AbstractEventLoop) -> None:
    while not loop.is_closed():
        with contextlib.suppress(queue.Empty):
            if (work := inbox.get(timeout=_IDLE_SECONDS)) is None:
                return
            work()
