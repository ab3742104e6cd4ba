"""The client of lhstore: snapshot transactions across any keys. `lhstore.aio` has the same calls for asyncio."""

from lhstore import aio
from lhstore._blocking import Feed, FeedBatch, Snapshot, Store, Transaction, connect
from lhstore._errors import (
    ConflictError,
    Error,
    LimitError,
    RefusedError,
    TooOldError,
    UnavailableError,
    UnknownOutcomeError,
)

__all__ = [
    "ConflictError",
    "Error",
    "Feed",
    "FeedBatch",
    "LimitError",
    "RefusedError",
    "Snapshot",
    "Store",
    "TooOldError",
    "Transaction",
    "UnavailableError",
    "UnknownOutcomeError",
    "aio",
    "connect",
]
