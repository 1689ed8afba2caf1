"""This module identifies the machine that a store runs on, whatever its address or container."""

import re
from functools import cache
from pathlib import Path

_MOUNTS = Path("/proc/self/mounts")
_REMOTE_KINDS = ("nfs", "nfs4", "cifs", "smb3")


@cache
def boot_id() -> str:
    """Returns an id that all processes under one running kernel share, and no others have."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def file_servers(folder: Path) -> list[str]:
    """Returns the address of the NFS or SMB server that holds this folder, if there is one."""
    place, servers = folder.resolve(), list[str]()
    # A later mount hides an earlier one.
    for line in _MOUNTS.read_text(errors="surrogateescape").splitlines():
        _, escaped, kind, options, *_ = line.split(" ")
        mount = re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), escaped)
        if place.is_relative_to(mount):
            servers = re.findall(r",addr=([^,]+)", options) if kind in _REMOTE_KINDS else []
    return servers
