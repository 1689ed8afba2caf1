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
from dataclasses import dataclass
from pathlib import Path

from blake3 import blake3
from rich.filesize import decimal

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of, is_compacted
from weightrelay.errors import Corrupt, Missing, NoSpace, Unavailable
from weightrelay.protocol.catchup import Step
from weightrelay.runtime import metrics
from weightrelay.runtime.disk_calls import READS, WRITES
from weightrelay.runtime.logging import logger
from weightrelay.runtime.writing import sync_folder, write_file
from weightrelay.storage.checks import NAMING_BYTES, is_misnamed
from weightrelay.storage.rot import Rot

MANIFEST = "manifest"
BLOCK_BYTES = 2 << 20
# Optional work leaves this share of the disk free, for the deltas that arrive while it runs.
_HEADROOM = 0.05
# No piece may take the last of a file system, where the node must still save the log's state.
_SMALL_FILES_BYTES = 256 << 10
_SET_ASIDE = "damaged-"  # before the name of a file that has failed a read
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT)
_NOT_THE_DISKS_FAULT = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class Unreadable(Unavailable):
    """The disk has failed a read. It may hold the file all the same, so this is never Missing."""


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
        return _items_named(attempt, self._leaves(attempt))

    def missing_pieces(self, step: Step) -> list[PieceName]:
        return [item for item in self.missing_items(step) if isinstance(item, PieceName)]

    def missing_items(self, step: Step) -> list[Item]:
        """Its manifest too."""
        attempt = step.manifest.attempt
        held = set(self._leaves(attempt))
        pieces = (name for name in step.pieces() if name.leaf not in held)
        return [*([] if MANIFEST in held else [attempt]), *pieces]


@dataclass
class _Reservation:
    """Room for one compacted keyframe."""

    size_bytes: int
    held_bytes: int
    missing: set[PieceName]

    @property
    def wanted_bytes(self) -> int:
        return max(self.size_bytes - self.held_bytes, 0) if self.missing else 0


class DiskBlobStore(BlobStore):
    """One node's own. A file appears by rename.

    A compacted keyframe is as large as sixty deltas, and nobody waits for it, so it must not take
    the room that a publish needs. It is written only under a reservation for the whole of it.
    Required writes ignore reservations, and if they find no room, unfinished keyframes are deleted.
    A finished one is not, because the store may have vouched for it: only the log releases that.

    A file that fails a read may be the last copy, and the fault may pass. So it is set aside under
    another name, where it doesn't count, until it is read intact or a good copy has come.

    A blob store that is not `durable` is a cache. It deletes such a file, and when it has no room
    it goes on to evict its oldest versions.
    """

    def __init__(self, folder: Path, limit_bytes: int, *, durable: bool) -> None:
        self._root = folder / "attempts"
        self._partial = folder / "partial"
        self.rot = Rot(folder)
        self.write_trouble: str | None = None  # why the last write failed, unless for want of room
        self._limit_bytes = limit_bytes
        self.durable = durable
        self._lock = threading.Lock()  # for the counts of bytes, and held only for a moment
        # Held for each optional write and each deletion, so that none is half done when a required
        # write looks for room. A required write that fits never waits for it.
        self._rearranging = threading.RLock()
        self._reservations: dict[Attempt, _Reservation] = {}
        self._outgrown_bytes: dict[Attempt, int] = {}  # what a keyframe is known to need at least
        self._writing_bytes = 0
        self._named_bytes = 0  # of all the files that it has ever placed or renamed
        self._may_have_quota = False  # It has refused an optional write that seemed to fit.
        shutil.rmtree(self._partial, ignore_errors=True)
        self.used_bytes = _size_of(self._root)
        for item in [item for attempt in self.attempts() for item in self.items(attempt)]:
            if self._was_never_written(item):
                self.discard(item)
        metrics.DISK_BYTES.set_function(lambda: self.used_bytes)
        metrics.DISK_FREE_BYTES.set_function(self.free_bytes)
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

    def put(self, item: Item, data: bytes | bytearray) -> None:
        """A required write. Raises NoSpace only when nothing is left that can give way to it."""
        if is_compacted(item) and attempt_of(item) in self._reservations:
            with self._rearranging:  # The keyframe has become required.
                self._reservations.pop(attempt_of(item), None)
        with contextlib.suppress(NoSpace):
            self._write(item, data)
            return
        with self._rearranging:
            while not self.holds(item):
                try:
                    self._write(item, data)
                except NoSpace:
                    if not self._give_way_to(item):
                        raise

    # Room, and optional work.

    def free_bytes(self) -> int:
        """What can still be written: the less of what the limit and the file system allow."""
        return max(min(self._free_under_limit(), self._free_on_file_system()), 0)

    def recount(self) -> None:
        """Somebody else may have deleted files. The walk may miss those that get their names
        meanwhile, so they are added: the count may stay too high, but is never too low."""
        named_bytes = self._named_bytes
        with contextlib.suppress(OSError):
            size_bytes = _size_of(self._root)
            with self._rearranging, self._lock:
                size_bytes += self._named_bytes - named_bytes
                self.used_bytes = min(size_bytes, self.used_bytes)

    def shortfall_bytes(self, size_bytes: int, attempt: Attempt | None = None) -> int:
        """How much room is lacking for optional work of this size, or 0.

        What is already written of the keyframe of `attempt` counts towards it.
        """
        own = self._reservations.get(attempt) if attempt else None
        if own and not own.missing:
            return 0
        others = [it for it in list(self._reservations.values()) if it is not own]
        wanted_bytes = max(size_bytes - (own.held_bytes if own else 0), 0)
        wanted_bytes += sum(it.wanted_bytes for it in others)
        free_bytes = self.free_bytes()
        return max(wanted_bytes + int(_HEADROOM * (self.used_bytes + free_bytes)) - free_bytes, 0)

    def lacking_bytes(self, step: Step, size_bytes: int) -> int:
        """How much room is lacking for the rest of a required keyframe of this size, or 0."""
        missing = set(self.missing_pieces(step))
        held_bytes = sum(self.length(it) for it in step.pieces() if it not in missing)
        for name in filter(self.is_set_aside, missing):  # Its room goes to the good copy.
            with contextlib.suppress(FileNotFoundError):
                held_bytes += self._aside(name).stat().st_size
        return max(size_bytes - held_bytes - self.free_bytes(), 0) if missing else 0

    def is_reserved(self, attempt: Attempt) -> bool:
        return attempt in self._reservations

    def reserve(self, step: Step, size_bytes: int) -> None:
        """For a compacted keyframe of about this size. After NoSpace, none of it is held."""
        attempt = step.manifest.attempt
        with self._rearranging:
            if attempt not in self._reservations:
                missing = set(self.missing_pieces(step))
                held_bytes = sum(self.length(it) for it in step.pieces() if it not in missing)
                size_bytes = max(size_bytes, self._outgrown_bytes.get(attempt, 0))
                self._reservations[attempt] = _Reservation(size_bytes, held_bytes, missing)
            self._check_reservation(attempt)
            if self._may_have_quota:
                self._check_quota(attempt)

    def put_reserved(self, name: PieceName, data: bytes | bytearray) -> None:
        """An optional write. Once the rest of its keyframe no longer fits, all of it is deleted."""
        with self._rearranging:
            if (reservation := self._reservations.get(name.attempt)) is None:
                raise NoSpace(f"the keyframe of version {name.attempt.version} has given way")
            if (held_bytes := reservation.held_bytes + len(data)) > reservation.size_bytes:
                reservation.size_bytes = self._outgrown_bytes[name.attempt] = held_bytes
            self._check_reservation(name.attempt)
            try:
                self._write(name, data)
            except NoSpace:
                self._may_have_quota = True
                if reservation.missing:
                    self.remove_compacted(name.attempt)
                raise
            if name in reservation.missing:
                reservation.held_bytes = held_bytes
                reservation.missing.remove(name)

    def remove_compacted(self, attempt: Attempt) -> None:
        """Deletes the keyframe that was made of this version, and leaves its delta."""
        with self._rearranging:
            self._reservations.pop(attempt, None)
            for name in filter(is_compacted, self.set_aside(attempt)):
                self._unlink(self._aside(name))
            for name in filter(is_compacted, self.items(attempt)):
                self._unlink(self._path(name))

    def _check_reservation(self, attempt: Attempt) -> None:
        size_bytes = self._reservations[attempt].size_bytes
        if short_bytes := self.shortfall_bytes(size_bytes, attempt):
            self.remove_compacted(attempt)
            raise NoSpace(
                f"compaction needs {decimal(short_bytes)} more under {self._root}: {self._advice()}"
            )

    def _check_quota(self, attempt: Attempt) -> None:
        """No count of free space shows a quota, so the file system is asked for the room itself."""
        if not (wanted_bytes := self._reservations[attempt].wanted_bytes):
            return
        trial = self._partial / "trial"
        try:
            write_file(trial, b"", durable=False)
            with trial.open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, wanted_bytes)
        except OSError as error:
            if error.errno in _NO_ROOM:  # Any other is left for a real write to meet.
                self.remove_compacted(attempt)
                raise NoSpace(
                    f"compaction needs {decimal(wanted_bytes)} under {self._root}, which its file"
                    " system refuses: free some space, or raise the quota"
                ) from None
        finally:
            with contextlib.suppress(OSError):
                trial.unlink()
        self._may_have_quota = False

    def _give_way_to(self, item: Item) -> bool:
        """Deletes whatever is needed least. Returns False if there is no such thing."""
        if self._unlink(self._aside(item)):  # The good copy is in hand.
            return True
        for attempt, reservation in self._reservations.items():
            if reservation.missing:
                logger.warning("deleting an unfinished keyframe, to make room for %s", item)
                self.remove_compacted(attempt)
                return True
        if self.durable:
            return False
        older = [it for it in self.attempts() if it.version < attempt_of(item).version]
        if older:
            self.remove(older[0])
        return bool(older) and older[0] not in self.attempts()

    def _free_under_limit(self) -> int:
        return self._limit_bytes - self.used_bytes - self._writing_bytes

    def _free_on_file_system(self) -> int:
        """One that doesn't tell its size is taken to have room, until it refuses a write."""
        with contextlib.suppress(OSError):
            if (status := os.statvfs(self._root.parent)).f_blocks:
                return status.f_bavail * status.f_frsize - _SMALL_FILES_BYTES
        return self._limit_bytes

    def _advice(self) -> str:
        if self._free_under_limit() < self._free_on_file_system():
            return "raise disk_limit_bytes"
        return "free some space"

    @WRITES.watched()  # Making its folder, or renaming it, may hang as well.
    def _write(self, item: Item, data: bytes | bytearray) -> None:
        with self._lock:
            if len(data) > self.free_bytes():
                raise self._full(self._advice())
            self._writing_bytes += len(data)
        partial = self._partial / secrets.token_hex(8)
        try:
            try:
                self._place(item, data, partial)
            except FileNotFoundError:
                self._partial.mkdir(parents=True, exist_ok=True)
                self._path(item).parent.mkdir(parents=True, exist_ok=True)
                self._place(item, data, partial)
        except OSError as error:
            with self._lock:
                self._writing_bytes -= len(data)
            with contextlib.suppress(OSError):
                partial.unlink()
            if error.errno in _NO_ROOM:
                raise self._full("free some space") from None
            self.write_trouble = f"can't write to its disk: {error.strerror}"
            raise
        self.write_trouble = None
        if self.is_set_aside(item):
            sync_folder(self._path(item).parent)
            self._unlink(self._aside(item))

    def try_writing(self) -> None:
        """Ends `write_trouble` if the disk has been mended, as nothing else may need writing."""
        with contextlib.suppress(OSError):
            self._partial.mkdir(parents=True, exist_ok=True)
            write_file(probe := self._partial / "probe", bytes(4096), durable=True)
            probe.unlink()
            self.write_trouble = None

    def _full(self, advice: str) -> NoSpace:
        return NoSpace(
            f"the disk under {self._root} is full, with {decimal(self.used_bytes)} kept: {advice}"
        )

    # Files.

    def sync(self, attempts: Iterable[Attempt]) -> None:
        """Files were fsynced as they were put. This makes their names durable too."""
        for folder in [*(self._root / str(attempt) for attempt in attempts), self._root]:
            sync_folder(folder)
        sync_folder(self._root.parent)
        sync_folder(self._root.parent.parent)

    def blocks(self, item: Item) -> Generator[bytes, None, None]:
        """A file's bytes. If it is damaged or unreadable, it is no longer held, and this raises
        Missing or Unreadable before its last block is given."""
        try:
            yield from _checked_blocks(self._name(item), item)
        except (FileNotFoundError, NotADirectoryError):
            raise Missing(f"{item} is not held") from None
        except Corrupt as error:
            self.discard(item)
            raise Missing(str(error)) from None
        except OSError as error:
            if error.errno in _NOT_THE_DISKS_FAULT:
                raise
            self.discard(item)
            raise Unreadable(f"can't read {self._name(item)}: {error.strerror}") from None

    def read(self, item: Item) -> bytes:
        return b"".join(self.blocks(item))

    def discard(self, item: Item) -> None:
        if self.durable:
            self.rot.note_damage()
        version = attempt_of(item).version
        metrics.DAMAGED_FILES.inc()
        logger.warning("dropping %s, which is damaged on disk", item, extra={"version": version})
        if not self.durable:
            self._unlink(self._path(item))
        else:
            self._move(self._path(item), self._aside(item))

    def set_aside(self, attempt: Attempt) -> list[Item]:
        leaves = (leaf for leaf in self._leaves(attempt) if leaf.startswith(_SET_ASIDE))
        return _items_named(attempt, [leaf.removeprefix(_SET_ASIDE) for leaf in leaves])

    def is_set_aside(self, item: Item) -> bool:
        return self.durable and os.access(self._aside(item), os.F_OK)

    def recover(self, item: Item) -> bool:
        try:
            for _ in _checked_blocks(self._aside(item), item):
                pass
        except (FileNotFoundError, NotADirectoryError, Corrupt):
            return False
        except OSError as error:
            raise Unreadable(
                f"can't read {self._aside(item)} ({error.strerror}): mend the disk, or give the"
                " file up by deleting it"
            ) from None
        self._move(self._aside(item), self._path(item))
        return self.holds(item)

    def remove(self, attempt: Attempt) -> None:
        doomed = self._partial / secrets.token_hex(8)
        with self._rearranging:
            self._reservations.pop(attempt, None)
            self._outgrown_bytes.pop(attempt, None)
            with self._lock:
                try:
                    self._partial.mkdir(exist_ok=True)
                    (self._root / str(attempt)).rename(doomed)
                except OSError:  # Even a rename can need space, and this is how space is made.
                    doomed = self._root / str(attempt)
            size_bytes = _size_of(doomed)
            shutil.rmtree(doomed, ignore_errors=True)
            size_bytes -= _size_of(doomed)  # The disk may have turned read-only.
            with self._lock:
                self.used_bytes -= size_bytes

    def _was_never_written(self, item: Item) -> bool:
        """A power cut leaves a file that was not synced empty, or zeros. One at a time, as each is
        asked for, a region would take minutes to find that out."""
        with contextlib.suppress(OSError, Missing):
            if self.length(item) <= envelope.TRAILER_BYTES:
                return True
            if not self.durable:
                with self._path(item).open("rb", buffering=0) as file:
                    file.seek(-envelope.CHECKSUM_BYTES, os.SEEK_END)
                    return not any(file.read())
        return False

    def _unlink(self, path: Path) -> bool:
        """Returns whether there was such a file."""
        with self._lock, contextlib.suppress(FileNotFoundError, NotADirectoryError):
            size_bytes = path.stat().st_size
            path.unlink()
            self.used_bytes -= size_bytes
            return True
        return False

    def _move(self, source: Path, target: Path) -> None:
        """Another thread may have moved it first."""
        with contextlib.suppress(FileNotFoundError):
            with self._lock:
                replaced_bytes = target.stat().st_size if target.exists() else 0
                self._named_bytes += source.stat().st_size
                source.rename(target)
                self.used_bytes -= replaced_bytes
            sync_folder(target.parent)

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
            self._named_bytes += len(data)
            self._writing_bytes -= len(data)

    def _path(self, item: Item) -> Path:
        return Path(self._name(item))

    def _aside(self, item: Item) -> Path:
        path = self._path(item)
        return path.with_name(_SET_ASIDE + path.name)

    def _name(self, item: Item) -> str:
        """For what is done to every piece, where making a Path costs more than the system call."""
        return f"{self._root}/{key_of(item)}"


def key_of(item: Item) -> str:
    return f"{item}/{MANIFEST}" if isinstance(item, Attempt) else str(item)


def _items_named(attempt: Attempt, leaves: list[str]) -> list[Item]:
    items: list[Item] = [attempt] if MANIFEST in leaves else []
    for leaf in leaves:
        with contextlib.suppress(Corrupt):
            items.append(PieceName.parse(str(attempt), leaf))
    return items


def _checked_blocks(path: str | Path, item: Item) -> Generator[bytes, None, None]:
    """Raises Corrupt before the last block, unless the file is intact and is this item."""
    with READS.watched():
        file = open(path, "rb")  # noqa: PTH123, SIM115
    with file:
        hasher, first = blake3(), b""
        left_bytes = os.fstat(file.fileno()).st_size - envelope.TRAILER_BYTES
        while left_bytes > BLOCK_BYTES:
            with READS.watched():
                block = file.read(BLOCK_BYTES)
            hasher.update(block)
            left_bytes -= BLOCK_BYTES
            first = first or block[:NAMING_BYTES]
            yield block
        with READS.watched():
            block = file.read()
    hasher.update(memoryview(block)[: -envelope.TRAILER_BYTES])
    is_intact = envelope.is_intact(hasher.digest(), block[-envelope.TRAILER_BYTES :])
    if not is_intact or is_misnamed(item, first or block):
        raise Corrupt(f"{item} was damaged on disk")
    yield block


def _names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)  # noqa: PTH208 (a Path for each of 10,000 pieces is slow)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())
