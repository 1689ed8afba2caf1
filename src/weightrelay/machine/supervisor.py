"""Keeps a machine's roles running until it is told to stop. Each is watched by its own thread."""

import os
import queue
import signal
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.machine.processes import Processes
from weightrelay.machine.signals import stop_signals
from weightrelay.net.service import PASSED_ON, RESTART_PASSED_ON, RESTART_SIGNAL
from weightrelay.runtime.logging import logger

_POLL_S = 0.1
_FIRST_BACKOFF_S = 0.5
_MOST_BACKOFF_S = 30.0  # A role that has run for this long begins again with the first.
_HOPELESS_STARTS = 3


@dataclass(frozen=True)
class Role:
    name: str
    kind: str
    addresses: list[str]  # where it listens
    command: Callable[[], list[str]]  # It may wait, and is called before each start.
    has_started: Callable[[], bool]
    environment: Callable[[], Mapping[str, str]] = os.environ.copy
    attend: Callable[[], None] = lambda: None  # It is called again and again once it has started.
    note_exit: Callable[[int], None] = lambda _: None
    say_goodbye: Callable[[], None] = lambda: None  # for it, if it is stopped while it is not up


class Hopeless(BadConfig):
    """No role can start, and each has logged its own reason."""


class Supervisor:
    def __init__(self, roles: Sequence[Role], processes: Processes) -> None:
        self._roles, self._processes = roles, processes
        self._signals = queue.SimpleQueue[int]()
        self._stopping = threading.Event()
        self._starting = threading.Lock()  # Nothing starts once `_stopping` is set.
        self._hopeless: set[str] = set()
        self._up: set[str] = set()

    def run(self) -> None:
        """Raises if no role has ever been able to start. While one has, it tries the rest too."""
        for number in (*stop_signals(), RESTART_SIGNAL):
            signal.signal(number, lambda number, _: self._signals.put(number))
        threads = [
            threading.Thread(target=self._keep, args=[it], daemon=True) for it in self._roles
        ]
        for thread in threads:
            thread.start()
        while not (received := self._next_signal()):
            if len(self._hopeless) == len(self._roles) or not all(t.is_alive() for t in threads):
                self._stop(signal.SIGTERM)
                names = ", ".join(role.name for role in self._roles)
                raise Hopeless(f"can't run {names}: the lines above say why")
        down = [role for role in self._roles if role.name not in self._up]
        self._stop(received)
        for role in down if received != RESTART_SIGNAL else ():
            with suppress(WeightRelayError):
                role.say_goodbye()

    def _next_signal(self) -> int | None:
        with suppress(queue.Empty):
            return self._signals.get(timeout=_POLL_S)
        return None

    def _stop(self, received: int | None) -> None:
        """etcd goes last, since a store that drains may need it."""
        with self._starting:
            self._stopping.set()
        nodes = [role for role in self._roles if role.kind != "etcd"]
        while any(self._processes.running(node.name) for node in nodes):
            for node in nodes if received else ():
                keeps_buffers = received == RESTART_SIGNAL and node.kind == "worker"
                self._processes.signal(node.name, RESTART_PASSED_ON if keeps_buffers else PASSED_ON)
                self._processes.signal(node.name, signal.SIGCONT)
            received = self._next_signal()
        self._processes.stop([role.name for role in self._roles])
        logger.info("stopped")

    def _keep(self, role: Role) -> None:
        backoff_s, failed_starts, has_ever_started = _FIRST_BACKOFF_S, 0, False
        while not self._stopping.is_set():
            try:
                ran_s, ending = self._run_once(role)
            except (WeightRelayError, OSError) as error:
                ran_s, ending = None, f"was not started: {error}"
            if self._stopping.is_set():
                return
            has_ever_started |= ran_s is not None
            failed_starts = failed_starts + 1 if ran_s is None else 0
            if ran_s and ran_s > _MOST_BACKOFF_S:
                backoff_s = _FIRST_BACKOFF_S
            if failed_starts < _HOPELESS_STARTS:
                logger.warning(f"{role.name} %s; starting it again in %g s", ending, backoff_s)
            else:
                text = f"{role.name} can't start until the error above is mended: it %s, %d times"
                logger.error(text, ending, failed_starts)
                if not has_ever_started:
                    self._hopeless.add(role.name)
            self._stopping.wait(backoff_s)
            backoff_s = min(2 * backoff_s, _MOST_BACKOFF_S)

    def _run_once(self, role: Role) -> tuple[float | None, str]:
        """Returns how long it ran, unless it never got going, and how it ended."""
        command, started_s = role.command(), None
        with self._starting:
            if self._stopping.is_set():
                return None, "was stopped"
            self._processes.start(role.name, command, None, role.environment())
        logger.info(f"started {role.name}", extra={"pid": self._processes.pid(role.name)})
        while self._processes.running(role.name):
            with suppress(OSError):
                if started_s is not None:
                    role.attend()
                elif role.has_started():
                    started_s = time.monotonic()
                    self._hopeless.discard(role.name)
                    self._up.add(role.name)
            time.sleep(_POLL_S)
        self._up.discard(role.name)
        role.note_exit(code := self._processes.exit_code(role.name))
        ending = f"was killed by signal {-code}" if code < 0 else f"exited with {code}"
        return None if started_s is None else time.monotonic() - started_s, ending
