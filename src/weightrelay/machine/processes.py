"""Named child processes that never outlive this one."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Protocol, Self

from weightrelay.machine import janitor

GRACE_S = 10.0


class Child(Protocol):
    """As much of Popen as is used."""

    pid: int

    def poll(self) -> int | None: ...

    def wait(self, timeout: float | None = None) -> int: ...

    def send_signal(self, sig: int) -> None: ...


class Processes:
    """Once the last of them has gone, the `scratch` folders are removed and `lock_fd` is let go.

    If this process is killed, its janitor sees to all that. Without a `log_dir`, they write where
    this process does.
    """

    def __init__(self, log_dir: Path | None, scratch: Sequence[Path], lock_fd: int) -> None:
        self._log_dir = log_dir
        self._scratch = scratch
        self._lock_fd = lock_fd
        self._children: dict[str, Child] = {}

    def __enter__(self) -> Self:
        if self._log_dir:
            self._log_dir.mkdir(exist_ok=True)
        self._janitor = subprocess.Popen(
            [sys.executable, "-I", "-S", janitor.__file__, *self._scratch],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            pass_fds=[self._lock_fd],
            process_group=0,
        )
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(self._children)
        for folder in self._scratch:
            shutil.rmtree(folder, ignore_errors=True)
        os.killpg(self._janitor.pid, signal.SIGKILL)
        self._janitor.communicate()

    def start(
        self,
        name: str,
        command: Sequence[str],
        cpus: Collection[int] | None,
        env: Mapping[str, str],
    ) -> None:
        output = self.log_path(name).open("ab") if self._log_dir else nullcontext()
        with output as log, _pinned(cpus):
            self._children[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=env,
                process_group=self.group,
            )

    @property
    def group(self) -> int:
        return self._janitor.pid

    def adopt(self, name: str, child: Child) -> None:
        """A child that was started in some other way, in `group`."""
        self._children[name] = child

    def stop(self, names: Collection[str]) -> None:
        """Asks them all at once, and kills whichever outstays the grace period."""
        for name in names:
            self.signal(name, signal.SIGTERM)
            self.signal(name, signal.SIGCONT)
        deadline = time.monotonic() + GRACE_S
        for name in filter(self.running, names):
            with suppress(subprocess.TimeoutExpired):
                self._children[name].wait(max(0, deadline - time.monotonic()))
        self.kill(names)

    def kill(self, names: Collection[str]) -> None:
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in filter(self.running, names):
            self._children[name].wait()

    def signal(self, name: str, number: int) -> None:
        if self.running(name):
            self._children[name].send_signal(number)

    def running(self, name: str) -> bool:
        return name in self._children and self._children[name].poll() is None

    def pid(self, name: str) -> int:
        return self._children[name].pid

    def exit_code(self, name: str) -> int:
        return self._children[name].wait()

    def log_path(self, name: str) -> Path:
        assert self._log_dir
        return self._log_dir / f"{name}.log"

    def last_words(self, name: str) -> str:
        with self.log_path(name).open("rb") as log:
            log.seek(max(0, log.seek(0, os.SEEK_END) - 4096))
            lines = log.read().decode(errors="replace").strip().splitlines()
        said = lines[-1].removeprefix("weightrelay: ")[:300] if lines else "its log is empty"
        return f"{said} (see {self.log_path(name)})"


@contextmanager
def _pinned(cpus: Collection[int] | None) -> Iterator[None]:
    """A child inherits the calling thread's cores, and so sizes its pools by them."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus or before)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)
