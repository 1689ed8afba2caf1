"""This module maps files so that their memory can be released while views of them still exist.

A deleted file keeps its memory for as long as any process maps it, and Python unmaps a file only
when its last view is gone. Shared memory has room for just two buffers, so one forgotten view (in a
variable, a traceback or an engine) would keep a worker from ever allocating another. Here the views
belong to a range of addresses, and the file is mapped over that range and later removed from it.

Every call that takes time in proportion to the size releases the GIL, and works in small slices,
because another thread that maps memory has to wait for the slice in progress.

A paused reader can't unmap anything, so `delete_mapped` frees the memory under it by punching a
hole. That must never happen to a reader that may go on reading: a hole reads as zeros, or kills the
process once shared memory is full again. Two file locks show which readers exist, even after the
worker has crashed. One is on the file, and lasts as long as a reader's mapping. `reading` holds the
other.

A file that such a reader may go on reading is kept under another name, as a *spare*, and the next
buffer reuses it. The reader's pin has been revoked by then, so the file's bytes may change, but the
file must never shrink. A worker that stops unlinks its spares, since nothing might delete them
later. The kernel then frees each spare when its last reader unmaps it.

Freeing 140 GB and allocating it again would take over a minute, and even remapping it 15 s. So for
a new layout the old file always becomes a spare, and its page tables move to the new mapping.

A new file is sparse. A page that can't be allocated when it is touched would kill the process, so
`take_pages` allocates pages before any use. It asks for huge pages, which are several times faster.
"""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import re
import select
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

LOOK_FOR_DELETED_S = 0.5  # A reader looks this often for files to unmap.
_UNMAP_S = 3 * LOOK_FOR_DELETED_S
_UNMAP_BYTES_PER_S = 12e9  # If a file could be reused, it pays to wait for a reader to unmap it.
_SPARE = "-spare.buffer"
_PUNCH_HOLE = 0x03  # This is FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE.
_SLICE_BYTES = 4 << 20
# Existing pages are mapped faster than the GIL is regained, so one call maps this many slices.
_KEPT_SLICES = 16
_COLLAPSED_SLICES = 8  # One call takes this many, since each call waits for every core.
# One call drops this much, since each load waits for the drop and few pages are mapped.
_PRIVATE_DROP_BYTES = 256 << 20
_HUGE_PAGE_BYTES = 2 << 20
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000  # These are Linux's values, which the mmap module lacks.
_POPULATE_READ, _POPULATE_WRITE, _COLLAPSE = 22, 23, 25  # These are Linux's values for madvise.
_BLANK = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_NORESERVE
_MOVE_MAPPING = 0x03  # This is MREMAP_MAYMOVE | MREMAP_FIXED.
_MOVE_PAGES = 0x07  # This adds MREMAP_DONTUNMAP.
_BLOCK_BYTES = 64 << 10  # This is the unit of copying. No machine has larger pages.
_LINUX = [*map(int, re.findall(r"\d+", os.uname().release)[:2])]
_CAN_MOVE_PAGES, _CAN_POPULATE = _LINUX >= [5, 13], _LINUX >= [5, 14]
_MOVE_BYTES = 256 << 20  # Each move may become its own mapping, and a process may have only 65,530.

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.mmap.restype = ctypes.c_void_p
_libc.mremap.argtypes = [ctypes.c_void_p, *[ctypes.c_size_t] * 2, ctypes.c_int, ctypes.c_void_p]
_libc.mremap.restype = ctypes.c_void_p
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_libc.mprotect.argtypes = _libc.madvise.argtypes
_libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
_libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


class MappedFile:
    def __init__(self, fd: int, *, writable: bool, sharing: int = mmap.MAP_SHARED) -> None:
        self._status = os.fstat(fd)
        self._size_bytes = self._status.st_size
        self._length_bytes = max(1, self._size_bytes)  # A mapping can't be empty.
        # A huge page is mapped whole only at an aligned address.
        addresses = mmap.mmap(-1, self._length_bytes + _HUGE_PAGE_BYTES, _BLANK)
        lowest = ctypes.addressof(ctypes.c_char.from_buffer(addresses))
        self._address = lowest + -lowest % _HUGE_PAGE_BYTES
        # This has a flag for each slice.
        self._is_taken = bytearray(-(-self._size_bytes // _SLICE_BYTES))
        self._kept_bytes = 0  # This is the size of the spare that the file reuses.
        # This has a flag for each block.
        self._is_copied = bytearray(-(-self._length_bytes // _BLOCK_BYTES))
        self._is_private = bool(sharing & mmap.MAP_PRIVATE)
        self._map(mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0), sharing, fd)
        # This view owns the addresses, so they stay reserved for as long as this object exists.
        self._addresses = memoryview(addresses)[self._address - lowest :]
        view = self._addresses[: self._size_bytes]
        self.view = view if writable else view.toreadonly()

    @classmethod
    def open(cls, path: Path) -> "MappedFile":
        """Maps an existing file for reading."""
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # The mapping keeps the lock.
            return cls(file.fileno(), writable=False)

    @classmethod
    def open_private(cls, path: Path) -> "MappedFile":
        """Maps a file copy-on-write.

        The mapping shows the file's changes, except in pages that were written through it. Those
        stay copies until `drop_pages`, or until the file shrinks.
        """
        with path.open("rb") as file:
            return cls(file.fileno(), writable=True, sharing=mmap.MAP_PRIVATE | _MAP_NORESERVE)

    @classmethod
    def create(
        cls,
        path: Path,
        size_bytes: int,
        out_of: Path | None = None,
        pages: "MappedFile | None" = None,
    ) -> "MappedFile":
        """Makes and maps a file, whose pages are not yet allocated.

        The caller deletes the file, even after an error. `out_of` is a spare to reuse, which must
        be no larger and keeps its bytes. `pages` may be what `hand_over` returned for that spare.
        """
        flags = os.O_RDWR | os.O_CREAT | os.O_EXCL
        if out_of:
            with contextlib.suppress(FileNotFoundError):  # Someone has deleted it to make room.
                _rename(out_of, path)
                flags = os.O_RDWR
        fd = os.open(path, flags, 0o640)
        try:
            kept_bytes = os.fstat(fd).st_size
            os.ftruncate(fd, size_bytes)
            if size_bytes and not _CAN_POPULATE:
                os.posix_fallocate(fd, 0, size_bytes)
            _seed_huge_pages(fd, kept_bytes, size_bytes)
            mapped = cls(fd, writable=True)
            mapped._kept_bytes = kept_bytes
            if pages:
                mapped._move_pages_from(pages, fd)
        finally:
            os.close(fd)
        return mapped

    def lacks_pages(self, start_bytes: int, stop_bytes: int) -> bool:
        return self._is_taken.find(0, *_slices(start_bytes, stop_bytes)) >= 0

    def take_pages(self, start_bytes: int, stop_bytes: int) -> None:
        """Allocates pages, or raises OSError. No byte changes, so threads' ranges may overlap."""
        first, stop = _slices(start_bytes, stop_bytes)
        while (first := self._is_taken.find(0, first, stop)) >= 0:
            kept_stop = min(stop, first + _KEPT_SLICES, self._kept_bytes // _SLICE_BYTES)
            new = self._is_taken[first : min(stop, first + _COLLAPSED_SLICES)].partition(b"\1")[0]
            count = kept_stop - first if kept_stop > first else max(1, len(new))
            if _CAN_POPULATE:
                self._take_slices(first * _SLICE_BYTES, count)
            self._is_taken[first : first + count] = [True] * count

    def map_pages(self, is_wanted: Callable[[], bool]) -> None:
        """Prefaults the pages, so that a reader meets no page fault."""
        step_bytes = _KEPT_SLICES * _SLICE_BYTES
        for start in range(0, self._size_bytes, step_bytes):
            if is_wanted():
                size_bytes = min(step_bytes, self._size_bytes - start)
                _libc.madvise(self._address + start, size_bytes, _POPULATE_READ)

    def notice_edit(self, path: Path) -> bool:
        """Returns whether `path` now leads to another file, or to a file of another size.

        A truncated file gets its size back, since reading beyond its end would kill the process.
        """
        try:
            status = path.stat()
        except OSError:
            return False
        is_ours = os.path.samestat(status, self._status)
        if is_ours and status.st_size < self._size_bytes:
            with contextlib.suppress(OSError):
                os.truncate(path, self._size_bytes)
        return not is_ours or status.st_size != self._size_bytes

    def hand_over(self, path: Path) -> "MappedFile | None":
        """Moves the pages to a new mapping that has no views, so that the file may shrink."""
        with contextlib.suppress(OSError), path.open("r+b") as file:
            heir = MappedFile(file.fileno(), writable=True)
            if heir._move_pages_from(self, file.fileno()):
                return heir
        return None

    def move(self, from_bytes: int, to_bytes: int, size_bytes: int) -> None:
        """Moves bytes within the file. The two places may overlap."""
        assert max(from_bytes, to_bytes) + size_bytes <= self._size_bytes
        for start in (from_bytes, to_bytes):
            self.take_pages(start, start + size_bytes)
        ctypes.memmove(self._address + to_bytes, self._address + from_bytes, size_bytes)

    def free_pages(self, start_bytes: int, stop_bytes: int) -> None:
        """Frees the memory of every page that has any of these bytes. They must start a page."""
        _libc.madvise(self._address + start_bytes, stop_bytes - start_bytes, mmap.MADV_REMOVE)

    def uncopied(self, places: Iterable[range]) -> list[range]:
        """Returns the runs of whole blocks, covering these places, that still map the file."""
        runs, first = list[range](), 0
        for place in sorted(filter(None, places), key=lambda it: it.start):
            first, stop = max(first, place.start // _BLOCK_BYTES), -(-place.stop // _BLOCK_BYTES)
            while (found := self._is_copied.find(0, first, stop)) >= 0:
                first = stop if (end := self._is_copied.find(1, found, stop)) < 0 else end
                start = found * _BLOCK_BYTES
                start = runs.pop().start if runs and runs[-1].stop == start else start
                runs.append(range(start, min(first * _BLOCK_BYTES, self._length_bytes)))
        return runs

    def copy_in_place(self, run: range) -> None:
        """Replaces one run of `uncopied` with a private copy, which outlives the file's bytes.

        Other threads may read the run meanwhile, but a concurrent write would be lost.
        """
        at, size_bytes = self._address + run.start, len(run)
        with replacing_pages(range(at, at + size_bytes), self._protection_without_file) as copy:
            ctypes.memmove(copy, at, size_bytes)
        first, stop = run.start // _BLOCK_BYTES, -(-run.stop // _BLOCK_BYTES)
        self._is_copied[first:stop] = b"\1" * (stop - first)

    def free_copies(self, but: Iterable[range]) -> None:
        """Frees the copied blocks after `release`, except those that cover the places in `but`."""
        start = 0
        for place in [*sorted(but, key=lambda it: it.start), None]:
            stop = (
                self._length_bytes if place is None else place.start // _BLOCK_BYTES * _BLOCK_BYTES
            )
            if start < stop:
                _libc.madvise(self._address + start, stop - start, mmap.MADV_DONTNEED)
            if place is not None:
                start = max(start, place.stop + -place.stop % _BLOCK_BYTES)

    def release(self) -> None:
        """Unmaps the file. Any view that is left reads zeros from now on, unless it was copied."""
        self.drop_pages()
        for run in self.uncopied([range(self._length_bytes)]):
            self._map(self._protection_without_file, _BLANK, -1, run)

    def drop_pages(self) -> None:
        """Drops the mapped pages. Each is read from the file again when it is next touched."""
        step_bytes = _PRIVATE_DROP_BYTES if self._is_private else _SLICE_BYTES
        for run in self.uncopied([range(self._size_bytes)]):
            for start in run[::step_bytes]:
                size_bytes = min(step_bytes, run.stop - start)
                _libc.madvise(self._address + start, size_bytes, mmap.MADV_DONTNEED)

    @property
    def _protection_without_file(self) -> int:
        """Returns a protection that keeps a private view writable, or a write would crash."""
        return mmap.PROT_READ | (mmap.PROT_WRITE if self._is_private else 0)

    def _map(self, protection: int, flags: int, fd: int, run: range | None = None) -> None:
        run = run or range(self._length_bytes)
        at = self._address + run.start
        map_over(range(at, at + len(run)), protection, flags, fd)

    def _move_pages_from(self, other: "MappedFile", fd: int) -> int:
        """Takes the page tables of another mapping of this file. Returns the bytes moved."""
        if not (_CAN_MOVE_PAGES and os.path.samestat(self._status, other._status)):
            return 0
        end = min(self._size_bytes, other._size_bytes)
        for start in range(0, end, _MOVE_BYTES):
            size_bytes, to = min(_MOVE_BYTES, end - start), self._address + start
            if _libc.mremap(other._address + start, size_bytes, size_bytes, _MOVE_PAGES, to) != to:
                self._map(mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd)
                return 0
        return end

    def _take_slices(self, start: int, count: int) -> None:
        """Allocates some slices. Only the last loop is essential, and the rest speeds it up."""
        at, size_bytes = self._address + start, min(count * _SLICE_BYTES, self._size_bytes - start)
        step_bytes = size_bytes
        if start < self._kept_bytes:
            _libc.madvise(at, size_bytes, _POPULATE_READ)  # A read maps 16 pages at each fault.
        elif _libc.madvise(at, size_bytes, _COLLAPSE):
            step_bytes = _SLICE_BYTES
        for done in range(0, size_bytes, step_bytes):
            if _libc.madvise(at + done, min(step_bytes, size_bytes - done), _POPULATE_WRITE):
                code = errno.ENOSPC if (code := ctypes.get_errno()) == errno.EFAULT else code
                raise OSError(code, os.strerror(code))


def _seed_huge_pages(fd: int, start_bytes: int, stop_bytes: int) -> None:
    """Gives each future huge page one small page, since the kernel collapses no empty one.

    A page that had been touched through the mapping would have a page table, and the kernel would
    interrupt every core of the machine to free that. See journal/join-speed.md.
    """
    first = start_bytes + -start_bytes % _HUGE_PAGE_BYTES
    for start in range(first, stop_bytes - _HUGE_PAGE_BYTES + 1, _HUGE_PAGE_BYTES):
        if _libc.fallocate(fd, 0, start, 1):
            return


def map_over(addresses: range, protection: int, flags: int, fd: int, offset_bytes: int = 0) -> None:
    at = addresses.start
    if _libc.mmap(at, len(addresses), protection, flags | _MAP_FIXED, fd, offset_bytes) != at:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))


@contextlib.contextmanager
def replacing_pages(addresses: range, protection: int) -> Iterator["ctypes.Array[ctypes.c_char]"]:
    """Yields new memory to fill, which then atomically replaces these addresses' pages."""
    at, size_bytes = addresses.start, len(addresses)
    new = _libc.mmap(None, size_bytes, mmap.PROT_READ | mmap.PROT_WRITE, _BLANK, -1, 0)
    if new == ctypes.c_void_p(-1).value:
        raise MemoryError
    try:
        yield (ctypes.c_char * size_bytes).from_address(new)
        _libc.mprotect(new, size_bytes, protection)
        if _libc.mremap(new, size_bytes, size_bytes, _MOVE_MAPPING, at) != at:
            raise MemoryError
    except BaseException:
        _libc.munmap(new, size_bytes)
        raise


def _slices(start_bytes: int, stop_bytes: int) -> tuple[int, int]:
    return start_bytes // _SLICE_BYTES, -(-stop_bytes // _SLICE_BYTES)


def pins_file(path: Path) -> Path:
    """Returns the lock file's path. A descriptor of the mapped file would keep its memory."""
    return path.with_suffix(".pins")


@contextlib.contextmanager
def reading(path: Path) -> Iterator[None]:
    """Keeps the file's memory from being freed within the block, even if the file is deleted."""
    with pins_file(path).open("rb") as pins:
        fcntl.flock(pins, fcntl.LOCK_SH | fcntl.LOCK_NB)
        try:
            pins_file(path).stat()  # If the file has gone, the lock may have come too late.
            yield
        finally:
            fcntl.flock(pins, fcntl.LOCK_UN)  # A forked child may share the descriptor.


def set_reserved(path: Path, is_wanted: bool) -> None:
    """Marks a buffer as reserved, or clears the mark.

    No worker writes a reserved buffer's files or frees their memory. It unlinks them, and makes new
    files. The mark is the size of the pins' file, which survives a crash and takes no page.
    """
    # Without a pins' file, the buffer is just unlinked too.
    with contextlib.suppress(FileNotFoundError):
        os.truncate(pins_file(path), is_wanted)


def is_reserved(path: Path) -> bool:
    with contextlib.suppress(OSError):
        return pins_file(path).stat().st_size > 0
    return False


def delete_mapped(paths: Iterable[Path], keep_bytes: int = 0) -> None:
    """Deletes mapped files, and frees their memory where that is safe.

    Readers get a moment to unmap the files. Then the memory is taken from idle readers, and a file
    that is still being read stays as a spare. So do the first `keep_bytes` of a file that nobody
    maps any more.
    """
    with contextlib.ExitStack() as stack:
        opened: list[tuple[Path, BinaryIO, BinaryIO]] = []
        for path in paths:
            if is_reserved(path):
                _unlink(path)
                continue
            try:
                file: BinaryIO = stack.enter_context(path.open("r+b"))
                pins: BinaryIO = stack.enter_context(pins_file(path).open("rb"))
                _rename(path, spare := _as_spare(path))  # To readers, the file has now gone.
                opened.append((spare, file, pins))
            except OSError:
                _unlink(path)
        deadline_s = time.monotonic() + _UNMAP_S + keep_bytes / _UNMAP_BYTES_PER_S
        for spare, file, pins in opened:
            if os.fstat(file.fileno()).st_size <= keep_bytes:
                continue
            while (is_mapped := _is_locked(file)) and time.monotonic() < deadline_s:
                select.select([], [], [], 0.02)  # Under libfaketime, `time.sleep` raises.
            # Inside a pin, a reader may have a mapping of its own, which holds no lock.
            if (is_mapped or keep_bytes) and _is_locked(pins):
                continue
            if keep_bytes and not is_mapped:
                file.truncate(keep_bytes)
                continue
            _unlink(spare)
            if is_mapped:
                _libc.fallocate(file.fileno(), _PUNCH_HOLE, 0, os.fstat(file.fileno()).st_size)


def spares_in(folder: Path) -> list[Path]:
    return sorted(folder.glob(f"*{_SPARE}"))


def choose_spare(folder: Path, size_bytes: int) -> tuple[Path | None, int]:
    """Returns a spare that can become a file of this size, and its allocated bytes. Larger spares
    that must not shrink are deleted."""
    chosen: tuple[Path | None, int] = None, 0
    delete_mapped(spares_in(folder), keep_bytes=size_bytes)
    for spare in spares_in(folder):
        with contextlib.suppress(FileNotFoundError):
            if (status := spare.stat()).st_size > size_bytes:
                _unlink(spare)
            else:
                chosen = spare, 512 * status.st_blocks
    return chosen


def _as_spare(path: Path) -> Path:
    return path if path.name.endswith(_SPARE) else path.with_name(path.stem + _SPARE)


def _rename(path: Path, new: Path) -> None:
    pins_file(path).rename(pins_file(new))
    path.rename(new)


def _unlink(path: Path) -> None:
    pins_file(path).unlink(missing_ok=True)
    path.unlink(missing_ok=True)


def _is_locked(file: BinaryIO) -> bool:
    """Returns whether another process has locked the file. If not, the caller now has the lock."""
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False
