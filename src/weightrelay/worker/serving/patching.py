"""This module gives an engine its loads, each with a patch if the engine can take one.

A patch changes only what differs from its base, so it would keep any damage that the engine holds.
It is therefore offered only if the engine's last load was of that base and succeeded, and nothing
has cast doubt on that load since.

The next delta can't be proved while the last patch is kept. So the last patch is dropped as soon as
none of the host's engines may still take it.
"""

from dataclasses import replace

from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.engine import Engine, Load, PatchFile, PatchingEngine, check_takes, describe
from weightrelay.worker.serving.loads import load_of, make_ready, objection_of
from weightrelay.worker.single_buffer import SingleBuffer

_STAGING_S = 10.0  # A complete patch waits this long for the engine to stage it.


class Patching:
    def __init__(self, engine: Engine, buffers: Buffers) -> None:
        self._engine, self._buffers, self._changes = engine, buffers, buffers.changes
        self._patches = buffers.patches if isinstance(buffers, SingleBuffer) else None
        # This is the hash of the engine's weights, or None if they are in doubt.
        self._held_hash: str | None = None
        self._rot_count = 0  # This was the buffer's count when the last load began.
        self._staging: PatchFile | None = None
        self._staged: PatchFile | None = None
        self._given: PatchFile | None = None  # This patch came with the last load.
        self._is_taking = False  # If true, the engine is loading that patch, and is not late.
        self._has_declined = False  # If true, the engine made a full load despite its last patch.
        self._why_no_base = "it is the engine's first"
        self.of_host = [self]  # This has an element for each of the host's engines.
        self.last_load: str | None = None  # This is for `status`.

    def doubt(self) -> None:
        """Records that the engine has failed, so that its next load is a full load."""
        if self._held_hash:
            self._held_hash, self._why_no_base = None, "the engine had failed"
            self._drop_if_spent()

    def stop_keeping_patch(self) -> None:
        """Lets the patch be dropped although the engine may be loading it, as that load may
        hang."""
        self._is_taking = False
        self._drop_if_spent()

    def expects_patch(self, version_hash: str) -> bool:
        """Returns whether the engine will be offered a patch, and took the last patch offered."""
        takes_patches = isinstance(self._engine, PatchingEngine) and not self._has_declined
        return takes_patches and self._offer(version_hash) is not None

    async def objection(self, pin: Pin, timeout_s: float) -> str | None:
        """Returns why the version won't load, if the engine can tell. Requests go on meanwhile, so
        this is also the time for the engine to finish staging."""
        if (patch := self._offer(pin.hash)) and isinstance(self._engine, PatchingEngine):
            await self._changes.until(
                lambda: self._staged is patch or self._usable() is not patch, _STAGING_S
            )
        return await objection_of(self._engine, pin, timeout_s, self._load_of)

    async def give(self, load: Load) -> None:
        patch, why = self._offer(load.hash), self._why_no_patch()
        self._given, self._is_taking = patch, patch is not None
        self._held_hash, self._why_no_base = None, "the last load had failed"
        self._rot_count, self._staged = self._buffers.rot_count, None
        self._changes.announce()
        try:
            await self._changes.until(lambda: not self._staging)
            await make_ready(self._engine, load := replace(load, patch=patch))
            check_takes(self._engine, load.layout)
            await self._engine.load(load)
            self._held_hash = load.hash
        finally:
            self.stop_keeping_patch()
            self._changes.announce()
        # Without a patch, an engine may still have loaded less than all, such as only an adapter.
        said = self._engine.last_load if isinstance(self._engine, PatchingEngine) else "full"
        self._has_declined = said.startswith("full") if patch else self._has_declined
        self.last_load = f"full: {why}" if said.startswith("full") and not patch else said

    async def stage_next(self) -> None:
        """Waits for a patch that the engine has yet to stage, and has the engine read it as it
        grows."""
        engine = self._engine
        await self._changes.until(
            lambda: (
                isinstance(engine, PatchingEngine) and self._usable() not in (None, self._staged)
            )
        )
        patch = self._staging = self._usable()
        assert patch and isinstance(engine, PatchingEngine)
        try:
            await first_of(self._stage(engine, patch), self._until_unusable(patch))
        finally:
            self._staging = None
            self._changes.announce()

    async def _stage(self, engine: PatchingEngine, patch: PatchFile) -> None:
        try:
            await engine.stage(patch)
        except Exception as error:  # An engine's bug must not end the worker, which supplies peers.
            logger.warning("the engine could not stage a patch: %s", describe(error))
        self._staged = patch

    async def _until_unusable(self, patch: PatchFile) -> None:
        await self._changes.until(lambda: self._usable() is not patch)

    def _drop_if_spent(self) -> None:
        """Drops the patch once no engine may take it, and the builder has swapped to it."""
        patches, buffers = self._patches, self._buffers
        if not (patches and (proof := patches.proof) and proof.gives):
            return
        is_swapped = buffers.active and proof.base is not buffers.manifest
        if is_swapped and not any(it._may_take(proof.file) for it in self.of_host):
            patches.drop("the engine has been given the patch before")

    def _may_take(self, patch: PatchFile) -> bool:
        return self._is_taking if self._given is patch else self._usable() is patch

    def _load_of(self, pin: Pin) -> Load:
        return replace(load_of(pin), patch=self._offer(pin.hash))

    def _usable(self) -> PatchFile | None:
        """Returns the patch, complete or not, if the engine holds its base."""
        proof = self._patches.proof if self._patches else None
        is_sound = self._rot_count == self._buffers.rot_count
        return proof.file if proof and is_sound and proof.base.hash == self._held_hash else None

    def _offer(self, version_hash: str) -> PatchFile | None:
        proof = self._patches.proof if self._patches else None
        return self._usable() if proof and proof.gives == version_hash else None

    def _why_no_patch(self) -> str:
        if not isinstance(self._engine, PatchingEngine):
            return "this engine takes no patches"
        if self._patches is None:
            return "the worker keeps two buffers, for programs that attach"
        if self._held_hash is None:
            return self._why_no_base
        if self._rot_count != self._buffers.rot_count:
            return "a chunk was found damaged in memory"
        return self._patches.why_full
