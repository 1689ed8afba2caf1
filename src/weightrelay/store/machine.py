"""Which machine a store runs on, whatever its addresses and containers suggest."""

import re
from functools import cache
from pathlib import Path

_MOUNTS = Path("/proc/self/mounts")
_REMOTE_KINDS = ("nfs", "nfs4", "cifs", "smb3")


@cache
def boot_id() -> str:
    """The same for all processes under one running kernel, and for no others."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def file_servers(folder: Path) -> list[str]:
    """The address of the machine that really has this folder, if that is another."""
    place, servers = folder.resolve(), list[str]()
    for line in _MOUNTS.read_text(errors="surrogateescape").splitlines():  # A later one covers.
        _, escaped, kind, options, *_ = line.split(" ")
        mount = re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), escaped)
        if place.is_relative_to(mount):
            servers = re.findall(r",addr=([^,]+)", options) if kind in _REMOTE_KINDS else []
    return servers
