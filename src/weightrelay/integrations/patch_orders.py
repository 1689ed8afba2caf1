"""This module defines the messages about patches that a worker sends to any engine's ranks.

Both sides import this module. The worker's side is `weightrelay.engines.patches`.
"""

from pathlib import Path
from typing import Literal, Self

import msgspec

from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import PatchFile


class Offer(msgspec.Struct, frozen=True):
    """This is a `PatchFile` without its layout, which is large and which a rank already has."""

    path: str
    identity: int
    base_hash: str

    @classmethod
    def of(cls, patch: PatchFile) -> Self:
        return cls(str(patch.path.absolute()), patch.identity, patch.base_hash)

    def file(self, layout: Layout) -> PatchFile:
        return PatchFile(Path(self.path), self.identity, layout, self.base_hash)


class Order(msgspec.Struct, frozen=True):
    """An order comes with each load of a version's own weights, with no adapter.

    Ranks that can't take the `patch`, or that step of the `trial`, load the version in full before
    they answer, and say why. So after any answer they hold what they were asked to hold.
    """

    layout: str  # This name is the same for all versions that one map serves.
    patch: Offer | None = None
    # At "begin" the ranks learn their map, and are left with made-up weights. At "end" they write
    # the version over those through the map alone.
    trial: Literal["begin", "end"] | None = None
    # This comes with the full load after a trial. It is "" for a pass, and otherwise the reason.
    verdict: str | None = None
    # If False, the buffer may not have the version yet. Ranks that can't take the patch by itself
    # then refuse the load, and hold nothing.
    reads_buffer: bool = True
