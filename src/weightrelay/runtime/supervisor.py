"""Runs several nodes from one command.

A store or a relay carries all its bytes through one event loop, so it can use little more than a
few cores. A larger machine therefore runs several, each in a process of its own.
"""

import ctypes
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from queue import Empty, SimpleQueue

from weightrelay.errors import BadConfig
from weightrelay.runtime.logging import logger

_RESTART_PAUSE_S = 2.0
_POLL_S = 0.05
_PR_SET_PDEATHSIG = 1


def supervise(commands: Mapping[str, Sequence[str]]) -> None:
    """Keeps a process running for each name until a signal to stop, and then drains them all.

    One that ends is started again alone, since the others keep other ranges. But if each has
    failed at its first start, the fault is in the command or the machine, and this raises.
    """
    signals = SimpleQueue[int]()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda number, _: signals.put(number))
    children = {name: _start(command) for name, command in commands.items()}
    first = list(children.values())
    while not _is_signalled(signals, _RESTART_PAUSE_S):
        ended = {name: code for name, it in children.items() if (code := it.poll()) is not None}
        if all((child.returncode or 0) > 0 for child in first):
            _drain(list(children.values()), signals)
            raise BadConfig(f"none of the {len(first)} nodes could start: each has said why")
        for name, code in ended.items():
            how = f"signal {-code}" if code < 0 else f"status {code}"
            logger.warning("%s has ended with %s: starting it again", name, how)
            children[name] = _start(commands[name])
    _drain(list(children.values()), signals)


def _drain(children: list[subprocess.Popen[bytes]], signals: SimpleQueue[int]) -> None:
    """Each signal is passed on, so a second stops them at once, as it does a single node."""
    is_signalled = True
    while running := [child for child in children if child.poll() is None]:
        if is_signalled:
            for child in running:
                child.terminate()
        is_signalled = _is_signalled(signals, _POLL_S)


def _is_signalled(signals: SimpleQueue[int], timeout_s: float) -> bool:
    try:
        return bool(signals.get(timeout=timeout_s))
    except Empty:
        return False


def _start(command: Sequence[str]) -> subprocess.Popen[bytes]:
    """In a session of its own, or Ctrl-C would reach it twice: from the terminal and from here."""
    parent, prctl = os.getpid(), ctypes.CDLL(None).prctl

    def die_with_parent() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:  # It died before the request was made.
            os._exit(1)

    return subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        start_new_session=True,
        preexec_fn=die_with_parent,
    )
