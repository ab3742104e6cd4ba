"""Rows that are named like an index's. It must agree with the Java side's `RecipeKeys`."""

import re
from itertools import islice

from lhstore._encoding import unscoped

MOST_ROWS = 1024

_INDEX = b"#index"
_ROW_BYTES = 8 << 10
#: So many places in a row are tried as the end of an index's name.
_MOST_NAMES = 4
_NUMBER = re.compile(rb"0|[1-9]\d{0,3}")


def count_rows(scoped_row: bytes) -> list[bytes]:
    """The rows with the numbers of rows of the indexes that it could belong to. If the store has none, it is ordinary."""
    table, row = unscoped(scoped_row)
    stem, _, number = row.rpartition(b"/")
    if table or not _NUMBER.fullmatch(number) or int(number) >= MOST_ROWS:
        return []
    headers = [stem[: end.end() - 1] for end in islice(re.finditer(_INDEX + b"/", stem), _MOST_NAMES)]
    return [count for header in headers for count in (header, header + b"/copy" + _INDEX) if len(count) <= _ROW_BYTES]
