"""A signed head is one read of the log that proves to many workers that it came after they asked.

Every worker sends a fresh nonce. The relay hashes the nonces into one Merkle root. A store reads
the log's state after the root has arrived, and signs the state together with the root. A worker
that finds its own nonce under the signed root knows that the read is newer than its request. The
relay can withhold the answer, but can neither forge an answer nor replay an old one.

A read for the public nonce is a *commit notification*. It proves that a version was committed,
which is all that a swap needs, but not when the read was made. So a relay can forward it at once,
but it renews no worker's lease.

A store also signs whether it knows the head to be *confirmed* (`store/witness.py`). An unconfirmed
head could still be lost unnoticed, so a worker uses it only to count how far behind it is.
"""

from collections.abc import Sequence
from typing import Annotated

import msgspec
from blake3 import blake3

from weightrelay.codec.envelope import Sign, Verify
from weightrelay.errors import Corrupt
from weightrelay.protocol import messages
from weightrelay.protocol.address import Address
from weightrelay.protocol.log import LogState
from weightrelay.protocol.reports import Ages, Report

NONCE_BYTES = 32
PUBLIC_NONCE = bytes(NONCE_BYTES)
Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]


class HeadQuery(msgspec.Struct, frozen=True, array_like=True):
    """A worker asks its relay for a read of the log."""

    nonce: Nonce
    known_version: int
    urgent: bool  # If False, the relay holds the query until its next regular read.
    # Without an address, the worker is left out of the relay's reports.
    address: Address | None = None
    # The worker accepts the commit notification of a later version as an answer.
    takes_notification: bool = False
    report: Report | None = None


class SignedHead(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    # This stays as the store encoded it, since the signature covers these exact bytes.
    state: bytes
    root: Nonce
    signature: bytes
    ages_s: Ages = {}  # The last few versions' ages are unsigned, and only for reports.
    store: str = ""  # the store's name, for a caller that counts a quorum of stores
    is_confirmed: bool = True
    boot_id: str = ""  # also for a caller that counts a quorum


class HeadAnswer(msgspec.Struct, frozen=True, array_like=True):
    head: SignedHead
    # These are the Merkle proof of the asker's nonce: its leaf's index, and each level's sibling.
    index: Annotated[int, msgspec.Meta(ge=0)]
    path: Annotated[list[Nonce], msgspec.Meta(max_length=32)]
    is_notification: bool = False  # The proof is of the public nonce, and not of the asker's.


class Batch:
    """A batch is the Merkle tree over one or more nonces."""

    def __init__(self, nonces: Sequence[bytes]) -> None:
        self._levels = [[_leaf(nonce) for nonce in nonces]]
        while len(level := self._levels[-1]) > 1:
            level += level[-1:] * (len(level) % 2)
            self._levels.append([_node(*level[i : i + 2]) for i in range(0, len(level), 2)])
        self.root = level[0]

    def answer(self, head: SignedHead, index: int) -> HeadAnswer:
        path = [level[(index >> depth) ^ 1] for depth, level in enumerate(self._levels[:-1])]
        return HeadAnswer(head, index, path)

    def notification(self, head: SignedHead) -> HeadAnswer:
        """Returns a commit notification. The batch's first nonce must be the public nonce."""
        return msgspec.structs.replace(self.answer(head, 0), is_notification=True)


def unvouched(nonce: bytes) -> bytes:
    """Returns the root for a read that no second store has checked. No Merkle proof can lead to
    this root, so no worker accepts the read."""
    return blake3(b"\2" + nonce).digest()


def sign_head(state: LogState, root: bytes, sign: Sign, *, is_confirmed: bool = True) -> SignedHead:
    head = SignedHead(messages.encode(state), root, b"", is_confirmed=is_confirmed)
    return msgspec.structs.replace(head, signature=sign(_statement(head)))


def state_tag(state: bytes) -> str:
    """Returns a short tag for a state that the asker has, so that the reply can omit the state.

    The tag proves nothing. The asker puts its own copy back in the reply, and checks the signature.
    """
    return blake3(state).hexdigest(8)


def open_head(head: SignedHead, root: bytes, verify: Verify) -> LogState:
    if head.root != root:
        raise Corrupt("the head was read for another question: it may be a replay")
    verify(_statement(head), head.signature)
    return messages.decode(head.state, LogState)


def open_answer(answer: HeadAnswer, nonce: bytes, verify: Verify) -> LogState:
    digest = _leaf(nonce)
    for depth, neighbour in enumerate(answer.path):
        on_right = (answer.index >> depth) & 1
        digest = _node(neighbour, digest) if on_right else _node(digest, neighbour)
    return open_head(answer.head, digest, verify)


def _statement(head: SignedHead) -> bytes:
    kind = b"weightrelay head\0" if head.is_confirmed else b"weightrelay unconfirmed head\0"
    return kind + head.root + head.state


def _leaf(nonce: bytes) -> bytes:
    return blake3(b"\0" + nonce).digest()


def _node(left: bytes, right: bytes) -> bytes:
    return blake3(b"\1" + left + right).digest()
