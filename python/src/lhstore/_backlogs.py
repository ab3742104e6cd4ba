"""What all buckets together have pending for observers."""

import asyncio
import copy
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from lhstore._encoding import decode, names_of
from lhstore._errors import UnavailableError
from lhstore._net._cluster import Cluster
from lhstore._notices import is_page, subject
from lhstore._schema import Message, Request

_BUCKETS_PER_REQUEST = 512
_PARALLEL_REQUESTS = 4
_FAILURES_NAMED = 20
_SHORTEST_PAUSE_SECONDS = 0.02
_LONGEST_PAUSE_SECONDS = 2.0


@dataclass(frozen=True)
class ObserverFailure:
    """A key, with how many of its runs in a row have failed under its bucket's present leader."""

    row: str
    column: str
    count: int
    message: str


@dataclass(frozen=True)
class ObserverStatus:
    name: str
    #: None if only triggers notify it.
    column_prefix: str | None
    backlog: int
    #: In seconds, of the oldest change that is pending.
    age: float
    #: Those that have committed since it was defined.
    runs: int
    #: Those that have been heard from in the last few seconds.
    workers: int
    #: How many keys' last run failed, and some of those.
    failing: int
    failures: list[ObserverFailure]


def covers(defined: Message, wanted: Message) -> bool:
    """Whether it is the wanted observer, which may have come to hear of recipes' keys too."""
    widened = copy.copy(wanted)
    widened.with_recipes = True
    return defined in (wanted, widened)


def prefix_of(definition: Message) -> str | None:
    return decode(definition.column_prefix) if definition.HasField("column_prefix") else None


class Survey:
    """Sums that together cover the file once, whatever splits meanwhile."""

    def __init__(self, sums: list[Message]) -> None:
        self._sums = sums
        self._parts = [part for each in sums for part in each.observers]
        self.names = sorted({part.definition.name for part in self._parts})
        #: Of the definitions that every bucket has applied.
        self.version: int = min(each.version for each in sums)
        self.estimated = any(each.estimated for each in sums)
        self.promoting = any(each.promoting for each in sums)
        self.runs: int = sum(part.runs for part in self._parts)
        self.is_empty = not any(each.locks for each in sums) and not any(part.pending for part in self._parts)

    @classmethod
    async def take(cls, cluster: Cluster, deadline: float) -> "Survey":
        image = cluster.buckets
        steps = [
            {"survey": {"image": image, "first": first, "count": min(_BUCKETS_PER_REQUEST, image - first)}}
            for first in range(0, image, _BUCKETS_PER_REQUEST)
        ]
        sums = []
        for i in range(0, len(steps), _PARALLEL_REQUESTS):
            calls = [cluster.ask(Request(coordinate=step), deadline) for step in steps[i : i + _PARALLEL_REQUESTS]]
            sums += [response.backlog for response in await asyncio.gather(*calls)]
        return cls(sums)

    def is_in_force(self, definition: Message) -> bool:
        ready = [part for part in self._parts if covers(part.definition, definition) and not part.searching]
        return len(ready) == len(self._sums)

    def backlog(self, name: str) -> int:
        return sum(part.pending for part in self._parts if part.definition.name == name)

    def oldest(self, name: str, now: int) -> int:
        return min(part.oldest or now for part in self._parts if part.definition.name == name)

    def status(self, name: str, workers: int, age: float) -> ObserverStatus:
        parts = [part for part in self._parts if part.definition.name == name]
        failures = [
            ObserverFailure(*names_of(key), each.failures, each.message)
            for part in parts
            for each in part.examples
            if not is_page(each.notice) and (key := subject(each.notice))
        ]
        return ObserverStatus(
            name=name,
            column_prefix=prefix_of(parts[0].definition),
            backlog=self.backlog(name),
            age=age,
            runs=sum(part.runs for part in parts),
            workers=workers,
            failing=sum(part.failing for part in parts),
            failures=sorted(failures, key=lambda failure: -failure.count)[:_FAILURES_NAMED],
        )


async def until(cluster: Cluster, deadline: float, complaint: str, done: Callable[[], Awaitable[bool]]) -> None:
    """It asks for about a fifth of the time, since each asking may involve every bucket."""
    while True:
        asked = cluster.now()
        trouble = UnavailableError(f"timed out: {complaint}")
        try:
            if await done():
                return
        except UnavailableError as e:
            trouble = e
        if (now := cluster.now()) >= deadline:
            raise trouble
        await asyncio.sleep(
            min(max(_SHORTEST_PAUSE_SECONDS, 4 * (now - asked)), _LONGEST_PAUSE_SECONDS, deadline - now)
        )
