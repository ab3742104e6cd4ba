"""One connection to one node: frames, the matching of answers to requests, and pings."""

import asyncio
import contextlib
import math
import ssl
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import cast

import google_crc32c
from google.protobuf.message import DecodeError

from lhstore._errors import LimitError
from lhstore._net._names import Names, is_numeric
from lhstore._net._uplink import Uplink
from lhstore._schema import OK, UNSUPPORTED, Frame, Message, Request

TICK_SECONDS = 0.1

_PREAMBLE = b"LHST\0\0\0\1"
_HEADER = struct.Struct(">II")
_FRAME_BYTES = 32 << 20
_FRAME_TARGET_BYTES = 1 << 20
_OLDEST_LEVEL = 6
_PING_TICKS = 3
_IDLE_TICKS = 50
#: A renewal could be too late behind so many bytes, or behind an answer that has been coming for so many ticks.
_CROWD_BYTES = 32 << 10
_CROWD_TICKS = 2
#: Of a request's time. The rest is for another node, in case only the way to this one is slow.
_SENDING_SHARE = 0.75


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and 0 < int(port) < 65536):
        raise ValueError(f"an address is HOST:PORT, not {address!r}")
    return host.strip("[]"), int(port)


def load_tls(folder: Path, for_agent: bool = False) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if for_agent else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_REQUIRED
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The authority signs for this cluster alone, and only its node certificate may be used by a server.
    context.check_hostname = False
    try:
        context.load_verify_locations(folder / "ca.crt")
        context.load_cert_chain(folder / "tls.crt", folder / "tls.key")
    except OSError as e:
        raise ValueError(f"{folder} needs a usable ca.crt, tls.crt and tls.key: {e}") from e
    return context


@dataclass(slots=True)
class _Pending:
    answer: asyncio.Future[Message | None]
    asked_at: float
    deadline: float
    patience: float
    #: A ping's answer does not renew its patience.
    impatient: bool
    #: What had still to arrive when it was asked, up to its own last byte, as the uplink counts.
    way: range
    #: When it was last seen to advance on that way, and how many ticks ago.
    moved_at: float
    still: float = math.inf

    def is_overdue(self, now: float, arrived: int) -> bool:
        if now >= self.deadline or (self.impatient and now >= self.moved_at + self.patience):
            return True
        if arrived >= self.way.stop or now < self.asked_at + self.patience:
            return False
        time_used = (now - self.asked_at) / (self.deadline - self.asked_at)
        return time_used >= max(_SENDING_SHARE, (arrived - self.way.start) / len(self.way))


class Connection(asyncio.Protocol):
    """Takes requests at once, and sends all those of one turn of the event loop in one frame."""

    _preamble = _PREAMBLE
    _frame_target_bytes = _FRAME_TARGET_BYTES

    def __init__(
        self,
        address: str,
        tls: ssl.SSLContext | None,
        names: Names,
        believe: Callable[[Message], bool],
        answered: Callable[[str, Message | None], None],
    ) -> None:
        """`answered` hears how each request ended, even if its caller has stopped waiting."""
        self.address = address
        self.closed = False
        self.trouble = "no name server has answered yet"
        #: It failed in a way that says the two ends are set up differently.
        self.mismatched = False
        self._names = names
        self._dialled = address
        self._peer: tuple[str, int] | None = None
        self._believe = believe
        self._answered = answered
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._pending: dict[int, _Pending] = {}
        self._last_id = 0
        self._outgoing: list[bytes] = []
        self._incoming = bytearray()
        self._greeted = False
        self._confirming = False
        self._uplink = Uplink()
        self._certified_until = math.inf
        # In ticks, so that an event loop that its program has blocked does not blame the node.
        self._silence = 0
        self._idleness = 0
        self._transferring = 0
        # Not by the loop's factory. An eager one could close the connection before it has been asked anything.
        self._opening = asyncio.Task(self._open(tls))

    async def _open(self, tls: ssl.SSLContext | None) -> None:
        try:
            peers = await self._names.look_up(*split_address(self._dialled))
            self.trouble = "no answer"
            for self._peer in peers[:-1]:
                with contextlib.suppress(OSError):
                    return await self._connect(self._peer, tls)
            self._peer = peers[-1]
            await self._connect(self._peer, tls)
        except (OSError, ValueError, RuntimeError) as e:
            self.connection_lost(e)

    async def _connect(self, peer: tuple[str, int], tls: ssl.SSLContext | None) -> None:
        # By number, TLS sends no server name. A node refuses some names that are valid in DNS.
        await self._loop.create_connection(lambda: self, *peer, ssl=tls)

    @property
    def is_resolved(self) -> bool:
        return self._peer is not None

    @property
    def is_answering(self) -> bool:
        return self._greeted and not self._silence

    @property
    def is_crowded(self) -> bool:
        """Whether a slow transfer occupies it, either way. A node reads nothing from a client that it owes much."""
        return self._transferring >= _CROWD_TICKS

    @property
    def may_have_sent(self) -> bool:
        """Of a connection that is still opening, that it may yet."""
        return self._transport is not None or not self.closed

    def ask(
        self, request: Message, generation: int, deadline: float, patience: float, impatient: bool
    ) -> asyncio.Future[Message | None]:
        """Gives None if the connection closes, the deadline comes, or the node is silent for `patience` seconds.

        If `impatient`, also when this request has had no answer for that long. Neither time runs while the request is
        on its way and the link carries data, unless that is too slow for the deadline.
        """
        request.id = self._last_id = self._last_id + 1
        self.post(request, generation)
        answer = self._loop.create_future()
        now, way = self._loop.time(), range(self._uplink.arrived, self._uplink.queued)
        self._pending[self._last_id] = _Pending(answer, now, deadline, patience, impatient, way, moved_at=now)
        return answer

    def confirm(self, generation: int, seconds: float) -> None:
        """For a name that is one node's own. It may still lead to an address that has passed to another node."""
        if self._confirming or self.closed or is_numeric(split_address(self.address)[0]):
            return
        self._confirming = True

        def hear(answer: asyncio.Future[Message | None]) -> None:
            response = answer.result()
            self._confirming = response is not None
            # A node's later loops have a slash and a number after its address.
            reached = response.info.member.address.partition("/")[0] if response else ""
            if reached not in ("", self.address):
                if self._peer:
                    self._names.note_failure(self._peer)
                self.close(f"it leads to the node {reached}")

        question = Request(inspect={})
        self.ask(question, generation, self._loop.time() + seconds, seconds, impatient=False).add_done_callback(hear)

    def post(self, request: Message, generation: int) -> None:
        # Serialized frames that are put end to end parse as one frame with all their requests.
        part = Frame(cluster=generation, requests=(request,)).SerializeToString()
        if len(part) > _FRAME_BYTES:
            raise LimitError(f"a transaction has {len(part)} bytes after compression, and the limit is {_FRAME_BYTES}")
        if not self._outgoing:
            self._loop.call_soon(self._flush)
        self._outgoing.append(part)
        self._uplink.queued += len(part)

    def _flush(self) -> None:
        if self._transport is None or self.closed:
            return
        parts, self._outgoing = self._outgoing, []
        first = size = 0
        for index, part in enumerate(parts):
            if size and size + len(part) > self._frame_target_bytes:
                self._write(self._transport, parts[first:index])
                first, size = index, 0
            size += len(part)
        if size:
            self._write(self._transport, parts[first:])

    def _write(self, transport: asyncio.Transport, parts: list[bytes]) -> None:
        body = b"".join(parts)
        transport.write(_HEADER.pack(len(body), google_crc32c.value(body)) + body)

    def tick(self, generation: int, wanted: bool) -> None:
        if time.time() > self._certified_until:
            self.close("its certificate has expired")
        self._silence = self._silence + 1 if self._pending else 0
        if self._silence == _PING_TICKS:
            self.post(Request(id=2**63), generation)
        now = self._loop.time()
        self._note_progress(now)
        unheard = {i for i, p in self._pending.items() if min(self._silence, p.still) * TICK_SECONDS >= p.patience}
        if unheard and len(unheard) == len(self._pending):
            self.close(self.trouble)
        arrived = self._uplink.arrived
        for request_id in [i for i, p in self._pending.items() if i in unheard or p.is_overdue(now, arrived)]:
            self._answer(request_id, None)
        self._idleness = 0 if wanted or self._pending else self._idleness + 1
        # One that is still opening would else send its requests long after they were given up.
        if self._idleness >= (_IDLE_TICKS if self._transport else 1):
            self.close(self.trouble)

    def _note_progress(self, now: float) -> None:
        """Progress excuses no request that has arrived: a paused node's kernel goes on taking what follows it."""
        moved = self._transport is not None and not self.closed and self._uplink.advance(self._transport)
        transferring = self._incoming or self._uplink.queued - self._uplink.arrived > _CROWD_BYTES
        self._transferring = self._transferring + 1 if transferring else 0
        for pending in self._pending.values():
            pending.still += 1
            if moved and self._uplink.arrived < pending.way.stop:
                pending.moved_at, pending.still = now, 0

    def _answer(self, request_id: int, response: Message | None) -> None:
        pending = self._pending.pop(request_id, None)
        if pending is None:
            return
        if response is None and self._peer:
            self._names.note_failure(self._peer)
        self._answered(self.address, response)
        if not pending.answer.done():
            pending.answer.set_result(response)

    def close(self, trouble: str, mismatched: bool = False) -> None:
        if self.closed:
            return
        self.closed, self.trouble, self.mismatched = True, trouble, mismatched
        self._opening.cancel()
        if self._transport is not None:
            self._transport.abort()
        for request_id in list(self._pending):
            self._answer(request_id, None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if certificate := transport.get_extra_info("peercert"):
            self._certified_until = ssl.cert_time_to_seconds(certificate["notAfter"])
        self._greet(self._transport)
        self._flush()

    def _greet(self, transport: asyncio.Transport) -> None:
        transport.write(self._preamble)

    def connection_lost(self, exc: Exception | None) -> None:
        mismatched = isinstance(exc, ssl.SSLError) and not isinstance(exc, ssl.SSLEOFError)
        trouble = str(exc or "") or "the connection closed"
        if mismatched or (self._transport is not None and not self._greeted):
            trouble += ", before any answer. Do both ends use TLS, from the same authority?"
        self.close(trouble, mismatched)

    def data_received(self, data: bytes) -> None:
        self._heard()
        incoming = self._incoming
        incoming += data
        if not self._greeted:
            if not self._preamble.startswith(incoming[: len(_PREAMBLE)]):
                self.close("it needs TLS, or is no node of lhstore with wire version 1", mismatched=True)
            if self.closed or len(incoming) < len(_PREAMBLE):
                return
            self._greeted = True
            del incoming[: len(_PREAMBLE)]
        self._read_frames(incoming)

    def _heard(self) -> None:
        self._silence = 0

    def _check_length(self, frame_bytes: int) -> None:
        if frame_bytes > _FRAME_BYTES:
            self.close("a frame is too long")

    def _read_frames(self, incoming: bytearray) -> None:
        while len(incoming) >= _HEADER.size and not self.closed:
            length, checksum = _HEADER.unpack_from(incoming)
            self._check_length(length)
            if len(incoming) < _HEADER.size + length:
                return
            body = bytes(incoming[_HEADER.size : _HEADER.size + length])
            del incoming[: _HEADER.size + length]
            if google_crc32c.value(body) == checksum:
                self._receive(body)
            else:
                self.close("a frame fails its checksum")

    def _receive(self, body: bytes) -> None:
        try:
            frame = Frame.FromString(body)
        except DecodeError:
            self.close("a frame does not parse")
            return
        if self._believe(frame):
            for response in frame.responses:
                # An older node may answer OK to what it does not know.
                if response.code == OK and frame.supported_level < _OLDEST_LEVEL:
                    response.code = UNSUPPORTED
                    response.detail = f"this needs feature level {_OLDEST_LEVEL}: finish upgrading the nodes"
                self._answer(response.id, response)
        else:
            self.close("the node belongs to another cluster, or a recovery has given it up")
