"""Memory, disk and the kernel's settings."""

import contextlib
import math
import os
import shutil
import socket
from pathlib import Path

from rich.filesize import decimal

from weightrelay.config import Cluster, Node, StoreNode, split_address
from weightrelay.doctor.findings import Finding
from weightrelay.net.keyring import Role
from weightrelay.net.transport import use_bbr
from weightrelay.runtime import limits
from weightrelay.runtime.host import PAGE_TABLE_SHARE, available_memory_bytes, memory_limits
from weightrelay.storage.disk_files import ETCD_BYTES
from weightrelay.worker import room

_LARGEST_PROCESS_BYTES = 1_000_000_000
MODELS_ON_DISK = 5
_LEAST_OPEN_FILES = 4096  # A relay has a few connections for each of its region's workers.
_TCP_BUFFER_BYTES = 128 << 20


def check_memory(
    role: Role, size_bytes: int, buffers: Path | None, *, is_single: bool = False
) -> Finding:
    """`buffers` is a worker's folder. What it holds already would be freed by a new start."""
    need_bytes, held_bytes = _LARGEST_PROCESS_BYTES, 0
    if buffers:
        need_bytes = room.least_memory_bytes(_nearest(buffers), size_bytes, is_single=is_single)
        held_bytes = bytes_under(buffers)
    elif role is Role.TRAINER:  # The publisher keeps the last version.
        need_bytes += int((1 + PAGE_TABLE_SHARE) * size_bytes)
    free_bytes = available_memory_bytes() + held_bytes
    advice = "free some, or use a larger host"
    limit_bytes = min((it.limit_bytes for it in memory_limits()), default=free_bytes)
    if limit_bytes < free_bytes:
        free_bytes, advice = limit_bytes, "raise the memory limit of this container or unit"
    if role is Role.TRAINER:
        advice += "; if the trainer is sharded, give this host's share as --size"
    return _room("memory", free_bytes, need_bytes, advice)


def check_shared_memory(cluster: Cluster, name: str, size_bytes: int) -> Finding:
    folder = cluster.shm_dir(name)
    if refusal := _check_writable("shared memory", folder, "shm_dir"):
        return refusal
    if os.path.lexists(folder) and not _is_own(folder):
        advice = "remove it, or set shm_dir"
        return Finding("shared memory", "fail", f"someone else has made {folder}", advice)
    nearest, held_bytes = _nearest(folder), bytes_under(folder)
    free_bytes = room.space_in(nearest).free_bytes + held_bytes
    need_bytes = room.least_shared_bytes(size_bytes, is_single=room.has_single_buffer(cluster))
    advice = (
        f"run `mount -o remount,size={-(-1.05 * need_bytes // 2**20):.0f}m {folder.parent}`"
        " and put that size in /etc/fstab; in a container, raise --shm-size or sizeLimit"
    )
    found = _room("shared memory", free_bytes, need_bytes, advice)
    if lack := room.lack_for_engine(cluster, name, nearest, max(need_bytes - held_bytes, 0)):
        if found.verdict == "fail":
            return Finding(found.subject, "fail", found.text, f"{advice}; {lack}")
        return Finding(found.subject, "warn", found.text, lack)
    return found


def check_failure_domain(store: StoreNode) -> Finding:
    if store.domain or store.machine:
        return Finding("failure domain", "ok", store.failure_domain)
    text = "none is named, so a hypervisor that it shares with another store would go unnoticed"
    advice = "give each store a failure_domain in cluster.toml: its physical host, rack or zone"
    return Finding("failure domain", "warn", text, advice)


def check_disk(cluster: Cluster, role: Role, node: Node, size_bytes: int) -> Finding:
    folder, limit_bytes = cluster.data_dir(node), cluster.settings.disk_limit_bytes
    if refusal := _check_writable("disk", folder, "--data-root"):
        return refusal
    if role is Role.WORKER:
        return Finding("disk", "ok", f"{folder} can be written")
    if limit_bytes < (need_bytes := MODELS_ON_DISK * size_bytes):
        return _room("disk", limit_bytes, need_bytes, "raise disk_limit_bytes under [settings]")
    free_bytes = shutil.disk_usage(_nearest(folder)).free + bytes_under(folder)
    host, *members = (split_address(it)[0] for it in (node.address, *cluster.etcd))
    if host in members and not cluster.own_etcd:
        free_bytes = max(free_bytes - ETCD_BYTES, 0)
    return _room("disk", free_bytes, need_bytes, f"make room in {folder}, or set --data-root")


def check_open_files(requests: int) -> Finding:
    """Checks that a node has descriptors for its peers, and a worker for so many rollouts."""
    limit = limits.open_files_limit()
    need = max(limits.open_files_for(requests), _LEAST_OPEN_FILES)
    if limit >= need:
        return Finding("open files", "ok", f"up to {limit}")
    text = f"up to {limit}, so callers will wait or be refused under load"
    return Finding("open files", "warn", text, f"{limits.ADVICE} to {need}")


def check_tcp() -> Finding:
    """Checks the settings that docs/configuration.md asks for on a fast link."""
    wanted, advice = [], []
    for name in "tcp_wmem", "tcp_rmem":
        with contextlib.suppress(FileNotFoundError):  # A sandbox may have no such setting.
            least, usual, most = Path("/proc/sys/net/ipv4", name).read_text().split()
            if int(most) < _TCP_BUFFER_BYTES:
                wanted.append(f"net.ipv4.{name}='{least} {usual} {_TCP_BUFFER_BYTES}'")
    if wanted:
        advice.append(f"run `sysctl {' '.join(wanted)}`, and keep that in /etc/sysctl.d")
    if not _may_use_bbr():
        advice.append(
            "set net.ipv4.tcp_congestion_control=bbr on the machine itself, since a container or a"
            " pod can't allow BBR"
        )
    if not advice:
        return Finding("TCP", "ok", "its settings suit a long, fast link")
    return Finding("TCP", "warn", "its settings will hold back a long link", "; ".join(advice))


def _may_use_bbr() -> bool:
    """Asks for BBR as a node does. A container may not see the list of allowed algorithms."""
    with socket.socket() as trial:
        use_bbr(trial)
        chosen = trial.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    return chosen.startswith(b"bbr")


def bytes_under(folder: Path) -> int:
    total_bytes = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError):  # A running node may just have removed it.
                total_bytes += Path(parent, name).lstat().st_size
    return total_bytes


def _room(subject: str, free_bytes: float, need_bytes: int, advice: str) -> Finding:
    text = "no limit" if free_bytes == math.inf else f"{decimal(int(free_bytes))} to be had"
    text += f", {decimal(need_bytes)} needed" * bool(need_bytes)
    if free_bytes < need_bytes:
        return Finding(subject, "fail", text, advice)
    return Finding(subject, "ok", text)


def _check_writable(subject: str, folder: Path, setting: str) -> Finding | None:
    nearest = _nearest(folder)
    if nearest.is_dir() and os.access(nearest, os.W_OK | os.X_OK):
        return None
    advice = f"give that folder to the node's user, or set {setting}"
    return Finding(subject, "fail", f"this user can't write in {nearest}", advice)


def _is_own(folder: Path) -> bool:
    return not folder.is_symlink() and folder.stat().st_uid == os.geteuid()


def _nearest(folder: Path) -> Path:
    """The folder, or its closest parent that exists: a node makes its own when it starts."""
    return next(path for path in (folder, *folder.parents) if os.access(path, os.F_OK))
