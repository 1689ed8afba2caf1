"""This module protects the mappings and descriptors that a program itself makes of a pin's files.

`from_pretrained` leaves a model on such a mapping, and the worker will write that file again. So as
the pin ends, each is moved to a copy, at the same address or under the same number. Where that
can't be done, the worker sees the remaining use and leaves the file alone (see `loans`). See
journal/bugs/w43-arrays-that-outlive-a-pin.md.
"""

import contextlib
import ctypes
import mmap
import os
import select
import shutil
from pathlib import Path
from typing import NamedTuple

from weightrelay.runtime.host import memory_file
from weightrelay.worker.mapping import map_over, replacing_pages
from weightrelay.worker.views import check_room

_DESCRIPTORS = Path("/proc/self/fd")
_PROTECTIONS = {"r": mmap.PROT_READ, "w": mmap.PROT_WRITE}
_IDLE_S = 0.05  # A file whose offset stands still for so long is not being read.

_libc = ctypes.PyDLL(None)  # Its calls keep the GIL, which another thread might hold for long.
_libc.lseek.argtypes, _libc.lseek.restype = (
    [ctypes.c_int, ctypes.c_long, ctypes.c_int],
    ctypes.c_long,
)


class _Mapping(NamedTuple):
    addresses: range
    access: str  # This is as in /proc/self/maps, such as "rw-p".
    offset_bytes: int
    name: str

    @property
    def protection(self) -> int:
        return sum(_PROTECTIONS.get(letter, 0) for letter in self.access)

    def check_is_there(self) -> None:
        """Raises OSError if another thread has unmapped it."""
        link = f"/proc/self/map_files/{self.addresses.start:x}-{self.addresses.stop:x}"
        if str(Path(link).readlink()) != self.name:
            raise FileNotFoundError(link)


def let_go_of(folder: Path) -> None:
    """Moves this process's handles on a pin's files to copies, as far as possible.

    Call it while the pin still holds. Other threads may read the files meanwhile.
    """
    with contextlib.suppress(MemoryError, OSError):
        if not _Handles(folder):
            return
        try:
            check_room(lambda: _Handles(folder).size_bytes)
        except MemoryError:
            _Handles(folder).disable_idle_files()
        else:
            _Handles(folder).move_to_copies()


class _Handles:
    """These are this process's mappings and descriptors of the files in one pin's folder."""

    def __init__(self, folder: Path) -> None:
        inside = f"{folder.resolve()}/"
        self._mappings, self._descriptors = _mappings_in(inside), _descriptors_in(inside)

    def __bool__(self) -> bool:
        return bool(self._mappings or self._descriptors)

    @property
    def size_bytes(self) -> int:
        """Returns the memory that their copies would take."""
        files = {name: os.fstat(fd).st_size for fd, name in self._descriptors.items()}
        apart = (it for it in self._mappings if "w" in it.access or it.name not in files)
        return sum(files.values()) + sum(len(it.addresses) for it in apart)

    def move_to_copies(self) -> None:
        """Moves the handles to copies, unless a file is being read. Raises OSError or
        MemoryError."""
        if self._is_being_read():
            return
        with contextlib.ExitStack() as stack:
            copies = {}
            for name, fd in {name: fd for fd, name in self._descriptors.items()}.items():
                stack.callback(os.close, copy := memory_file("weightrelay-copy"))
                shutil.copyfile(_DESCRIPTORS / str(fd), _DESCRIPTORS / str(copy))
                copies[name] = copy
            for it in self._mappings:
                if "w" in it.access or it.name not in copies:  # It may have been written.
                    _copy_pages(it)
                else:
                    it.check_is_there()
                    map_over(
                        it.addresses,
                        it.protection,
                        mmap.MAP_SHARED,
                        copies[it.name],
                        it.offset_bytes,
                    )
            for fd, name in self._descriptors.items():
                self._replace(fd, _DESCRIPTORS / str(copies[name]), os.O_RDONLY)

    def disable_idle_files(self) -> None:
        """Makes reads of idle descriptors fail, or one forgotten file might stop the worker."""
        if not (self._mappings or self._is_being_read()):
            for fd in self._descriptors:
                self._replace(fd, Path(os.devnull), os.O_PATH)

    def _is_being_read(self) -> bool:
        """Returns whether a file is being read. It will soon be closed, and is best left alone."""
        offsets = {fd: _offset(fd) for fd in self._descriptors if not self._is_a_mapping_s(fd)}
        if offsets:
            select.select([], [], [], _IDLE_S)  # Under libfaketime, `time.sleep` raises.
        return any(_offset(fd) != offset for fd, offset in offsets.items())

    def _is_a_mapping_s(self, fd: int) -> bool:
        """Returns whether this is the descriptor that Python's `mmap` keeps and never reads."""
        is_mapped = any(it.name == self._descriptors[fd] for it in self._mappings)
        return is_mapped and _offset(fd) in (0, os.fstat(fd).st_size)

    def _replace(self, fd: int, path: Path, mode: int) -> None:
        """Points a descriptor at another file, with the same offset.

        Linux can't do that in one step. So the descriptor is made unreadable for some microseconds,
        and a read just then fails where it would otherwise get the wrong bytes.
        """
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, new := os.open(path, mode))
            stack.callback(os.close, unreadable := os.open(path, os.O_PATH))
            stack.callback(os.close, old := os.dup(fd))
            flags = 0 if os.get_inheritable(fd) else os.O_CLOEXEC
            name = os.fsencode(self._descriptors[fd])
            found = ctypes.create_string_buffer(len(name) + 2)
            _libc.readlink(bytes(_DESCRIPTORS / str(fd)), found, ctypes.c_size_t(len(name) + 1))
            if found.value == name:  # Another thread may have closed it.
                _libc.dup3(unreadable, fd, flags)
                _libc.lseek(new, _libc.lseek(old, 0, os.SEEK_CUR), os.SEEK_SET)
                _libc.dup3(new, fd, flags)


def _offset(fd: int) -> int:
    return os.lseek(fd, 0, os.SEEK_CUR)


def _copy_pages(mapping: _Mapping) -> None:
    """Copies a mapping through the kernel, so that a vanished one is an error and not a crash."""
    with (
        Path("/proc/self/mem").open("rb") as memory,
        replacing_pages(mapping.addresses, mapping.protection) as copy,
    ):
        memory.seek(mapping.addresses.start)
        memory.readinto(copy)
        mapping.check_is_there()


def _mappings_in(inside: str) -> list[_Mapping]:
    found, lines = [], os.fsdecode(Path("/proc/self/maps").read_bytes()).split("\n")
    for line in (it for it in lines if inside in it):
        span, access, offset, _, _, name = line.split(maxsplit=5)
        start, stop = (int(it, 16) for it in span.split("-"))
        found.append(_Mapping(range(start, stop), access, int(offset, 16), name))
    return found


def _descriptors_in(inside: str) -> dict[int, str]:
    found = {}
    for link in _DESCRIPTORS.iterdir():
        with contextlib.suppress(FileNotFoundError):
            if (name := str(link.readlink())).startswith(inside) and link.is_file():
                found[int(link.name)] = name
    return found
