"""An outline is the layout of a version that is still being published, signed by the trainer.

A manifest comes last, as it holds every chunk's hash. A worker that has no weights yet needs only
the layout to allocate its buffer and to decode the pieces as they come. Outlines are never stored.
"""

from weightrelay.codec import envelope, packing
from weightrelay.codec.piece import Attempt
from weightrelay.errors import Corrupt
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import MAX_OUTLINE_BYTES
from weightrelay.protocol.manifest import MAX_LAYOUT_BYTES
from weightrelay.weights.layout import Layout

_MAGIC = b"WRL1"


def make_outline(attempt: Attempt, layout: Layout, sign: envelope.Sign) -> bytes:
    """Returns the signed outline, or b"" if it is too large for a message. Without an outline,
    workers wait for the manifest."""
    outline = envelope.seal([_heading(attempt), packing.pack(layout.encoded)], sign)
    return outline if len(outline) <= MAX_OUTLINE_BYTES else b""


def open_outline(attempt: Attempt, outline: bytes, verify: envelope.Verify) -> Layout:
    """Returns an outline's layout. Raises Corrupt unless the trainer made it for this attempt."""
    sealed, heading = envelope.unseal(outline, "an outline"), _heading(attempt)
    verify(sealed.body_hash, sealed.signature)
    if sealed.body[: len(heading)] != heading:
        raise Corrupt(f"that is not the outline of {attempt}")
    packed = sealed.body[len(heading) :]
    return Layout.decode(packing.unpack(packed, MAX_LAYOUT_BYTES, "an outline's layout"))


def _heading(attempt: Attempt) -> bytes:
    return _MAGIC + messages.encode(attempt)
