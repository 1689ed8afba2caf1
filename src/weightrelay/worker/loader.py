"""This module lets a program load each version into an engine that the worker doesn't manage.

The program copies a version from a pin, and then serves its own copy. It tells the worker which
version that is, so that `status` shows the engine's version and not that of the worker's buffer.
"""

import contextlib
import os
import select
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Any, Generic, Protocol, Self, TypeVar
from weakref import WeakSet

import msgspec
from msgspec.structs import replace

from weightrelay.errors import Stale
from weightrelay.runtime.clock import now_s
from weightrelay.worker.grants import Advice, Serving, read_line

_POLL_S = 0.02


class _Tagged(Protocol):
    version: int
    hash: str


W = TypeVar("W", bound=_Tagged)


class Loader(Generic[W]):
    """One thread calls `next`, and any thread may call `check`. A forked child may go on with the
    loader, and then counts as a program of its own."""

    def __init__(
        self,
        connect: Callable[[], socket.socket],
        pin: Callable[[int | None], AbstractContextManager[W]],
        timeout_s: float,
    ) -> None:
        self._connect, self._pin, self._timeout_s = connect, pin, timeout_s
        self._link: socket.socket | None = None
        self._lock = threading.Lock()
        self._serving, self._is_loading = Serving(), False
        _loaders.add(self)

    @contextlib.contextmanager
    def next(self, *, version: int | None = None, timeout_s: float | None = None) -> Iterator[W]:
        """Wait for a newer version than the last one loaded, and pin it while the block loads it.

        The program serves that version once the block has ended. If the block raises, or the pin
        was revoked, the program serves nothing until a later load has ended well.
        If the worker can no longer vouch for the last one loaded, that version counts as newer.
        With a `version`, it pins that one, or raises Stale if the worker has passed it.
        """
        with contextlib.ExitStack() as pin:
            weights, epoch = self._await_pin(pin, version, timeout_s)
            loaded, self._is_loading = Serving(), True
            try:
                with pin.pop_all():
                    yield weights
                loaded = Serving(weights.version, weights.hash, epoch)
            finally:
                self._serving, self._is_loading = loaded, False
                with contextlib.suppress(Stale):  # The next call tells a worker that was away.
                    self._tell()

    def check(self) -> tuple[int, str]:
        """Return the version and hash to tag a new rollout with, or raise Stale if it must be
        refused: during a load, over 3 versions behind, cut off from the head, or after rot."""
        serving = self._serving
        if serving.version and not self._is_loading:
            if refusal := self._tell(asks_to_serve=True).refusal:
                raise Stale(refusal)
            if serving is self._serving and not self._is_loading:  # A load may have begun since.
                return serving.version, serving.hash
        raise Stale("this program is loading a version")

    def close(self) -> None:
        """Tell the worker that the program has stopped on purpose."""
        if self._link:
            with contextlib.suppress(Stale):
                self._tell(is_leaving=True)
            self._hang_up()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        if kind is None:
            self.close()
        self._hang_up()

    def _await_pin(
        self, pin: contextlib.ExitStack, version: int | None, timeout_s: float | None
    ) -> tuple[W, str]:
        serving, began_s = self._serving, now_s()
        least = version or serving.version + 1
        while True:
            newest = 0
            try:
                advice = self._tell()
                newest = advice.newest
                if serving.version and advice.epoch != serving.epoch:
                    least = version or serving.version
                reason = f"the worker has version {newest}"
                if newest >= least:
                    weights = pin.enter_context(self._pin(version))
                    if weights.version >= least:  # A replica's other hosts may be behind this one.
                        return weights, advice.epoch
                    pin.close()
            except Stale as refusal:
                if version and newest > version:
                    raise
                reason = str(refusal)
            if timeout_s is not None and now_s() - began_s >= timeout_s:
                raise Stale(f"version {least} has not come in {timeout_s:g} s: {reason}")
            select.select([], [], [], _POLL_S)

    def _tell(self, *, asks_to_serve: bool = False, is_leaving: bool = False) -> Advice:
        with self._turn():
            told = replace(self._serving, asks_to_serve=asks_to_serve, is_leaving=is_leaving)
            try:
                link = self._link = self._link or self._connect()
                link.sendall(msgspec.json.encode(told) + b"\n")
                return msgspec.json.decode(read_line(link), type=Advice)
            except BaseException as error:
                # A late answer must not be taken for the next question's.
                self._hang_up()
                if isinstance(error, OSError | UnicodeError | msgspec.DecodeError):
                    raise Stale(f"the worker is not answering on this host ({error})") from None
                raise

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        """Limits the wait for the connection, or a frozen worker would cost each thread the
        timeouts of all the threads before it."""
        if not (lock := self._lock).acquire(timeout=self._timeout_s):
            raise Stale("the worker is not answering on this host (other threads are waiting)")
        try:
            yield
        finally:
            lock.release()

    def _hang_up(self) -> None:
        if link := self._link:
            self._link = None
            link.close()


_loaders = WeakSet[Loader[Any]]()


def _part_from_parent() -> None:
    """Has a forked child make its own connections. On its parent's it could take the answer to
    another process's question, and it would hide that the parent had died."""
    for loader in _loaders:
        loader._lock = threading.Lock()  # A thread that the child lacks may have held it.
        loader._hang_up()


os.register_at_fork(after_in_child=_part_from_parent)
