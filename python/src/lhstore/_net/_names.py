"""Finds the addresses of a host name."""

import _thread
import asyncio
import contextlib
import functools
import ipaddress
import socket
import time
from dataclasses import dataclass

#: A lookup that takes longer serves only later connections, if the name has been found before.
_PATIENCE_SECONDS = 0.25


@functools.cache
def is_numeric(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


@dataclass(slots=True)
class _Lookup:
    began: float
    ended: asyncio.Future[None]


class Names:
    """A lookup outlasts the connection that began it. While name servers are slow or fail, earlier answers are used."""

    def __init__(self) -> None:
        self._answers: dict[str, list[str] | Exception] = {}
        self._lookups: dict[str, _Lookup] = {}
        self._failed_at: dict[tuple[str, int], float] = {}

    def has_answer(self, host: str) -> bool:
        return host in self._answers or is_numeric(host)

    def _is_known(self, host: str) -> bool:
        return isinstance(self._answers.get(host), list)

    async def look_up(self, host: str, port: int) -> list[tuple[str, int]]:
        """Those that have not failed come first, and the one that failed last comes last."""
        if is_numeric(host):
            return [(host, port)]
        lookup = self.begin(host)
        left = max(0, lookup.began + _PATIENCE_SECONDS - time.monotonic())
        await asyncio.wait([lookup.ended], timeout=left if self._is_known(host) else None)
        answer = self._answers[host]
        if isinstance(answer, Exception):
            raise OSError(str(answer))
        return sorted(((number, port) for number in answer), key=lambda address: self._failed_at.get(address, 0))

    def begin(self, host: str) -> _Lookup:
        """Unless one is under way."""
        if host in self._lookups:
            return self._lookups[host]
        loop = asyncio.get_running_loop()

        def end(answer: list[str] | Exception) -> None:
            if isinstance(answer, list) or not self._is_known(host):
                self._answers[host] = answer
            self._lookups.pop(host).ended.set_result(None)

        def resolve() -> None:
            answer: list[str] | Exception
            try:
                entries = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
                numeric = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
                answer = [socket.getnameinfo(entry[4], numeric)[0] for entry in entries]
            except Exception as e:  # noqa: BLE001 - a lookup that never ended would stop all later ones
                answer = e
            # The loop may have closed meanwhile.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(end, answer)

        # Not in asyncio's pool, which closes when the main thread returns, and in which a hung lookup delays the exit.
        # Nor with Thread.start, which waits, and so under gevent would run other greenlets inside this task.
        try:
            _thread.start_new_thread(resolve, ())
        except RuntimeError:
            # Python 3.12.0 to 3.12.2 start none by then.
            resolve()
        self._lookups[host] = _Lookup(time.monotonic(), loop.create_future())
        return self._lookups[host]

    def note_failure(self, address: tuple[str, int]) -> None:
        self._failed_at[address] = time.monotonic()
