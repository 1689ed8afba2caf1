"""This module swaps a staged patch into a rank's weights, checks them all, and can undo the swap.

1. After each full load, the caller calls `anchor`.
2. While the engine serves, it calls `begin`, `Staging.advance` until that is whole, and `finish`.
3. In the pause, it calls `exchange` and `check`.
4. It then calls `accept` or `undo`, as all the ranks have voted.

The invariant is that the patcher knows the checksums of the loaded version, or else refuses every
patch until the next `anchor`. Those checksums are computed from a full load's and from the changes
since, so corrupt memory is never taken as the reference. Only `write_left_out` reads them from
memory again, and that memory has just passed the check or been compared with the checkpoint.
"""

import enum
from collections.abc import Collection, Mapping
from itertools import pairwise
from typing import Any

import numpy as np
import torch

from weightrelay.codec import cells
from weightrelay.codec.patch import Patch
from weightrelay.integrations.patching.devices import device_of
from weightrelay.integrations.patching.learning import Engine, each_link, mapped_storages
from weightrelay.integrations.patching.links import Map, NeedsFullLoad
from weightrelay.integrations.patching.plan import Plan
from weightrelay.integrations.patching.staging import Staging
from weightrelay.integrations.weight_memory import folded
from weightrelay.weights.difference import some_of
from weightrelay.weights.layout import Column


class State(enum.Enum):
    UNKNOWN = "has no whole version to patch"
    READY = "has no patch"
    STAGING = "is staging a patch"
    STAGED = "has staged a patch"
    EXCHANGED = "has written a patch that is not checked"
    CHECKED = "has written and checked a patch"


def reserve(size_bytes: int, device: Any) -> Any:
    """Allocates the memory for staging. Call it before the engine sizes its cache.

    A change takes 4 bytes and its value, or 8 and its value in a storage of 2**30 cells or more.
    """
    return torch.zeros(size_bytes, dtype=torch.uint8, device=device)


class Patcher:
    """This class patches one rank. Only one thread at a time may call it or its staging."""

    def __init__(
        self, engine: Engine, learned: Map, reserved: Any, handled: Collection[str] = ()
    ) -> None:
        """Makes a patcher. `handled` names the derived storages that the engine reloads with every
        patch, and the unmapped tensors that the engine also reloads or doesn't use."""
        if stale := learned.derived - set(handled):
            raise NeedsFullLoad(f"the engine derives {some_of(sorted(stale))} from the weights")
        if not learned.sizes_bytes:
            raise NeedsFullLoad("none of the engine's weights are in memory that can be seen")
        self._engine, self._map, self._handled = engine, learned, frozenset(handled)
        self._place, self.device = reserved.device, device_of(reserved)
        edges = pairwise(cells.sums_edges([*learned.sizes_bytes.values()]).tolist())
        self._spans = {
            name: slice(*it) for name, it in zip(learned.sizes_bytes, edges, strict=True)
        }
        self._plan: Plan | None = None
        self._storages: dict[str, Any] = {}
        self._staging: Staging | None = None
        self._blocks = np.zeros(0, cells.BLOCK)
        self._sums = self._next_sums = np.zeros(0, np.int64)
        self._left_out: set[str] = set()  # These tensors' new values have yet to be written.
        self.state = State.UNKNOWN

    def forget(self) -> None:
        """Drops the references to the weights. Call it before a full load, which may replace
        them."""
        self.state, self._storages, self._staging = State.UNKNOWN, {}, None

    def anchor(self) -> None:
        """Records the memory's checksums as the loaded version's. Call it right after a full
        load."""
        self.forget()
        storages = mapped_storages(self._engine, self._map)
        if apart := [name for name, it in storages.items() if it.device != self._place]:
            raise NeedsFullLoad(f"the engine keeps {some_of(apart)} on another device")
        self._storages, self._sums = storages, self.device.sums([*storages.values()])
        self.state = State.READY

    def begin(self, patch: Patch) -> Staging:
        """Starts to stage a patch of the loaded version, and drops any that was not exchanged."""
        self.drop()
        if not self._plan or self._plan.layout != patch.layout:
            self._plan = Plan(self._map, patch.layout, self._handled)
        self._staging = Staging(patch, self._plan, self._map.ties, self.device, self._sums)
        self.state = State.STAGING
        return self._staging

    def drop(self) -> None:
        """Drops a patch that was not exchanged, and releases its file."""
        self._expect(State.READY, State.STAGING, State.STAGED)
        self.state, self._staging = State.READY, None

    def finish(self) -> None:
        """Ends the staging, and raises unless it has seen every chunk."""
        self._expect(State.STAGING)
        if not (staging := self._staging) or not staging.is_whole:
            raise NeedsFullLoad("the patch is incomplete")
        self._blocks, self._next_sums = staging.blocks(), staging.sums
        self._left_out = staging.left_out() & self._map.tensors.keys()
        self.state, self._staging = State.STAGED, None

    def require(self, checkpoint: Mapping[str, Any] | None) -> None:
        """Raises unless the new version's checkpoint can give what the staged patch leaves out."""
        self._expect(State.STAGED)
        tied = [it for it in self._map.ties.items() if not self._left_out.isdisjoint(it)]
        if checkpoint is None:
            if needed := [*filter(self._map.links.get, self._left_out), *(it[0] for it in tied)]:
                raise NeedsFullLoad(
                    f"too much of {some_of(sorted(needed))} has changed for a patch"
                )
            return
        for name, first in tied:
            if not _bits_of(checkpoint[name]).equal(_bits_of(checkpoint[first])):
                raise NeedsFullLoad(f"{name} changes otherwise than {first}, to which it is tied")

    def exchange(self) -> None:
        """Writes the patch, and keeps the values that it replaces. The engine must be paused."""
        self._expect(State.STAGED)
        self.state = State.EXCHANGED
        try:
            self.device.exchange([*self._storages.values()], self._blocks)
        except (RuntimeError, MemoryError) as error:
            raise NeedsFullLoad(f"the exchange failed: {error}") from error
        if wrong := set(self._blocks["storage"][self._blocks["is_wrong"] != 0].tolist()):
            names = [name for number, name in enumerate(self._storages) if number in wrong]
            raise NeedsFullLoad(f"{some_of(names)} had other values than the patch replaces")

    def check(self) -> None:
        """Reads all mapped memory, and raises unless it has the checksums that staging predicted.

        It lists the memory afresh, so it may also follow the reload of derived layers.
        """
        self._expect(State.EXCHANGED, State.CHECKED)
        self.state = State.EXCHANGED
        storages = mapped_storages(self._engine, self._map)
        if wrong := self._differing(storages, self._next_sums):
            raise NeedsFullLoad(f"after the patch, the checksum of {some_of(wrong)} is wrong")
        self._storages, self.state = storages, State.CHECKED

    def write_left_out(self, checkpoint: Mapping[str, Any]) -> None:
        """Writes the tensors that the patch leaves out, whole. This can't be undone."""
        self._expect(State.CHECKED)
        links = {name: self._map.links.get(name, []) for name in self._left_out}
        self.state = State.UNKNOWN
        with torch.inference_mode():
            for link, tensor in each_link(links, checkpoint):
                link.write(self._storages[link.storage], tensor)
                if not link.holds(self._storages[link.storage], tensor):
                    raise NeedsFullLoad(f"{link.storage} differs from the checkpoint")
        if names := [*{link.storage for some in links.values() for link in some}]:
            places = np.r_[tuple(self._spans[it] for it in names)]
            self._next_sums[places] = self.device.sums([self._storages[it] for it in names])
        self._left_out, self.state = set(), State.CHECKED

    def accept(self) -> None:
        """Makes the checked version the base of the next patch, and gives up the undo log."""
        self._expect(State.CHECKED)
        if any(map(self._map.links.get, self._left_out)):
            raise NeedsFullLoad("the tensors that the patch leaves out have not been written")
        self._sums, self.state = self._next_sums, State.READY

    def undo(self) -> None:
        """Restores what the exchange has replaced, however far it got.

        It raises unless the mapped memory then has the old version's checksums. The engine must
        undo any reloaded layers itself.
        """
        if self.state in (State.READY, State.STAGING, State.STAGED):
            return  # Another rank failed before this rank wrote anything.
        self._expect(State.EXCHANGED, State.CHECKED)
        self.state = State.UNKNOWN
        self.device.undo([*self._storages.values()], self._blocks)
        self._storages = mapped_storages(self._engine, self._map)
        if wrong := self._differing(self._storages, self._sums):
            raise NeedsFullLoad(f"after the undo, the checksum of {some_of(wrong)} is wrong")
        self.state = State.READY

    def compare(self, checkpoint: Mapping[str, Any]) -> None:
        """Raises unless every mapped element equals the checkpoint's. The engine may serve.

        Checksums can't show a change that the patch lacks. This can, at about the cost of a load.
        """
        self._expect(State.READY, State.STAGING, State.STAGED)
        storages = mapped_storages(self._engine, self._map)
        for link, tensor in each_link(self._map.links, checkpoint):
            if not link.holds(storages[link.storage], tensor):
                self.state = State.UNKNOWN
                raise NeedsFullLoad(f"{link.storage} differs from the checkpoint")

    def checksums(self) -> dict[str, int]:
        """Returns the `checksum` that each mapped storage should have, without reading it."""
        return {name: folded(self._sums[span]) for name, span in self._spans.items()}

    def _expect(self, *states: State) -> None:
        if self.state not in states:
            raise NeedsFullLoad(f"the rank {self.state.value}")

    def _differing(self, storages: Mapping[str, Any], sums: Column) -> list[str]:
        """Returns the storages that lack these checksums."""
        differs = self.device.sums([*storages.values()]) != sums
        return (
            [name for name, it in self._spans.items() if differs[it].any()] if differs.any() else []
        )


def _bits_of(tensor: Any) -> Any:
    return tensor.reshape(-1).view(torch.uint8)
