"""The internal keys of observers, as the Java side's `Notices` makes them.

Here such a key is the observers' row, with the whole encoded key in place of a column. No user's row
is like that once it is `scoped`.
"""

import re
from typing import Any

import xxhash

from lhstore._encoding import Key, read_row, stored_row, unscoped

OBSERVERS_ROW = b"\xfflhnote\xff"

_INTERNAL_ROW = len(OBSERVERS_ROW).to_bytes(2) + OBSERVERS_ROW
_TAG_AT = 8 + len(_INTERNAL_ROW)
_NAME = re.compile("[!-~]{1,100}")
_REVERSED_BITS = bytes(int(f"{byte:08b}"[::-1], 2) for byte in range(256))


def checked_name(observer: str) -> str:
    if not _NAME.fullmatch(observer):
        raise ValueError(f"an observer's name is 1 to 100 ASCII letters, digits or signs, not {observer!r}")
    return observer


def hash_of_row(row: bytes) -> int:
    """Of a scoped row. Its table has no part in it."""
    return int(xxhash.xxh3_64_intdigest(unscoped(row)[1]))


def encoded(key: Key) -> bytes:
    """As the nodes order it."""
    row, column = key
    return hash_of_row(row).to_bytes(8, "little").translate(_REVERSED_BITS) + stored_row(row) + column


def key_name(key: Key) -> dict[str, Any]:
    """The fields of a `KeyName`."""
    row, column = key
    if row == OBSERVERS_ROW:
        return {"encoded": column}
    table, row = unscoped(row)
    return {"table": table, "row": row, "column": column} if table else {"row": row, "column": column}


def trigger(observer: str | None, key: Key) -> Key:
    """It has yet to be `stamped`. With no observer, it vouches that the key is only named like an index's term."""
    about, name = encoded(key), b"" if observer is None else checked_name(observer).encode()
    return OBSERVERS_ROW, b"".join((about[:8], _INTERNAL_ROW, b"T", len(name).to_bytes(), name, about[8:], bytes(8)))


def row_marks(row: bytes) -> list[Key]:
    """What a deletion of that whole scoped row leaves for imports, as the Java side's `RowMarks` makes it."""
    about = encoded((row, b""))
    return [(OBSERVERS_ROW, b"".join((about[:8], _INTERNAL_ROW, b"D\1", name, about[8:]))) for name in (b"d", b"g")]


def is_observers(key: Key) -> bool:
    """Whether it is a notice or a trigger, and neither a user's key nor one of `row_marks`."""
    return key[0] == OBSERVERS_ROW and key[1][_TAG_AT] != ord("D")


def is_trigger(key: Key) -> bool:
    return key[0] == OBSERVERS_ROW and key[1][_TAG_AT] == ord("T")


def stamped(unstamped: Key, start: int) -> Key:
    """With its transaction's start, so that no two triggers conflict."""
    return OBSERVERS_ROW, unstamped[1][:-8] + start.to_bytes(8)


def subject(notice: bytes) -> Key:
    """The key that has changed."""
    row, column_at = read_row(notice, _TAG_AT + 2 + notice[_TAG_AT + 1])
    return row, notice[column_at:]


def is_page(notice: bytes) -> bool:
    """Whether its value lists other notices, as in data from below feature level 4."""
    return notice[_TAG_AT] == ord("L")
