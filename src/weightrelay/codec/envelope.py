"""The trailer of every piece and manifest: `body | signature | checksum`.

The signature is over the body's hash, and all zeros where nobody signed. The checksum is the hash
of the body's hash and the signature, so one pass over the bytes serves both, and any node can tell
damage without a key.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from blake3 import blake3

from weightrelay.errors import Corrupt

SIGNATURE_BYTES = 64
CHECKSUM_BYTES = 32
TRAILER_BYTES = SIGNATURE_BYTES + CHECKSUM_BYTES
_FEW_PARTS = 4

Sign = Callable[[bytes], bytes]
# Raises Corrupt unless the second argument is a trusted signature of the first.
Verify = Callable[[bytes, bytes], None]


class Opened(NamedTuple):
    body: memoryview
    body_hash: bytes
    signature: bytes
    checksum: bytes


def unsigned(_message: bytes) -> bytes:
    return bytes(SIGNATURE_BYTES)


def seal(parts: Sequence[bytes | memoryview], sign: Sign = unsigned) -> bytes:
    """Each byte is copied once, unless the parts are so many that hashing each would be slower."""
    body, hasher = parts if len(parts) <= _FEW_PARTS else [b"".join(parts)], blake3()
    for part in body:
        hasher.update(part)
    body_hash = hasher.digest()
    signature = sign(body_hash)
    return b"".join([*body, signature, blake3(body_hash + signature).digest()])


def unseal(sealed: bytes | memoryview, what: str, body_hash: bytes = b"") -> Opened:
    """`body_hash` is for a caller that has just hashed this very body."""
    view = memoryview(sealed)
    body, trailer = view[:-TRAILER_BYTES], bytes(view[-TRAILER_BYTES:])
    body_hash = body_hash or blake3(body).digest()
    if not is_intact(body_hash, trailer):
        raise Corrupt(f"{what} is damaged or cut short: its checksum does not match")
    return Opened(body, body_hash, trailer[:SIGNATURE_BYTES], trailer[SIGNATURE_BYTES:])


def is_intact(body_hash: bytes, trailer: bytes) -> bool:
    return blake3(body_hash + trailer[:SIGNATURE_BYTES]).digest() == trailer[SIGNATURE_BYTES:]


def checksum_of(sealed: bytes | memoryview) -> bytes:
    """The checksum that these bytes claim. It proves nothing until they have been unsealed."""
    return bytes(sealed[-CHECKSUM_BYTES:])
