"""Forks workers from one process that has done their imports, so that 900 fit on one machine.

Each is a process like any other, and runs the real command. They share the pages of their modules,
which are most of a worker's own memory, and a replacement doesn't spend a second on importing.
"""

import ctypes
import gc
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Collection, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

from weightrelay.local.launcher import LocalCluster

_PR_SET_CHILD_SUBREAPER = 36
_CLONE_NEWNET = 0x40000000
_WORKER = [sys.executable, "-m", "weightrelay", "worker"]


class Orphan:
    """A process that became this one's child when its parent ended. As much of Popen as is used."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self._status: int | None = None
        self._lock = threading.Lock()

    def poll(self) -> int | None:
        with self._lock:
            if self._status is None and (ended := os.waitpid(self.pid, os.WNOHANG))[0]:
                self._status = os.waitstatus_to_exitcode(ended[1])
        return self._status

    def wait(self, timeout: float | None = None) -> int:
        began_s = time.monotonic()
        while (status := self.poll()) is None:
            if timeout is not None and time.monotonic() - began_s > timeout:
                raise subprocess.TimeoutExpired(str(self.pid), timeout)
            time.sleep(0.005)
        return status

    def send_signal(self, sig: int) -> None:
        if self.poll() is None:
            os.kill(self.pid, sig)


class ClusterWithNursery(LocalCluster):
    def __enter__(self) -> "ClusterWithNursery":
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self._one_at_a_time = threading.Lock()
        command = [sys.executable, "-m", __name__]
        with ExitStack() as stack:
            self._nursery = stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            )
            stack.callback(self._nursery.kill)
            super().__enter__()
            self._stack.push(stack.pop_all())
        return self

    def _run(
        self,
        name: str,
        command: Sequence[str],
        cpus: Collection[int] | None,
        env: Mapping[str, str],
    ) -> None:
        if command[: len(_WORKER)] != _WORKER:
            super()._run(name, command, cpus, env)
            return
        prefix = self.placements[name].prefix
        order = {
            "arguments": command[len(_WORKER) - 1 :],
            "namespace": prefix[-1].removeprefix("--net=") if prefix else None,
            "cpus": sorted(cpus or os.sched_getaffinity(0)),
            "log": str(self.log_path(name)),
            "group": self._processes.group,
        }
        assert self._nursery.stdin and self._nursery.stdout
        with self._one_at_a_time:
            print(json.dumps(order), file=self._nursery.stdin, flush=True)
            self._processes.adopt(name, Orphan(int(self._nursery.stdout.readline())))


def _become_worker(
    arguments: list[str], namespace: str | None, cpus: list[int], log: str, group: int
) -> None:
    from weightrelay.cli import main

    os.setpgid(0, group)
    os.sched_setaffinity(0, cpus)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    with Path(log).open("ab") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)
    if namespace:
        with Path(namespace).open("rb") as file:
            if ctypes.CDLL(None).setns(file.fileno(), _CLONE_NEWNET):
                raise OSError(f"can't enter {namespace}")
    sys.argv[1:] = arguments
    main()


def _serve() -> None:
    # A worker sizes its pools, as it is imported, by the cores that it has: and it will have one.
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    import weightrelay.cli.worker  # noqa: F401

    os.sched_setaffinity(0, cores)
    gc.freeze()  # Or each collection would write to every shared page.
    for line in sys.stdin:
        heard, told = os.pipe()
        if not (parent := os.fork()):
            if worker := os.fork():
                os.write(told, str(worker).encode())
                os._exit(0)
            os.close(heard)
            os.close(told)
            return _become_worker(**json.loads(line))
        os.waitpid(parent, 0)
        print(os.read(heard, 32).decode(), flush=True)
        os.close(heard)
        os.close(told)
    return None


if __name__ == "__main__":
    _serve()
