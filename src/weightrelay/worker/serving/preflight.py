"""This module asks the engine about each new version while the engine still serves the old one.

A load destroys what the engine holds, and every worker gets the same version. So a version that
can't load would stop every engine at once. A version that the engine refuses is skipped instead.
The engine goes on serving, and admission refuses its rollouts as usual once it is too far behind.

A version that needs a server restart is skipped in the same way until it is this worker's turn.
Meanwhile readers get the engine's version too, for as long as that is in a buffer.
"""

import math
from collections.abc import Callable

from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.engine import Engine, RestartingEngine
from weightrelay.worker.replica import Replica
from weightrelay.worker.serving.loads import is_void, make_void
from weightrelay.worker.serving.patching import Patching
from weightrelay.worker.serving.stages import objection_of_others

_ASK_FOR_TURN_S = 2.0


class Preflight:
    def __init__(
        self,
        engine: Engine,
        patching: Patching,
        buffers: Buffers,
        timeout_s: float,
        replica: Replica,
        can_pin: Callable[[], bool],
    ) -> None:
        self._patching, self._replica, self._can_pin = patching, replica, can_pin
        self._engine, self._buffers, self._timeout_s = engine, buffers, timeout_s
        self._serving: Pin | None = None  # This is the engine's own pin, from `begin` to `end`.
        self._checking: Pin | None = None
        self._checked_version, self._checked_at_s = 0, math.inf
        # This is the newest version that passed. It stays pinned, since the next may not pass.
        self.approved: Pin | None = None
        self.refusal: str | None = None  # This says why the newest version is skipped.
        # While the worker waits its turn, this is the first version that needed a restart, and when
        # that version came.
        self._waiting: tuple[int, float] | None = None

    @property
    def is_pending(self) -> bool:
        return self._serving is not None and self._buffers.version > self._checked_version

    @property
    def skipped_at_s(self) -> float:
        """Returns when the buffers' version was refused, or infinity if it was not."""
        is_skipped = self.refusal and self._checked_version == self._buffers.version
        return self._checked_at_s if is_skipped else math.inf

    @property
    def has_pin(self) -> bool:
        return any(pin and pin in pin.buffer.pins for pin in (self._checking, self.approved))

    def give_way(self) -> None:
        """Releases the buffer. Whichever version it holds next is checked again."""
        for pin in filter(None, (self._checking, self.approved)):
            make_void(pin)
        if self.approved and self._serving:
            self.approved, self._checked_version = None, self._serving.version

    def begin(self, serving: Pin) -> None:
        """Records that the engine has loaded this version."""
        self._serving, self._checked_version = serving, serving.version
        self._waiting = None
        self._buffers.fall_back_on(serving)

    def end(self) -> Pin:
        """Returns the version to load next. Call it when no check is pending."""
        pin, self.approved, self._serving = self.approved, None, None
        if pin and not pin.unsound:
            return pin  # Any refusal is of a newer version, and still stands.
        self.refusal = None
        self._buffers.fall_back_on(None)
        return self._pin_active()

    async def check_next(self) -> None:
        """Waits for a new version, and approves or refuses it."""
        buffers = self._buffers
        while not await buffers.changes.until(
            lambda: self.approved if buffers.damaged else self.is_pending and self._can_pin(),
            _ASK_FOR_TURN_S if self._waiting else None,
        ):
            if self._waiting and await self._has_turn(*self._waiting) and self._serving:
                self._checked_version = self._serving.version
        assert self._serving is not None
        if buffers.damaged and self.approved:  # The repair may need the approved buffer.
            self.approved.release()
            self.approved, self._checked_version = None, self._serving.version
            return
        pin = self._checking = self._pin_active()
        try:
            await self._check(pin, self._serving)
        finally:
            self._checking = None
            if pin is not self.approved:
                pin.release()
            self._buffers.changes.announce()

    async def _check(self, pin: Pin, serving: Pin) -> None:
        # An engine that is too far behind to serve has nothing to lose, and its check may be wrong.
        can_serve = pin.version - serving.version <= MAX_BEHIND
        why = await self._ask(pin) if can_serve else None
        must_wait = can_serve and why is None and await self._must_wait(pin)
        if is_void(pin):
            return
        if pin.unsound or not pin.buffer.look_for_files():
            self._buffers.notice_deletion()
            return  # The version is checked again once it has been repaired.
        self._checked_version, self._checked_at_s = pin.version, now_s()
        # An engine that goes on mapping its buffer would leave no room to build a better version.
        if (why is None and not must_wait) or self._engine.maps_buffer:
            if self.approved:
                self.approved.release()
            self.approved, self.refusal, self._waiting = pin, None, None
            self._buffers.fall_back_on(pin)
            return
        serving.release()
        if must_wait:
            self.refusal = f"version {pin.version} restarts the engine, and other workers go first"
            logger.warning("%s", self.refusal, extra={"version": pin.version})
            return
        self._waiting = None
        self.refusal = f"skipping version {pin.version}, which the engine can't load: {why}"
        logger.error("%s", self.refusal, extra={"version": pin.version})
        metrics.ENGINE_FAILURES.inc()

    async def _must_wait(self, pin: Pin) -> bool:
        if not (isinstance(self._engine, RestartingEngine) and self._engine.would_restart()):
            return False
        self._waiting = self._waiting or (pin.version, now_s())
        return not await self._has_turn(*self._waiting)

    async def _has_turn(self, version: int, since_s: float) -> bool:
        return now_s() - since_s > self._timeout_s or await self._replica.may_restart(version)

    async def _ask(self, pin: Pin) -> str | None:
        """Returns why the version won't load, if the engine can tell on any host."""
        own = await self._patching.objection(pin, self._timeout_s)
        return own or await objection_of_others(self._replica, pin)

    def _pin_active(self) -> Pin:
        pin = self._buffers.pin()
        # If this could be revoked, an engine that is slower than the trainer would finish no load.
        pin.is_firm = True
        return pin
