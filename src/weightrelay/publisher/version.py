"""What a publish returns."""

from dataclasses import dataclass
from typing import Self

from weightrelay.protocol.manifest import Manifest


@dataclass(frozen=True, slots=True)
class Version:
    number: int
    hash: str
    size_bytes: int  # of its pieces and manifest: what crosses each link
    raw_bytes: int  # of the weights and files themselves
    keyframe: bool
    changed: float | None = None  # the share of the weights, from a sample; None for a keyframe

    @classmethod
    def of(cls, manifest: Manifest, changed: float) -> Self:
        return cls(
            manifest.version,
            manifest.hash,
            manifest.sent_bytes,
            manifest.layout.size_bytes,
            keyframe=manifest.base is None,
            changed=changed if manifest.base else None,
        )
