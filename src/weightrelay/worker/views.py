"""This module hands out a pin's tensors, and copies those that a program keeps after the pin.

The tensors view a buffer that the worker will write again, and a view can't be recalled. So each is
made on demand, and watched by a weak reference. As the pin ends, the pages under the views that are
still alive become the program's own copies, at the same addresses. A program that keeps no view
copies nothing. See journal/bugs/w43-arrays-that-outlive-a-pin.md.

That copy would lose a concurrent write, and a forked child can't know when its parent's pin ends.
So a child's writable tensors are copied before it can write to them: see `Views.detach`.
"""

import contextlib
import gc
import re
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from weightrelay.errors import NoSpace, PinRevoked
from weightrelay.runtime.host import memory_limits
from weightrelay.weights.header import Header
from weightrelay.weights.layout import Tensor
from weightrelay.worker.mapping import MappedFile

_LARGE_BYTES = 64 << 20  # Copying less is quicker than collecting garbage and checking for room.
_STEP_BYTES = 16 << 20  # Each copy may become its own mapping, and a process may have only 65,530.


class Views(Mapping[str, Any]):
    def __init__(
        self, file: MappedFile, header: Header, make: Callable[[Tensor, memoryview], Any]
    ) -> None:
        self.file = file
        self._layout, self._start_bytes, self._make = header.layout, len(header.encoded), make
        self._is_closed = False
        # This is set while each new view is to be a copy.
        self._detaching: threading.Lock | None = None
        self._detached_bytes = 0
        # Whatever is derived from a view refers to its array here. The id separates equal views.
        self._lent = weakref.WeakValueDictionary[tuple[range, int], Any]()

    def __getitem__(self, name: str) -> Any:
        tensor = self._layout.tensors[self._layout.numbers[name]]
        start = self._start_bytes + self._layout.starts_bytes[name]
        place = range(start, start + tensor.size_bytes)
        flat = np.frombuffer(self.file.view[place.start : place.stop], np.uint8)
        self._lent[place, id(flat)] = flat
        if self._is_closed:  # Check only now, since another thread may be closing the pin.
            raise PinRevoked(f"the pin has ended: ask for {name!r} inside its block")
        if lock := self._detaching:
            with lock:
                self._detach_place(place)
        return self._make(tensor, flat.data)

    def __contains__(self, name: object) -> bool:
        return name in self._layout.numbers

    def __iter__(self) -> Iterator[str]:
        return iter(self._layout.numbers)

    def __len__(self) -> int:
        return len(self._layout.tensors)

    def close(self) -> None:
        self._is_closed = True

    def detach(self) -> None:
        """Copies the tensors that are in use, and from now on each one before it is handed out.

        Call it in a forked child while no other thread can have them. Once there is no room for
        a copy, none is made any more, and the remaining tensors stay `exposed`.
        """
        self._detaching = None
        with contextlib.suppress(NoSpace):
            copy_what_is_kept([self])
            self._detaching = threading.Lock()

    def _detach_place(self, place: range) -> None:
        start, stop = (
            place.start // _STEP_BYTES * _STEP_BYTES,
            place.stop + -place.stop % _STEP_BYTES,
        )
        runs = self.file.uncopied([range(start, min(stop, len(self.file.view)))])
        if not (runs and self._detaching):
            return
        self._detached_bytes += sum(map(len, runs))
        try:
            if not _has_room_for(self._detached_bytes):
                raise MemoryError
            for run in runs:
                self.file.copy_in_place(run)
        except MemoryError:
            self._detaching = None

    @property
    def is_in_use(self) -> bool:
        return bool(self._lent)

    def exposed(self) -> list[range]:
        """Returns the bytes that are still viewed, and would change with the file."""
        return self.file.uncopied(self.places())

    def places(self) -> list[range]:
        return [ref.key[0] for ref in self._lent.valuerefs()]


class Copies:
    """This is what is left of a released mapping. It shrinks as its views are dropped."""

    def __init__(self, views: Sequence[Views]) -> None:
        self._views, self._count = views, -1

    def trim(self) -> bool:
        """Frees the copies that nothing views, and returns whether any copy is left."""
        places = [place for it in self._views for place in it.places()]
        if self._views and len(places) != self._count:
            self._views[0].file.free_copies(but=places)
        self._count = len(places)
        return bool(places)


def copy_what_is_kept(views: Sequence[Views]) -> None:
    """Copies the views in use while the pin holds. Raises NoSpace if that risks an OOM kill."""

    def size_bytes() -> int:
        return sum(len(run) for it in views for run in it.exposed())

    try:
        check_room(size_bytes)
        for it in views:
            for run in it.exposed():
                it.file.copy_in_place(run)
    except (MemoryError, OSError):
        raise NoSpace(
            f"tensors of {size_bytes() // 10**6:,} MB outlive their pin, and there is no room to"
            " copy them, so they will change: drop them before the block ends"
        ) from None


def check_room(size_bytes: Callable[[], int]) -> None:
    """Raises MemoryError unless the copy fits, after collecting garbage if the copy is large."""
    if size_bytes() > _LARGE_BYTES:
        gc.collect()
        if not _has_room_for(size_bytes()):
            raise MemoryError


def _has_room_for(size_bytes: int) -> bool:
    return size_bytes <= _LARGE_BYTES or size_bytes <= _free_bytes() / 2


def _free_bytes() -> int:
    [free_kb] = re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())
    return min([1024 * int(free_kb), *(limit - used for limit, used in memory_limits())])
