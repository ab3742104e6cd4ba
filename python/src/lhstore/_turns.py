"""Places in the queues of keys that others are writing too."""

import asyncio
import math
import time
from collections.abc import Collection

from lhstore._encoding import Key
from lhstore._net._cluster import Cluster
from lhstore._notices import is_observers, key_name
from lhstore._reads import WHOLE_ROW
from lhstore._schema import Request

_MOST_KEYS = 8192
_MOST_WRITTEN = 1024
#: The rows of four of the largest indexes.
_MOST_READ = 4096
_RENEWAL_SECONDS = 0.3
_FREE_CHANGED_READS = 2
_MANY_CHANGED_LISTINGS = 8
#: A function that takes this many times as long as all its earlier runs together may hang, and loses its turns.
_HUNG_FACTOR = 3
#: Once its runs have taken this long, it is cheaper to wait for turns that it may not need than to run again.
_COSTLY_SECONDS = 1.0
#: Every renewal sends each key again, so it first takes turns that it may not need on only so many bytes.
_FIRST_ALLOWANCE_BYTES = 64 << 10


class Turns:
    """One transaction's turns, over all its attempts. They decide who tries next, never who commits."""

    def __init__(self, cluster: Cluster, is_run: bool = False) -> None:
        """An observer's run has a deadline of its own, so its function's time does not count against the timeout."""
        self.wanted: set[Key] = set()
        #: Those of them where it only reads. Readers don't wait for each other.
        self.shared: set[Key] = set()
        self.held: set[Key] = set()
        #: The start of the first attempt. The oldest goes first, so nobody starves.
        self.ticket = 0
        self._cluster = cluster
        self._is_run = is_run
        self._began = time.monotonic()
        self._changed: list[Key] = []
        #: It grows fourfold with each conflict for which it was too small, lest the transaction starve.
        self._allowance_bytes = _FIRST_ALLOWANCE_BYTES
        self._running_since = self._ran_seconds = self._last_run_seconds = self._kept_until = 0.0
        self._renewal: asyncio.TimerHandle | None = None

    def seconds_left(self) -> float:
        """For which it may still be run again."""
        return self._began + self._cluster.timeout + self._is_run * self._ran_seconds - time.monotonic()

    def want(self, key: Key, start: int) -> bool:
        """False if the key has been met before, or there is no room for it: then turns alone won't help."""
        self.ticket = self.ticket or start
        if key in self.wanted or len(self.wanted) >= _MOST_KEYS or is_observers(key):
            return False
        self.wanted.add(key)
        return True

    def want_for_read(self, changed: Key, all_read: Collection[Key], written: Collection[Key], start: int) -> bool:
        """After an attempt whose reads had changed. Says whether it wants a new turn.

        Turns make readers queue, so only one that may be starving takes them, and those of all its reads only if that
        of the changed one may not do.
        """
        is_another = changed not in self._changed
        self._changed.append(changed)
        is_last_chance = len(self._changed) > 1 and self.seconds_left() <= 2 * self._last_run_seconds
        if len(self._changed) <= _FREE_CHANGED_READS and not is_last_chance:
            return False
        is_new = self.want(changed, start)
        if not self._needs_all_rows(all_read, written):
            all_read = [key for key in all_read if key[1] != WHOLE_ROW]
        may_take_all = len(all_read) <= _MOST_READ
        if may_take_all and (is_last_chance or (is_another and self._ran_seconds >= _COSTLY_SECONDS)):
            is_new |= self._want_all(all_read, start)
        return is_new

    def _needs_all_rows(self, all_read: Collection[Key], written: Collection[Key]) -> bool:
        """A row's turn also stops those who write other ranges of it, so a listing must have changed.

        Those that write where they list would even run one at a time, so they hold back for longer.
        """
        writes_there = any((row, WHOLE_ROW) in all_read for row, _ in written)
        changed = sum(column == WHOLE_ROW for _, column in self._changed)
        return changed >= (_MANY_CHANGED_LISTINGS if writes_there else 1)

    def want_all_if_costly(self, keys: Collection[Key], start: int) -> bool:
        """For one that can't afford to find its hot keys one attempt at a time. Says whether any is new."""
        return self._ran_seconds >= _COSTLY_SECONDS and len(keys) <= _MOST_WRITTEN and self._want_all(keys, start)

    def _want_all(self, keys: Collection[Key], start: int) -> bool:
        if sum(len(row) + len(column) for row, column in keys) > self._allowance_bytes:
            self._allowance_bytes *= 4
            return False
        before = len(self.wanted)
        for key in keys:
            self.want(key, start)
        return len(self.wanted) > before

    def share_unwritten(self, written: Collection[Key]) -> None:
        self.shared = self.wanted - {turn for key in written for turn in (key, (key[0], WHOLE_ROW))}

    def run(self) -> None:
        """The attempt has its snapshot, and its turns."""
        self._running_since = time.monotonic()
        self._keep_for(min(_HUNG_FACTOR * self._ran_seconds, math.inf if self._is_run else self._cluster.timeout))

    def ran(self) -> None:
        """The function has returned, and the commit begins."""
        self._last_run_seconds = time.monotonic() - self._running_since
        self._ran_seconds += self._last_run_seconds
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
        turns = [key_name(key) for key in keys]
        self._cluster.post(Request(coordinate={step: {"turns": turns}, "ticket": self.ticket}))
