"""This module names and checks the bucket's objects: manifests, lone pieces and packs.

An object has the same name and bytes as the file on a store's disk. A name therefore has only one
content, whichever store uploads it.
"""

import contextlib
from collections.abc import Iterable
from typing import NamedTuple

from weightrelay.codec import envelope
from weightrelay.codec.pack import MAX_PACK_PIECES
from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of
from weightrelay.errors import Corrupt
from weightrelay.storage.blobs import MANIFEST, indexes_in, pack_leaf
from weightrelay.storage.checks import NAMING_BYTES, is_misnamed
from weightrelay.storage.pack_files import search


class BucketObject(NamedTuple):
    attempt: Attempt
    leaf: str

    @classmethod
    def of(cls, items: Iterable[Item]) -> "BucketObject":
        """Names the object of one item, or of several of the trainer's pieces."""
        first, *others = items
        if not others:
            return cls(attempt_of(first), MANIFEST if isinstance(first, Attempt) else first.leaf)
        indexes = (it.index for it in (first, *others) if isinstance(it, PieceName))
        return cls(attempt_of(first), pack_leaf(sorted(indexes)))

    @classmethod
    def parse(cls, attempt: Attempt, leaf: str) -> "BucketObject":
        """Raises Corrupt unless a store could have given an object this name."""
        items = cls(attempt, leaf).items
        if len(items) > MAX_PACK_PIECES or cls.of(set(items)).leaf != leaf:
            raise Corrupt(f"{leaf[:80]!r} does not name a pack")
        return cls(attempt, leaf)

    def __str__(self) -> str:
        return f"{self.attempt}/{self.leaf}"

    @property
    def key(self) -> str:
        return f"attempts/{self}"

    @property
    def is_pack(self) -> bool:
        return bool(indexes_in(self.leaf))

    @property
    def items(self) -> list[Item]:
        if self.leaf == MANIFEST:
            return [self.attempt]
        packed: list[Item] = [PieceName(self.attempt, index) for index in indexes_in(self.leaf)]
        return packed or [PieceName.parse(str(self.attempt), self.leaf)]

    def intact_in(self, data: bytes) -> dict[Item, memoryview]:
        """Returns those of the object's items that pass their checksums, in order."""
        found: dict[Item, memoryview] = {}
        if self.is_pack:
            names = [it for it in self.items if isinstance(it, PieceName)]
            extents, doubted, *_ = search(data, names)
            for name in (it for it in names if it.index in extents.keys() - doubted):
                extent = extents[name.index]
                found[name] = memoryview(data)[extent.start_bytes : extent.end_bytes]
        else:
            with contextlib.suppress(Corrupt):
                envelope.unseal(data, self.leaf)
                found[self.items[0]] = memoryview(data)
        return {
            it: view
            for it, view in found.items()
            if not is_misnamed(it, bytes(view[:NAMING_BYTES]))
        }
