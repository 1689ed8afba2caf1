"""A memory-mapped file whose memory can be released while views of it still exist.

A deleted file keeps its memory for as long as any process maps it, and Python unmaps a file only
when its last view is gone. Shared memory has room for just two buffers, so one forgotten view (in a
variable, a traceback or an engine) would keep a worker from ever allocating another. Here the views
belong to a range of addresses, and the file is mapped over that range and later taken out of it.

Every call that takes time in proportion to the size releases the GIL, and works in small slices,
because another thread that maps memory has to wait for the slice in progress.
"""

import ctypes
import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from weightrelay.runtime.threads import core_count

_SLICE_BYTES = 4 << 20
_MAX_THREADS = 8  # More only contend for the kernel's locks on the file.
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000  # Linux's values, which the mmap module lacks
_BLANK = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_NORESERVE

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.mmap.restype = ctypes.c_void_p
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


class MappedFile:
    def __init__(self, fd: int, *, writable: bool) -> None:
        self._size_bytes = os.fstat(fd).st_size
        self._length_bytes = max(1, self._size_bytes)  # A mapping can't be empty.
        addresses = mmap.mmap(-1, self._length_bytes, _BLANK)
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(addresses))
        self._map(mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0), mmap.MAP_SHARED, fd)
        # It owns the addresses, so they stay ours for as long as this object exists.
        self._addresses = memoryview(addresses)
        view = self._addresses[: self._size_bytes]
        self.view = view if writable else view.toreadonly()

    @classmethod
    def open(cls, path: Path) -> "MappedFile":
        """Maps an existing file for reading."""
        with path.open("rb") as file:
            return cls(file.fileno(), writable=False)

    @classmethod
    def create(cls, path: Path, size_bytes: int) -> "MappedFile":
        """Makes a file and takes all its pages now, since a page that can't be had later would
        kill the process, and no version should pay for the page faults. The caller deletes the
        file, also after an error."""
        fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o640)
        try:
            os.ftruncate(fd, size_bytes)
            mapped = cls(fd, writable=True)
        finally:
            os.close(fd)
        try:
            mapped._populate()
        except BaseException:
            mapped.release()
            raise
        return mapped

    def release(self) -> None:
        """Unmaps the file. Any view that is left reads zeros from now on, and can't be written."""
        for start in range(0, self._size_bytes, _SLICE_BYTES):
            size_bytes = min(_SLICE_BYTES, self._size_bytes - start)
            _libc.madvise(self._address + start, size_bytes, mmap.MADV_DONTNEED)
        self._map(mmap.PROT_READ, _BLANK, -1)

    def _map(self, protection: int, flags: int, fd: int) -> None:
        at = _libc.mmap(self._address, self._length_bytes, protection, flags | _MAP_FIXED, fd, 0)
        if at != self._address:
            raise OSError(code := ctypes.get_errno(), os.strerror(code))

    def _populate(self) -> None:
        starts = range(0, self._size_bytes, _SLICE_BYTES)
        slices = (self.view[start : start + _SLICE_BYTES] for start in starts)
        if len(starts) <= 1:
            _write_zeros(self.view)
            return
        with ThreadPoolExecutor(min(_MAX_THREADS, core_count())) as pool:
            list(pool.map(_write_zeros, slices))


def _write_zeros(view: memoryview) -> None:
    """The kernel does the writing, so a page that can't be had is an error and not a SIGBUS.
    (`fallocate` locks the whole file, so it gains nothing from threads.)"""
    with Path("/dev/zero").open("rb", buffering=0) as zeros:
        try:
            while view:
                view = view[zeros.readinto(view) :]
        except OSError as error:
            if error.errno != errno.EFAULT:
                raise
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)) from None
