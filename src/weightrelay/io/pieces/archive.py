"""Where pieces and manifests are kept: a folder for each attempt, a file for each piece.

On a disk, or in a bucket (`bucket.py`). Every method blocks, and may be called from any thread.
"""

import contextlib
import errno
import os
import secrets
import shutil
import threading
from abc import ABC, abstractmethod
from collections.abc import Generator, Iterable
from pathlib import Path

from blake3 import blake3

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of
from weightrelay.errors import Corrupt, Missing, NoSpace
from weightrelay.io.files.writing import sync_folder, write_file
from weightrelay.io.process import metrics
from weightrelay.io.process.logging import logger
from weightrelay.protocol.catchup import Step

MANIFEST = "manifest"
_BLOCK_BYTES = 2 << 20


class Archive(ABC):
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
        leaves = self._leaves(attempt)
        items: list[Item] = [attempt] if MANIFEST in leaves else []
        for leaf in leaves:
            with contextlib.suppress(Corrupt):
                items.append(PieceName.parse(str(attempt), leaf))
        return items

    def missing_pieces(self, step: Step) -> list[PieceName]:
        return [item for item in self.missing_items(step) if isinstance(item, PieceName)]

    def missing_items(self, step: Step) -> list[Item]:
        """Its manifest too."""
        attempt = step.manifest.attempt
        held = set(self._leaves(attempt))
        pieces = (name for name in step.pieces() if name.leaf not in held)
        return [*([] if MANIFEST in held else [attempt]), *pieces]


class DiskArchive(Archive):
    """One node's own. A file appears by rename."""

    def __init__(self, folder: Path, limit_bytes: int, *, durable: bool) -> None:
        self._root = folder / "attempts"
        self._partial = folder / "partial"
        self._limit_bytes = limit_bytes
        self.durable = durable
        self._lock = threading.Lock()
        shutil.rmtree(self._partial, ignore_errors=True)
        self.used_bytes = _size_of(self._root)
        metrics.DISK_BYTES.set_function(lambda: self.used_bytes)
        metrics.DISK_LIMIT_BYTES.set(limit_bytes)

    def holds(self, item: Item) -> bool:
        return os.access(self._name(item), os.F_OK)

    def size_bytes(self, step: Step) -> int:
        names = step.pieces()
        return sum(self._path(name).stat().st_size for name in names)

    def length(self, item: Item) -> int:
        try:
            return os.stat(self._name(item)).st_size  # noqa: PTH116
        except (FileNotFoundError, NotADirectoryError):
            raise Missing(f"{item} is not held") from None

    def put(self, item: Item, data: bytes | bytearray, share: float = 1.0) -> None:
        """It may fill only `share` of the archive's limit."""
        partial = self._partial / secrets.token_hex(8)
        if self.used_bytes + len(data) > self._limit_bytes * share:
            raise NoSpace(f"{self._root} has reached its limit: raise disk_limit_bytes")
        try:
            try:
                self._place(item, data, partial)
            except FileNotFoundError:
                self._partial.mkdir(parents=True, exist_ok=True)
                self._path(item).parent.mkdir(parents=True, exist_ok=True)
                self._place(item, data, partial)
        except OSError as error:
            partial.unlink(missing_ok=True)
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                raise NoSpace(f"the disk under {self._root} is full: free some space") from None
            raise

    def sync(self, attempts: Iterable[Attempt]) -> None:
        """Files were fsynced as they were put. This makes their names durable too."""
        for folder in [*(self._root / str(attempt) for attempt in attempts), self._root]:
            sync_folder(folder)
        sync_folder(self._root.parent)
        sync_folder(self._root.parent.parent)

    def blocks(self, item: Item) -> Generator[bytes, None, None]:
        """A file's bytes. A damaged one is deleted, and raises before its last block is given."""
        try:
            with open(self._name(item), "rb") as file:  # noqa: PTH123
                hasher = blake3()
                left_bytes = os.fstat(file.fileno()).st_size - envelope.TRAILER_BYTES
                while left_bytes > _BLOCK_BYTES:
                    block = file.read(_BLOCK_BYTES)
                    hasher.update(block)
                    left_bytes -= _BLOCK_BYTES
                    yield block
                block = file.read()
                hasher.update(memoryview(block)[: -envelope.TRAILER_BYTES])
                intact = envelope.is_intact(hasher.digest(), block[-envelope.TRAILER_BYTES :])
        except FileNotFoundError:
            raise Missing(f"{item} is not held") from None
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            intact = False
        if not intact:
            self.discard(item)
            raise Missing(f"{item} was damaged on disk")
        yield block

    def read(self, item: Item) -> bytes:
        return b"".join(self.blocks(item))

    def discard(self, item: Item) -> None:
        version = attempt_of(item).version
        metrics.DAMAGED_FILES.inc()
        logger.warning("dropping %s, which is damaged on disk", item, extra={"version": version})
        with self._lock, contextlib.suppress(FileNotFoundError):
            size_bytes = self._path(item).stat().st_size
            self._path(item).unlink()
            self.used_bytes -= size_bytes

    def remove(self, attempt: Attempt) -> None:
        doomed = self._partial / secrets.token_hex(8)
        with self._lock:
            try:
                self._partial.mkdir(exist_ok=True)
                (self._root / str(attempt)).rename(doomed)
            except OSError:  # Even a rename can need space, and this is how space is made.
                doomed = self._root / str(attempt)
        size_bytes = _size_of(doomed)
        shutil.rmtree(doomed, ignore_errors=True)
        with self._lock:
            self.used_bytes -= size_bytes

    def _folders(self) -> list[str]:
        return _names_in(self._root)

    def _leaves(self, attempt: Attempt) -> list[str]:
        return _names_in(self._root / str(attempt))

    def _place(self, item: Item, data: bytes | bytearray, partial: Path) -> None:
        write_file(partial, data, durable=self.durable)
        with self._lock:
            added_bytes = 0 if self.holds(item) else len(data)
            partial.replace(self._name(item))
            self.used_bytes += added_bytes

    def _path(self, item: Item) -> Path:
        return Path(self._name(item))

    def _name(self, item: Item) -> str:
        """For what is done to every piece, where making a Path costs more than the system call."""
        return f"{self._root}/{key_of(item)}"


def key_of(item: Item) -> str:
    return f"{item}/{MANIFEST}" if isinstance(item, Attempt) else str(item)


def _names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)  # noqa: PTH208 (a Path for each of 10,000 pieces is slow)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())
