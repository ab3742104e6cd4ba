"""Keeps one worker of an observer supplied with notices."""

import asyncio
import contextlib
import math
import random
import secrets
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from lhstore._errors import Error, UnavailableError
from lhstore._net._cluster import Cluster
from lhstore._schema import OK, Message, Request

_RENEWAL_SECONDS = 0.5
_ENLIST_SECONDS = 1.0
#: A node holds a request for work for 2 s.
_CALL_SECONDS = 5.0
_RETRY_SECONDS = 0.2


@dataclass(eq=False)
class _Source:
    """A node that hands out work."""

    node: Message
    #: Another node's address, while this one can't be reached directly.
    way_round: str = ""
    holding: set[int] = field(default_factory=set)
    assigned: bool = True
    asking: bool = False
    #: The number of the last run that it supplied.
    last_run: int = 0
    #: How many runs had started when it was first given an item back, if it has supplied none since.
    passed_over_at: float = math.inf
    offer_due_at: float = 0
    round_trip: float = 0


class Item(NamedTuple):
    notice: bytes
    ticket: int
    source: _Source
    received_at: float


class Supply:
    """Waits at its share of the nodes, and tells them which items it still has. If that is lost, the tickets expire."""

    def __init__(self, cluster: Cluster, observer: str, concurrency: int, begin: Callable[[Item], None]) -> None:
        """`begin` starts a run, after which `ended` must be called once."""
        self._cluster = cluster
        self._worker = {"observer": observer, "worker": secrets.randbits(64) | 1}
        self._concurrency = concurrency
        self._begin = begin
        # Until it knows its place, it takes itself for one of very many.
        self._crew: Message = {"rank": secrets.randbits(20), "size": 1 << 20}
        self._sources: dict[int, _Source] = {}
        self._waiting: deque[Item] = deque()
        self._limit = self._running = self._runs = self._calls = 0
        self._chores: list[asyncio.Task[None]] = []
        self._stopping = False
        self._drained = asyncio.Event()

    async def start(self) -> None:
        await self._enlist(self._cluster.deadline())
        self._chores = [self._cluster.spawn(self._keep_tickets()), self._cluster.spawn(self._keep_enlisted())]

    async def stop(self) -> None:
        """Returns once the runs in progress have ended and the nodes have the rest back, or the store is closed."""
        self._stopping = True
        if self._chores and not self._chores[0].done():
            self._chores[1].cancel()
            self._give_back(math.inf)
            for source in self._sources.values():
                if source.asking:
                    self._tell(source, stop=True)
            self._proceed()
            await asyncio.wait(self._chores)

    def ended(self, item: Item, failure: str | None, handled_elsewhere: bool = False) -> None:
        self._running -= 1
        item.source.holding.discard(item.ticket)
        if handled_elsewhere:
            self._tell(item.source, released=[item.ticket])
        elif failure is not None:
            self._tell(item.source, failed=[{"ticket": item.ticket, "message": failure}])
        self._proceed()

    async def _keep_enlisted(self) -> None:
        while True:
            await asyncio.sleep(_ENLIST_SECONDS)
            with contextlib.suppress(Error, MemoryError):
                await self._enlist(self._cluster.now() + _CALL_SECONDS)

    async def _enlist(self, deadline: float) -> None:
        cluster = self._cluster
        # Work goes on without the control group.
        with contextlib.suppress(UnavailableError):
            crew = (await cluster.ask(Request(enlist=self._worker), cluster.now() + _ENLIST_SECONDS)).crew
            self._crew = self._crew if crew.partial else crew
        share = (await cluster.ask(Request(coordinate={"nodes": {"crew": self._crew}}), deadline)).coordinated.sources
        for source in self._sources.values():
            source.assigned = False
        for node in share:
            source = self._sources.setdefault(node.id, _Source(node))
            source.node, source.assigned = node, True
        self._sources = {i: s for i, s in self._sources.items() if s.assigned or s.asking or s.holding}
        self._limit = math.ceil(self._concurrency / max(1, len(share)))
        self._proceed()

    async def _keep_tickets(self) -> None:
        while not self._drained.is_set():
            with contextlib.suppress(TimeoutError, MemoryError):
                async with asyncio.timeout(_RENEWAL_SECONDS):
                    await self._drained.wait()
            with contextlib.suppress(MemoryError):
                self._review(self._cluster.now())

    def _review(self, now: float) -> None:
        for source in self._sources.values():
            if source.asking and source.offer_due_at <= now:
                self._forfeit_turn(source)
        # Behind runs that take long, they are better off with another worker.
        self._give_back(now - _RENEWAL_SECONDS)
        for source in self._sources.values():
            if source.holding:
                self._tell(source, holding=source.holding)
        self._proceed()

    def _give_back(self, received_before: float) -> None:
        released: dict[_Source, list[int]] = {}
        while self._waiting and self._waiting[0].received_at < received_before:
            item = self._waiting.popleft()
            released.setdefault(item.source, []).append(item.ticket)
        for source, tickets in released.items():
            source.holding.difference_update(tickets)
            source.passed_over_at = min(source.passed_over_at, self._runs)
            self._expect_offer(source)
            self._tell(source, released=tickets)

    def _expect_offer(self, source: _Source) -> None:
        source.offer_due_at = self._cluster.now() + _RENEWAL_SECONDS + source.round_trip

    def _forfeit_turn(self, source: _Source) -> None:
        """What it was given back has gone to another worker, or it is down."""
        if source.passed_over_at < math.inf and all(item.source is not source for item in self._waiting):
            source.passed_over_at = math.inf

    def _proceed(self) -> None:
        if self._cluster.closed:
            return
        while self._waiting and self._running < self._concurrency:
            item = self._waiting.popleft()
            self._running += 1
            item.source.last_run = self._runs = self._runs + 1
            item.source.passed_over_at = math.inf
            self._begin(item)
        if self._stopping:
            if not (self._running or self._calls):
                self._drained.set()
        elif self._running + len(self._waiting) < self._concurrency * 3 // 2:
            # It asks a little before it runs out, so that no run waits for a round trip.
            self._ask()

    def _ask(self) -> None:
        """Those that have had a turn wait for one that was passed over, or the nearest would win every free place."""
        assigned = [source for source in self._sources.values() if source.assigned]
        longest_passed_over = min([source.passed_over_at for source in assigned], default=0)
        for source in assigned:
            if not source.asking and source.last_run <= longest_passed_over:
                source.asking = True
                self._expect_offer(source)
                self._tell(source, limit=self._limit)

    def _tell(self, source: _Source, **news: Any) -> None:
        if not self._cluster.closed:
            request = Request(take_work={**self._worker, **news, "node": source.node.id})
            self._cluster.spawn(self._call(source, request))
            self._calls += 1

    async def _call(self, source: _Source, request: Message) -> None:
        cluster, asks = self._cluster, request.take_work.limit > 0
        sent_at, way = cluster.now(), source.way_round
        try:
            response = await cluster.ask_at(way or source.node.address, request, sent_at + _CALL_SECONDS)
            if response is None or response.code != OK:
                if way == source.way_round:
                    source.way_round = "" if way or source.node.down else random.choice(cluster.addresses)
                await asyncio.sleep(_RETRY_SECONDS)
                return
            now = cluster.now()
            source.round_trip = source.round_trip if asks else now - sent_at
            for work in response.work:
                self._waiting.append(Item(work.notice, work.ticket, source, now))
                source.holding.add(work.ticket)
            if self._stopping:
                self._give_back(math.inf)
        finally:
            self._calls -= 1
            if asks:
                source.asking = False
                self._forfeit_turn(source)
            self._proceed()
