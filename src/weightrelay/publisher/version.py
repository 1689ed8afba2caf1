"""What a publish returns."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import takewhile
from typing import Self

from weightrelay.protocol.manifest import Manifest


@dataclass(frozen=True, slots=True)
class Version:
    number: int
    hash: str
    size_bytes: int  # of its pieces and manifest. At most that crosses each link.
    raw_bytes: int  # of the weights and files themselves
    keyframe: bool
    changed: float | None = None  # the share of the weights; None for a keyframe
    # As in a reply's tag. The run is higher for each new publisher, and after a failed publish.
    step: int | None = None
    run: int = 0
    is_quantized: bool = False  # Some of its weights have 8 bits or fewer.

    @classmethod
    def of(cls, manifest: Manifest, changed: float) -> Self:
        # A layout has its narrowest tensors last, so a large one is not read through.
        narrow = takewhile(lambda it: it.dtype.bits <= 8, reversed(manifest.layout.tensors))
        return cls(
            manifest.version,
            manifest.hash,
            manifest.size_bytes + len(manifest.encoded),
            manifest.layout.size_bytes,
            keyframe=manifest.base is None,
            changed=changed if manifest.base else None,
            step=step_in(manifest.labels),
            run=manifest.attempt.fence,
            is_quantized=any(not it.is_file and it.dtype.name != "BOOL" for it in narrow),
        )


def step_in(labels: Mapping[str, str]) -> int | None:
    step = labels.get("step", "")
    return int(step) if re.fullmatch(r"-?[0-9]{1,18}", step) else None
