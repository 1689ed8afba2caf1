"""This module runs the whole sequence by which one rank of any engine takes patches.

1. `learn` is called once for each layout.
2. `begin_trial` follows, and the engine then computes a step.
3. `end_trial` follows, and the engine must then give a full load's logprobs.
4. `anchor` is called after the trial, and after each later full load.
5. `stage` is called while the engine serves, and `swap` in the pause.
6. `forget` is called before each full load.

A method that returns a string is *collective*: all ranks must call it together, and all get the
same answer. That is "" if all have succeeded, and otherwise the reason why the engine needs a full
load. No such method raises for a failure of its own, so no rank is left waiting for another.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import replace
from functools import partial
from typing import Any

import torch

from weightrelay.integrations.patching.learning import (
    Engine,
    learn,
    load_noise,
    write_through_map,
)
from weightrelay.integrations.patching.links import Map, NeedsFullLoad, failure_of
from weightrelay.integrations.patching.patcher import Patcher
from weightrelay.integrations.patching.probes import disturbed
from weightrelay.integrations.patching.reading import PatchReader
from weightrelay.worker.engine import PatchFile


class PatchingRank:
    """This class takes patches for one rank. Only the thread that runs the model may call it."""

    def __init__(self, engine: Engine, reserved: Any) -> None:
        """Makes the rank's state. `reserved` is the memory for staging, from `patcher.reserve`."""
        self._engine, self._gather_all = replace(engine, gather=self._gather), engine.gather
        self._reserved, self._is_outvoted = reserved, False
        self._device = torch.get_device_module(reserved.device)
        self._stream = self._device.Stream()
        self._patcher: Patcher | None = None
        self._reader: PatchReader | None = None
        self._hash: str | None = None  # The patcher knows the checksums of this version.
        # This says why `_hash` is None.
        self._refusal = "the rank has not learned where its weights lie"
        self.map: Map | None = None

    def learn(
        self,
        checkpoint: Mapping[str, Any],
        ties: Mapping[str, str] = {},
        handled: Callable[[Map], Collection[str]] = lambda _: (),
    ) -> str:
        """Learns the map, and leaves `checkpoint` loaded. The engine must not serve meanwhile.

        `ties` names each tensor that must equal another. `handled` is shown the map, and names the
        derived storages that the engine reloads with every patch, and the tensors whose changes
        the patcher may ignore because the engine loads them itself or has no use for them.
        """
        self.forget()
        self._patcher = self.map = None

        def work() -> None:
            self.map = learn(self._engine, checkpoint, ties)
            self._patcher = Patcher(self._engine, self.map, self._reserved, handled(self.map))

        if refusal := self._vote(work):
            self._patcher, self._refusal = None, refusal
        return refusal

    def begin_trial(self, checkpoint: Mapping[str, Any]) -> str:
        """Loads noise, and then writes other finite weights over it through the map alone.

        The engine should now compute a step, since a layer may copy its weights when first used.
        """
        self.forget()

        def work() -> None:
            learned = self._learned()
            load_noise(self._engine, learned, checkpoint)
            write_through_map(self._engine, learned, disturbed(checkpoint))

        return self._vote(work)

    def end_trial(self, checkpoint: Mapping[str, Any]) -> str:
        """Writes the real weights through the map alone. Once the engine has reloaded its derived
        layers, any copy that patches would leave stale shows in its logprobs."""
        self.forget()
        return self._vote(lambda: write_through_map(self._engine, self._learned(), checkpoint))

    def forget(self) -> None:
        """Drops the loaded version and any staged patch. Call it before every full load."""
        self.cancel()
        self._hash = None
        if self._patcher:
            self._patcher.forget()
            self._refusal = "the rank has no whole version to patch"

    def anchor(self, version_hash: str) -> None:
        """Records the memory as holding that version. If this fails, the next `swap` says why."""
        self.forget()
        if self._patcher:
            self._refusal = failure_of(self._patcher.anchor)
            self._hash = None if self._refusal else version_hash

    def stage(self, patch: PatchFile) -> None:
        """Begins to stage the patch on another thread, in place of any other, and returns at once.

        It does nothing if the rank already has this patch, or does not hold the patch's base.
        """
        if self._patcher and patch.base_hash == self._hash and not self._has(patch):
            self.cancel()
            self._stream.wait_stream(self._device.current_stream())
            self._reader = PatchReader(patch, self._patcher, self._device.stream(self._stream))

    @property
    def is_staging(self) -> bool:
        """Returns False once the rank has all of the patch, or can't use it."""
        return bool(self._reader and self._reader.is_running)

    @property
    def staging_failure(self) -> str:
        """Says why this rank can't use the patch that it was staging, if that is known yet."""
        return self._reader.failure if self._reader else ""

    def has_all_of(self, patch: PatchFile) -> bool:
        """Says whether the rank has staged this patch, and could swap it in with no checkpoint."""
        if not (self._patcher and self._has(patch)) or self.is_staging or self.staging_failure:
            return False
        return not failure_of(partial(self._patcher.require, None))

    def cancel(self) -> None:
        """Stops staging, and drops what was staged. It waits only for the current round."""
        if self._reader:
            self._reader.cancel()
        self._reader = None

    def swap(
        self,
        patch: PatchFile,
        version_hash: str,
        reload: Callable[[], object] | None = None,
        checkpoint: Mapping[str, Any] | None = None,
    ) -> str:
        """Exchanges a complete patch with the weights, and checks all of them. The engine must be
        paused. Whatever has not been staged yet is staged first.

        Once all ranks have passed the check, the tensors that the patch leaves out are copied from
        the new version's `checkpoint`, and `reload` renews the derived layers.
        """
        if failure := self._vote(lambda: self._finish_staging(patch, checkpoint)):
            self.cancel()
            return failure
        patcher, self._reader = self._patcher, None
        assert patcher
        if failure := self._vote(patcher.exchange, patcher.check):
            if undo_failure := failure_of(patcher.undo):
                self._hash, self._refusal = None, undo_failure
            return failure
        renewals = (reload, patcher.check) if reload else ()
        if failure := self._vote(lambda: patcher.write_left_out(checkpoint or {}), *renewals):
            self.forget()  # These steps' writes can't be undone.
            return failure
        patcher.accept()
        self._hash = version_hash
        return ""

    def checksums(self) -> dict[str, int]:
        """Returns what `weight_memory.checksum` must give for each mapped storage, without reading
        the storage. It is empty unless the rank holds a whole version."""
        return self._patcher.checksums() if self._patcher and self._hash is not None else {}

    def _learned(self) -> Map:
        if not (self._patcher and self.map):
            raise NeedsFullLoad(self._refusal)
        return self.map

    def _has(self, patch: PatchFile) -> bool:
        return bool(self._reader and self._reader.patch.identity == patch.identity)

    def _finish_staging(self, patch: PatchFile, checkpoint: Mapping[str, Any] | None) -> None:
        if self._hash is None:
            raise NeedsFullLoad(self._refusal)
        if patch.base_hash != self._hash:
            raise NeedsFullLoad("the patch is for another version than the rank holds")
        self.stage(patch)
        assert self._reader and self._patcher
        self._reader.finish()
        self._patcher.require(checkpoint)
        self._device.current_stream().wait_stream(self._stream)

    def _vote(self, *steps: Callable[[], object]) -> str:
        """Runs the steps until one fails, and returns the first failure among all ranks."""
        self._is_outvoted = False
        own = next(filter(None, map(failure_of, steps)), "")
        return own if self._is_outvoted else failure_of(lambda: self._gather(None, own))

    def _gather(self, own: Any, failure: str = "") -> list[Any]:
        """Gathers values within a step, or the votes after the step. A rank that has failed votes
        while the others may still be gathering, so that gather counts as their vote too."""
        failures, given = zip(*self._gather_all((failure, own)), strict=True)
        if first := next(filter(None, failures), ""):
            self._is_outvoted = True
            raise NeedsFullLoad(first)
        return list(given)
