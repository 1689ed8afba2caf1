"""Gives each node what a machine of its own would have: a disk, and a wall clock."""

import functools
import os
import shutil
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Literal

from weightrelay.local.namespaces import can_make_namespaces
from weightrelay.local.network import Host, LinkBytes, Network, Placement

Need = Literal["root", "libfaketime", "gateway", "bucket", "two buffers", "one buffer", "servers"]

GATEWAY_VARIABLE = "FAULTS_GATEWAY"
ATTACH_VARIABLE = "FAULTS_ATTACH"
LASTING_VARIABLE = "FAULTS_LASTING"
SERVERS_VARIABLE = "FAULTS_SERVERS"
BUCKET_VARIABLE = "FAULTS_BUCKET"
REPLICAS_VARIABLE = "FAULTS_REPLICAS"
DISK_BYTES = 512 << 20
PRIVATE_MOUNTS = ("unshare", "--mount", "--propagation=private")


@functools.cache
def provided() -> frozenset[Need]:
    found: dict[Need, object] = {"root": _may_mount_and_filter(), "libfaketime": _libfaketime()}
    found["gateway"] = os.environ.get(GATEWAY_VARIABLE)
    found["one buffer"] = found["gateway"] and not os.environ.get(ATTACH_VARIABLE)
    found["two buffers"] = not found["one buffer"]
    found["servers"] = os.environ.get(SERVERS_VARIABLE)
    found["bucket"] = os.environ.get(BUCKET_VARIABLE)
    return frozenset(need for need, there in found.items() if there)


def _may_mount_and_filter() -> bool:
    if not (can_make_namespaces() and shutil.which("nft") and shutil.which("unshare")):
        return False
    trial = [*PRIVATE_MOUNTS, "--net", "sh", "-c", "mount -t tmpfs none /tmp && nft add table t"]
    return subprocess.run(trial, capture_output=True, check=False).returncode == 0


def _libfaketime() -> Path | None:
    return next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


@contextmanager
def own_disks(data_dir: Path, names: Sequence[str]) -> Iterator[None]:
    """A small filesystem for each name. The process must have been given PRIVATE_MOUNTS."""
    with ExitStack() as stack:
        for folder, size_bytes in [
            (Path("/dev/shm"), 4 * DISK_BYTES),
            (data_dir, 4 * DISK_BYTES),
            *((data_dir / name, DISK_BYTES) for name in names),
        ]:
            folder.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-ttmpfs", f"-osize={size_bytes}", "none", folder], check=True)
            stack.callback(_unmount, folder)
        yield


@contextmanager
def shrunk(disk: Path) -> Iterator[None]:
    """To little more than it holds, so that filling it is quick."""

    def resize(size_bytes: int) -> bool:
        command = ["mount", f"-oremount,size={size_bytes}", os.fspath(disk)]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    resize(shutil.disk_usage(disk).used + (8 << 20))  # It fails if the node has written more.
    try:
        yield
    finally:
        if not resize(DISK_BYTES):
            raise OSError(f"can't grow {disk} again")


def _unmount(folder: Path) -> None:
    subprocess.run(["umount", "--lazy", folder], check=True)


class OwnClocks:
    """A network whose hosts each read the offset of their wall clock from a file.

    etcd and S3 are left out: Go asks the kernel for the time, and not the C library.
    """

    def __init__(self, network: Network, folder: Path) -> None:
        self._network = network
        self._folder = folder

    def set(self, name: str, offset_s: int) -> None:
        draft = self._folder / "draft"
        draft.write_text(f"{offset_s:+d}\n")
        draft.replace(self._folder / name)

    def forget(self, pid: int) -> None:
        """Removes what libfaketime leaves behind when its process is killed."""
        for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
            Path("/dev/shm", name).unlink(missing_ok=True)

    @contextmanager
    def open(self, cluster: str, hosts: Sequence[Host]) -> Iterator[Mapping[str, Placement]]:
        self._folder.mkdir()
        with self._network.open(cluster, hosts) as placements:
            yield {host.name: self._with_clock(host, placements[host.name]) for host in hosts}

    def _with_clock(self, host: Host, placement: Placement) -> Placement:
        if host.role in ("etcd", "bucket") or not _libfaketime():
            return placement
        self.set(host.name, 0)
        variables = (
            f"LD_PRELOAD={_libfaketime()}",
            f"FAKETIME_TIMESTAMP_FILE={os.fspath(self._folder / host.name)}",
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",  # or timed waits end at once, and threads spin
            "NO_FAKE_STAT=1",
        )
        return Placement(placement.ip, (*placement.prefix, "env", *variables))

    def route(self, region: str, address: str) -> str:
        return self._network.route(region, address)

    def link_bytes(self, region: str) -> LinkBytes:
        return self._network.link_bytes(region)

    def cut(self, region: str) -> None:
        self._network.cut(region)

    def heal(self, region: str) -> None:
        self._network.heal(region)
