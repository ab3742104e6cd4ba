"""Places in the queues of keys that others are writing too."""

import asyncio
import time
from collections.abc import Collection

from lhstore._encoding import Key
from lhstore._net._cluster import Cluster
from lhstore._notices import OBSERVERS_ROW
from lhstore._schema import Request

_MOST_KEYS = 1024
_RENEWAL_SECONDS = 0.3
_FREE_CHANGED_READS = 2
#: A function that takes this many times as long as all its earlier runs together may hang, and loses its turns.
_HUNG_FACTOR = 3
#: Once its runs have taken this long, it is cheaper to wait for turns that it may not need than to run again.
_COSTLY_SECONDS = 1.0
#: Every renewal sends each key again, so it first takes turns that it may not need on only so many bytes.
_FIRST_ALLOWANCE_BYTES = 64 << 10


class Turns:
    """One transaction's turns, over all its attempts. They decide who tries next, never who commits."""

    def __init__(self, cluster: Cluster) -> None:
        self.wanted: set[Key] = set()
        self.held: set[Key] = set()
        #: The start of the first attempt. The oldest goes first, so nobody starves.
        self.ticket = 0
        self._cluster = cluster
        self._changed_reads = 0
        #: It grows fourfold with each conflict for which it was too small, lest the transaction starve.
        self._allowance_bytes = _FIRST_ALLOWANCE_BYTES
        self._running_since = self._ran_seconds = self._kept_until = 0.0
        self._renewal: asyncio.TimerHandle | None = None

    def want(self, key: Key, start: int) -> bool:
        """False if the key has been met before, or there is no room for it: then turns alone won't help."""
        self.ticket = self.ticket or start
        if key in self.wanted or len(self.wanted) >= _MOST_KEYS or key[0] == OBSERVERS_ROW:
            return False
        self.wanted.add(key)
        return True

    def want_for_read(self, key: Key, start: int) -> bool:
        """Counts an attempt whose reads had changed. Turns make readers queue, so only one that may starve takes them."""
        self._changed_reads += 1
        return self._changed_reads > _FREE_CHANGED_READS and self.want(key, start)

    def want_all_if_costly(self, keys: Collection[Key], start: int) -> bool:
        """For one that can't afford to find its hot keys one attempt at a time. Says whether any is new."""
        if self._ran_seconds < _COSTLY_SECONDS or len(keys) > _MOST_KEYS:
            return False
        if sum(len(row) + len(column) for row, column in keys) > self._allowance_bytes:
            self._allowance_bytes *= 4
            return False
        before = len(self.wanted)
        for key in keys:
            self.want(key, start)
        return len(self.wanted) > before

    def run(self) -> None:
        """The attempt has its snapshot, and its turns."""
        self._running_since = time.monotonic()
        self._keep_for(min(_HUNG_FACTOR * self._ran_seconds, self._cluster.timeout))

    def ran(self) -> None:
        """The function has returned, and the commit begins."""
        self._ran_seconds += time.monotonic() - self._running_since
        self._keep_for(self._cluster.timeout)

    def _keep_for(self, seconds: float) -> None:
        self._kept_until = time.monotonic() + seconds
        if self._renewal:
            self._renewal.cancel()
        if self.held:
            self._renewal = asyncio.get_running_loop().call_later(_RENEWAL_SECONDS, self._renew)

    def _renew(self) -> None:
        if self.held and (left := self._kept_until - time.monotonic()) > 0:
            self._post("renew", self.held)
            self._keep_for(left)

    def release(self, keys: set[Key]) -> None:
        if keys:
            self._post("release", keys)
            self.held = self.held - keys
        if not self.held:
            self._keep_for(0)

    def _post(self, step: str, keys: set[Key]) -> None:
        turns = [{"row": row, "column": column} for row, column in keys]
        self._cluster.post(Request(coordinate={step: {"turns": turns}, "ticket": self.ticket}))
