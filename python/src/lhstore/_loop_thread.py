"""The thread that runs a blocking store's event loop."""

import asyncio
import contextlib
import os
import queue
import selectors
import sys
import threading
from collections.abc import Awaitable, Callable
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

T = TypeVar("T")
P = ParamSpec("P")


def blocking(method: Callable[Concatenate[Any, P], Awaitable[T]]) -> Callable[Concatenate[Any, P], T]:
    """An async method as a method of a class that keeps its object as `_aio`, and a `LoopThread` as `_loop`."""

    @wraps(method)
    def call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> T:
        loop: LoopThread = self._loop
        return loop.run(lambda: method(self._aio, *args, **kwargs))

    return call


class LoopThread:
    """It takes no lock, since a finalizer or a signal handler may enter it on any thread, between any two lines.

    Under gevent the thread is a greenlet. So `queue`, `selectors` and `threading` are looked into only at each use,
    since they may be patched after this import.
    """

    def __init__(self) -> None:
        self._stopped = False
        self._process = os.getpid()
        self._waiting: set[queue.SimpleQueue[object]] = set()
        selector: Any = selectors.DefaultSelector()
        self._select, selector.select = selector.select, self._select_unseen
        self._loop = asyncio.SelectorEventLoop(selector)
        self._thread = threading.Thread(target=self._serve, name="lhstore", daemon=True)
        self._thread.start()

    def _serve(self) -> None:
        self._step_in(None)
        try:
            self._loop.run_forever()
        finally:
            self._stopped = True
            self._step_aside()
            self._loop.close()
            for answer in self._waiting.copy():
                answer.put(None)

    def _select_unseen(self, timeout: float | None = None) -> object:
        """Greenlets share their thread's running loop. Others run only while this waits, and must not find this one."""
        self._step_aside()
        try:
            return self._select(timeout)
        finally:
            if self._process != os.getpid():
                # A greenlet survives a fork, and this one would read from its parent's sockets.
                self._never: queue.SimpleQueue[object] = queue.SimpleQueue()
                self._never.get()
            self._step_in(self._loop)

    def _step_in(self, running: asyncio.AbstractEventLoop | None) -> None:
        """From Python 3.14 on the running task is the thread's too, and no other can run until it has left."""
        self._others = asyncio._get_running_loop()
        self._other_hooks = sys.get_asyncgen_hooks()
        self._other_task = asyncio.current_task(self._others) if self._others else None
        if self._others and self._other_task:
            asyncio._leave_task(self._others, self._other_task)
        asyncio._set_running_loop(running)

    def _step_aside(self) -> None:
        asyncio._set_running_loop(self._others)
        if self._others and self._other_task:
            asyncio._enter_task(self._others, self._other_task)
        sys.set_asyncgen_hooks(*self._other_hooks)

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
        answer: queue.SimpleQueue[object] = queue.SimpleQueue()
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
            ended: queue.SimpleQueue[object] = queue.SimpleQueue()
            self._waiting.add(ended)
            if not self._loop.is_closed():
                ended.get()
            self._waiting.discard(ended)
