"""What a publish returns."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, replace
from itertools import takewhile
from typing import Self

from weightrelay.protocol.manifest import Manifest


@dataclass(frozen=True, slots=True)
class Version:
    """The outcome of one call of `publish`.

    After a resume, a call commits its weights several times. `number` is then that of the last
    repeat, `size_bytes` covers all of them, and `keyframe` and `changed` describe the first.
    """

    number: int
    hash: str
    size_bytes: int  # of its pieces and manifest. At most that crosses each link.
    raw_bytes: int  # of the weights and files themselves
    keyframe: bool
    changed: float | None = None  # the share of the weights; None for a keyframe
    # As in a reply's tag. The run is higher for each new publisher, and after a failed publish.
    step: int | None = None
    run: int = 0
    is_quantized: bool = False  # Some of its matrices have elements of 8 bits or fewer.
    repeats: int = 0  # of these weights, after the call's first version
    repeats_bytes: int = 0  # the part of `size_bytes` that they took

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
            is_quantized=any(len(it.shape) > 1 and it.dtype.name != "BOOL" for it in narrow),
        )

    def followed_by(self, repeat: "Version") -> Self:
        """Return the outcome of a call that has gone on to commit the same weights again."""
        return replace(
            self,
            number=repeat.number,
            run=repeat.run,
            size_bytes=self.size_bytes + repeat.size_bytes,
            repeats=self.repeats + 1,
            repeats_bytes=self.repeats_bytes + repeat.size_bytes,
        )


def step_in(labels: Mapping[str, str]) -> int | None:
    step = labels.get("step", "")
    return int(step) if re.fullmatch(r"-?[0-9]{1,18}", step) else None
