"""Keeps the engine on the newest verified version, and gives each request its turn on one load.

A swap goes: check the version (`preflight`), close the door, let running requests drain, cut the
rest, load, open the door. So a turn's tag is that of its load. Only a turn that goes on across
versions is neither drained nor cut, but paused. The closed door lets in those, and any request that
should end before the drain does.

Whenever the engine may hold anything else than a whole verified version, there is no load, and the
loop tries until there is one.

A pin has the buffers' version, which may be ahead of the engine's. So that no client sees a step
back, a request waits for the newest version that a pin has had.

On a replica of several hosts only the first runs this loop, and a load covers them all (`stages`).
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from weakref import WeakKeyDictionary

from weightrelay.config import EngineSettings
from weightrelay.errors import Stale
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
from weightrelay.worker.serving.loads import is_like, load_of
from weightrelay.worker.serving.patching import Patching
from weightrelay.worker.serving.preflight import Preflight
from weightrelay.worker.serving.stages import Stages
from weightrelay.worker.serving.turns import LEAST_CUT_S, UNBOUNDED, Demand, Pace, Turn
from weightrelay.worker.serving.wanted import ANY, Wanted

_ASK_EVERY_S = 1.0
_ANSWER_S = 15.0  # for `holds`: a busy engine is slow, and a false alarm cuts every rollout
# If no version seems due. One may come, and the last load's time may have included a start.
_LONGEST_CUT_S = 8.0
_LET_GO_S = 2.0  # after that, for the requests to let go of it
_RETRY_S, _LONGEST_RETRY_S = 0.25, 10.0
_LEAST_CATCH_UP_S = 1.0
_DUE_S = 30.0
_MOST_DUE = 7  # versions that can be in time at once, with commits 5 s apart
# Of the time until a load must begin, what each wait before it may take. The rest is for the next
# wait, for hearing of a version late, and for a load that is slower than the last.
_DRAIN_SHARE, _CUT_SHARE, _CATCH_UP_SHARE = 0.3, 0.6, 0.9


@dataclass
class _Held:
    """A load, and what hangs on it."""

    load: Load
    pin: Pin
    stages: Stages
    is_rotten: bool = False


@dataclass
class _Drain:
    ends_at_s: float = -math.inf  # at the latest
    can_pause: bool = False  # The next version is one that a request can go on with.
    admits: bool = False  # It still waits for requests that began before it, or are overdue.
    shorts_end_at_s: float = -math.inf  # when those that it has let in should have ended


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
        self._engine = engine
        self._settings = settings
        self._drain_s = drain_s
        self._admission = admission
        self._replica = admission.replica
        self._watcher = watcher
        self._buffers = buffers
        self._changes = buffers.changes
        self.patching = patching = Patching(engine, buffers)
        self._preflight = Preflight(
            engine, patching, buffers, settings.load_timeout_s, self._replica
        )
        self._held: _Held | None = None  # from the start of its load until the next one's
        self._turns: set[Turn] = set()
        self._awaited: set[Turn] = set()  # by the drain
        self._drain = _Drain()  # the latest
        self._pause_limit: asyncio.TimerHandle | None = None
        self._loaded_from = WeakKeyDictionary[Buffer, Manifest]()
        self.pace = Pace()
        self._closed_at_s: float | None = -math.inf  # None while the door is open
        self._is_suspect = False
        self._stalling = engine if isinstance(engine, StallingEngine) else None
        self._load_s = 0.0
        self._pinned_drain_s = 0.0  # the last drain, if the engine kept its buffer meanwhile
        self._trouble: str | None = "starting: the engine is loading its first version"
        self.last: Load | None = None  # the latest that succeeded
        self.swap_pause_s = 0.0
        buffers.on_condemned = self._note_rot
        admission.wait_for_engine = self._delay_pin
        admission.why_skipped = lambda: self._preflight.refusal
        self._replica.has_engine_rollouts = lambda: self._turns
        self._replica.engine_trouble = self._engine_trouble

    @property
    def version(self) -> int:
        return self.last.version if self.last else 0

    # What requests see.

    async def check_ready(self) -> None:
        self.check(now_s())
        await self._admission.check_ready(self.version)

    async def admit(self, wanted: Wanted = ANY, demand: Demand = UNBOUNDED) -> Turn:
        arrived_at_s, min_version = now_s(), max(wanted.least, self._admission.newest_pinned)
        self._admission.check_wanted(wanted, max(min_version, self.version))
        self.check(arrived_at_s)
        if self.version >= min_version and self._fits_in_drain(demand):
            with contextlib.suppress(Stale):  # The next version may be fresh enough.
                if turn := await self._take_turn(arrived_at_s, demand):
                    return turn
        while True:
            patience_s = arrived_at_s + self._settings.wait_s - now_s()
            await self._changes.until(
                lambda: self._trouble or self._admission.is_closed or self._offers(min_version),
                patience_s,
            )
            if not self._offers(min_version):
                self.check(arrived_at_s)
                raise Stale(
                    f"waited {self._settings.wait_s:g} s for version"
                    f" {max(min_version, self._buffers.version)}, and has {self.version}"
                )
            self._admission.check_wanted(wanted, self.version)
            if turn := await self._take_turn(arrived_at_s, demand):
                return turn

    async def read_head(self) -> int:
        """Returns the newest version, from a read that is issued now. Raises Stale without one."""
        arrived_at_s, watcher = now_s(), self._watcher
        self._admission.check_wanted(ANY, self.version)
        self.check(arrived_at_s)
        await watcher.refresh(arrived_at_s, self._settings.wait_s)
        if not (watcher.read and watcher.read.asked_at_s > arrived_at_s):
            raise Stale(f"can't tell which version is the newest: {watcher.trouble}")
        return watcher.read.version

    async def drain(self, timeout_s: float) -> None:
        """Before the worker stops, once it admits no more."""
        await self._changes.until(lambda: not self._turns, timeout_s)
        self._cut(self._turns)

    def delay(self) -> str | None:
        """What keeps the engine from the buffers' version."""
        if self._held is None or self._closed_at_s is None:
            return self._preflight.refusal
        if self._held.load is self.last:
            return f"waiting for {len(self._turns_to_end())} rollouts to finish in the engine"
        return f"the engine is loading version {self._held.load.version}"

    def suspect(self) -> None:
        """A request has failed, so the engine is asked now."""
        self._is_suspect = True
        self._changes.announce()

    def check(self, arrived_at_s: float) -> None:
        if not self._replica.is_first:
            first = self._replica.first_host
            where = f", {first.name} at {first.address}" if first else ""
            raise Stale(f"this host has a later stage: ask its replica's first host{where}")
        self._admission.check(arrived_at_s)  # Trouble with the buffers is the cause of any other.
        if trouble := self._engine_trouble():
            raise Stale(trouble)
        self._admission.check(arrived_at_s, self.version)
        coming = self._preflight.approved or (self._held.load if self._held else None)
        if self._preflight.refusal and coming and coming.version < self._admission.newest_pinned:
            raise Stale(f"a reader has had a newer version: {self._preflight.refusal}")

    def _engine_trouble(self) -> str | None:
        if self._trouble:
            return self._trouble
        if self._stalling and self._stalling.is_stalled():
            return "the engine is making no progress, and may hang: try another worker"
        if self._closed_at_s and (closed_s := now_s() - self._closed_at_s) > self._settings.wait_s:
            return f"the engine has been changing its weights for {closed_s:.0f} s"
        return None

    async def _delay_pin(self, arrived_at_s: float) -> bool:
        """One pin on a version that the engine skips would stop all its requests until the next.
        So a pin waits for the engine's check. Returns whether it had to."""

        def is_checking() -> bool:
            return self._preflight.is_pending and not (self._trouble or self._admission.is_closed)

        if not is_checking():
            return False
        assert self._watcher.read is not None
        patience_s = arrived_at_s + self._watcher.read.lease_s - now_s()  # as long as readers wait
        if not await self._changes.until(lambda: not is_checking(), patience_s):
            raise Stale(f"the engine is still checking version {self._buffers.version}")
        return True

    def _offers(self, min_version: int) -> bool:
        return self._closed_at_s is None and self.version >= min_version

    def _fits_in_drain(self, demand: Demand) -> bool:
        drain = self._drain
        return drain.admits and (
            (demand.across_versions and drain.can_pause) or self._end_s(demand) < drain.ends_at_s
        )

    def _end_s(self, demand: Demand) -> float:
        return now_s() + self.pace.longest_s(demand.max_tokens)

    async def _take_turn(self, arrived_at_s: float, demand: Demand) -> Turn | None:
        """First the turn, and then the proof that it is fresh, which may take a round trip: with
        swaps back to back, the door would have closed again by then."""
        held = self._held
        assert held is not None
        self._turns.add(turn := Turn(held.load, self._end_turn))
        goes_on = demand.across_versions and self._drain.can_pause
        if self._closed_at_s is not None and not goes_on:
            self._drain.shorts_end_at_s = max(self._drain.shorts_end_at_s, self._end_s(demand))
        try:
            await self._admission.confirm(arrived_at_s, held.load.version)
        except BaseException:
            self._end_turn(turn)
            raise
        if turn.is_cut:
            self._end_turn(turn)
            return None
        # Not sooner, or the load might be gone before the engine had the request.
        turn.across_versions = demand.across_versions
        if turn.across_versions and self._drain.can_pause:
            self._stop_awaiting(turn)
        return turn

    def _end_turn(self, turn: Turn) -> None:
        self._turns.discard(turn)
        self._stop_awaiting(turn)
        if not self._turns and (self._admission.is_closed or self._replica.lack()):
            self._changes.announce()

    def _stop_awaiting(self, turn: Turn) -> None:
        if turn in self._awaited:
            self._awaited.remove(turn)
            if not self._awaited:
                self._changes.announce()

    # What the engine sees.

    async def run(self) -> None:
        await gather_or_cancel(
            forever("check a version", self._preflight.check_next), self._keep_loading()
        )

    async def _keep_loading(self) -> None:
        retry_s = _RETRY_S
        while True:
            held = await self._pin_newest()
            with held.pin, self._refusing_on_error(held):
                is_loaded = await self._load(held)
                if is_loaded:
                    await self._serve(held)
                else:
                    await self._end_every_turn()
            retry_s = _RETRY_S if is_loaded else min(2 * retry_s, _LONGEST_RETRY_S)
            if not is_loaded:
                await self._changes.until(self._is_replaced, retry_s)

    @contextlib.contextmanager
    def _refusing_on_error(self, held: _Held) -> Iterator[None]:
        """`run` will start again, and meanwhile no rollout may go on without the pin."""
        try:
            yield
        except Exception as error:
            self._fail(f"loading version {held.load.version} again, after: {describe(error)}")
            raise

    def _is_replaced(self) -> bool:
        return self._held is not None and self._buffers.version > self._held.load.version

    async def _pin_newest(self) -> _Held:
        """The last pin may have kept the builder waiting. Reaching the head saves a load and a
        drain, so it now gets as long as one of those, unless a version that it has is due."""
        buffers, head = self._buffers, self._watcher.version
        saves_s = max(self._load_s, self._pinned_drain_s, _LEAST_CATCH_UP_S)
        spare_s = self._time_to_spare_s(buffers.version)
        patience_s = min(saves_s, self._drain_s, _CATCH_UP_SHARE * spare_s)
        if not (buffers.is_single and self._preflight.approved):  # That pin holds the builder up.
            await self._changes.until(lambda: buffers.version >= head, patience_s)
        while True:
            await self._changes.until(lambda: buffers.can_load and not self._preflight.is_pending)
            pin = self._preflight.end()
            if self._has_all_hosts():
                break
            pin.release()  # A host that comes back may need the replica to move on.
            await self._changes.until(self._has_all_hosts)
        try:
            load = load_of(pin)
            if self.last and self._turns and self._drain.can_pause and self._can_go_on_with(pin):
                load = replace(load, follows=self.last.token)
            self._loaded_from[pin.buffer] = pin.manifest
            self._held = _Held(load, pin, Stages(self._engine, self.patching, self._replica, load))
        except OSError:  # Nothing else would ever release it.
            pin.release()
            raise
        return self._held

    def _has_all_hosts(self) -> bool:
        return self._replica.is_first and not self._replica.lack()

    def _can_go_on_with(self, pin: Pin | None) -> bool:
        can_pause = isinstance(self._engine, PausingEngine) and not self._trouble
        return bool(can_pause and pin and self.last and is_like(self.last, pin))

    async def _load(self, held: _Held) -> bool:
        if not held.load.follows:  # It need not be the version that the drain was for.
            await self._end_every_turn()
        load, began_s = held.load, now_s()
        self._watcher.timeline.mark(load.version, "finish")
        try:
            async with asyncio.timeout(self._settings.load_timeout_s):
                await held.stages.load()
        except Exception as error:  # An engine's bug must not end the worker, which feeds others.
            why = describe(error)
            if now_s() - began_s >= self._settings.load_timeout_s:
                why = f"it took more than {self._settings.load_timeout_s:g} s"
            self._fail(
                f"the engine could not load version {load.version}, and will try again: {why}"
            )
            return False
        if held.is_rotten:
            return False
        self._load_s = now_s() - began_s
        metrics.ENGINE_LOADS.observe(self._load_s)
        self._watcher.timeline.mark(load.version, "load")
        if self.last and self._closed_at_s:
            self.swap_pause_s = now_s() - self._closed_at_s
        say = logger.info if self._trouble else logger.debug
        self.last, self._trouble, self._closed_at_s = load, None, None
        if self._pause_limit:
            self._pause_limit.cancel()
        for turn in self._turns:
            turn.resume(load)
        say("the engine has version %d, after %.2f s", load.version, self._load_s)
        return True

    async def _serve(self, held: _Held) -> None:
        if not self._engine.maps_buffer:
            held.pin.release()
        self._preflight.begin(held.pin)
        self._changes.announce()
        # Those who waited take their turns, even if a newer version is here.
        await asyncio.sleep(0)

        def is_over() -> object:
            blocks_repair = self._buffers.damaged and held.pin in self._buffers.standby_pins
            # Its replacement has the same version, and the next one will need the room.
            maps_deleted = self._engine.maps_buffer and held.pin.buffer.is_deleted
            return self._preflight.approved or self._trouble or blocks_repair or maps_deleted

        async def serve_and_drain() -> None:
            await self._changes.until(is_over)
            await self._drain_for_load()
            is_drained.set()
            self._changes.announce()

        # The watch has the last word, or an engine that froze in the drain would go unreported.
        is_drained = asyncio.Event()
        watch = first_of(self._watch(held, is_drained), self._until_trouble())
        await gather_or_cancel(serve_and_drain(), watch)
        await (self._end_every_turn() if self._trouble else self._pause())

    async def _pause(self) -> None:
        """A request is paused for no longer than a new one would wait."""
        if self._pause_limit:
            self._pause_limit.cancel()
        if self._turns and isinstance(self._engine, PausingEngine):
            self._pause_limit = asyncio.get_running_loop().call_later(
                self._settings.wait_s, self._cut, self._turns
            )
            for turn in self._turns:
                turn.pause()
            await self._engine.pause()

    async def _until_trouble(self) -> None:
        await self._changes.until(lambda: self._trouble)

    async def _drain_for_load(self) -> None:
        self._closed_at_s = began_s = self._closed_at_s or now_s()
        can_pause = self._can_go_on_with(self._preflight.approved)
        self._drain = drain = _Drain(now_s() + self._drain_limit_s(), can_pause)
        # Short requests come in only while a long one runs, so that they can't prolong the drain.
        # One that outlasts its estimate counts as long from then on, and gets the whole drain.
        while self._turns_to_end() and not self._trouble and now_s() < drain.ends_at_s:
            drain.admits = True
            try:
                await self._until_drained(drain.ends_at_s)
            finally:
                drain.admits = False
            await self._until_drained(min(drain.shorts_end_at_s, drain.ends_at_s))
        await self._finish_drain(drain.ends_at_s)
        metrics.ENGINE_DRAINS.observe(now_s() - began_s)
        self._pinned_drain_s = now_s() - began_s if self._engine.maps_buffer else 0.0

    async def _end_every_turn(self) -> None:
        self._drain.can_pause = False
        await self._finish_drain(self._drain.ends_at_s)

    async def _finish_drain(self, by_s: float) -> None:
        await self._until_drained(by_s)
        patience_s = self._cut(self._turns_to_end())
        if stuck := await self._until_ended(patience_s + _LET_GO_S):
            logger.warning("the engine has not let go of %d requests", len(stuck))
            self._turns -= stuck

    def _turns_to_end(self) -> set[Turn]:
        return {it for it in self._turns if not (it.across_versions and self._drain.can_pause)}

    async def _until_drained(self, by_s: float) -> None:
        await self._until_ended(by_s - now_s(), lambda: self._trouble)

    async def _until_ended(
        self, timeout_s: float, gives_up: Callable[[], object] = lambda: False
    ) -> set[Turn]:
        """Waits for those that must end and have begun by now. Returns the ones that are left."""
        self._awaited = self._turns_to_end()
        await self._changes.until(lambda: not self._awaited or gives_up(), timeout_s)
        return self._awaited

    def _drain_limit_s(self) -> float:
        """A version that came during a load has used up some of its 30 s. The drain is shortened if
        that lets it be in time, but lasts until `drain_s` after the old version was replaced."""
        if (approved := self._preflight.approved) is None:
            return self._drain_s
        since_s = self._watcher.timeline.since_s
        owed_s = self._drain_s - since_s(approved.version, "build")
        allowed_s = _DRAIN_SHARE * self._time_to_spare_s(approved.version)
        unserved = range(self.version + 1, approved.version + 1)[-_MOST_DUE:]
        if self._buffers.is_single and any(since_s(it, "drain") for it in unserved):
            # The last load held up the build, so the engine was behind from its start. It would be
            # too far behind one lease after the next commit, if the trainer is at its quickest.
            replaced_s = max(since_s(it, "hear") for it in unserved)
            owed_s, read = self._drain_s - replaced_s, self._watcher.read
            if read and (fresh_s := read.lease_s - replaced_s - self._load_s) > 0:
                allowed_s = min(allowed_s, _DRAIN_SHARE * fresh_s)
        return min(self._drain_s, max(owed_s, allowed_s))

    def _cut(self, turns: Iterable[Turn]) -> float:
        """Returns how long the engine may take to answer."""
        spare_s = self._time_to_spare_s(self._watcher.version)
        patience_s = max(LEAST_CUT_S, min(_CUT_SHARE * spare_s, _LONGEST_CUT_S))
        for turn in turns:
            if not turn.is_cut:
                metrics.CUT_ROLLOUTS.inc()
                turn.cut(patience_s, by_fault=bool(self._trouble))
        return patience_s

    def _time_to_spare_s(self, newest: int) -> float:
        """Until a load must begin, for the oldest version up to this one that can still be in time.
        Hurrying for one that can't would only keep a slow engine from serving anybody."""
        unserved = range(self.version + 1, newest + 1)[-_MOST_DUE:]
        ages_s = (self._watcher.timeline.since_s(version, "hear") for version in unserved)
        spares_s = (_DUE_S - age_s - self._load_s for age_s in ages_s)
        return min((it for it in spares_s if it > 0), default=math.inf)

    async def _watch(self, held: _Held, is_drained: asyncio.Event) -> None:
        """Ends once the engine has lost it, or has said after the drain that it has not."""
        load, is_last = held.load, False
        while not is_last:
            await self._changes.until(lambda: self._is_suspect or is_drained.is_set(), _ASK_EVERY_S)
            is_last = is_drained.is_set()
            self._is_suspect, why = False, "it has stopped or restarted"
            try:
                async with asyncio.timeout(min(_ANSWER_S, self._settings.load_timeout_s)):
                    if await held.stages.hold():
                        continue
            except Exception as error:
                why = describe(error)
            self._fail(f"the engine has lost version {load.version}, and is loading again: {why}")
            return

    def _note_rot(self, buffer: Buffer, manifest: Manifest | None) -> None:
        """Nothing tells whether an engine took its copy before the damage or after."""
        if manifest and manifest is self._loaded_from.get(buffer):
            for turn in self._turns:
                turn.unsound |= turn.has_used(manifest.version)
            self._cut(it for it in self._turns if it.unsound)
        held = self._held
        if held and buffer is held.pin.buffer and manifest is held.pin.manifest:
            held.is_rotten = True
            self._fail(f"version {held.load.version} was damaged in memory: loading it again")

    def _fail(self, trouble: str) -> None:
        if trouble != self._trouble:
            logger.error("%s", trouble, extra={"version": self._held and self._held.load.version})
        metrics.ENGINE_FAILURES.inc()
        self.patching.doubt()
        self._trouble, self._closed_at_s = trouble, self._closed_at_s or now_s()
        self._cut(self._turns)
        self._changes.announce()
