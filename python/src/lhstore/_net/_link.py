"""A connection to one node by way of this machine's link agent. Java's io.lhstore.transport.link has its records."""

import asyncio
import contextlib
import math
import socket
import ssl
import struct
from collections.abc import Callable
from enum import IntEnum
from pathlib import Path

import google_crc32c

from lhstore._net._connection import Connection, load_tls
from lhstore._net._names import Names
from lhstore._net._subjects import client_name, own_subject, subject
from lhstore._schema import Message

#: A longer request goes directly.
LINKED_BYTES = 255 << 10

_PREAMBLE = b"TRNK\0\0\0\1"
_HEADER = struct.Struct(">III")
_URGENT = 1 << 31
_ROUTE = 1
_PING_TICKS = 2
_SILENT_TICKS = 5
_RETRY_SECONDS = 1.0
_ALMIGHTY = [{"commonName": role, "organizationName": "lhstore"} for role in ("admin", "node")]
_ALL_ROWS = {"commonName": "client", "organizationName": "lhstore"}


class _Kind(IntEnum):
    FRAME = 0
    PIECE = 1
    LAST_PIECE = 2
    OPEN = 4
    OPENED = 5
    PING = 8


class Agent:
    """What a store knows of the agent, over all its connections."""

    def __init__(self, address: str, tls_folder: Path | None) -> None:
        self.address = address
        #: The last connection through it failed, so no request waits for the next to open.
        self.doubted = False
        self.retry_at = -math.inf
        self.tls: ssl.SSLContext | None = None
        self.own_subject = b""
        self._tls_folder = tls_folder
        self.load_tls()

    def load_tls(self) -> None:
        if self._tls_folder:
            self.tls = load_tls(self._tls_folder, for_agent=True)
            self.own_subject = own_subject(self._tls_folder)


class LinkedConnection(Connection):
    """Whatever goes wrong closes it. Its requests are then sent again, directly, which shows whether the node is well."""

    _preamble = _PREAMBLE
    _frame_target_bytes = LINKED_BYTES

    def __init__(
        self,
        agent: Agent,
        address: str,
        names: Names,
        believe: Callable[[Message], bool],
        answered: Callable[[str, Message | None], None],
    ) -> None:
        with contextlib.suppress(ValueError, OSError, IndexError):
            agent.load_tls()
        super().__init__(address, agent.tls, names, believe, answered)
        self.opened = False
        self._agent = agent
        self._dialled = agent.address
        self._pieces = bytearray()
        self._agent_silence = 0
        self._urgent = False

    async def _connect(self, peer: tuple[str, int], tls: ssl.SSLContext | None) -> None:
        if tls is None:
            return await super()._connect(peer, tls)
        # OpenSSL believes a client's certificate only from the side that begins the handshake, so the agent does that.
        sock = socket.socket(socket.AF_INET6 if ":" in peer[0] else socket.AF_INET, proto=socket.IPPROTO_TCP)
        try:
            sock.setblocking(False)
            await self._loop.sock_connect(sock, peer)
            sock.send(b"R")
        except BaseException:
            sock.close()
            raise
        await self._loop.connect_accepted_socket(lambda: self, sock, ssl=tls)

    def _greet(self, transport: asyncio.Transport) -> None:
        if self._is_trusted(transport):
            super()._greet(transport)
            self._send(transport, _Kind.OPEN, self.address.encode())
        else:
            self.close("the agent's certificate has fewer rights than this worker's")

    def _is_trusted(self, transport: asyncio.Transport) -> bool:
        """An agent could answer in a node's place. It needs this worker's own subject, or one that has all its rights."""
        if not (secured := transport.get_extra_info("ssl_object")):
            return True
        name = {kind: value for part in secured.getpeercert()["subject"] for kind, value in part}
        if name == _ALL_ROWS and client_name(self._agent.own_subject):
            return True
        return name in _ALMIGHTY or subject(secured.getpeercert(binary_form=True)) == self._agent.own_subject

    def post(self, request: Message, generation: int) -> None:
        super().post(request, generation)
        self._urgent |= request.urgent

    def _write(self, transport: asyncio.Transport, parts: list[bytes]) -> None:
        self._send(transport, _Kind.FRAME, b"".join(parts))
        self._urgent = False

    def _send(self, transport: asyncio.Transport, kind: _Kind, body: bytes) -> None:
        head = self._urgent * _URGENT | kind << 24 | len(body)
        transport.write(_HEADER.pack(head, _ROUTE, google_crc32c.value(body) ^ head ^ _ROUTE) + body)

    def tick(self, generation: int, wanted: bool) -> None:
        self._agent_silence = self._agent_silence + 1 if self._pending or not self.opened else 0
        if self._agent_silence >= _SILENT_TICKS:
            self.close("the link agent does not answer")
        elif self._agent_silence == _PING_TICKS and self._transport is not None:
            self._send(self._transport, _Kind.PING, b"")
        super().tick(generation, wanted)

    def close(self, trouble: str, mismatched: bool = False) -> None:
        if not self.closed and not self._idleness:
            self._agent.doubted, self._agent.retry_at = True, self._loop.time() + _RETRY_SECONDS
        super().close(trouble)

    def _heard(self) -> None:
        self._agent_silence = 0

    def _read_frames(self, incoming: bytearray) -> None:
        while len(incoming) >= _HEADER.size and not self.closed:
            head, route, checksum = _HEADER.unpack_from(incoming)
            end = _HEADER.size + (head & 0xFFFFFF)
            if len(incoming) < end:
                return
            body = bytes(incoming[_HEADER.size : end])
            del incoming[:end]
            if google_crc32c.value(body) ^ head ^ route == checksum:
                self._take(head >> 24 & 0x7F, body)
            else:
                self.close("a record fails its checksum")

    def _take(self, kind: int, body: bytes) -> None:
        if kind == _Kind.FRAME:
            super()._heard()
            self._receive(body)
        elif kind in (_Kind.PIECE, _Kind.LAST_PIECE):
            super()._heard()
            self._pieces += body
            self._check_length(len(self._pieces))
            if kind == _Kind.LAST_PIECE:
                whole, self._pieces = bytes(self._pieces), bytearray()
                self._receive(whole)
        elif kind == _Kind.OPENED:
            self.opened, self._agent.doubted = True, False
        elif kind != _Kind.PING:
            self.close(body.decode(errors="replace"))
