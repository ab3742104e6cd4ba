"""Parts of the file, which scans and feeds share out."""

from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, Self, TypeAlias, TypedDict

from lhstore._encoding import Key, Name, key_of
from lhstore._notices import encoded
from lhstore._schema import Message, Response

Fetch: TypeAlias = Callable[[dict[str, Any], bytes], Awaitable[Message]]


class Part(TypedDict, total=False):
    """Where a scan begins and ends."""

    #: `(3, 8)` is the third of eight. The parts of one timestamp add up to the whole, and no row is divided.
    part: tuple[int, int]
    #: Goes on where a scan stopped that gave this `(row, column)` last. The key need not exist.
    after: tuple[Name, Name] | None


def positions(part: tuple[int, int]) -> tuple[int, int]:
    """Its first and its last."""
    number, count = part
    if not 1 <= number <= count:
        raise ValueError(f"there is no part {number} of {count}: parts count from 1")
    return ((number - 1) << 64) // count, (number << 64) // count - 1


class Stretch(NamedTuple):
    """From an encoded key, or a position's 8 bytes, up to a position."""

    first: bytes
    last: int

    @classmethod
    def of(cls, table: int, part: tuple[int, int] = (1, 1), after: tuple[Name, Name] | None = None) -> Self:
        first, last = positions(part)
        return cls(max(first.to_bytes(8), b"" if after is None else encoded(key_of(after, table)) + b"\0"), last)

    def includes(self, key: Key) -> bool:
        return self.first <= (place := encoded(key)) and self._reaches(place)

    def _reaches(self, place: bytes) -> bool:
        return int.from_bytes(place[:8]) <= self.last

    async def page(self, fetch: Fetch, wanted: dict[str, Any], resume: bytes) -> Message:
        if not self._reaches(self.first):
            return Response()
        end = {"last": self.last} if self.last < 2**64 - 1 else {}
        response = await fetch(wanted | end, resume or self.first)
        if not self._reaches(response.resume):
            response.resume = b""
        return response
