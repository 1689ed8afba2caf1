"""Remembers what self-checks have found, in files that an operator may give to other hosts.

A file's name is a hash of all that decides the verdict, including the kind of hardware. So a
verdict is never taken for that of another setup, wherever it is copied. A worker reads only its own
folder and the operator's, and never asks another worker.
"""

import contextlib
import re
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from weightrelay.runtime.writing import replace_file
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Setup

_PCI_DEVICES, _CPU_INFO = Path("/sys/bus/pci/devices"), Path("/proc/cpuinfo")
_ACCELERATORS = ("0x03", "0x12")  # the PCI classes of GPUs, and of other accelerators
_KERNEL_FEATURES = r"\b(?:avx2|avx512f|avx512_bf16|amx_bf16|sve|bf16)\b"


@dataclass(frozen=True, slots=True)
class Verdicts:
    own: Path
    given: Path | None = None  # the operator's

    @classmethod
    def of(cls, setup: Setup, kind: str) -> "Verdicts":
        return cls(setup.shared_dir / kind / "verdicts", setup.verdicts_dir)

    def exist(self) -> bool:
        return any(it.is_dir() for it in (self.own, self.given) if it)

    def find(self, setup_hash: str) -> bytes | None:
        """Returns the verdict on that setup, if there is one. This host's own comes first."""
        # Earlier releases left the hardware out of the name.
        paths = [self.own / _name_of(setup_hash), self.own / setup_hash]
        for path in paths + ([self.given / _name_of(setup_hash)] if self.given else []):
            with contextlib.suppress(OSError):
                return path.read_bytes()
        return None

    def keep(self, setup_hash: str, verdict: bytes = b"") -> None:
        with contextlib.suppress(OSError):  # A full disk must not keep the worker from serving.
            self.own.mkdir(parents=True, exist_ok=True)
            replace_file(self.own / _name_of(setup_hash), verdict, durable=False)


def _name_of(setup_hash: str) -> str:
    return f"{setup_hash}-{hardware()}"


@cache
def hardware() -> str:
    """Returns a short hash of what decides an engine's kernels: the models of this host's
    accelerators, and the vector instructions of its processor."""
    found = set[str]()
    for device in _PCI_DEVICES.glob("*"):
        with contextlib.suppress(OSError):
            if (device / "class").read_text().startswith(_ACCELERATORS):
                found.add((device / "vendor").read_text() + (device / "device").read_text())
    with contextlib.suppress(OSError), _CPU_INFO.open() as info:
        found.update(re.findall(_KERNEL_FEATURES, info.read(8192)))
    return hash_chunk(" ".join(sorted(found)).encode()).hex()[:16]
