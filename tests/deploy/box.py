"""What a container or a hardened unit gives a process, without either: a user that isn't root, and
a read-only file system with this package at /opt/weightrelay."""

import os
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import pytest

from tests.deploy.programs import program

ROOT = Path(__file__).parents[2]
DEPLOY = ROOT / "deploy"
USER = 10001

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it runs nodes as another user")


class Box:
    """`mounts` are options of bubblewrap, and `prefix` is that of a place on a network."""

    def __init__(
        self,
        host: str,
        mounts: Sequence[object],
        environment: Mapping[str, str],
        prefix: Sequence[str] = (),
    ) -> None:
        shared = [
            "/usr",
            "/bin",
            "/lib",
            "/lib64",
            "/sys",
            sys.base_prefix,
            sys.prefix,
            ROOT / "src",
        ]
        shared += ["/etc/alternatives", "/etc/ld.so.cache", "/etc/nsswitch.conf", "/etc/ssl"]
        options = [
            *("--die-with-parent", "--unshare-pid", "--as-pid-1"),  # Its children end with it.
            *("--unshare-uts", "--hostname", host),
            *("--proc", "/proc", "--dev", "/dev", "--dir", "/etc"),
            *mounts,
            *(word for path in shared for word in _at(path, path)),
            *_at(Path(sys.prefix, "bin/weightrelay"), "/opt/weightrelay/bin/weightrelay"),
            *_at(Path(sys.prefix, "bin/vllm"), "/opt/weightrelay/bin/vllm"),
            *_at(DEPLOY / "probe", "/opt/weightrelay/bin/probe"),
            *_at(DEPLOY / "etcd-guard", "/opt/weightrelay/bin/etcd-guard"),
            *("--remount-ro", "/", "--chdir", "/"),
        ]
        self._enter = [*prefix, program("bwrap"), *map(str, options)]
        self._environment = {"PATH": "/opt/weightrelay/bin:/usr/bin:/bin", **environment}

    def start(self, command: Sequence[str], umask: int = 0o022) -> None:
        self._process = subprocess.Popen(
            self._as(USER, command), env=self._environment, umask=umask
        )

    def run(self, command: Sequence[str], user: int = USER) -> subprocess.CompletedProcess[str]:
        """Beside the process that was started, and in its user's group."""
        return subprocess.run(
            self._as(user, command), env=self._environment, capture_output=True, text=True
        )

    def stop(self) -> int:
        pid = self._process.pid
        [child] = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        os.kill(int(child), signal.SIGTERM)
        return self._process.wait(60)

    def close(self) -> None:
        """The node is the box's child, and would outlive it and keep its port."""
        pid = self._process.pid
        if self._process.poll() is None:
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                with suppress(ProcessLookupError):
                    os.kill(int(child), signal.SIGKILL)
        self._process.kill()
        self._process.wait()

    def _as(self, user: int, command: Sequence[str]) -> list[str]:
        drop = [f"--reuid={user}", f"--regid={USER}", "--clear-groups", "--pdeathsig=KILL"]
        return [*self._enter, "setpriv", "--no-new-privs", *drop, *command]


def _at(source: object, target: object) -> list[object]:
    """Bubblewrap would make the folders above it for root alone."""
    return ["--dir", Path(str(target)).parent, "--ro-bind-try", source, target]


def owned_folder(path: Path) -> Path:
    path.mkdir(parents=True)
    os.chown(path, USER, USER)
    return path
