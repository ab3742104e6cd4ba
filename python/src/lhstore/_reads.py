"""What a serializable transaction has read, which its commit has the nodes check."""

from collections.abc import Collection, Iterator
from itertools import pairwise

from lhstore._encoding import Key
from lhstore._errors import LimitError
from lhstore._notices import key_name
from lhstore._schema import Message
from lhstore._writes import MOST_KEYS

#: A node checks a span in one go, so none is much longer than a page.
_SPAN_KEYS = 4096
#: A turn on this column counts for its whole row.
WHOLE_ROW = b"\xfflhrow\xff"


class Trail:
    """Follows one listing, of which only so much counts as its caller has been shown."""

    def __init__(self, row: bytes, low: bytes, high: bytes, reverse: bool) -> None:
        """An empty `high` is the row's end."""
        self.row = row
        self._reverse = reverse
        self._cuts, self._end = ([high], low) if reverse else ([low], high)
        self._reached: bytes | None = None
        self._shown = 0

    def show(self, column: bytes) -> None:
        if self._reached is not None and self._shown % _SPAN_KEYS == 0:
            self._cuts.append(self._reached)
        self._reached = column if self._reverse else column + b"\0"
        self._shown += 1

    def show_end(self) -> None:
        self._reached = self._end

    def spans(self) -> Iterator[tuple[bytes, bytes]]:
        cuts = [] if self._reached is None else [*self._cuts, self._reached]
        return pairwise(reversed(cuts) if self._reverse else cuts)


class Reads:
    def __init__(self) -> None:
        self.keys: set[Key] = set()
        self.trails: list[Trail] = []

    def got(self, keys: Collection[Key]) -> None:
        """If they would break the limit, it notes none, and they must not be shown."""
        _check(len(self.keys) + len(self.trails) + sum(key not in self.keys for key in keys))
        self.keys.update(keys)

    def turns(self) -> set[Key]:
        """Those that keep all writers away from these reads."""
        return self.keys | {(trail.row, WHOLE_ROW) for trail in self.trails}

    def guarded_by(self, turns: Collection[Key]) -> set[Key]:
        """The turns that may keep writers away from these reads."""
        listed = {trail.row for trail in self.trails}
        return {key for key in turns if key in self.keys or key[0] in listed}

    def add_to(self, commit: Message, written: Collection[Key]) -> None:
        """All but the keys that it writes, whose locks vouch for them."""
        add = commit.reads.add
        for key in self.keys:
            if key not in written:
                add(key=key_name(key))
        for trail in self.trails:
            for low, high in trail.spans():
                add(key=key_name((trail.row, low)), to_column=high)
        _check(len(commit.reads))


def _check(reads: int) -> None:
    if reads > MOST_KEYS:
        raise LimitError(f"a serializable transaction reads at most {MOST_KEYS} keys and listings")
