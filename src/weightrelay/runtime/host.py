"""What Linux can tell of this host's files, memory and cores."""

import contextlib
import ctypes
import fcntl
import math
import mmap
import os
import re
import signal
import stat
import struct
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from itertools import product
from pathlib import Path
from typing import NamedTuple

# Linux's values, which Python lacks.
_F_SETOWN_EX, _F_OWNER_TID = 15, 0
_MFD_CLOEXEC = 1
_NETWORK_FILE_SYSTEMS = {0x6969, 0xFF534D42, 0xFE534D42}  # NFS, CIFS and SMB2
# Lustre, GPFS, Ceph and BeeGFS
_CLUSTER_FILE_SYSTEMS = {0x0BD00BD0, 0x47504653, 0x00C36400, 0x19830326}
_MEMORY_FILE_SYSTEMS = {0x01021994, 0x858458F6}  # tmpfs and ramfs
# For each version of cgroups: the limit's file, and the lines of `memory.stat` that count what
# can't be dropped to make room.
_MEMORY_NAMES = [
    ("memory.max", "anon|shmem|pagetables"),
    ("memory.limit_in_bytes", "total_rss|total_shmem"),
]
_QUOTA_NAMES = [["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]]

PAGE_TABLE_SHARE = 8 / 4096  # of whatever a process maps. A limit on memory counts that too.


class MemoryLimit(NamedTuple):
    limit_bytes: int
    used_bytes: int


def available_memory_bytes() -> int:
    """Returns what the kernel says that this host could still give to programs without swapping."""
    available = re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())
    return 1024 * int(available[1]) if available else os.sysconf("SC_AVPHYS_PAGES") * mmap.PAGESIZE


def memory_limits() -> Iterator[MemoryLimit]:
    """Of this process's container or unit, and those above it. They count shared memory too."""
    for folder, (limit, kinds) in product(_cgroups("memory"), _MEMORY_NAMES):
        with contextlib.suppress(OSError, ValueError):  # It is absent, or says "max".
            yield MemoryLimit(int((folder / limit).read_text()), _used_bytes(folder, kinds))


def spare_memory_bytes() -> int:
    """Return how much more memory this process could take, by its host and by its limits."""
    rooms_bytes = (it.limit_bytes - it.used_bytes for it in memory_limits())
    return min([available_memory_bytes(), *rooms_bytes])


def cpu_quotas() -> Iterator[int]:
    """Likewise, in cores, rounded up. A quota leaves every core in a process's affinity."""
    for folder, names in product(_cgroups("cpu"), _QUOTA_NAMES):
        with contextlib.suppress(OSError, ValueError):
            quota, period = (
                int(it) for name in names for it in (folder / name).read_text().split()
            )
            if quota > 0:
                yield math.ceil(quota / period)


def _cgroups(controller: str) -> Iterator[Path]:
    """The folders of this process's group and those above it. The second version has one tree for
    all controllers, and names none."""
    lines = []
    with contextlib.suppress(OSError):  # A kernel may have no cgroups.
        lines = Path("/proc/self/cgroup").read_text().splitlines()
    for _, controllers, group in (line.split(":", 2) for line in lines):
        if not controllers or controller in controllers.split(","):
            own = Path("/sys/fs/cgroup", controllers and controller, group.lstrip("/"))
            yield from (own, *own.parents)


def _used_bytes(cgroup: Path, kinds: str) -> int:
    try:
        counts = (cgroup / "memory.stat").read_text()
    except OSError:
        return 0
    return sum(map(int, re.findall(rf"^(?:{kinds}) (\d+)$", counts, re.MULTILINE)))


def is_in_memory(folder: Path) -> bool:
    return _file_system_of(folder) in _MEMORY_FILE_SYSTEMS


def is_on_network(folder: Path) -> bool:
    return _file_system_of(folder) in _NETWORK_FILE_SYSTEMS | _CLUSTER_FILE_SYSTEMS


def _file_system_of(folder: Path) -> int:
    fd = os.open(folder, os.O_RDONLY)
    try:
        return _file_system(fd)
    finally:
        os.close(fd)


def is_open_for_writing(fd: int) -> bool:
    """As far as can be told: another host's writer doesn't show. `fd` must be read-only.

    The kernel gives a read lease only on a file that nobody has open or mapped for writing. But it
    gives one only to the file's owner, and a network's file system refuses for other reasons too.
    """
    error = _try_lease(fd)
    if error is None:
        return False
    if isinstance(error, BlockingIOError) and _file_system(fd) not in _NETWORK_FILE_SYSTEMS:
        return True
    return _has_writer_in_proc(fd)


def _try_lease(fd: int) -> OSError | None:
    """A writer that comes during a lease has its holder sent SIGIO, which ends a process. So the
    holder is a thread that blocks that signal, and ends with it."""
    outcome = Future[OSError | None]()

    def hold() -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
        try:
            fcntl.fcntl(
                fd, _F_SETOWN_EX, struct.pack("ii", _F_OWNER_TID, threading.get_native_id())
            )
            fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        except OSError as error:
            outcome.set_result(error)
        else:
            outcome.set_result(None)

    threading.Thread(target=hold, name="weightrelay-lease", daemon=True).start()
    return outcome.result()


def _has_writer_in_proc(fd: int) -> bool:
    """Among the processes that this user may look into."""
    name, status = Path(f"/proc/self/fd/{fd}").readlink().name, os.fstat(fd)
    for process in filter(str.isdigit, os.listdir("/proc")):  # noqa: PTH208
        links: list[Path] = []
        with contextlib.suppress(OSError):
            links = list(Path("/proc", process, "fd").iterdir())
        for link in links:
            with contextlib.suppress(OSError):
                # By its name first, since `stat` would hang on any file of a dead mount.
                may_be_it = link.lstat().st_mode & stat.S_IWUSR and link.readlink().name == name
                if may_be_it and os.path.samestat(link.stat(), status):
                    return True
    return False


def _file_system(fd: int) -> int:
    """Its magic number, which is the first field of `struct statfs`."""
    fields = (ctypes.c_long * 32)()
    ctypes.CDLL(None).fstatfs(fd, fields)
    return int(fields[0]) & 0xFFFFFFFF


def memory_file(name: str) -> int:
    """Return the descriptor of a new file in memory. conda-forge's Python has no `memfd_create`."""
    fd: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if fd < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return fd
