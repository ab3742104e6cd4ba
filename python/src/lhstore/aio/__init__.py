"""The client for asyncio. A store belongs to the event loop that opened it."""

from lhstore._tables import Table
from lhstore.aio import recipes
from lhstore.aio._observers import Observers, Worker
from lhstore.aio._store import Feed, FeedBatch, Store, connect
from lhstore.aio._transactions import Snapshot, Transaction

__all__ = [
    "Feed",
    "FeedBatch",
    "Observers",
    "Snapshot",
    "Store",
    "Table",
    "Transaction",
    "Worker",
    "connect",
    "recipes",
]
