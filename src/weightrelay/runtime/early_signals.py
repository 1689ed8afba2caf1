"""A worker's imports take a second. A signal to stop that came meanwhile would kill it, and leave
its predecessor's buffers in shared memory. So it is put off until the worker can clean up."""

import os
import signal
import threading

_PATIENCE_S = 20.0  # for a start that hangs, as on its configuration's mount

_put_off: dict[int, threading.Timer] = {}


def put_off_signals() -> None:
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGUSR1, signal.SIGUSR2, signal.SIGRTMAX):
        signal.signal(number, _note)


def raise_put_off_signals() -> None:
    """Once they have their proper handlers."""
    while _put_off:
        number, timer = _put_off.popitem()
        timer.cancel()
        signal.raise_signal(number)


def _note(number: int, _: object) -> None:
    signal.signal(number, signal.SIG_DFL)  # A second one ends it at once.
    _put_off[number] = timer = threading.Timer(_PATIENCE_S, os.kill, (os.getpid(), number))
    timer.daemon = True
    timer.start()
