"""Finds the addresses of a host name."""

import asyncio
import socket
import threading
import time
from concurrent.futures import Future


class Names:
    def __init__(self) -> None:
        self._failed_at: dict[tuple[str, int], float] = {}

    async def look_up(self, host: str, port: int) -> list[tuple[str, int]]:
        """Those that have not failed come first, and the one that failed last comes last."""
        found: Future[list[tuple[str, int]]] = Future()

        def resolve() -> None:
            if found.set_running_or_notify_cancel():
                try:
                    entries = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
                    numeric = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
                    found.set_result([(socket.getnameinfo(entry[4], numeric)[0], port) for entry in entries])
                except (OSError, ValueError) as e:
                    found.set_exception(e)

        # Not in asyncio's pool, which closes when the main thread returns, and in which a hung lookup delays the exit.
        try:
            threading.Thread(target=resolve, name="lhstore-names", daemon=True).start()
        except RuntimeError:
            # Python 3.12.0 to 3.12.2 start none by then.
            resolve()
        addresses = await asyncio.wrap_future(found)
        return sorted(addresses, key=lambda address: self._failed_at.get(address, 0))

    def note_failure(self, address: tuple[str, int]) -> None:
        self._failed_at[address] = time.monotonic()
