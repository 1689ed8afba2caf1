"""This module keeps one engine on the newest verified version.

A swap checks the version (`preflight`), drains the requests (`traffic`), loads the version, and
admits requests again. Whenever the engine may hold anything other than a whole verified version, it
gets no request, and the loop retries until a load has succeeded.

On a replica of several hosts only the first runs this loop, and a load covers them all (`stages`).
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from weakref import WeakKeyDictionary

from weightrelay.config import EngineSettings
from weightrelay.errors import BadWeights
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.engine import Engine, Load, PausingEngine, StallingEngine, describe
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.serving.deadlines import Deadlines
from weightrelay.worker.serving.loads import OVERTAKEN, is_like, is_void, load_of, make_void
from weightrelay.worker.serving.patching import Patching
from weightrelay.worker.serving.preflight import Preflight
from weightrelay.worker.serving.stages import Stages
from weightrelay.worker.serving.traffic import Traffic
from weightrelay.worker.single_buffer import SingleBuffer

_ASK_EVERY_S = 1.0
# The timeout for `holds` is long, as a busy engine is slow and a false alarm cuts every rollout.
_ANSWER_S = 15.0
_RETRY_S, _LONGEST_RETRY_S = 0.25, 10.0


@dataclass
class _Held:
    """This is a load, with its pin and its state."""

    load: Load
    pin: Pin
    stages: Stages
    is_rotten: bool = False


class Loader:
    def __init__(
        self,
        engine: Engine,
        settings: EngineSettings,
        drain_s: float,
        admission: Admission,
        watcher: HeadWatcher,
        buffers: Buffers,
    ) -> None:
        self.engine = engine
        self.number: int | None = None  # This is set on a host that has several engines.
        self._settings = settings
        self._replica = admission.replica
        self._watcher = watcher
        self._buffers = buffers
        self._changes = buffers.changes
        self.deadlines = Deadlines(drain_s, watcher, buffers)
        self.traffic = Traffic(engine, admission, self.deadlines, buffers.changes)
        self.patching = Patching(engine, buffers)
        # This says whether the host's other engines allow a pin.
        self.may_pin: Callable[[], bool] = lambda: True
        self.preflight = Preflight(
            engine, self.patching, buffers, settings.load_timeout_s, self._replica, self._can_pin
        )
        self._held: _Held | None = None  # This lasts from the start of a load until the next load.
        self._loaded_from = WeakKeyDictionary[Buffer, Manifest]()
        self._stalling = engine if isinstance(engine, StallingEngine) else None
        # This is when `holds` was asked, if the engine has yet to answer.
        self._asked_at_s = math.inf
        self._is_skipping = False  # If true, the loader leaves the buffer to the builder.
        self._loaded_at_s = self._rejected_at_s = math.inf
        self._failed_version: int | None = None  # This is cleared by a load that succeeds.
        self.last: Load | None = None  # This is the latest load that succeeded.
        self.swap_pause_s = 0.0

    @property
    def version(self) -> int:
        return self.last.version if self.last else 0

    @property
    def trouble(self) -> str | None:
        """Says why no new request should wait for this engine."""
        if failure := self.traffic.failure:
            return failure
        if self._stalling and self._stalling.is_stalled():
            return "the engine is making no progress, and may hang: try another worker"
        closed_at_s = self.traffic.closed_at_s
        if closed_at_s and (closed_s := now_s() - closed_at_s) > self._settings.wait_s:
            return f"the engine has been changing its weights for {closed_s:.0f} s"
        return None

    @property
    def is_doubted(self) -> bool:
        """Returns whether the engine shows the first signs of being dead or frozen."""
        return self.traffic.is_suspect or now_s() - self._asked_at_s > _ASK_EVERY_S

    @property
    def done_at_s(self) -> float:
        """Returns when the engine loaded or skipped the buffers' version, or failed to load it in a
        way that the next version may cure. Until then it returns infinity."""
        if self.traffic.failure:
            return self._rejected_at_s if self.has_failed_version else math.inf
        if self.version == self._buffers.version:
            return self._loaded_at_s
        return self.preflight.skipped_at_s

    @property
    def has_failed_version(self) -> bool:
        """Returns whether the engine is down because it failed to load the buffers' version."""
        return bool(self.traffic.failure) and self._failed_version == self._buffers.version

    def skips(self, version: int) -> str | None:
        """Says why the engine is not on its way to that version, if it has refused the newest."""
        coming = self.preflight.approved or (self._held.load if self._held else None)
        return self.preflight.refusal if coming and coming.version < version else None

    def delay(self) -> str | None:
        """Says what keeps the engine from the buffers' version."""
        if self._held is None or self.traffic.closed_at_s is None:
            return self.preflight.refusal
        if self._held.load is self.last:
            running = len(self.traffic.turns_to_end())
            return f"waiting for {running} rollouts to finish in the engine"
        return f"the engine is loading version {self._held.load.version}"

    @property
    def has_pin(self) -> bool:
        return self._is_reading or self.preflight.has_pin

    def give_way(self) -> None:
        """Releases the buffer for the next version, and voids whatever was reading it.

        A load is not cancelled, because that could cost the engine its server. Its result is
        ignored, and `Load.until_written` ends it at its next step.
        """
        self.preflight.give_way()
        if self._held and self._is_reading:
            make_void(self._held.pin)
            self._fail(f"the engine could not load version {self._held.load.version}: {OVERTAKEN}")

    def note_rot(self, buffer: Buffer, manifest: Manifest | None) -> None:
        """Cuts the requests and voids the load that came from a corrupt buffer. Nothing can show
        whether the engine took its copy before the damage or after."""
        if manifest and manifest is self._loaded_from.get(buffer):
            for turn in self.traffic.turns:
                turn.unsound |= turn.has_used(manifest.version)
            self.traffic.cut(it for it in self.traffic.turns if it.unsound)
        held = self._held
        if held and buffer is held.pin.buffer and manifest is held.pin.manifest:
            held.is_rotten = True
            self._fail(f"version {held.load.version} was damaged in memory: loading it again")

    async def run(self) -> None:
        await gather_or_cancel(
            forever("check a version", self.preflight.check_next), self._keep_loading()
        )

    @property
    def _is_reading(self) -> bool:
        return self._held is not None and self._held.pin in self._held.pin.buffer.pins

    def _can_pin(self) -> bool:
        return self._buffers.can_load and self.may_pin() and not self._is_skipping

    async def _keep_loading(self) -> None:
        retry_s = _RETRY_S
        while True:
            held = await self._pin_newest()
            with held.pin, self._refusing_on_error(held):
                is_loaded = await self._load(held)
                if is_loaded:
                    await self._serve(held)
                else:
                    await self.traffic.end_every_turn()
            retry_s = _RETRY_S if is_loaded else min(2 * retry_s, _LONGEST_RETRY_S)
            if not is_loaded:
                await self._changes.until(self._is_replaced, retry_s)

    @contextlib.contextmanager
    def _refusing_on_error(self, held: _Held) -> Iterator[None]:
        """Refuses rollouts after an error, since none may run without the pin until `run`
        restarts."""
        try:
            yield
        except Exception as error:
            self._fail(f"loading version {held.load.version} again, after: {describe(error)}")
            raise

    def _is_replaced(self) -> bool:
        return self._held is not None and self._buffers.version > self._held.load.version

    async def _pin_newest(self) -> _Held:
        buffers, head, preflight = self._buffers, self._watcher.version, self.preflight
        # Don't wait for the builder if the approved pin is blocking it.
        if not (buffers.is_single and preflight.approved):
            await self._changes.until(lambda: buffers.version >= head, self.deadlines.catch_up_s())
        while True:
            await self._changes.until(lambda: self._can_pin() and not preflight.is_pending)
            pin = preflight.end()
            if self._has_all_hosts():
                break
            pin.release()  # A host that comes back may need the replica to move on.
            await self._changes.until(self._has_all_hosts)
        try:
            load = load_of(pin)
            if self.last and self.traffic.can_go_on and self._can_go_on_with(pin):
                load = replace(load, follows=self.last.token)
            self._loaded_from[pin.buffer] = pin.manifest
            self._held = _Held(load, pin, Stages(self.engine, self.patching, self._replica, load))
        except OSError:  # Nothing else would ever release the pin.
            pin.release()
            raise
        return self._held

    def _has_all_hosts(self) -> bool:
        return self._replica.is_first and not self._replica.lack()

    def _can_go_on_with(self, pin: Pin | None) -> bool:
        can_pause = isinstance(self.engine, PausingEngine) and not self.traffic.failure
        return bool(can_pause and pin and self.last and is_like(self.last, pin))

    async def _load(self, held: _Held) -> bool:
        traffic = self.traffic
        if not held.load.follows:  # This may not be the version that the drain was for.
            await traffic.end_every_turn()
        load, began_s = held.load, now_s()
        self._watcher.timeline.mark(load.version, "finish")
        try:
            async with asyncio.timeout(self._settings.load_timeout_s):
                await held.stages.load()
        except Exception as error:  # An engine's bug must not end the worker, which supplies peers.
            if self._failed_version != load.version:
                # An engine that fails on every version is broken, and no later version would help.
                blames_version = isinstance(error, BadWeights) or not traffic.failure
                self._failed_version = load.version
                self._rejected_at_s = now_s() if blames_version else math.inf
            why = describe(error)
            if now_s() - began_s >= self._settings.load_timeout_s:
                why = f"it took more than {self._settings.load_timeout_s:g} s"
            self._fail(
                f"the engine could not load version {load.version}, and will try again: {why}"
            )
            return False
        if is_void(held.pin):
            self.patching.doubt()
        if held.is_rotten or is_void(held.pin):
            return False
        self._loaded_at_s, self._failed_version = now_s(), None
        self.deadlines.version, self.deadlines.load_s = load.version, now_s() - began_s
        metrics.ENGINE_LOADS.observe(self.deadlines.load_s)
        self._watcher.timeline.mark(load.version, "load")
        if self.last and traffic.closed_at_s:
            self.swap_pause_s = now_s() - traffic.closed_at_s
        say = logger.info if traffic.failure else logger.debug
        self.last = load
        traffic.open(load)
        say("the engine has version %d, after %.2f s", load.version, self.deadlines.load_s)
        return True

    async def _serve(self, held: _Held) -> None:
        traffic = self.traffic
        if not self.engine.maps_buffer:
            held.pin.release()
        self.preflight.begin(held.pin)
        self._changes.announce()
        # Let the waiting requests begin, even if a newer version is here.
        await asyncio.sleep(0)

        def is_over() -> object:
            blocks_repair = self._buffers.damaged and held.pin in self._buffers.standby_pins
            # A deleted buffer's replacement has the same version, and the next version needs the
            # memory.
            maps_deleted = self.engine.maps_buffer and held.pin.buffer.is_deleted
            return self.preflight.approved or traffic.failure or blocks_repair or maps_deleted

        async def serve_and_drain() -> None:
            while True:
                await self._changes.until(is_over)
                await self._drain()
                if not await self._skip_to_newer() or is_over():
                    break
                # The newer version is refused or slow, and the approved one is gone.
                traffic.reopen()
            is_drained.set()
            self._changes.announce()

        # The watch ends last, or an engine that froze during the drain would go unreported.
        is_drained = asyncio.Event()
        watch = first_of(self._watch(held, is_drained), self._until_failure())
        await gather_or_cancel(serve_and_drain(), watch)
        if traffic.failure:
            await traffic.end_every_turn()
        else:  # A request is paused for no longer than a new one would wait.
            await traffic.pause(self._settings.wait_s)

    async def _until_failure(self) -> None:
        await self._changes.until(lambda: self.traffic.failure)

    async def _drain(self) -> None:
        began_s, coming = self.traffic.closed_at_s or now_s(), self.preflight.approved
        limit_s = self.deadlines.drain_s(coming.version if coming else None)
        await self.traffic.drain(limit_s, self._can_go_on_with(coming))
        metrics.ENGINE_DRAINS.observe(now_s() - began_s)
        self.deadlines.pinned_drain_s = now_s() - began_s if self.engine.maps_buffer else 0.0

    async def _skip_to_newer(self) -> bool:
        """Gives the only buffer to a version that came during the drain, if that version would be
        late behind a slow load. Returns whether it did, once the engine has checked the buffer."""
        buffers, preflight, coming = self._buffers, self.preflight, self.preflight.approved
        is_sparse = isinstance(buffers, SingleBuffer) and buffers.is_head_sparse()
        if not (coming and is_sparse) or buffers.damaged or self.traffic.failure:
            return False
        patience_s = self.deadlines.skip_s(coming.version)
        if not patience_s or self.patching.expects_patch(coming.hash):
            return False
        self._is_skipping = True
        try:
            preflight.give_way()
            await self._changes.until(
                lambda: buffers.version > coming.version or self.traffic.failure, patience_s
            )
        finally:
            self._is_skipping = False
            self._changes.announce()
        await self._changes.until(
            lambda: self.traffic.failure or not (preflight.is_pending and self._can_pin())
        )
        return True

    async def _watch(self, held: _Held, is_drained: asyncio.Event) -> None:
        """Polls the engine until it has lost its load, or has confirmed the load after the
        drain."""
        load, traffic, is_last = held.load, self.traffic, False
        while not is_last:
            await self._changes.until(
                lambda: traffic.is_suspect or is_drained.is_set(), _ASK_EVERY_S
            )
            is_last = is_drained.is_set()
            self._asked_at_s = -math.inf if traffic.is_suspect else now_s()
            traffic.is_suspect, why = False, "it has stopped or restarted"
            try:
                async with asyncio.timeout(min(_ANSWER_S, self._settings.load_timeout_s)):
                    if await held.stages.hold():
                        continue
            except Exception as error:
                why = describe(error)
            finally:
                was_doubted, self._asked_at_s = self.is_doubted, math.inf
                # Requests may have been kept from this engine.
                if was_doubted and self.number is not None:
                    self._changes.announce()
            self._fail(f"the engine has lost version {load.version}, and is loading again: {why}")
            return

    def _fail(self, failure: str) -> None:
        if failure != self.traffic.failure:
            where = {"server": self.number, "version": self._held and self._held.load.version}
            logger.error("%s", failure, extra=where)
        metrics.ENGINE_FAILURES.inc()
        self.patching.doubt()
        self.traffic.fail(failure)
