"""This module defines `Version`, the result of a publish."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, replace
from itertools import takewhile
from typing import Self

from weightrelay.protocol.manifest import Manifest


@dataclass(frozen=True, slots=True)
class Version:
    """Describes the outcome of one call of `publish`.

    After a resume, a call commits its weights several times. `number` is then that of the last
    repeat, `size_bytes` covers all of them, and `keyframe` and `changed` describe the first.
    """

    number: int
    hash: str
    # This is the size of the pieces and the manifest. At most that much crosses each link.
    size_bytes: int
    raw_bytes: int  # the size of the weights and files themselves
    keyframe: bool
    changed: float | None = None  # the share of the weights that changed, or None for a keyframe
    # These two also appear in a rollout's tag. The run rises with each new publisher, and after a
    # failed publish.
    step: int | None = None
    run: int = 0
    is_quantized: bool = False  # Some of its matrices have elements of 8 bits or fewer.
    repeats: int = 0  # how often the call committed the same weights again
    repeats_bytes: int = 0  # the part of `size_bytes` that the repeats took

    @classmethod
    def of(cls, manifest: Manifest, changed: float) -> Self:
        # A layout has its narrowest tensors last, so this needn't scan all of a large layout.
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
        """Returns the outcome of a call that has gone on to commit the same weights again."""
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
