"""This is the stand-in engine with its own copy of the weights, which it updates by patches.

It uses a worker as vLLM and SGLang do, so one buffer and patches can be tried without a model.
"""

import asyncio
from dataclasses import dataclass, field, replace

import numpy as np

from weightrelay.codec.patch import Changes, Patch, State
from weightrelay.codec.tables import Places, hash_rows
from weightrelay.errors import Corrupt
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.worker.engine import Load, PatchFile, Setup
from weightrelay.worker.mapping import MappedFile
from weightrelay.worker.standin_engine import StandinEngine

_POLL_S = 0.01


@dataclass
class _Staged:
    file: PatchFile
    # The keys are tensors' numbers. None stands for a tensor that the patch leaves out.
    changes: dict[int, Changes | None] = field(default_factory=dict)

    def read_more(self, patch: Patch) -> bool:
        """Expands the tensors that have become ready, and returns whether it now has all."""
        tensors = range(len(self.file.layout.tensors))
        for number in tensors:
            if number not in self.changes and (state := patch.state(number)) is not State.PENDING:
                self.changes[number] = patch.changes(number) if state is State.READY else None
        return len(self.changes) == len(tensors)


class CopyingStandin(StandinEngine):
    maps_buffer = False
    awaits_data = True

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self._weights = np.empty(0, np.uint8)
        # This is the hash of `_weights`, if they are a whole version.
        self._hash: str | None = None
        self._staged: _Staged | None = None
        self.last_load = "none"

    async def stage(self, patch: PatchFile) -> None:
        if not (self._staged and self._staged.file == patch):
            self._staged = _Staged(patch)
        staged, file = self._staged, MappedFile.open(patch.path)
        try:
            reader = Patch(file.view, patch.layout)
            if reader.identity != patch.identity:
                raise Corrupt("the patch has been replaced")
            while not await in_thread(None, staged.read_more, reader):
                await asyncio.sleep(_POLL_S)
        finally:
            await in_thread(None, file.release)

    async def load(self, load: Load) -> None:
        held_hash, self._hash = self._hash, None
        if why := await self._why_not_patched(load, held_hash):
            await load.until_written()
            await in_thread(None, self._copy, load)
        self._hash, self._staged = load.hash, None
        self.last_load = f"full: {why}" if why else "patch"
        await super().load(replace(load, data=self._weights.data))

    async def _why_not_patched(self, load: Load, held_hash: str | None) -> str | None:
        if not load.patch or load.patch.base_hash != held_hash:
            return "it has no patch for the weights that it holds"
        try:
            await self.stage(load.patch)
        except (Corrupt, OSError) as error:
            return f"the patch can't be read: {error}"
        if self._staged and None in self._staged.changes.values():
            await load.until_written()
        await in_thread(None, self._patch, load)
        return None if await in_thread(None, self._is_exact, load) else "the result was wrong"

    def _copy(self, load: Load) -> None:
        if len(self._weights) != len(load.data):
            self._weights = np.empty(len(load.data), np.uint8)
        self._weights[:] = np.asarray(load.data)

    def _patch(self, load: Load) -> None:
        assert self._staged is not None
        for number, changes in self._staged.changes.items():
            tensor = load.layout.tensors[number]
            place = slice(start := load.layout.starts_bytes[tensor.name], start + tensor.size_bytes)
            if changes is None:
                self._weights[place] = np.asarray(load.data[place])
            else:
                self._weights[place].view(changes.new.dtype)[changes.positions] = changes.new

    def _is_exact(self, load: Load) -> bool:
        wanted = np.frombuffer(load.chunk_hashes, np.uint8).reshape(-1, HASH_BYTES)
        found = hash_rows(Places.end_to_end(self._weights, load.layout.chunk_sizes_bytes))
        return np.array_equal(found, wanted[load.layout.chunks_in(load.model_layout)])
