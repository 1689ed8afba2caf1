"""This module runs a node's process, which locks its folder, serves its routes and handles
stops."""

import asyncio
import contextlib
import ctypes
import fcntl
import os
import signal
import sys
import threading
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any, Protocol, TypeVar

import prometheus_client
import uvloop

from weightrelay.config import Cluster, Node
from weightrelay.errors import BadConfig
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import Service, serving
from weightrelay.runtime.early_signals import raise_put_off_signals
from weightrelay.runtime.logging import logger, start_logging
from weightrelay.runtime.stopping import Drains, run_and_drain
from weightrelay.runtime.unexpected import report_loop_error
from weightrelay.runtime.writing import make_folder

N = TypeVar("N", bound=Node)
# `weightrelay run` passes on a stop with this signal. Slurm signals every process of a job, and the
# node must not take the two signals for a second request, which would cut its drain short.
PASSED_ON = signal.SIGUSR2
# These are the same two signals, for a worker that is to leave its buffers to its successor.
RESTART_SIGNAL, RESTART_PASSED_ON = signal.SIGUSR1, signal.SIGRTMAX
_WINDING_UP_S = 2.0
# A piece's check, read or write releases the GIL several times. While another thread computes, as
# when it opens a manifest, each release waits this long to get it back. Python's default is 5 ms.
_SWITCH_INTERVAL_S = 0.0005
# These are options of glibc's `mallopt`.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


class Daemon(Service, Drains, Protocol):
    pass


def run_node(
    name: str,
    main: Coroutine[Any, Any, None],
    limit_s: float | None = None,
    on_restart: Callable[[], None] | None = None,
) -> None:
    """Runs `main` until it fails. Each signal to stop cancels it: see `stopping.py`.

    A node that has nothing to clean up gives its `limit_s`. Its process ends within that, even
    if threads are still waiting for a hung disk or bucket. Any other waits only for `main`.
    """
    start_logging(name)
    prometheus_client.disable_created_metrics()  # type: ignore[no-untyped-call]
    os.umask(os.umask(0o077) | 0o007)  # The operator may have made the folders open to all.
    _share_one_heap()

    async def until_signalled() -> None:
        asyncio.get_running_loop().set_exception_handler(report_loop_error)
        task, signals = asyncio.create_task(main), Counter[bool]()
        restarts = (RESTART_SIGNAL, RESTART_PASSED_ON) if on_restart else ()

        def stop(number: int) -> None:
            if on_restart and number in restarts:
                on_restart()
            is_from_run = number in (PASSED_ON, RESTART_PASSED_ON)
            signals[is_from_run] += 1
            if signals[is_from_run] <= signals[not is_from_run]:
                return
            if limit_s is not None and task.cancelling():
                _exit_after(_WINDING_UP_S)
            elif limit_s is not None:
                winding_up_s = min(_WINDING_UP_S, limit_s / 2)
                asyncio.get_running_loop().call_later(limit_s - winding_up_s, task.cancel)
                _exit_after(limit_s - winding_up_s / 2)
            task.cancel()

        for number in (signal.SIGTERM, signal.SIGINT, PASSED_ON, *restarts):
            _on_signal(number, stop)
        raise_put_off_signals()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        if signals:
            _exit_after(_WINDING_UP_S)

    uvloop.run(until_signalled())


def _on_signal(number: int, handle: Callable[[int], None]) -> None:
    """Installs a signal handler. uvloop's `add_signal_handler` may count a signal twice if it comes
    just after another."""
    loop = asyncio.get_running_loop()

    def note(*_: object) -> None:
        if not loop.is_closed():
            loop.call_soon_threadsafe(handle, number)
        else:
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)

    signal.signal(number, note)
    signal.siginterrupt(number, False)


def _exit_after(delay_s: float) -> None:
    def leave() -> None:
        logger.warning("exiting without waiting for a disk or a bucket that hangs")
        os._exit(0)

    timer = threading.Timer(delay_s, leave)
    timer.daemon = True
    timer.start()


async def run_service(
    cluster: Cluster,
    node: N,
    role: Role,
    make: Callable[[Cluster, N, Client], Daemon],
    kept_bytes: int = 0,
) -> None:
    """Runs a node. It keeps `kept_bytes` of freed memory for reuse, if that is more than usual."""
    _keep_freed_memory(kept_bytes)
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    with own_folder(cluster.data_dir(node)):
        async with Client(cluster, Keyring(cluster, role), node) as client:
            service = make(cluster, node, client)
            async with serving(cluster, node, client.keys, service):
                await run_and_drain(service)


def _share_one_heap() -> None:
    """Limits glibc to one heap, or each thread's heap would keep its own peak of pieces."""
    with contextlib.suppress(AttributeError):  # This is another C library.
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def _keep_freed_memory(kept_bytes: int = 0) -> None:
    """Has glibc keep freed memory. Otherwise each piece's buffer goes back to the kernel, and
    faulting in the next buffer takes a quarter of the event loop's time."""
    with contextlib.suppress(AttributeError):
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, min(max(kept_bytes, 64 << 20), 2**31 - 1))


@contextlib.contextmanager
def own_folder(path: Path) -> Iterator[None]:
    """Locks a starting node's folder, and turns a failure into BadConfig."""
    with contextlib.ExitStack() as lock:
        try:
            lock.enter_context(lock_folder(path))
        except OSError as error:
            raise BadConfig(f"can't use {path}: {error.strerror}; choose another folder") from None
        yield


@contextlib.contextmanager
def lock_folder(path: Path) -> Iterator[None]:
    """Makes the folder, and keeps a second process from using it."""
    make_folder(path, 0o750)
    fd = os.open(path, os.O_RDONLY)
    try:
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadConfig(f"{path} is in use: stop the node that is already running") from None
        yield
    finally:
        os.close(fd)
