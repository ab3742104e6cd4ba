"""Reads whose a certificate is."""

import base64
import re
from pathlib import Path

#: The unit `client` comes first, and the common name last.
_NAMED = re.compile(rb"\x55\x04\x0b.\x06client.*\x55\x04\x03..([\w.-]+)\Z", re.DOTALL)


def subject(certificate: bytes) -> bytes:
    """Its sixth field, as encoded. The `ssl` module decodes only the other side's certificate."""
    start = end = 0
    for step in range(8):
        length_bytes = certificate[end + 1] - 0x80 if certificate[end + 1] > 0x80 else 0
        start = end + 2 + length_bytes
        length = int.from_bytes(certificate[end + 2 : start]) if length_bytes else certificate[end + 1]
        # The first two are the sequences that hold the fields.
        end = start if step < 2 else start + length
    return certificate[start:end]


def own_subject(folder: Path) -> bytes:
    first = (folder / "tls.crt").read_bytes().split(b"CERTIFICATE-----")[1]
    return subject(base64.b64decode(first.partition(b"-")[0]))


def client_name(encoded_subject: bytes) -> str | None:
    """The name that `lhstore certs --client` gave it, if any."""
    named = _NAMED.search(encoded_subject)
    return named[1].decode() if named else None
