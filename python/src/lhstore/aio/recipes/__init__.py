"""Structures that Python and Java programs can share. `lhstore.recipes` has the same for a blocking store."""

from lhstore.aio.recipes._combiner import Change, Combiner, Merged, MergingCombiner
from lhstore.aio.recipes._counter import Counter
from lhstore.aio.recipes._due_queue import Claim, DueQueue
from lhstore.aio.recipes._index import Index
from lhstore.aio.recipes._versions import Versions

__all__ = ["Change", "Claim", "Combiner", "Counter", "DueQueue", "Index", "Merged", "MergingCombiner", "Versions"]
