"""This module protects a process that is forked inside a pin, and may outlive the pin's block.

The child inherits a mapping of the pin's own file, for which the worker reserves the buffer (see
`loans`). The child copies its writable tensors at the fork, when it has no other thread that could
write. Once the pin has ended, a thread copies the read-only tensors that the child still has, and
releases that mapping. See journal/bugs/x-a-child-kept-a-deleted-buffer.md.
"""

import contextlib
import fcntl
import gc
import os
import select
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from weightrelay.errors import NoSpace, PinRevoked
from weightrelay.worker.mapping import MappedFile
from weightrelay.worker.views import Views

_LOOK_S = 0.1
_LOOK_FOR_ROOM_S = 10.0  # This is long because each retry runs the garbage collector.


@dataclass(eq=False)
class OpenPin:
    path: Callable[[], Path]  # This returns the path of the pin's own file.
    has_ended: Callable[[], bool]
    revoke: Callable[[], None]
    writable: Callable[[], list[Views]]
    copy_tensors: Callable[[], None]  # This raises NoSpace while the child still needs the buffer.
    # This is set in a child, and in its parent during the fork.
    reservation: MappedFile | None = None
    has_forked: bool = False

    def __post_init__(self) -> None:
        with _lock:
            _pins.add(self)

    def close(self) -> None:
        with _lock:
            _pins.discard(self)
            self.release()

    def release(self) -> None:
        if self.reservation:
            self.reservation.release()
        self.reservation = None

    def outlive(self) -> None:
        while self.reservation and not self.has_ended():
            select.select([], [], [], _LOOK_S)  # Under libfaketime, `time.sleep` raises.
        while self.reservation:
            try:
                with _turn_to_copy(), _lock:
                    if self.reservation:
                        self.copy_tensors()
                        self.close()
            except NoSpace:
                gc.collect()  # The tensors that it has dropped may be in a cycle.
                select.select([], [], [], _LOOK_FOR_ROOM_S)


@contextlib.contextmanager
def _turn_to_copy() -> Iterator[None]:
    """Makes sibling processes take turns, or all would count on the same free memory."""
    with Path(__file__).open("rb") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(turn, fcntl.LOCK_UN)  # A child of this process may share the descriptor.


_pins: set[OpenPin] = set()
_made_for_fork: list[OpenPin] = []
_lock = threading.RLock()


def _before_fork() -> None:
    _lock.acquire()
    for pin in (it for it in _pins if not (it.reservation or it.has_ended())):
        pin.has_forked = True
        try:
            pin.reservation = MappedFile.open_private(pin.path())
            _made_for_fork.append(pin)
        except (PinRevoked, OSError):
            with contextlib.suppress(OSError):
                pin.revoke()


def _in_parent() -> None:
    while _made_for_fork:
        _made_for_fork.pop().release()
    _lock.release()


def _in_child() -> None:
    _made_for_fork.clear()
    for views in (it for pin in _pins if pin.reservation for it in pin.writable()):
        with _turn_to_copy() if views.exposed() else contextlib.nullcontext():
            views.detach()
    for pin in _pins:
        threading.Thread(target=pin.outlive, name="weightrelay-fork", daemon=True).start()
    _lock.release()


def follow_forks() -> None:
    os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)
