"""Pieces and manifests on one node's disk: a folder for each attempt, a file for each piece.

A file appears by rename, whole. The disk is the only record of what is held. Every method blocks,
and may be called from any thread.
"""

import contextlib
import errno
import os
import secrets
import shutil
import threading
from collections.abc import Generator, Iterable
from pathlib import Path

from blake3 import blake3

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.errors import Corrupt, Missing, NoSpace
from weightrelay.io.tasks import logger
from weightrelay.protocol.catchup import Step

_BLOCK_BYTES = 2 << 20


class Archive:
    def __init__(self, folder: Path, limit_bytes: int, *, durable: bool) -> None:
        self._root = folder / "attempts"
        self._partial = folder / "partial"
        self._limit_bytes = limit_bytes
        self.durable = durable
        self._lock = threading.Lock()
        shutil.rmtree(self._partial, ignore_errors=True)
        self.used_bytes = _size_of(self._root)

    def holds(self, item: Item) -> bool:
        return os.access(self._name(item), os.F_OK)

    def attempts(self) -> list[Attempt]:
        attempts = []
        for name in _names_in(self._root):
            with contextlib.suppress(Corrupt):
                attempts.append(Attempt.parse(name))
        return sorted(attempts)

    def items(self, attempt: Attempt) -> list[Item]:
        items: list[Item] = [attempt] if self.holds(attempt) else []
        for name in _names_in(self._root / str(attempt)):
            with contextlib.suppress(Corrupt):
                items.append(PieceName.parse(str(attempt), name))
        return items

    def missing(self, step: Step) -> list[PieceName]:
        held = set(_names_in(self._root / str(step.manifest.attempt)))
        names = step.pieces()
        return [name for name in names if name.leaf not in held]

    def size_bytes(self, step: Step) -> int:
        names = step.pieces()
        return sum(self._path(name).stat().st_size for name in names)

    def length(self, item: Item) -> int:
        try:
            return os.stat(self._name(item)).st_size  # noqa: PTH116
        except (FileNotFoundError, NotADirectoryError):
            raise Missing(f"{item} is not held") from None

    def put(self, item: Item, data: bytes | bytearray, share: float = 1.0) -> None:
        """The caller has checked `data`. It may fill only `share` of the archive's limit."""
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
        version = (item if isinstance(item, Attempt) else item.attempt).version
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
        return (
            f"{self._root}/{item}/manifest" if isinstance(item, Attempt) else f"{self._root}/{item}"
        )


def write_file(path: Path, data: bytes | bytearray, *, durable: bool) -> None:
    with path.open("wb") as file:
        file.write(data)
        if durable:
            file.flush()
            os.fsync(file.fileno())


def sync_folder(path: Path) -> None:
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def _names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)  # noqa: PTH208 (a Path for each of 10,000 pieces is slow)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())
