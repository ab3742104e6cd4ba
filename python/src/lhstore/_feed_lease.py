"""What keeps other readers from a batch's rows while it is open."""

import asyncio
import contextlib
import time
from typing import TypeVar

from lhstore._errors import Error, LeaseLostError
from lhstore._listing import Paged
from lhstore._net._cluster import Cluster
from lhstore._schema import Message, Request

T = TypeVar("T")

_RENEWAL_SECONDS = 2
#: A little less than the ten that the cluster grants, since clocks differ in their rates.
_TRUSTED_SECONDS = 9
_UNBROKEN, _BROKEN, _REFUSED = range(3)


class Lease:
    def __init__(self, cluster: Cluster, order: Message, asked_at: float) -> None:
        """`asked_at` is from before the order that has been granted was sent. This process may have been paused since."""
        self._cluster = cluster
        self._order = order
        self._asked_at = asked_at
        self._standing = _UNBROKEN
        self._renewals = cluster.spawn(self._keep())
        #: Changes were given since the last acknowledgement.
        self.unfinished = False
        #: The batch's, or 0 until it is taken. The feed goes back to it if this reader dies.
        self.snapshot = 0

    async def _keep(self) -> None:
        """Also once the rows are another's: the cluster so learns for how long this reader may still write."""
        while True:
            await asyncio.sleep(_RENEWAL_SECONDS)
            with contextlib.suppress(Error):
                await self._ask("GO_ON", _RENEWAL_SECONDS)

    @property
    def holds(self) -> bool:
        return self._standing != _REFUSED and time.monotonic() - self._asked_at < _TRUSTED_SECONDS

    async def require(self) -> None:
        if self._standing != _REFUSED and not self.holds:
            await self._ask("GO_ON", self._cluster.timeout)
        if self._standing == _REFUSED:
            raise LeaseLostError(f"another reader has taken over this part of the feed {self._order.name}: read it again")

    async def release(self) -> bool:
        """Whether the rows were this batch's all along."""
        self._renewals.cancel()
        # Without an answer, or if the store is closed, it runs out by itself.
        with contextlib.suppress(Error, RuntimeError):
            await self._ask("CLOSE", min(_RENEWAL_SECONDS, self._cluster.timeout))
        return self._standing == _UNBROKEN and self.holds

    async def _ask(self, step: str, seconds: float) -> None:
        request = Request(admin={"feed": self._order})
        request.admin.feed.reading.step, request.admin.feed.reading.snapshot = step, self.snapshot
        sent_at = time.monotonic()
        answer = await self._cluster.ask(request, self._cluster.now() + seconds)
        self._standing = max(self._standing, answer.feeds[0].lease.standing)
        self._asked_at = max(self._asked_at, sent_at)

    def guard(self, changes: Paged[T]) -> Paged[T]:
        return _Guarded(changes, self)


class _Guarded(Paged[T]):
    """Gives a change only while the lease holds."""

    def __init__(self, changes: Paged[T], lease: Lease) -> None:
        self._changes = changes
        self._lease = lease

    @property
    def needs_page(self) -> bool:
        return self._changes.needs_page or not self._lease.holds

    async def fill(self) -> None:
        await self._lease.require()
        await self._changes.fill()

    def take(self, end: type[Exception]) -> T:
        change = self._changes.take(end)
        self._lease.unfinished = True
        return change

    def close(self) -> None:
        self._changes.close()
