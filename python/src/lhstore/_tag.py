"""What a store tells the nodes of itself: `Request.client`."""

import os
import socket
import sys

_MOST_BYTES = 64
_PRIORITIES = ("normal", "batch")


def client_tag(name: str | None, priority: str) -> bytes:
    if priority not in _PRIORITIES:
        raise ValueError(f'the priority is "normal" or "batch", not {priority!r}')
    if name is None:
        name = _program()
    elif not (isinstance(name, str) and name.strip() and name.isprintable() and len(name.encode()) <= _MOST_BYTES):
        raise ValueError(f"a client's name must be 1 to {_MOST_BYTES} bytes of text, with no control characters")
    packed = _fitted(name)
    return bytes([_PRIORITIES.index(priority), len(packed)]) + packed + _fitted(f"{socket.gethostname()}/{os.getpid()}")


def _program() -> str:
    script = os.path.basename(sys.argv[0]) if sys.argv else ""
    return "python" if not script or script.startswith("-") else script


def _fitted(text: str) -> bytes:
    return text.encode(errors="replace")[:_MOST_BYTES].decode(errors="ignore").encode()
