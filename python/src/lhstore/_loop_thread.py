"""The thread that runs a blocking store's event loop."""

import asyncio
import contextlib
import os
import sys
import threading
from collections.abc import Awaitable, Callable
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")


class LoopThread:
    """It takes no lock, since a finalizer or a signal handler may enter it on any thread, between any two lines."""

    def __init__(self) -> None:
        self._stopped = False
        self._process = os.getpid()
        self._waiting: set[SimpleQueue[object]] = set()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._serve, name="lhstore", daemon=True)
        self._thread.start()

    def _serve(self) -> None:
        try:
            self._loop.run_forever()
        finally:
            self._stopped = True
            self._loop.close()
            for answer in self._waiting.copy():
                answer.put(None)

    @property
    def usable(self) -> bool:
        return not self._stopped and self._why_not_wait() is None

    def _why_not_wait(self) -> str | None:
        if self._process != os.getpid():
            return "a store does not survive a fork: connect in each process"
        if sys.is_finalizing():
            return "the store is closed, since the interpreter is ending"
        if threading.get_ident() == self._thread.ident and not self._stopped:
            return "a finalizer may only close a store or a snapshot"
        return None

    def post(self, action: Callable[[], object]) -> None:
        """Does nothing once the loop has ended."""
        if self._process == os.getpid():
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(action)

    def run(self, call: Callable[[], Awaitable[T]]) -> T:
        answer: SimpleQueue[object] = SimpleQueue()
        started: list[asyncio.Future[T]] = []

        async def awaited() -> T:
            return await call()

        def start() -> None:
            if not self._stopped:
                started.append(self._loop.create_task(awaited()))
                started[0].add_done_callback(answer.put)

        if reason := self._why_not_wait():
            raise RuntimeError(reason)
        # Listed first, so that a loop which ends after the check below wakes this call.
        self._waiting.add(answer)
        try:
            self.post(start)
            if not self._stopped or started:
                answer.get()
        except BaseException:
            self.post(lambda: started and started[0].cancel())
            raise
        finally:
            self._waiting.discard(answer)
        if not (started and started[0].done()):
            raise RuntimeError("the store is closed")
        return started[0].result()

    def stop(self, last: Callable[[], Awaitable[None]]) -> None:
        """Waits for the end, unless the caller is one that must not wait."""

        async def finish() -> None:
            try:
                await last()
                # Other threads' calls now fail, and must be told how before the loop ends.
                await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
            finally:
                self._loop.stop()

        def begin() -> None:
            if not self._stopped:
                self._stopped = True
                self._finishing = self._loop.create_task(finish())

        self.post(begin)
        if self._why_not_wait() is None and threading.get_ident() != self._thread.ident:
            # Not `join`, which holds a lock that a signal handler's second stop would wait for.
            ended: SimpleQueue[object] = SimpleQueue()
            self._waiting.add(ended)
            if not self._loop.is_closed():
                ended.get()
            self._waiting.discard(ended)
