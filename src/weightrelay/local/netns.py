"""One Linux network namespace, and the few things that are done in it.

It has no name: a descriptor holds it. So two can never clash, and the kernel removes it, with all
its devices, once its maker and the processes in it have gone, however they went.
"""

import ctypes
import fcntl
import json
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Self

from weightrelay.errors import BadConfig

CLONE_NEWNET = 0x40000000
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TAP_FLAGS = 0x0002 | 0x0100 | 0x1000 | 0x4000  # IFF_TAP, IFF_MULTI_QUEUE, IFF_NO_PI, IFF_VNET_HDR
TAP_OFFLOADS = 0x01 | 0x02 | 0x08  # TUN_F_CSUM, TUN_F_TSO4, TUN_F_TSO_ECN
THIS_THREAD = "/proc/thread-self/ns/net"


class Namespace:
    def __init__(self) -> None:
        with _returning():
            _libc("unshare", CLONE_NEWNET)
            self._fd = os.open(THIS_THREAD, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self._fd}"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._fd)

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Moves this thread in. Sockets, threads and processes that it makes meanwhile stay in."""
        with _returning():
            _libc("setns", self._fd, CLONE_NEWNET)
            yield

    def ip(self, *commands: str) -> None:
        self._run(["ip", "-batch", "-"], commands)

    def tc(self, *commands: str) -> None:
        self._run(["tc", "-batch", "-"], commands)

    def sysctl(self, name: str, value: int | str) -> None:
        """Does nothing if this kernel lacks the setting."""
        path = Path("/proc/sys", *name.split("."))
        with self.entered():
            if path.exists():
                path.write_text(str(value))

    def open_tap(self, device: str) -> int:
        """Makes a device whose frames are read from, and written to, the returned descriptor.

        Each further call adds a queue to it. The kernel keeps each flow to one queue.
        """
        with self.entered():
            fd = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(fd, TUNSETIFF, struct.pack("16sH22x", device.encode(), TAP_FLAGS))
        fcntl.ioctl(fd, TUNSETOFFLOAD, TAP_OFFLOADS)
        return fd

    def sent_bytes(self, device: str) -> int:
        """What has left through a shaped device, with the headers of every packet.

        The shaper's count is the one to read. The device's own has just one set of headers for
        each train of packets that the kernel passes along whole (GSO).
        """
        qdiscs = json.loads(self._run(["tc", "-s", "-j", "qdisc", "show", "dev", device]))
        return next(int(qdisc["bytes"]) for qdisc in qdiscs if qdisc["kind"] == "tbf")

    def _run(self, argv: list[str], lines: tuple[str, ...] = ()) -> str:
        script = "".join(f"{line}\n" for line in lines)
        with self.entered():
            done = subprocess.run(argv, input=script, capture_output=True, text=True, check=False)
        if done.returncode:
            raise BadConfig(f"{argv[0]} can't set up the network: {' '.join(done.stderr.split())}")
        return done.stdout


@contextmanager
def _returning() -> Iterator[None]:
    home = os.open(THIS_THREAD, os.O_RDONLY)
    try:
        yield
    finally:
        try:
            _libc("setns", home, CLONE_NEWNET)
        finally:
            os.close(home)


def _libc(function: str, *arguments: int) -> None:
    """Python has `os.unshare` and `os.setns` only from 3.12."""
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments):
        errno = ctypes.get_errno()
        raise OSError(errno, f"{function}: {os.strerror(errno)}")
