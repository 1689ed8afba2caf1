"""This module rebuilds a delta's manifest locally, so that a node need not download it.

A manifest is megabytes long, and the trainer can write it only after the last piece. But its layout
and its unchanged hashes are those of its base, and the other hashes come in the pieces. The
remainder is the *seal*, of about 100 bytes, which sources push without a request. The rebuilt
manifest is checked like a downloaded one, so it is used only if it is exactly what the trainer
signed.

This is only an optimization. A node that lacks the base's manifest, a piece or the seal downloads
the manifest instead. See journal/seals.md.
"""

import contextlib
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Piece
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.manifest import Manifest, PieceInfo, Seal
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.hashing import HASH_BYTES

# A seal is one more message from each relay to each worker. For a version with fewer ranges than
# this, those messages cost a region more than distributing the small manifest does.
_LEAST_RANGES_FOR_WORKERS = 32
_PAUSE_S = 0.5  # A link of the target speed delivers a piece in half this time.
_HASH = np.dtype(f"V{HASH_BYTES}")


def is_for_workers(pending: PendingVersion) -> bool:
    """Returns whether workers assemble this version's manifest. Relays always do."""
    return pending.ranges >= _LEAST_RANGES_FOR_WORKERS


@dataclass
class _Draft:
    base: Attempt
    hashes: NDArray[np.void]  # This has one element for each chunk.
    is_changed: NDArray[np.bool_]  # This marks the hashes that a piece has supplied.
    pieces: dict[int, PieceInfo] = field(default_factory=dict)
    seal: Seal | None = None


class Assembler:
    def __init__(
        self,
        at_hand: Callable[[Attempt], Manifest | None],
        accept: Callable[[Attempt, bytes], Awaitable[None]],
    ) -> None:
        """Makes an assembler. `accept` checks and stores a manifest, or raises Corrupt."""
        self._at_hand, self._accept = at_hand, accept
        self._drafts = Recent[Attempt, _Draft](MAX_BEHIND + 1)
        self._changes = Notifier()
        self._progress_at_s = -math.inf  # This is when the last piece or seal arrived.
        self._in_hand: Attempt | None = None

    def __contains__(self, attempt: Attempt) -> bool:
        return attempt in self._drafts

    def begin(self, pending: PendingVersion) -> None:
        """Starts a draft manifest. The caller must have no piece of the version yet, and must be
        about to fetch all of them."""
        if pending.base is None or pending.attempt in self:
            return
        if base := self._at_hand(pending.base) or self._drafts.get(pending.base):
            count = len(base.hashes)
            blank = np.zeros(count, _HASH), np.zeros(count, bool)
            self._drafts[pending.attempt] = _Draft(pending.base, *blank)

    def take_seal(self, pending: PendingVersion) -> bool:
        """Records the seal of a pending version, and returns whether a draft needed it."""
        if pending.seal and (draft := self._drafts.get(pending.attempt)) and draft.seal is None:
            with contextlib.suppress(Corrupt):
                draft.seal, self._progress_at_s = Seal.decode(pending.seal), now_s()
                self._changes.announce()
                return True
        return False

    def take_piece(self, piece: Piece) -> None:
        name = piece.name
        if name.compacted or (draft := self._drafts.get(name.attempt)) is None:
            return
        chunk_count = len(piece.span) if name.index == piece.slices.start else 0
        size_bytes = len(piece.sealed.body) + envelope.TRAILER_BYTES
        checksum, self._progress_at_s = piece.sealed.checksum, now_s()
        draft.pieces[name.index] = PieceInfo(name.index, chunk_count, size_bytes, checksum)
        if piece.hashes and piece.span.stop <= len(draft.hashes):
            changed = piece.span.start + piece.sizes_bytes.nonzero()[0]
            draft.hashes[changed] = np.frombuffer(piece.hashes, _HASH)
            draft.is_changed[changed] = True
        if draft.seal and len(draft.pieces) >= draft.seal.piece_count:
            self._changes.announce()

    def give_up(self, attempt: Attempt) -> None:
        self._drafts.pop(attempt, None)
        self._changes.announce()

    async def wait_for(self, attempt: Attempt, timeout_s: float) -> None:
        """Waits for a manifest to be assembled, while only pieces are missing and keep arriving.

        If the pieces pause, a source may have failed. The wait then ends, because no stall is
        detected until the caller requests the manifest. There is no wait for a missing seal: a seal
        is sent before the commit, so by now it has been lost.
        """

        def is_over() -> bool:
            draft = self._drafts.get(attempt)
            return not (draft and draft.seal and (draft.base in self or self._at_hand(draft.base)))

        latest_s = now_s() + timeout_s
        while (left_s := min(latest_s, self._progress_at_s + _PAUSE_S) - now_s()) > 0:
            before_s = self._progress_at_s
            if await self._changes.until(is_over, left_s) or self._progress_at_s == before_s:
                break
        await self._changes.until(lambda: attempt != self._in_hand)

    async def finish_one(self) -> None:
        while (ready := self._find_ready()) is None:
            await self._changes.next()
        attempt = self._in_hand = ready[0]
        try:
            if self._at_hand(attempt) is None:
                await self._accept(attempt, await in_thread(None, _assemble, *ready))
        except WeightRelayError as error:
            logger.debug("the manifest of %s must be fetched: %s", attempt, error)
        finally:
            self._in_hand = None
            self.give_up(attempt)

    def _find_ready(self) -> tuple[Attempt, Manifest, _Draft, Seal] | None:
        for attempt, draft in self._drafts.items():
            seal, base = draft.seal, self._at_hand(draft.base)
            if seal and base and len(draft.pieces) >= seal.piece_count:
                return attempt, base, draft, seal
        return None


def _assemble(attempt: Attempt, base: Manifest, draft: _Draft, seal: Seal) -> bytes:
    if len(draft.hashes) != base.layout.chunk_count:
        raise Corrupt("its base has another layout than was announced")
    np.copyto(draft.hashes, np.frombuffer(base.chunk_hashes, _HASH), where=~draft.is_changed)
    pieces = [draft.pieces[index] for index in sorted(draft.pieces)]
    return base.encode_successor(attempt, draft.hashes.view(np.uint8).data, pieces, seal)
