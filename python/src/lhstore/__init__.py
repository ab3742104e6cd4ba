"""The client of lhstore: snapshot transactions across any keys. `lhstore.aio` has the same calls for asyncio."""

from lhstore import aio, recipes
from lhstore._attempt import Entry
from lhstore._backlogs import ObserverFailure, ObserverStatus
from lhstore._blocking import Feed, FeedBatch, Observers, Snapshot, Store, Transaction, Worker, connect
from lhstore._errors import (
    ConflictError,
    Error,
    LeaseLostError,
    LimitError,
    RefusedError,
    TooOldError,
    UnavailableError,
    UnknownOutcomeError,
)
from lhstore._scans import Count
from lhstore._slow import SlowTransaction
from lhstore._tables import Table

__all__ = [
    "ConflictError",
    "Count",
    "Entry",
    "Error",
    "Feed",
    "FeedBatch",
    "LeaseLostError",
    "LimitError",
    "ObserverFailure",
    "ObserverStatus",
    "Observers",
    "RefusedError",
    "SlowTransaction",
    "Snapshot",
    "Store",
    "Table",
    "TooOldError",
    "Transaction",
    "UnavailableError",
    "UnknownOutcomeError",
    "Worker",
    "aio",
    "connect",
    "recipes",
]
