"""Where a slow transaction's time went."""

import math
import time
from collections.abc import Callable
from typing import NamedTuple, TypeAlias

from lhstore._encoding import names_of, read_row
from lhstore._schema import Message

_MOST_STEPS = 1000
_POSITION_BYTES = 8


class Step(NamedTuple):
    """One request. Its name is `read`, `page`, `commit` or one of a few more, and its start is in Unix seconds."""

    name: str
    attempt: int
    node: str
    start: float
    seconds: float


class Holdup(NamedTuple):
    """A wait of 100 ms or more for one key. The cause says who or what was in the way, if the node can tell."""

    step: str
    row: str
    column: str
    seconds: float
    cause: str


class SlowTransaction(NamedTuple):
    """For `on_slow`. The time between its steps is the function's own. The longest holdup comes first."""

    start: float
    seconds: float
    attempts: int
    #: False also if that is unknown.
    committed: bool
    steps: list[Step]
    holdups: list[Holdup]


#: A threshold in seconds, and a listener.
OnSlow: TypeAlias = tuple[float, Callable[[SlowTransaction], object]]


def checked(on_slow: OnSlow | None) -> OnSlow | None:
    match on_slow:
        case None:
            return None
        case (int() | float() as seconds, listener) if 0 <= seconds < math.inf and callable(listener):
            return on_slow
    raise ValueError("on_slow is a pair: seconds, and a function")


class Timeline:
    """Of all attempts at one transaction."""

    def __init__(self, on_slow: OnSlow, soon: Callable[[Callable[[], object]], None]) -> None:
        self.attempts = 1
        self._threshold, self._listener = on_slow
        self._soon = soon
        self._began = time.monotonic()
        self._ended = False
        self._steps: list[Step] = []
        self._holdups: dict[tuple[str, bytes], Holdup] = {}

    def asked(self, request: Message, node: str, seconds: float, response: Message | None) -> None:
        if len(self._steps) >= _MOST_STEPS:
            return
        name = request.coordinate.WhichOneof("step") or request.WhichOneof("operation")
        self._steps.append(Step(name, self.attempts, node, time.time() - seconds, seconds))
        for call in () if response is None else response.slow_calls:
            row, end = read_row(call.key, _POSITION_BYTES)
            # A long wait is many requests.
            wait = self._holdups.get((call.step, call.key), Holdup(call.step, *names_of((row, call.key[end:])), 0, ""))
            self._holdups[call.step, call.key] = wait._replace(
                seconds=wait.seconds + call.millis / 1000, cause=wait.cause or call.cause
            )

    def end(self, committed: bool) -> None:
        seconds = time.monotonic() - self._began
        if not self._ended and seconds >= self._threshold:
            holdups = sorted(self._holdups.values(), key=lambda wait: -wait.seconds)
            slow = SlowTransaction(time.time() - seconds, seconds, self.attempts, committed, self._steps, holdups)
            self._soon(lambda: self._listener(slow))
        self._ended = True
