"""Asks the engine about each new version while it still serves the old one.

A load destroys what the engine holds, and every worker gets the same version. So a version that
can't load would stop every engine at once. One that the engine refuses is skipped instead. The
engine serves on, and admission refuses its rollouts as usual once it is too far behind.
"""

import asyncio
import secrets

from blake3 import blake3

from weightrelay.errors import WeightRelayError
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime import metrics
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.engine import CheckingEngine, Engine, Load, check_takes
from weightrelay.worker.serving.rollouts import step_of


class Preflight:
    def __init__(self, engine: Engine, buffers: Buffers, timeout_s: float) -> None:
        self._engine, self._buffers, self._timeout_s = engine, buffers, timeout_s
        self._serving: Pin | None = None  # the engine's own, from `begin` to `end`
        self._checked_version = 0
        # The newest version that passed. It stays pinned, since the next one may not pass.
        self.approved: Pin | None = None
        self.refusal: str | None = None  # why the newest version is skipped

    @property
    def is_pending(self) -> bool:
        return self._serving is not None and self._buffers.version > self._checked_version

    def begin(self, serving: Pin) -> None:
        """The engine has loaded this version."""
        self._serving, self._checked_version = serving, serving.version

    def end(self) -> Pin:
        """The version to load next. Call it when no check is pending."""
        pin, self.approved, self._serving = self.approved, None, None
        if pin and not pin.unsound:
            return pin  # Any refusal is of a newer version, and still stands.
        self.refusal = None
        return self._pin_active()

    async def check_next(self) -> None:
        """Waits for a new version, and approves or refuses it."""
        buffers = self._buffers
        await buffers.changes.until(lambda: self.approved if buffers.damaged else self.is_pending)
        assert self._serving is not None
        if buffers.damaged and self.approved:  # The repair may need its buffer.
            self.approved.release()
            self.approved, self._checked_version = None, self._serving.version
            return
        pin = self._pin_active()
        try:
            await self._check(pin, self._serving)
        finally:
            if pin is not self.approved:
                pin.release()
            self._buffers.changes.announce()

    async def _check(self, pin: Pin, serving: Pin) -> None:
        # An engine that is too far behind to serve has nothing to lose, and its check may be wrong.
        why = await self._ask(pin) if pin.version - serving.version <= MAX_BEHIND else None
        if pin.unsound or not pin.buffer.look_for_files():
            self._buffers.notice_deletion()
            return  # It is checked again once it has been repaired.
        self._checked_version = pin.version
        # An engine that goes on mapping its buffer would leave no room to build a better version.
        if why is None or self._engine.maps_buffer:
            if self.approved:
                self.approved.release()
            self.approved, self.refusal = pin, None
            return
        serving.release()
        self.refusal = f"skipping version {pin.version}, which the engine can't load: {why}"
        logger.error("%s", self.refusal, extra={"version": pin.version})
        metrics.ENGINE_FAILURES.inc()

    async def _ask(self, pin: Pin) -> str | None:
        """Why the version won't load, if the engine can tell."""
        try:
            check_takes(self._engine, pin.buffer.layout)
            if not isinstance(self._engine, CheckingEngine):
                return None
            async with asyncio.timeout(self._timeout_s):
                await in_thread(None, (load := load_of(pin)).undo_writes)
                await self._engine.check(load)
        except WeightRelayError as error:
            return " ".join(str(error).split())[:500]
        except Exception:  # An engine's bug must not end the worker, which feeds others.
            if pin.buffer.look_for_files():
                logger.exception("the engine could not check version %d", pin.version)
        return None

    def _pin_active(self) -> Pin:
        pin = self._buffers.pin()
        # If this could be revoked, an engine that is slower than the trainer would finish no load.
        pin.is_firm = True
        return pin


def load_of(pin: Pin) -> Load:
    buffer, token = pin.buffer, secrets.token_hex(16)
    layout, file = buffer.layout.weights, buffer.map_privately()
    data = file.view[len(buffer.header) :]
    folder, names = buffer.folder, tuple(buffer.layout.files)
    return Load(
        *(token, pin.version, pin.hash, buffer.path, layout, data, folder, names, file.drop_pages),
        chunk_hashes=pin.manifest.chunk_hashes,
        step=step_of(pin.manifest),
        run=pin.manifest.attempt.fence,
        files_hash=_hash_files(pin.manifest),
    )


def _hash_files(manifest: Manifest) -> str:
    """The files' chunks follow those of the weights."""
    hashes = manifest.chunk_hashes[manifest.layout.weights.chunk_count * HASH_BYTES :]
    return blake3("\n".join(manifest.layout.files).encode() + hashes).hexdigest(16)
