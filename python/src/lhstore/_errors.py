"""What a call can raise. Only after `UnknownOutcomeError` may a transaction have committed."""


class Error(Exception):
    """The base of the store's errors."""

    #: What a node had no room for, if that led to this error: a name such as "disk_space" or "lock_memory".
    reason: str | None = None


class ConflictError(Error):
    """Another transaction wrote one of the keys first, or changed what a serializable one had read."""


class UnavailableError(Error):
    """The timeout passed. The message has the last reason."""


class TooOldError(Error):
    """The snapshot's versions are gone, or the cluster has been recovered since it was taken."""


class LimitError(Error, ValueError):
    """A key, a value or a transaction is too large."""


class RefusedError(Error):
    """Trying again won't help: the request is invalid, or the node speaks another protocol or has other certificates."""


class LeaseLostError(Error):
    """A queue's item, or a feed's part, is another's now. Let this end the transaction, or close the batch."""


class UnknownOutcomeError(Error):
    """The transaction may have committed. `store.outcome(error.handle)` settles it."""

    def __init__(self, message: str, handle: str) -> None:
        # Both are arguments so that the error survives pickling, as between processes.
        super().__init__(message, handle)
        self.handle = handle

    def __str__(self) -> str:
        return f"{self.args[0]} (handle {self.handle})"
