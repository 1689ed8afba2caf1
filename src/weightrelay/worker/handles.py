"""The mappings and descriptors that a program has itself made of a pin's files, and keeps.

`from_pretrained` leaves a model on such a mapping, and the worker will write that file again. So as
the pin ends each is moved to a copy, at the same address or under the same number. Where that can't
be done, the worker is made to leave the file alone (`mapping.reserve`).
See journal/bugs/w43-arrays-that-outlive-a-pin.md.
"""

import contextlib
import mmap
import os
import shutil
from pathlib import Path
from typing import NamedTuple

from weightrelay.worker.mapping import map_over, own_addresses, pins_file, replacing_pages

_DESCRIPTORS = Path("/proc/self/fd")
_PROTECTIONS = {"r": mmap.PROT_READ, "w": mmap.PROT_WRITE}


class _Mapping(NamedTuple):
    addresses: range
    access: str  # as in /proc/self/maps, such as "rw-p"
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


class Handles:
    """Those that this process now has, of one buffer's weights and small files."""

    def __init__(self, path: Path) -> None:
        path = path.resolve()
        self._mappings, self._descriptors = _mappings_of(path), _descriptors_of(path)

    def __bool__(self) -> bool:
        return bool(self._mappings or self._descriptors)

    @property
    def size_bytes(self) -> int:
        """Of their copies."""
        files = {name: os.fstat(fd).st_size for fd, name in self._descriptors.items()}
        apart = (it for it in self._mappings if "w" in it.access or it.name not in files)
        return sum(files.values()) + sum(len(it.addresses) for it in apart)

    def move_to_copies(self) -> None:
        """If it can. Other threads may read them meanwhile. Raises OSError or MemoryError."""
        offsets = {fd: os.lseek(fd, 0, os.SEEK_CUR) for fd in self._descriptors}
        if not all(map(self._is_a_mapping_s, offsets, offsets.values())):
            return
        with contextlib.ExitStack() as stack:
            copies = {}
            for name in set(self._descriptors.values()):
                stack.callback(os.close, copy := os.memfd_create("weightrelay-copy"))
                shutil.copyfile(name, _DESCRIPTORS / str(copy))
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
                with (_DESCRIPTORS / str(copies[name])).open("rb", buffering=0) as file:
                    is_open = str((_DESCRIPTORS / str(fd)).readlink()) == name
                    if is_open and file.seek(offsets[fd]) == os.lseek(fd, 0, os.SEEK_CUR):
                        os.dup2(file.fileno(), fd, os.get_inheritable(fd))

    def _is_a_mapping_s(self, fd: int, offset_bytes: int) -> bool:
        """Python's `mmap` keeps a descriptor that it never reads. Any other may be in a thread's
        use, and its offset can't be moved to a copy in one step."""
        is_mapped = any(it.name == self._descriptors[fd] for it in self._mappings)
        return is_mapped and offset_bytes in (0, os.fstat(fd).st_size)


def _copy_pages(mapping: _Mapping) -> None:
    """The kernel reads them, so that a mapping that has just gone is an error and not a crash."""
    with (
        Path("/proc/self/mem").open("rb") as memory,
        replacing_pages(mapping.addresses, mapping.protection) as copy,
    ):
        memory.seek(mapping.addresses.start)
        memory.readinto(copy)
        mapping.check_is_there()


def _mappings_of(path: Path) -> list[_Mapping]:
    own = own_addresses()
    lines = os.fsdecode(Path("/proc/self/maps").read_bytes()).split("\n")
    own += own_addresses()  # Other threads may have made or dropped some meanwhile.
    found, stem = [], str(path.with_suffix(""))
    for line in (it for it in lines if stem in it):
        span, access, offset, _, _, name = line.split(maxsplit=5)
        start, stop = (int(it, 16) for it in span.split("-"))
        if not any(start in it for it in own):
            found.append(_Mapping(range(start, stop), access, int(offset, 16), name))
    return found


def _descriptors_of(path: Path) -> dict[int, str]:
    found, stem, pins = {}, str(path.with_suffix("")), str(pins_file(path))
    for link in _DESCRIPTORS.iterdir():
        with contextlib.suppress(FileNotFoundError):
            name = str(link.readlink())
            if name.startswith(stem) and not name.startswith(pins) and link.is_file():
                found[int(link.name)] = name
    return found
