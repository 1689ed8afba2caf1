"""Word of an attempt that is still being coded, so that its pieces can travel before its commit.

A draft is a hint, and nobody signs it. The most that a false one can do is have a worker fill its
standby buffer with bits that no manifest will match.
"""

from typing import Annotated

import msgspec

from weightrelay.codec.piece import MAX_PIECES, Attempt, Item, PieceName, attempt_of
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Natural

FLOWING_S = 0.5  # While pieces reach a store this often, the next ones are expected.

_Index = Annotated[int, msgspec.Meta(ge=0, lt=MAX_PIECES)]


class Draft(msgspec.Struct, frozen=True, array_like=True):
    attempt: Attempt
    base: Attempt | None  # only if it is a delta, and has the same layout as its base
    # The index of every piece, in the order in which they are expected.
    order: Annotated[list[_Index], msgspec.Meta(max_length=MAX_PIECES)]

    @property
    def items(self) -> list[Item]:
        return [*(PieceName(self.attempt, index) for index in self.order), self.attempt]


class Arrivals(msgspec.Struct, array_like=True):
    """How much of a draft one store holds."""

    draft: Draft
    count: Natural = 0
    size_bytes: Natural = 0
    bitmap: bytearray = msgspec.field(default_factory=bytearray)  # the manifest, then the pieces

    def __contains__(self, item: Item) -> bool:
        byte, mask = _bit_of(item)
        ours = attempt_of(item) == self.draft.attempt
        return ours and byte < len(self.bitmap) and bool(self.bitmap[byte] & mask)

    def add(self, item: Item, size_bytes: int) -> None:
        byte, mask = _bit_of(item)
        if attempt_of(item) == self.draft.attempt and byte <= MAX_PIECES and item not in self:
            self.bitmap.extend(bytes(max(0, byte + 1 - len(self.bitmap))))
            self.bitmap[byte] |= mask
            self.count += 1
            self.size_bytes += size_bytes

    @property
    def mark(self) -> str:
        """Changes whenever there is more to tell."""
        return f"{self.draft.attempt.nonce:x}-{self.count}"


def may_commit(attempt: Attempt, state: LogState) -> bool:
    return attempt.version > state.version and attempt.fence >= state.fence


def _bit_of(item: Item) -> tuple[int, int]:
    byte, bit = divmod(0 if isinstance(item, Attempt) else 1 + item.index, 8)
    return byte, 1 << bit
