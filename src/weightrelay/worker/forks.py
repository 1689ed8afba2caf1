"""A process that is forked inside a pin has the pin's tensors, and may outlive its block.

Copying them at the fork would be wasted on a child that ends in time. So the child inherits a
mapping of the pin's own file, for which the worker reserves the buffer (see `loans`). Once the pin
has ended, a thread in the child copies the tensors that it still has, and gives that mapping up.
See journal/bugs/x-a-fork-inside-a-pin.md.
"""

import contextlib
import fcntl
import os
import select
import threading
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from weightrelay.errors import NoSpace, PinRevoked
from weightrelay.worker.mapping import MappedFile

_LOOK_S = 0.1
_LOOK_FOR_ROOM_S = 10.0  # Each look collects garbage.


@dataclass(eq=False)
class OpenPin:
    path: Callable[[], Path]  # of the pin's own file
    has_ended: Callable[[], bool]
    revoke: Callable[[], None]
    copy_tensors: Callable[[], None]
    reservation: MappedFile | None = None  # in a child, and in its parent during the fork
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
                # Siblings take turns, or all would count on the same free memory.
                with Path(__file__).open("rb") as turn:
                    fcntl.flock(turn, fcntl.LOCK_EX)
                    self._copy_and_release(turn.fileno())
            except NoSpace:
                select.select([], [], [], _LOOK_FOR_ROOM_S)

    def _copy_and_release(self, turn: int) -> None:
        try:
            with _lock:
                if self.reservation:
                    self.copy_tensors()
                    self.close()
        finally:
            fcntl.flock(turn, fcntl.LOCK_UN)  # A child of its own may share the descriptor.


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
    for pin in _pins:
        threading.Thread(target=pin.outlive, name="weightrelay-fork", daemon=True).start()
    _lock.release()


def follow_forks() -> None:
    os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)
