"""What names a commit to its primary. As text it must agree with the Java client's `Handle`."""

import base64
import contextlib
import struct
from typing import NamedTuple, Self

import google_crc32c

from lhstore._encoding import Key
from lhstore._notices import OBSERVERS_ROW, encoded

_FORMAT = 2
_FORMAT_WITH_BOUND = 3
#: The format, the checksum, the generation and the start.
_HEADER = struct.Struct(">BIQQ")


class Handle(NamedTuple):
    generation: int
    start: int
    #: A timestamp that was issued just before the commit began, or 0.
    commit_above: int
    encoded_primary: bytes

    @classmethod
    def of(cls, generation: int, start: int, commit_above: int, primary: Key) -> Self:
        return cls(generation, start, commit_above, primary[1] if primary[0] == OBSERVERS_ROW else encoded(primary))

    @classmethod
    def parse(cls, text: str) -> Self:
        with contextlib.suppress(ValueError, struct.error):
            whole = base64.urlsafe_b64decode(text + "==")
            kind, _, generation, start = _HEADER.unpack_from(whole)
            key_at = _HEADER.size + 8 * (kind == _FORMAT_WITH_BOUND)
            handle = cls(generation, start, int.from_bytes(whole[_HEADER.size : key_at]), whole[key_at:])
            if handle.text() == text.strip():
                return handle
        raise ValueError(f"not the whole handle of a commit: {text}")

    def text(self) -> str:
        """A primary says "not committed" of any transaction that it doesn't know, so the text has a checksum."""
        kind, bound = (_FORMAT_WITH_BOUND, self.commit_above.to_bytes(8)) if self.commit_above else (_FORMAT, b"")

        def whole(checksum: int) -> bytes:
            return _HEADER.pack(kind, checksum, self.generation, self.start) + bound + self.encoded_primary

        return base64.urlsafe_b64encode(whole(google_crc32c.value(whole(0)))).decode().rstrip("=")
