"""Swaps a staged patch into a rank's weights, checks all of them, and can undo the swap.

    patcher.anchor()                      after each full load
    staging = patcher.begin()             while the engine serves
    staging.add(name, positions, old, new)
    patcher.finish(change_count)
    patcher.exchange()                    in the pause
    patcher.check()
    patcher.accept() or patcher.undo()    as all ranks have voted

The invariant is that the patcher knows the checksums of the loaded version, or else refuses every
patch until the next `anchor`. It never takes them from patched memory: they follow from a full
load's checksums and from the changes since. So damage is never taken for the truth.
"""

import enum
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import torch

from weightrelay.integrations.patching.learning import Engine, each_link, mapped_storages
from weightrelay.integrations.patching.links import Map, NeedsFullLoad
from weightrelay.integrations.patching.staging import Block, Staging
from weightrelay.integrations.weight_memory import folded, sums_of
from weightrelay.weights.difference import some_of

T = TypeVar("T")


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
    """Takes patches for one rank. Only one thread at a time may call it."""

    def __init__(
        self, engine: Engine, learned: Map, reserved: Any, handled: Collection[str] = ()
    ) -> None:
        """`handled` names the derived storages that the engine reloads with every patch, and the
        unplaced tensors that it reloads likewise or has no use for."""
        if stale := learned.derived - set(handled):
            raise NeedsFullLoad(f"the engine derives {some_of(sorted(stale))} from the weights")
        if not learned.sizes_bytes:
            raise NeedsFullLoad("none of the engine's weights are in memory that can be seen")
        self._engine, self._map, self._reserved = engine, learned, reserved
        self._handled = frozenset(handled)
        self._storages: dict[str, Any] = {}
        self._sums: dict[str, Any] = {}
        self._staging = self._new_staging()
        self._written: list[Block] = []  # in the order of their exchange
        self.state = State.UNKNOWN

    def forget(self) -> None:
        """Lets go of the weights. Call it before a full load, which may fail or replace them."""
        self.state, self._storages, self._written = State.UNKNOWN, {}, []
        if self._staging.abandon():  # Otherwise `begin` must still see that it is running.
            self._staging = self._new_staging()

    def anchor(self) -> None:
        """Takes the memory as it is for the loaded version. Call it straight after a full load."""
        self.forget()
        storages = mapped_storages(self._engine, self._map)
        if apart := [name for name, it in storages.items() if it.device != self._reserved.device]:
            raise NeedsFullLoad(f"the engine keeps {some_of(apart)} on another device")
        self._storages, self._sums = storages, {name: sums_of(it) for name, it in storages.items()}
        self.state = State.READY

    def begin(self) -> Staging:
        """Starts to stage a patch of the loaded version, and drops any that was not exchanged."""
        self._expect(State.READY, State.STAGING, State.STAGED)
        self.state = State.READY
        if not self._staging.abandon():
            raise NeedsFullLoad("a batch of an earlier patch is still being staged")
        self._staging, self.state = self._new_staging(), State.STAGING
        return self._staging

    def finish(self, change_count: int) -> None:
        """Ends the staging, once all of the sender's `change_count` changes should have arrived."""
        self._expect(State.STAGING)
        self._staging.finish(change_count)
        self.state = State.STAGED

    def exchange(self) -> None:
        """Writes the patch, and keeps the values that it replaces. The engine must be paused."""
        self._expect(State.STAGED)
        self.state, self._written = State.EXCHANGED, []
        try:
            verdicts = self._for_each(self._exchange, self._staging.blocks)
        except (RuntimeError, MemoryError) as error:
            raise NeedsFullLoad(f"the exchange failed: {error}") from error
        if verdicts and (is_wrong := torch.stack(verdicts)).any():
            names = {
                self._staging.blocks[at].storage for at in is_wrong.nonzero().view(-1).tolist()
            }
            raise NeedsFullLoad(
                f"{some_of(sorted(names))} had other values than the patch replaces"
            )

    def check(self) -> None:
        """Reads all mapped memory, and raises unless it has the checksums that staging predicted.

        It lists the memory afresh, so it may also follow the reload of derived layers.
        """
        self._expect(State.EXCHANGED, State.CHECKED)
        self.state = State.EXCHANGED
        storages = mapped_storages(self._engine, self._map)
        if wrong := self._differing(storages, self._staging.sums):
            raise NeedsFullLoad(f"after the patch, the checksum of {some_of(wrong)} is wrong")
        self._storages, self.state = storages, State.CHECKED

    def accept(self) -> None:
        """Makes the checked version the base of the next patch, and gives up the undo log."""
        self._expect(State.CHECKED)
        self._sums, self._written, self.state = self._staging.sums, [], State.READY

    def undo(self) -> None:
        """Puts back what the exchange has replaced, however far it got. It raises unless the mapped
        memory then has the old version's checksums. Reloaded layers are the engine's to undo."""
        if self.state in (State.READY, State.STAGING, State.STAGED):
            return  # Another rank has failed before this one has written anything.
        self._expect(State.EXCHANGED, State.CHECKED)
        self.state = State.UNKNOWN
        with torch.inference_mode():
            while self._written:
                block = self._written.pop()
                block.memory.scatter_(0, block.cells.long(), block.values)
        self._storages = mapped_storages(self._engine, self._map)
        if wrong := self._differing(self._storages, self._sums):
            raise NeedsFullLoad(f"after the undo, the checksum of {some_of(wrong)} is wrong")
        self.state = State.READY

    def compare(self, checkpoint: Mapping[str, Any]) -> None:
        """Raises unless every mapped element equals the checkpoint's. The engine may serve.

        Checksums can't show a change that the sender has neither sent nor counted. This can, at
        about the cost of a load.
        """
        self._expect(State.READY, State.STAGING, State.STAGED)
        storages = mapped_storages(self._engine, self._map)
        for link, tensor in each_link(self._map.links, checkpoint):
            if not link.holds(storages[link.storage], tensor):
                self.state = State.UNKNOWN
                raise NeedsFullLoad(f"{link.storage} differs from the checkpoint")

    def checksums(self) -> dict[str, int]:
        """Returns the `checksum` that each mapped storage should have, without reading it."""
        return {name: folded(it) for name, it in self._sums.items()}

    def _new_staging(self) -> Staging:
        return Staging(self._map, self._storages, self._sums, self._reserved, self._handled)

    def _expect(self, *states: State) -> None:
        if self.state not in states:
            raise NeedsFullLoad(f"the rank {self.state.value}")

    def _exchange(self, block: Block) -> Any:
        """Returns whether the block has replaced other values than it expected, as a tensor.

        The block is in the undo log before its first write, since a write may stop halfway.
        """
        with torch.inference_mode():
            new = block.values.clone()
            torch.index_select(block.memory, 0, block.cells, out=block.values)
            self._written.append(block)
            block.memory.scatter_(0, block.cells.long(), new)
            return block.values.sum(dtype=new.dtype) != block.old_sum

    def _differing(self, storages: Mapping[str, Any], sums: Mapping[str, Any]) -> list[str]:
        """Returns the storages that lack these checksums. It waits for the device only once."""
        differs = torch.stack([(sums_of(it) != sums[name]).any() for name, it in storages.items()])
        return [name for name, is_wrong in zip(storages, differs.tolist(), strict=True) if is_wrong]

    def _for_each(self, work: Callable[[T], Any], items: Sequence[T]) -> list[Any]:
        """On a CPU, torch scatters on one thread, so this spreads the items over the engine's."""
        if self._reserved.device.type != "cpu":
            return [work(it) for it in items]
        with ThreadPoolExecutor(torch.get_num_threads()) as pool:
            return list(pool.map(work, items))
