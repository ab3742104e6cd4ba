"""Keys, values and cursors as bytes, and their limits. Values must agree with the Java client's `ValueCodec`."""

import base64
import contextlib
import re
from collections.abc import Callable
from typing import TypeAlias

import google_crc32c
import lz4.block
import zstandard

from lhstore._errors import Error, LimitError

Name: TypeAlias = str | bytes
#: A row in its table, as `scoped` gives it, and a column.
Key: TypeAlias = tuple[bytes, bytes]

NAME_BYTES = 8 << 10
VALUE_BYTES = 8 << 20

_MARK = b"\xff"
_PLAIN = b"\0"
_LZ4 = b"\1"
_ZSTD = b"\2"
_SMALLEST_COMPRESSED = 256
_SMALLEST_ZSTD = 8 << 10
_ZSTD_LEVEL = 3


def encode(name: Name) -> bytes:
    if isinstance(name, str):
        name = name.encode("utf-8", "surrogateescape")
    elif not isinstance(name, bytes):
        raise TypeError(f"rows and columns are str or bytes, not {type(name).__name__}")
    if len(name) > NAME_BYTES:
        raise LimitError(f"a row or column has {len(name)} bytes, and the limit is {NAME_BYTES}")
    return name


def decode(name: bytes) -> str:
    """Any bytes survive the way back through `encode`."""
    return name.decode("utf-8", "surrogateescape")


def scoped(table: int, row: Name) -> bytes:
    """A row and its table's id as one, which no other pair gives. It must agree with the Java side's `Scopes`."""
    name = encode(row)
    if table:
        return _MARK + table.to_bytes(8) + name
    return _MARK + name if name.startswith(_MARK) else name


def unscoped(row: bytes) -> tuple[int, bytes]:
    if not row.startswith(_MARK):
        return 0, row
    return (0, row[1:]) if row[1:2] == _MARK else (int.from_bytes(row[1:9]), row[9:])


def stored_row(row: bytes) -> bytes:
    """With its length in front, as in an encoded key. In a named table, that has its top bit set."""
    stored = row.removeprefix(_MARK)
    return (len(stored) | (0x8000 if unscoped(row)[0] else 0)).to_bytes(2) + stored


def read_row(source: bytes, at: int) -> tuple[bytes, int]:
    """Undoes `stored_row` from that offset, and also gives the offset after it."""
    end = at + 2 + (int.from_bytes(source[at : at + 2]) & 0x7FFF)
    stored = source[at + 2 : end]
    return (_MARK + stored if source[at] & 0x80 or stored.startswith(_MARK) else stored), end


def names_of(key: Key) -> tuple[str, str]:
    """Its row and column, as the user's functions get them."""
    return decode(unscoped(key[0])[1]), decode(key[1])


def key_of(name: tuple[Name, Name], table: int = 0) -> Key:
    if not isinstance(name, tuple):
        raise TypeError(f"a key is a tuple of a row and a column, not {type(name).__name__}")
    row, column = name
    return scoped(table, row), encode(column)


def naming(*asked_with: Name) -> Callable[[bytes], Name]:
    """Rows and columns come back as bytes if any of these is."""
    return decode if all(isinstance(name, str) for name in asked_with) else bytes


def millis_of(timestamp: int) -> int:
    return timestamp >> 20


def pack(value: bytes, zstd: bool) -> bytes:
    size = len(value)
    if zstd and size >= _SMALLEST_ZSTD:
        frame: bytes = zstandard.compress(value, _ZSTD_LEVEL)
        if 1 + len(frame) < size - size // 16:
            return _ZSTD + frame
    elif size >= _SMALLEST_COMPRESSED:
        block: bytes = lz4.block.compress(value, store_size=False)
        if 5 + len(block) < size - size // 16:
            return b"".join((_LZ4, size.to_bytes(4), block))
    return _PLAIN + value


class Packed(bytes):
    """A value in its stored form. A page is bounded in that, and may be thousands of times as large once it is unpacked."""


def unpack_later(stored: bytes) -> bytes:
    """The value, or a `Packed` that a `Listing` unpacks as it hands it out."""
    return stored[1:] if stored[:1] == _PLAIN else Packed(stored)


def unpack(stored: bytes) -> bytes:
    if stored[:1] == _PLAIN:
        return stored[1:]
    size = int.from_bytes(stored[1:5])
    if stored[:1] == _LZ4 and size <= VALUE_BYTES:
        with contextlib.suppress(lz4.block.LZ4BlockError):
            value: bytes = lz4.block.decompress(stored[5:], uncompressed_size=size)
            if len(value) == size:
                return value
    elif stored[:1] == _ZSTD:
        with contextlib.suppress(zstandard.ZstdError):
            frame = memoryview(stored)[1:]
            # No more is produced than the frame states.
            if 0 < zstandard.frame_content_size(frame) <= VALUE_BYTES:
                value = zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
                return value
    raise Error("a stored value is in a form that this client does not know")


def write_cursor(timestamp: int, generation: int, origin: bytes = b"") -> str:
    """The text must agree with the Java client's `Cursor`."""
    text = f"{timestamp}@{generation:016x}"
    if not origin:
        return text
    text += "+" + base64.urlsafe_b64encode(origin).decode().rstrip("=")
    return f"{text}.{google_crc32c.value(text.encode()):08x}"


def read_cursor(cursor: str) -> tuple[int, int, bytes]:
    """Gives its timestamp, its generation and, if it is of a feed's batch, its origin."""
    if parts := re.fullmatch(r"([0-9]+)@([0-9a-f]{16})(?:\+([\w-]+)\.[0-9a-f]{8})?", cursor):
        with contextlib.suppress(ValueError):
            read = int(parts[1]), int(parts[2], 16), base64.urlsafe_b64decode((parts[3] or "") + "==")
            if not parts[3] or write_cursor(*read) == cursor:
                return read
    raise ValueError(f"{cursor!r} is not a whole cursor")
