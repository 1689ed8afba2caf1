"""Where pieces and manifests are kept: a folder for each attempt, a file for each pack or piece.

On a disk (`disk.py`), or in a bucket (`bucket.py`). Every method blocks, and may be called from any
thread.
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
    """An item appears whole, and the place itself is the only record of what is held."""

    @abstractmethod
    def holds(self, item: Item) -> bool: ...

    @abstractmethod
    def length(self, item: Item) -> int: ...

    @abstractmethod
    def size_bytes(self, step: Step) -> int: ...

    @abstractmethod
    def put(self, item: Item, data: bytes | bytearray) -> None:
        """The caller has checked `data`."""

    @abstractmethod
    def read(self, item: Item) -> bytes:
        """Raises Missing for a damaged item too, which is then no longer held."""

    @abstractmethod
    def discard(self, item: Item) -> None:
        """For one that is intact in itself, but not what belongs under its name."""

    def set_aside(self, attempt: Attempt) -> list[Item]:
        """Those that have failed a read. They are not held unless `recover` finds them intact."""
        return []

    def recover(self, item: Item) -> bool:
        """Reads one that was set aside, and says whether it is held again. Raises Unreadable."""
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
        """Its manifest too."""
        return missing_among(step, step.piece_chunks, self._leaves(step.manifest.attempt))


def missing_among(step: Step, indexes: Iterable[int], leaves: list[str]) -> list[Item]:
    """Returns the step's manifest and those of these pieces that no leaf is named for."""
    held = set(leaves)
    prefix = step.piece(0).leaf.removesuffix("0")  # A name for each would cost ten times more.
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
