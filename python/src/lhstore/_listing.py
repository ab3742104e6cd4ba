"""A listing, a scan or a list of changes, as it is read page by page."""

import asyncio
import operator
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Any, Generic, Self, TypeVar, cast

from lhstore._encoding import Packed, unpack
from lhstore._schema import Message

T = TypeVar("T")


class Paged(ABC, Generic[T]):
    """Only `fill` needs the event loop."""

    @property
    @abstractmethod
    def needs_page(self) -> bool: ...

    @abstractmethod
    async def fill(self) -> None: ...

    @abstractmethod
    def take(self, end: type[Exception]) -> T:
        """Once it needs no page."""

    @abstractmethod
    def close(self) -> None:
        """Drops the rest."""

    async def aclose(self) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        while self.needs_page:
            await self.fill()
        return self.take(StopAsyncIteration)


class Listing(Paged[T]):
    """It moves on only with a whole page, so after an error or a cancellation it goes on where it was.

    A generator would end at either, and the rest would pass for empty. Each entry is a tuple that ends with its value.
    """

    def __init__(
        self,
        fetch: Callable[[bytes], Awaitable[Message]],
        entries: Callable[[Message], Iterable[T]],
        last: Callable[[], Iterable[T]] = tuple,
    ) -> None:
        """`fetch` gets the page from a resume point, `entries` converts its items, and `last` follows the last page."""
        self._fetch = fetch
        self._entries = entries
        self._last = last
        self._resume = b""
        self._fetching = asyncio.Lock()
        self._ready: deque[T] = deque()
        self._fetched_all = False

    @property
    def needs_page(self) -> bool:
        return not self._ready and not self._fetched_all

    async def fill(self, entries: int = 1) -> None:
        async with self._fetching:
            while len(self._ready) < entries and not self._fetched_all:
                response = await self._fetch(self._resume)
                page = list(self._entries(response.coordinated.items))
                self._ready.extend(page if response.resume else [*page, *self._last()])
                self._resume = response.resume
                self._fetched_all = not response.resume

    def take(self, end: type[Exception]) -> T:
        if not self._ready:
            raise end
        entry: Any = self._ready[0]
        if type(entry[-1]) is Packed:
            entry = (*entry[:-1], unpack(entry[-1]))
        self._ready.popleft()
        return cast(T, entry)

    def close(self) -> None:
        self._fetched_all = True
        self._ready.clear()


class OwnWrites(Generic[T]):
    """Merges a transaction's writes into the stored pages, each at its place, so that a listing can go on after any key."""

    def __init__(self, writes: Mapping[T, bytes | None], place: Callable[[T], Any], reverse: bool = False) -> None:
        self._writes = writes
        self._place = place
        self._reverse = reverse
        #: Those that no page has reached, with the nearest last.
        self.ahead = sorted(writes, key=place, reverse=not reverse)

    def into(self, stored: list[tuple[T, bytes]]) -> list[tuple[T, bytes]]:
        if not (self.ahead and stored):
            return stored
        page: dict[T, bytes | None] = dict(stored)
        is_reached, end = operator.ge if self._reverse else operator.le, self._place(stored[-1][0])
        while self.ahead and is_reached(self._place(self.ahead[-1]), end):
            key = self.ahead.pop()
            page[key] = self._writes[key]
        keys = sorted(page, key=self._place, reverse=self._reverse)
        return [(key, value) for key in keys if (value := page[key]) is not None]

    def rest(self) -> list[tuple[T, bytes]]:
        return [(key, value) for key in reversed(self.ahead) if (value := self._writes[key]) is not None]


class BlockingListing(Generic[T]):
    def __init__(self, listing: Paged[T], run: Callable[[Callable[[], Awaitable[None]]], None]) -> None:
        self._listing = listing
        self._run = run

    def close(self) -> None:
        self._listing.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while self._listing.needs_page:
            self._run(self._listing.fill)
        return self._listing.take(StopIteration)
