"""Places in the queues of keys that others are writing too."""

from lhstore._cluster import Cluster
from lhstore._encoding import Key
from lhstore._schema import Request

_MOST_KEYS = 16


class Turns:
    """One transaction's turns, over all its attempts. They decide who tries next, never who commits."""

    def __init__(self, cluster: Cluster) -> None:
        self.wanted: set[Key] = set()
        self.held: set[Key] = set()
        #: The start of the first attempt. The oldest goes first, so nobody starves.
        self.ticket = 0
        self._cluster = cluster

    def want(self, key: Key, start: int) -> bool:
        """False if the key has been met before, or there is no room for it: then turns alone won't help."""
        self.ticket = self.ticket or start
        if key in self.wanted or len(self.wanted) >= _MOST_KEYS:
            return False
        self.wanted.add(key)
        return True

    def release(self, keys: set[Key]) -> None:
        if keys:
            turns = [{"row": row, "column": column} for row, column in keys]
            self._cluster.post(Request(coordinate={"release": {"turns": turns}, "ticket": self.ticket}))
            self.held = self.held - keys
