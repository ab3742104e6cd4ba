"""The cluster's time of day, which is that of most of its clocks. A timestamp can be far ahead of it."""

import time

from lhstore._encoding import millis_of
from lhstore._errors import UnavailableError
from lhstore._net._cluster import Cluster
from lhstore._schema import OK, Request

#: The cluster reads its clocks once in a tick, so this machine's is more exact if it is only a little ahead.
_LEAD_MILLIS = 200


class Times:
    """All are Unix milliseconds."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._origin = _wall() - _steady()

    async def now(self, *, may_guess: bool = False) -> int:
        """It is not before what `reached` or this machine's clock gave earlier, unless that was wrong."""
        own = _wall(), self._origin + _steady()
        answer = await self._cluster.ask(Request(timestamps={"count": 1}))
        if answer.disputed and not may_guess:
            raise UnavailableError(
                "the cluster can't tell the time, since its clocks differ: set them, or start the nodes that are down"
            )
        told: int = answer.millis or millis_of(answer.timestamp)
        now = max(millis for millis in (told, *own) if millis <= told + _LEAD_MILLIS)
        self._origin = now - _steady()
        return now

    def reached(self) -> int:
        """Much the same without asking. A fast clock on this machine does not make it later."""
        return min(_wall(), self._origin + _steady())

    async def of(self, timestamp: int) -> int:
        """When it was issued. Until all nodes can tell, that is a guess."""
        answer = await self._cluster.call(Request(tell_time={"timestamp": timestamp}), None)
        return int(answer.millis) if answer.code == OK and answer.millis else millis_of(timestamp)


def _wall() -> int:
    return time.time_ns() // 1_000_000


def _steady() -> int:
    return time.monotonic_ns() // 1_000_000
