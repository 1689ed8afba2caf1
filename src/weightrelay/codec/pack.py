"""A pack is several pieces that a store receives, checks and writes as one. See docs/format.md.

A server's cost is mostly for each message, whatever its size, so pieces travel together. Each piece
keeps its own name, checksum and signature, and a pack needs none of its own.
"""

from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

from weightrelay.codec.piece import Attempt, Item
from weightrelay.errors import Corrupt

# The limits of a pack of several pieces. A longer piece is a pack by itself, and so is a manifest.
MAX_PACK_BYTES = 8 << 20
MAX_PACK_PIECES = 32

Index = Sequence[tuple[Item, int]]  # each item, with its size in bytes


class Pack(NamedTuple):
    contents: Index
    body: memoryview  # the items, end to end

    @classmethod
    def of(cls, items: Mapping[Item, bytes]) -> "Pack":
        """Joins these items. A lone item is not copied."""
        contents = [(item, len(data)) for item, data in items.items()]
        return cls(contents, memoryview(b"".join(items.values())))

    def split(self) -> dict[Item, memoryview]:
        """Returns a view of each item. The caller must check them."""
        ends = accumulate(size for _, size in self.contents)
        return {
            item: self.body[end - size : end]
            for (item, size), end in zip(self.contents, ends, strict=True)
        }


def check_index(index: Index) -> None:
    """Raises Corrupt unless these items may form a pack."""
    if len(index) == 1:
        return
    if not 0 < len(index) <= MAX_PACK_PIECES:
        raise Corrupt(f"a pack must have between 1 and {MAX_PACK_PIECES} pieces")
    if any(isinstance(item, Attempt) for item, _ in index):
        raise Corrupt("a manifest must be alone in its pack")
    if len(dict(index)) < len(index):
        raise Corrupt(f"{describe(index)} names a piece twice")
    if sum(size for _, size in index) > MAX_PACK_BYTES:
        raise Corrupt(f"{describe(index)} is longer than {MAX_PACK_BYTES} bytes")


def describe(index: Index) -> str:
    """Names a pack by its first item, for an error message."""
    first = index[0][0]
    return str(first) if len(index) == 1 else f"the pack of {first} and {len(index) - 1} more"
