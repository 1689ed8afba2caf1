"""This module admits or refuses every rollout, whether over HTTP or from a process on the host.

In a replica, the first host decides. The other hosts refuse what they can tell that the first host
would refuse, and ask it about the rest.
"""

import contextlib
from collections.abc import Awaitable, Callable, Iterator

from weightrelay.errors import Stale
from weightrelay.protocol.freshness import Verdict, judge
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.replica import PinAnswer, PinQuestion
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.building.builder import Builder
from weightrelay.worker.building.fixed import FixedBuilder
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.replica import Replica
from weightrelay.worker.serving.programs import Programs
from weightrelay.worker.serving.wanted import ANY, Wanted

_PROBE_PATIENCE_S = 3.0  # A read behind pieces on a full link can take over a second.


@contextlib.contextmanager
def counted() -> Iterator[None]:
    try:
        yield
    except Stale:
        metrics.ROLLOUTS.labels("refused").inc()
        raise
    metrics.ROLLOUTS.labels("admitted").inc()


class Admission:
    def __init__(
        self,
        watcher: HeadWatcher,
        buffers: Buffers,
        builder: Builder | FixedBuilder,
        replica: Replica,
    ) -> None:
        self.replica = replica
        self._watcher = watcher
        self._buffers = buffers
        self._builder = builder
        self.until_openable, self.notice_deletion = buffers.until_openable, buffers.notice_deletion
        self.is_closed = False
        self.programs = Programs(self.confirm, buffers)
        # An engine lags the buffers, and must not serve an older version than any reader has
        # pinned. See `Loader`.
        self.newest_pinned = 0
        self.wait_for_engine: Callable[[float], Awaitable[bool]] | None = None
        # This says why the engine skips the active version, if it does.
        self.why_skipped: Callable[[], str | None] = lambda: None

    def close(self) -> None:
        """Refuses all further rollouts, because the worker is stopping."""
        self.is_closed = True
        self._buffers.changes.announce()

    async def admit(self, wanted: Wanted = ANY) -> Pin:
        self._check_has_readers()
        with counted():
            await self.confirm(arrived_at_s := now_s())
            if not self.replica.is_first:
                return await self._pin_what_is_served(wanted, arrived_at_s)
            while self.wait_for_engine and await self.wait_for_engine(arrived_at_s):
                await self.confirm(arrived_at_s)
            if why := self.why_skipped():
                return await self._pin_fallback(why, wanted, arrived_at_s)
            self.check_wanted(wanted, self._buffers.version)
        self.newest_pinned = self._buffers.version
        return self._buffers.pin()  # Nothing may be awaited between the check and the pin.

    @property
    def _offered(self) -> Manifest | None:
        return (self._buffers.fallback if self.why_skipped() else None) or self._buffers.manifest

    async def _pin_fallback(self, why: str, wanted: Wanted, arrived_at_s: float) -> Pin:
        older = self._buffers.fallback
        if not older or older.version < max(wanted.least, self.newest_pinned):
            raise Stale(why)
        self.check_wanted(wanted, older.version)
        self.newest_pinned = older.version
        with contextlib.ExitStack() as on_refusal:
            pin = on_refusal.enter_context(self._buffers.pin_fallback())
            await self.confirm(arrived_at_s, pin.version)
            if pin.revoked.is_set():
                raise Stale(why)
            on_refusal.pop_all()
        return pin

    async def admit_exactly(self, version: int, hash: str) -> Pin:
        """Admits a pin on a named version.

        It is a new rollout like any other, unless it is a later stage of a rollout that still has
        its pin on the first host. A new rollout can pass for such a stage, so both must be fresh.
        """
        self._check_has_readers()
        arrived_at_s, manifest = now_s(), self._offered
        if self.replica.is_first:
            if self.replica.is_split and self._is_running(version, hash, here=True):
                await self._confirm_fresh(arrived_at_s, version)
                return await self.replica.pin_exactly(version, hash)
            self.check(arrived_at_s)
            if not manifest or (manifest.version, manifest.hash) != (version, hash):
                raise self._buffers.not_served(version, hash)
            return await self.admit(Wanted(version, version))
        if (await self.replica.ask_for_pin((version, hash))).is_new:
            await self.confirm(arrived_at_s, version)
        else:
            await self._confirm_fresh(arrived_at_s, version)
        return await self.replica.pin_exactly(version, hash)

    async def answer(self, asked: PinQuestion) -> PinAnswer:
        """Admits, on the first host, a pin for a reader on another host."""
        if not self.replica.is_first or asked.host not in self.replica.hosts:
            raise Stale(f"{asked.host.name} has no part in its replica")
        if asked.exactly and self._is_running(*asked.exactly, here=False):
            await self._confirm_fresh(now_s(), asked.exactly[0])
            return PinAnswer(*asked.exactly, is_new=False)
        with await (self.admit_exactly(*asked.exactly) if asked.exactly else self.admit()) as pin:
            return PinAnswer(pin.version, pin.hash, is_new=True)

    def _is_running(self, version: int, hash: str, *, here: bool) -> bool:
        """Returns whether a rollout on that version still has a pin on this first host.

        If the new pin is `here`, exact pins don't count, or a chain of them could keep a replaced
        version for ever.
        """
        firsts = (pin for pin in self._buffers.rollouts if not (here and pin.is_exact))
        return any((pin.version, pin.hash) == (version, hash) for pin in firsts)

    async def _pin_what_is_served(self, wanted: Wanted, arrived_at_s: float) -> Pin:
        last = None
        while True:
            answer = await self.replica.ask_for_pin(None)
            await self.confirm(arrived_at_s, answer.version)
            self.check_wanted(wanted, answer.version)
            if answer.version < wanted.least:
                raise Stale(f"its replica serves version {answer.version}, and not {wanted.least}")
            # An older answer was overtaken by a swap, unless it is the first host's fallback.
            if self._buffers.version <= answer.version or answer == last:
                return await self.replica.pin_exactly(answer.version, answer.hash)
            last = answer

    def check_wanted(self, wanted: Wanted, version: int) -> None:
        """Raises unless the request may be answered here, by this version or a later one."""
        wanted.check_not_passed(version)

    async def until_version(self, wanted: Wanted, wait_s: float) -> None:
        """Waits until the buffers have the least wanted version or a later one, or raises Stale."""
        buffers, version = self._buffers, wanted.least
        # Other hosts must ask the first.
        offered = self._offered if self.replica.is_first else None
        self.check_wanted(wanted, offered.version if offered else 0)
        if buffers.version < version:
            self.check(now_s())
            await buffers.changes.until(
                lambda: buffers.version >= version or self.is_closed, wait_s
            )
        if buffers.version < version:
            self.check(now_s())
            raise Stale(f"waited {wait_s:g} s for version {version}, and has {buffers.version}")

    async def confirm(self, arrived_at_s: float, version: int | None = None) -> None:
        """Raises Stale unless that version, by default the active one, is fresh enough to serve."""
        while (patience_s := self.check(arrived_at_s, version)) is not None:
            await self._watcher.refresh(arrived_at_s, patience_s)

    async def _confirm_fresh(self, arrived_at_s: float, version: int) -> None:
        """Does what `confirm` does, for a running rollout that a drain or a handover waits for."""
        while (patience_s := self._check_fresh(arrived_at_s, version)) is not None:
            await self._watcher.refresh(arrived_at_s, patience_s)

    async def check_ready(self, version: int | None = None) -> None:
        """Raises Stale unless a rollout would be admitted. Probes wait less long than rollouts."""
        arrived_at_s = now_s()
        if (patience_s := self.check(arrived_at_s, version)) is not None:
            await self._watcher.refresh(arrived_at_s, min(patience_s, _PROBE_PATIENCE_S))
            if self.check(arrived_at_s, version) is not None:
                raise Stale(f"perhaps too far behind, and can't tell: {self._watcher.trouble}")

    def check(self, arrived_at_s: float, version: int | None = None) -> float | None:
        """Raises Stale, or returns None to admit, or returns how long to wait for a newer read."""
        patience_s = self.check_host(arrived_at_s, version)
        if lack := self.replica.lack():
            raise Stale(lack)
        return patience_s

    def check_host(self, arrived_at_s: float, version: int | None = None) -> float | None:
        """Does what `check` does, but ignores what the replica's other hosts hold."""
        self._check_open()
        return self._check_fresh(arrived_at_s, version)

    def _check_fresh(self, arrived_at_s: float, version: int | None) -> float | None:
        read, manifest, now = self._watcher.read, self._buffers.manifest, now_s()
        cause = self._builder.trouble or self.replica.delay()
        trouble = f" ({cause})" if cause else ""
        if read is None:
            raise Stale(f"starting: {self._watcher.trouble}")
        age_s, version = now - read.asked_at_s, version or self._buffers.version
        verdict = judge(read, version, arrived_at_s, now)
        if verdict is Verdict.CUT_OFF:  # This comes first, since being cut off also blocks a build.
            cut_off = f"cut off from the head for {age_s:.0f} s: {self._watcher.trouble}"
            raise Stale(cut_off if manifest else f"starting: {cut_off}")
        if manifest is None:
            doing = f"fetching version {read.version}" if read.version else "nothing is published"
            raise Stale(f"starting: {doing}{trouble}")
        self._check_sound(trouble)
        if verdict is Verdict.BEHIND:
            raise Stale(f"{read.version - version} versions behind the head: catching up{trouble}")
        return read.lease_s - age_s if verdict is Verdict.ASK else None

    def _check_has_readers(self) -> None:
        if self._buffers.is_single:
            raise Stale(
                "this worker keeps one copy of the weights, for its engine alone: to attach to it,"
                " set allow_attach = true under [engine] in cluster.toml, and restart it"
            )

    def _check_open(self) -> None:
        if self.is_closed:
            raise Stale("draining: this worker has been told to stop, so use another")

    def _check_sound(self, trouble: str) -> None:
        version = self._buffers.version
        # Deleted files fail no rollout. But readers need them, so a failed repair must show.
        if self._buffers.is_rotten or (self._buffers.damaged and self._builder.trouble):
            raise Stale(f"version {version} was damaged in memory: repairing it{trouble}")


class FixedAdmission(Admission):
    """This is for `worker --version`. Its version is never stale, but a request must name it."""

    def __init__(
        self, watcher: HeadWatcher, buffers: Buffers, builder: FixedBuilder, replica: Replica
    ) -> None:
        super().__init__(watcher, buffers, builder, replica)
        self._version = builder.version

    def check_wanted(self, wanted: Wanted, version: int) -> None:
        if wanted != Wanted(version := self._version, version):
            raise Stale(
                f"this worker serves only version {version}, to requests and pins that name it:"
                f" use a live worker, or give weights_version={version} or pin(version={version})"
            )

    def check_host(self, arrived_at_s: float, version: int | None = None) -> None:
        trouble = f" ({self._builder.trouble})" if self._builder.trouble else ""
        self._check_open()
        if self._buffers.manifest is None:
            raise Stale(f"starting: fetching version {self._version}{trouble}")
        self._check_sound(trouble)
