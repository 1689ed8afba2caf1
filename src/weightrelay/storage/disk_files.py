"""This module manages one node's files, and counts their bytes. A file appears by a rename.

If an attempt's folder is corrupt, it can't be listed, and may resist renaming and deletion too. Its
files are then stored again in a *spare* folder, which is merged back if the fault passes.

A piece is either a file of its own or a part of a pack's file. A file that is named for the piece
hides a packed copy, and so does a marker that sets the piece aside.
"""

import contextlib
import errno
import itertools
import os
import secrets
import shutil
import threading
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from rich.filesize import decimal

from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of
from weightrelay.errors import Corrupt, Missing, NoSpace
from weightrelay.runtime import metrics
from weightrelay.runtime.disk_calls import WRITES
from weightrelay.runtime.logging import logger
from weightrelay.runtime.writing import sync_folder, write_file
from weightrelay.storage.blobs import indexes_in, items_named, key_of, pack_leaf
from weightrelay.storage.pack_files import PackFile, PackTable
from weightrelay.storage.rot import Rot

# Pieces leave this much of a file system free, so that the node can still save the log's state.
_SMALL_FILES_BYTES = 256 << 10
# They also leave this much for each member of etcd that `run` keeps beside the node. Such a member
# exits when a write fails, and its WAL grows to six or seven files of 64 MB.
ETCD_BYTES = 1_000_000_000
# A cache also leaves this share of its file system, up to a limit, to logs and other programs.
_CACHE_SLACK, _MOST_SLACK_BYTES = 0.02, 1_000_000_000
_NAME_LOCKS = 64
SET_ASIDE = "damaged-"  # This prefixes the name of a file that has failed a read.
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT)
NOT_THE_DISKS_FAULT = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def _count_etcd_members(folder: Path) -> int:
    """Counts the etcd-HOST-PORT folders beside a node's folder, on the same file system."""
    members = (it for it in folder.parent.glob("etcd-*-*") if it.is_dir())
    return sum(it.stat().st_dev == folder.stat().st_dev for it in members)


class DiskFiles:
    def __init__(self, folder: Path, limit_bytes: int, *, durable: bool) -> None:
        self.root = folder / "attempts"
        self._partial = folder / "partial"
        self._spare_root = folder / "spare"
        self._spares = set(_names_in(self._spare_root))  # These attempts have spare folders.
        self.rot = Rot(folder)
        # This says why the last write failed, unless the disk was just full.
        self.write_trouble: str | None = None
        self._limit_bytes = limit_bytes
        self._spared_bytes = _SMALL_FILES_BYTES + ETCD_BYTES * _count_etcd_members(folder)
        self.durable = durable
        self._lock = threading.Lock()  # This guards the byte counts, and is held only briefly.
        # One of these striped locks is held while a file is renamed into place and counted. With a
        # single lock, all writers would queue while one waits for the GIL after each system call.
        self._name_locks = [threading.Lock() for _ in range(_NAME_LOCKS)]
        self._numbers = itertools.count(secrets.randbits(60))  # These name the partial files.
        # This lock is held for each optional write and each deletion, so that none is half done
        # when a required write looks for space. A required write that fits never waits for it.
        self.rearranging = threading.RLock()
        self._writing_bytes = 0
        self._named_bytes = 0  # This is the total size of all the files ever placed or renamed.
        # These hold each folder's `_named_bytes` as of its last new name, and as of its last sync.
        # A folder that an earlier process left is in neither, and so is synced once.
        self._namings = Counter[str]()
        self._synced_namings: dict[str, int] = {}
        self._packs: dict[Attempt, PackTable] = {}  # These packs have been listed or written.
        self._older_folders = set(self.folders())  # An earlier process has written in these.
        # This process has written these pieces as files of their own.
        self._lone: dict[Attempt, set[int]] = {}
        self.unmarked: set[PieceName] = set()  # These packed pieces are set aside with no marker.
        self.with_damage: set[Attempt] = set()  # Only these attempts can have set-aside items.
        shutil.rmtree(self._partial, ignore_errors=True)
        self.used_bytes = _size_of(self.root, self._spare_root)
        metrics.DISK_BYTES.set_function(lambda: self.used_bytes)
        metrics.DISK_FREE_BYTES.set_function(self.free_bytes)
        metrics.DISK_LIMIT_BYTES.set(limit_bytes)

    def holds(self, item: Item) -> bool:
        return self._is_in_pack(item) or self.has_file(item)

    def may_hold(self, item: Item) -> bool:
        """Returns False, without a system call, for a piece that was never written here."""
        if isinstance(item, Attempt) or str(item.attempt) in self._older_folders:
            return True
        return item.index in self._lone.get(item.attempt, ()) or self.pack_of(item) is not None

    def has_file(self, item: Item) -> bool:
        return os.access(self.name(item), os.F_OK)

    def pack_of(self, item: Item) -> PackFile | None:
        """Returns the pack that was last known to have this piece, without checking the disk."""
        if isinstance(item, Attempt) or item.compacted:
            return None
        table = self._packs.get(item.attempt)
        return table.find(item.index) if table else None

    def pack_to_read(self, item: Item) -> PackFile | None:
        """Returns the piece's pack, unless that copy is hidden or gone."""
        pack = self.pack_of(item)
        return pack if pack and self._is_in_pack(item) and not self.has_file(item) else None

    def pack_name(self, pack: PackFile) -> str:
        return self._name_in(pack.attempt, pack.leaf)

    def is_set_aside(self, item: Item) -> bool:
        if attempt_of(item) not in self.with_damage:
            return False
        is_marked = self.durable and os.access(self.aside_path(item), os.F_OK)
        return is_marked or item in self.unmarked

    def aside_path(self, item: Item) -> Path:
        return (path := self.path(item)).with_name(SET_ASIDE + path.name)

    def _is_in_pack(self, item: Item) -> bool:
        pack = self.pack_of(item)
        is_there = pack is not None and os.access(self.pack_name(pack), os.F_OK)
        return is_there and not self.is_set_aside(item)

    def length(self, item: Item) -> int:
        """Returns an item's size. That is 0 for a packed piece whose header can't be read, until a
        read sets the piece aside."""
        if isinstance(item, PieceName) and self.pack_to_read(item):
            return self.packed_bytes(item)
        try:
            return os.stat(self.name(item)).st_size  # noqa: PTH116
        except (FileNotFoundError, NotADirectoryError):
            raise Missing(f"{item} is not held") from None

    def packed_bytes(self, name: PieceName) -> int:
        if pack := self.pack_of(name):
            with contextlib.suppress(Corrupt, OSError):
                return pack.extent(self.pack_name(pack), name.index).size_bytes
        return 0

    def folders(self) -> list[str]:
        return list({*_names_in(self.root), *self._spares})

    def leaves(self, attempt: Attempt) -> list[str]:
        """Lists an attempt's folder as if each packed piece were a file of its own."""
        others, packed = self.listing(attempt)
        return list(dict.fromkeys([*others, *(f"p{index}" for index in packed.tolist())]))

    def listing(self, attempt: Attempt) -> tuple[list[str], NDArray[np.uint32]]:
        """Lists an attempt's folder. Returns the names that are not those of packs, and the indexes
        of the packed pieces that are not set aside.

        Each commit and each repair lists a whole chain, which at 1 TB has 500,000 pieces. So this
        makes no object for a packed piece, and parses a pack's name only once.
        """
        listed = self._list(attempt)
        known = table.packs.copy() if (table := self._packs.get(attempt)) else {}
        new = {it: PackFile(attempt, it) for it in listed if it not in known and indexes_in(it)}
        packs = {leaf: known[leaf] for leaf in listed if leaf in known} | new
        others = [leaf for leaf in listed if leaf not in packs]
        if aside := [it.removeprefix(SET_ASIDE) for it in others if it.startswith(SET_ASIDE)]:
            self.with_damage.add(attempt)
        packed = np.frombuffer(b"".join(pack.indexes for pack in packs.values()), np.uint32)
        if not packs:
            return others, packed
        self._note_packs(attempt, known.keys() - packs.keys(), new)
        unmarked = [it.leaf for it in [*self.unmarked] if it.attempt == attempt]
        hidden = [it for it in items_named(attempt, aside + unmarked) if isinstance(it, PieceName)]
        is_hidden = np.isin(packed, [it.index for it in hidden if not it.compacted])
        return others + [SET_ASIDE + leaf for leaf in unmarked], packed[~is_hidden]

    def _note_packs(self, attempt: Attempt, unlisted: set[str], new: dict[str, PackFile]) -> None:
        table = self._packs.setdefault(attempt, PackTable())
        # A pack that was not listed may just be newer than the listing.
        if gone := [it for it in unlisted if not os.access(self._name_in(attempt, it), os.F_OK)]:
            table.drop(gone)
        for leaf in sorted(new):
            table.add(new[leaf], is_new=False)

    def _list(self, attempt: Attempt) -> list[str]:
        name = str(attempt)
        try:
            leaves = _names_in(self.root / name)
            return self._merge_spare(name) if name in self._spares else leaves
        except OSError as error:
            if error.errno in NOT_THE_DISKS_FAULT:
                raise
            if name not in self._spares:
                logger.warning("can't list %s: %s", self.root / name, error.strerror)
                metrics.DAMAGED_FILES.inc()
                self._spares.add(name)
                if self.durable:
                    self.rot.note_damage()
        return _names_in(self._spare_root / name)

    def path(self, item: Item) -> Path:
        return Path(self.name(item))

    def name(self, item: Item) -> str:
        """Returns an item's path as a string, since making a Path costs more than a system call."""
        root = self._root_of(str(attempt_of(item))) if self._spares else self.root
        return f"{root}/{key_of(item)}"

    def _name_in(self, attempt: Attempt, leaf: str) -> str:
        return f"{self._root_of(folder := str(attempt))}/{folder}/{leaf}"

    def _root_of(self, name: str) -> Path:
        return self._spare_root if name in self._spares else self.root

    def _merge_spare(self, name: str) -> list[str]:
        """Moves a spare folder's files back, and returns the names in the attempt's own folder."""
        own, spare = self.root / name, self._spare_root / name
        with self._alone():
            if leaves := _names_in(spare):
                own.mkdir(parents=True, exist_ok=True)
                for leaf in leaves:
                    replaced_bytes = (own / leaf).stat().st_size if (own / leaf).exists() else 0
                    (spare / leaf).rename(own / leaf)
                    self.used_bytes -= replaced_bytes
                sync_folder(own)
                sync_folder(self.root)
            shutil.rmtree(spare, ignore_errors=True)
            self._spares.discard(name)
        return _names_in(own)

    # These methods account for space.

    def free_bytes(self) -> int:
        """Returns how many bytes both the configured limit and the file system still allow."""
        return max(min(self._free_under_limit(), self._free_on_file_system()), 0)

    def recount(self) -> None:
        """Recounts the used bytes, since another program may have deleted files.

        The walk may miss the files that are placed meanwhile, so their sizes are added. The count
        may stay too high, but is never too low.
        """
        named_bytes = self._named_bytes
        with contextlib.suppress(OSError):
            size_bytes = _size_of(self.root, self._spare_root)
            with self.rearranging, self._alone():
                size_bytes += self._named_bytes - named_bytes
                self.used_bytes = min(size_bytes, self.used_bytes)

    def has_quota_for(self, size_bytes: int) -> bool:
        """Tests for a quota by allocating the space, since no count of free space shows one."""
        trial = self._partial / "trial"
        try:
            write_file(trial, b"", durable=False)
            with trial.open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, size_bytes)
        except OSError as error:
            return error.errno not in _NO_ROOM  # Any other error is left for a real write to meet.
        finally:
            with contextlib.suppress(OSError):
                trial.unlink()
        return True

    def advice(self) -> str:
        if self._free_under_limit() < self._free_on_file_system():
            return "raise disk_limit_bytes"
        return "free some space"

    def _free_under_limit(self) -> int:
        return self._limit_bytes - self.used_bytes - self._writing_bytes

    def _free_on_file_system(self) -> int:
        """Returns the usable free space. A file system that reports no size is assumed to have
        room, until it refuses a write."""
        with contextlib.suppress(OSError):
            if (status := os.statvfs(self.root.parent)).f_blocks:
                share = 0 if self.durable else _CACHE_SLACK
                slack_bytes = min(int(share * status.f_blocks * status.f_frsize), _MOST_SLACK_BYTES)
                return status.f_bavail * status.f_frsize - self._spared_bytes - slack_bytes
        return self._limit_bytes

    # These methods change files.

    @WRITES.watched()  # Making the folder, or the rename, may hang as well.
    def write(
        self, items: Mapping[Item, bytes | bytearray | memoryview], reserved_bytes: int = 0
    ) -> None:
        """Writes one file: an item's own, or a pack of several of one attempt's uploaded pieces.

        Raises NoSpace rather than take any of `reserved_bytes`.
        """
        size_bytes = sum(map(len, items.values()))
        on_file_system_bytes = self._free_on_file_system()  # Other writers needn't wait for this.
        with self._lock:
            free_bytes = max(min(self._free_under_limit(), on_file_system_bytes), 0)
            if size_bytes > free_bytes:
                raise self._full(self.advice())
            if size_bytes + reserved_bytes > free_bytes:
                raise self._full(f"let the compaction that has the rest finish, or {self.advice()}")
            self._writing_bytes += size_bytes
        partial = self._new_partial()
        try:
            try:
                self._place(items, partial)
            except FileNotFoundError:
                self._partial.mkdir(parents=True, exist_ok=True)
                self.path(next(iter(items))).parent.mkdir(parents=True, exist_ok=True)
                self._place(items, partial)
        except OSError as error:
            with self._lock:
                self._writing_bytes -= size_bytes
            with contextlib.suppress(OSError):
                partial.unlink()
            if error.errno in _NO_ROOM:
                raise self._full("free some space") from None
            self.write_trouble = f"can't write to its disk: {error.strerror}"
            raise
        self.write_trouble = None

    def try_writing(self) -> None:
        """Clears `write_trouble` if a test write succeeds, since no other write may be due."""
        with contextlib.suppress(OSError):
            self._partial.mkdir(parents=True, exist_ok=True)
            write_file(probe := self._partial / "probe", bytes(4096), durable=True)
            probe.unlink()
            self.write_trouble = None

    def sync(self, attempts: Iterable[Attempt]) -> None:
        """Fsyncs the attempts' folders, which makes the names of their fsynced files durable.

        Each sync flushes the disk while a commit waits, so an unchanged folder isn't synced again.
        """
        with self._alone():  # The caller may have listed a name that its writer has yet to count.
            namings = {folder: self._namings[folder] for folder in map(str, attempts)}
        if changed := [
            it for it, count in namings.items() if self._synced_namings.get(it) != count
        ]:
            roots = dict.fromkeys(map(self._root_of, changed))
            for folder in [*(self._root_of(it) / it for it in changed), *roots]:
                sync_folder(folder)
            sync_folder(self.root.parent)
            sync_folder(self.root.parent.parent)
            self._synced_namings |= namings

    def remove(self, attempt: Attempt) -> None:
        doomed = self._new_partial()
        with self.rearranging:
            with self._alone():
                self._packs.pop(attempt, None)
                self._lone.pop(attempt, None)
                try:
                    self._partial.mkdir(exist_ok=True)
                    (self.root / str(attempt)).rename(doomed)
                except OSError:  # Even a rename can need space, and this is how space is made.
                    doomed = self.root / str(attempt)
            folders = doomed, self._spare_root / str(attempt)
            size_bytes = _size_of(*folders)
            for folder in folders:
                shutil.rmtree(folder, ignore_errors=True)
            size_bytes -= _size_of(*folders)  # The disk may have turned read-only.
            with self._lock:
                self.used_bytes -= size_bytes
                self._namings.pop(str(attempt), None)
                self._synced_namings.pop(str(attempt), None)
            self.unmarked -= {it for it in self.unmarked.copy() if it.attempt == attempt}

    def unlink(self, path: Path) -> bool:
        """Deletes a file, and returns whether it existed."""
        with self._alone(), contextlib.suppress(FileNotFoundError, NotADirectoryError):
            size_bytes = path.stat().st_size
            path.unlink()
            self.used_bytes -= size_bytes
            return True
        return False

    def move(self, source: Path, target: Path) -> None:
        """Renames a file durably, unless another thread has moved it first."""
        with contextlib.suppress(FileNotFoundError):
            with self._alone():
                replaced_bytes = target.stat().st_size if target.exists() else 0
                self._named_bytes += source.stat().st_size
                source.rename(target)
                self.used_bytes -= replaced_bytes
                self._namings[target.parent.name] = self._named_bytes
            sync_folder(target.parent)

    def _place(self, items: Mapping[Item, bytes | bytearray | memoryview], partial: Path) -> None:
        attempt, parts, pack = attempt_of(first := next(iter(items))), [*items.values()], None
        if len(items) > 1:
            pieces = {it.index: data for it, data in items.items() if isinstance(it, PieceName)}
            parts = [pieces[index] for index in sorted(pieces)]
            pack = PackFile(attempt, pack_leaf(sorted(pieces)), map(len, parts))
        write_file(partial, *parts, durable=self.durable)
        name, size_bytes = self.pack_name(pack) if pack else self.name(first), sum(map(len, parts))
        with self._name_locks[hash(name) % _NAME_LOCKS]:
            added_bytes = 0 if os.access(name, os.F_OK) else size_bytes
            partial.replace(name)
            if pack:
                self._packs.setdefault(attempt, PackTable()).add(pack, is_new=True)
            elif isinstance(first, PieceName):
                self._lone.setdefault(attempt, set()).add(first.index)
            with self._lock:
                self.used_bytes += added_bytes
                self._named_bytes += size_bytes
                self._writing_bytes -= size_bytes
                self._namings[str(attempt)] = self._named_bytes

    @contextlib.contextmanager
    def _alone(self) -> Iterator[None]:
        """Takes all the locks, so no file is being placed, and every placed file is counted."""
        with contextlib.ExitStack() as locks:
            for lock in (*self._name_locks, self._lock):
                locks.enter_context(lock)
            yield

    def _new_partial(self) -> Path:
        return self._partial / f"{next(self._numbers):016x}"

    def _full(self, advice: str) -> NoSpace:
        return NoSpace(
            f"the disk under {self.root} is full, with {decimal(self.used_bytes)} kept: {advice}"
        )


def _names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)  # noqa: PTH208 (a Path for each of 10,000 pieces is slow)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _size_of(*folders: Path) -> int:
    """Returns the folders' total size, ignoring whatever can't be listed or examined."""
    size_bytes = 0
    for parent, _, names in itertools.chain(*map(os.walk, folders)):
        for name in names:
            with contextlib.suppress(OSError):
                size_bytes += Path(parent, name).stat().st_size
    return size_bytes
