"""How much of what a connection was given has reached the other machine."""

import asyncio
import contextlib
import socket
import struct
import sys

#: Linux's `struct tcp_info`, as far as `tcpi_bytes_acked`.
_TCP_INFO = struct.Struct("120xQ")


class Uplink:
    """Counts the bytes of requests. Headers and TLS make it err a little, on the side of their having arrived."""

    def __init__(self) -> None:
        self.queued = 0
        self.arrived = 0
        self._acknowledged = 0

    def advance(self, transport: asyncio.Transport) -> bool:
        """Whether more has arrived since the last time."""
        if acknowledged := _acknowledged(transport):
            arrived = self.arrived + acknowledged - self._acknowledged
            self._acknowledged = acknowledged
        else:
            arrived = self.queued - transport.get_write_buffer_size()
        before, self.arrived = self.arrived, max(self.arrived, min(arrived, self.queued))
        return self.arrived > before


def _acknowledged(transport: asyncio.Transport) -> int:
    """0 if the system does not tell. The transport knows nothing of the megabytes in the kernel, or below TLS."""
    if sys.platform == "linux" and (sock := transport.get_extra_info("socket")):
        with contextlib.suppress(OSError, struct.error):
            return int(_TCP_INFO.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))[0])
    return 0
