"""This module defines the interface of a blob store, which holds pieces and manifests.

A blob store is on a disk (`disk.py`) or in a bucket (`bucket.py`). It has a folder for each
attempt, and a file for each pack or piece. A file's own name is called its *leaf*. Every method
blocks, and may be called from any thread.
"""

import contextlib
import re
from abc import ABC, abstractmethod
from collections.abc import Iterable

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.errors import Corrupt
from weightrelay.protocol.catchup import Step

MANIFEST = "manifest"
_PACK_LEAF = re.compile(r"p[0-9]{1,6}(_[0-9]{1,6})+")


class BlobStore(ABC):
    """Each item appears atomically, and there is no index: the files alone say what is held."""

    @abstractmethod
    def holds(self, item: Item) -> bool: ...

    @abstractmethod
    def length(self, item: Item) -> int: ...

    @abstractmethod
    def size_bytes(self, step: Step) -> int: ...

    @abstractmethod
    def put(self, item: Item, data: bytes | bytearray) -> None:
        """Stores an item, which the caller must have checked."""

    @abstractmethod
    def read(self, item: Item) -> bytes:
        """Returns an item. A damaged item raises Missing too, and is then no longer held."""

    @abstractmethod
    def discard(self, item: Item) -> None:
        """Drops an item that passes its checksum, but is not the item that its name says."""

    def set_aside(self, attempt: Attempt) -> list[Item]:
        """Lists the items that have failed a read. They are not held until `recover` succeeds."""
        return []

    def recover(self, item: Item) -> bool:
        """Rereads an item that was set aside, and returns whether it is held again. This raises
        Unreadable if the disk fails the read."""
        return False

    @abstractmethod
    def remove(self, attempt: Attempt) -> None: ...

    @abstractmethod
    def _folders(self) -> list[str]: ...

    @abstractmethod
    def _leaves(self, attempt: Attempt) -> list[str]: ...

    def attempts(self) -> list[Attempt]:
        attempts = []
        for name in self._folders():
            with contextlib.suppress(Corrupt):
                attempts.append(Attempt.parse(name))
        return sorted(attempts)

    def items(self, attempt: Attempt) -> list[Item]:
        return items_named(attempt, self._leaves(attempt))

    def missing_pieces(self, step: Step) -> list[PieceName]:
        return [item for item in self.missing_items(step) if isinstance(item, PieceName)]

    def missing_items(self, step: Step) -> list[Item]:
        """Returns the step's missing pieces, and its manifest if that is missing too."""
        return missing_among(step, step.piece_chunks, self._leaves(step.manifest.attempt))


def missing_among(step: Step, indexes: Iterable[int], leaves: list[str]) -> list[Item]:
    """Returns those of these pieces, and the step's manifest, that are not among the leaves."""
    held = set(leaves)
    # Making a `PieceName` for each piece would cost ten times more.
    prefix = step.piece(0).leaf.removesuffix("0")
    pieces = [step.piece(index) for index in indexes if f"{prefix}{index}" not in held]
    return [*([] if MANIFEST in held else [step.manifest.attempt]), *pieces]


def key_of(item: Item) -> str:
    return f"{item}/{MANIFEST}" if isinstance(item, Attempt) else str(item)


def pack_leaf(indexes: Iterable[int]) -> str:
    """Names the file of a pack of the trainer's pieces, such as p16_32_48."""
    return "p" + "_".join(map(str, indexes))


def indexes_in(leaf: str) -> list[int]:
    """Returns the pieces that a file's name lists, or none unless it is a pack of several."""
    return list(map(int, leaf[1:].split("_"))) if "_" in leaf and _PACK_LEAF.fullmatch(leaf) else []


def leaves_in(leaf: str) -> list[str]:
    """Returns the names that a file's items would have as files of their own."""
    return [f"p{index}" for index in indexes_in(leaf)] or [leaf]


def items_named(attempt: Attempt, leaves: list[str]) -> list[Item]:
    items: list[Item] = [attempt] if MANIFEST in leaves else []
    for leaf in leaves:
        with contextlib.suppress(Corrupt):
            items.append(PieceName.parse(str(attempt), leaf))
    return items
