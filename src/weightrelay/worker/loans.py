"""The folders through which readers open a buffer's files by name.

A name can be passed to any process, and used at any time. So each pin that asks is *lent* a folder
of hard links, which goes with the pin. No name then ever leads to a later version.

Whatever was opened or mapped through that folder keeps the folder alive in the kernel, which ends a
watch on it only once the last of those has gone. That shows users in any process or container. The
buffer is reserved (`mapping.set_reserved`) for as long as a sound pin has left any of its weights.
If it has left one of a small file, the buffer only gets new small files.
See journal/bugs/w43-a-pin-s-path.md.
"""

import contextlib
import ctypes
import os
import secrets
import shutil
import struct
from collections.abc import Collection
from pathlib import Path

from weightrelay.runtime.logging import logger
from weightrelay.weights.folder import place_for
from weightrelay.weights.layout import WEIGHTS_FILE
from weightrelay.worker.mapping import set_reserved

_DELETE_SELF = 0x400
_EVENT = struct.Struct("i12x")  # the watch in Linux's `inotify_event`, which here has no name

_libc = ctypes.CDLL(None, use_errno=True)


class _Watches:
    """A user may have only 128 instances of inotify, so a process has one, from its first loan."""

    def __init__(self) -> None:
        self._fd = -1
        self._alive: set[int] = set()

    def add(self, folder: Path) -> int | None:
        if self._fd < 0:
            self._fd = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        watch: int = _libc.inotify_add_watch(self._fd, bytes(folder), _DELETE_SELF)
        if watch < 0:
            logger.warning("can't watch a pin's folder, which costs a new buffer: raise fs.inotify")
            return None
        self._alive.add(watch)
        return watch

    def alive(self) -> set[int | None]:
        """A folder that has no watch counts as in use for good."""
        with contextlib.suppress(BlockingIOError):
            while self._fd >= 0:
                events = _EVENT.iter_unpack(os.read(self._fd, 256 * _EVENT.size))
                self._alive -= {watch for (watch,) in events}
        return {None, *self._alive}


_watches = _Watches()


class Loans:
    """Of the buffer whose weights are in this file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._running: dict[Path, tuple[int | None, list[str]]] = {}  # watch, and small files
        self._outlived: set[int | None] = set()  # the watches of ended ones that are still in use
        self.has_lent_small_files = False  # for longer than their pin, so they must not change

    @property
    def folders(self) -> list[Path]:
        return list(self._running)

    def begin(self, small_files: Collection[str]) -> Path:
        """Raises OSError, as when a file has been deleted."""
        (folder := self._path.with_name(f"pin-{secrets.token_hex(8)}")).mkdir(0o750)
        try:
            (folder / WEIGHTS_FILE).hardlink_to(self._path)
            for name in small_files:
                place_for(folder, name, 0o750).hardlink_to(self._path.with_suffix("") / name)
        except OSError:
            shutil.rmtree(folder, ignore_errors=True)
            raise
        self._running[folder] = _watches.add(folder), list(small_files)
        return folder

    def end(self, folder: Path, *, is_sound: bool) -> None:
        """A sound one ends before its pin. Any other's reader knows that the bytes may change."""
        watch, small_files = self._running.pop(folder)
        of_weights = _delete_watched(folder, watch, [WEIGHTS_FILE] if is_sound else [])
        of_small_files = _delete_watched(folder, watch, small_files if is_sound else [])
        shutil.rmtree(folder, ignore_errors=True)
        self.has_lent_small_files |= bool(of_small_files & _watches.alive())
        if in_use := of_weights & _watches.alive():
            self._outlived |= in_use
            set_reserved(self._path, True)

    def notice_returns(self) -> None:
        if self._outlived:
            self._outlived &= _watches.alive()
            if not self._outlived:
                set_reserved(self._path, False)


def _delete_watched(folder: Path, watch: int | None, names: list[str]) -> set[int | None]:
    """Returns watches that last while any of these files is in use. The folder's own `watch` lasts
    for the others' users too, and for a process that is merely in it."""
    if not names:
        return set()
    watches, aside = {watch}, folder.with_suffix(".ended")
    with contextlib.suppress(OSError):
        aside.mkdir(0o700)
        watches.add(of_files := _watches.add(aside))
        for number, name in enumerate(names):
            (folder / name).rename(aside / str(number))
        watches = {of_files}
    shutil.rmtree(aside, ignore_errors=True)
    return watches
