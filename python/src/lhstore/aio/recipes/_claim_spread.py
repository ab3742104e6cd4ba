"""Where a queue's claims look, so that they keep to the due order and out of each other's way. No promise rests on it."""

import math
import random
from typing import TypeVar

T = TypeVar("T")

#: The rows take turns, but one claim in so many goes to the row that was furthest behind.
_CATCH_UP_ONE_IN = 4
_WIDEST = 32
_MOST_LISTED = 1024
#: Against a doubling for each conflict, this leaves about one claim in seven with a conflict.
_NARROWING = 0.9
#: Workers that seed the shared generator alike would else all choose the same items.
_RANDOM = random.SystemRandom()


class ClaimSpread:
    def __init__(self, rows: int) -> None:
        #: For each row, the due time that it had reached. Infinite for one that is empty or being claimed from.
        self.reached = [math.inf] * rows
        self._turn = _RANDOM.randrange(rows)
        self._claims = 0
        self._width = 1.0

    def next_row(self) -> int:
        row = self._turn
        self._claims += 1
        if self._claims % _CATCH_UP_ONE_IN == 0 and (furthest := min(self.reached)) < self.reached[row] < math.inf:
            row = self.reached.index(furthest)
        else:
            self._turn = (row + 1) % len(self.reached)
        self.reached[row] = math.inf
        return row

    def window(self, items: int, after_conflict: bool) -> int:
        """Among how many of the earliest items a claim for so many should choose."""
        self._width = min(2 * self._width, _WIDEST) if after_conflict else max(1, _NARROWING * self._width)
        return items * min(round(self._width), max(2, _MOST_LISTED // items))


def share(found: list[T], items: int) -> list[T]:
    """One of the runs of that length into which the items divide. Two claims then take the same or none in common."""
    first = items * _RANDOM.randrange(max(1, len(found) // items))
    return found[first : first + items]
