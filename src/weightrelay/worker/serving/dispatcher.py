"""This module admits each request, and gives it a turn in the least busy of the host's engines.

No client may see the version go backwards. So a request waits for the newest version that any
engine has loaded, and for the newest that a reader has pinned, since the buffers may be ahead of
the engines.
"""

import contextlib
import math
from collections.abc import Sequence

from weightrelay.config import EngineSettings
from weightrelay.errors import Stale
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.clock import now_s
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.engine import Engine, Load
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.serving.loader import Loader
from weightrelay.worker.serving.sharing import Sharing
from weightrelay.worker.serving.turns import UNBOUNDED, Demand, Turn
from weightrelay.worker.serving.wanted import ANY, Wanted

# An engine runs this many in one batch, so below that no request waits for another engine.
_FEW_REQUESTS = 32


class Dispatcher:
    def __init__(
        self,
        engines: Sequence[Engine],
        settings: EngineSettings,
        drain_s: float,
        admission: Admission,
        watcher: HeadWatcher,
        buffers: Buffers,
    ) -> None:
        self.loaders = [
            Loader(it, settings, drain_s, admission, watcher, buffers) for it in engines
        ]
        self.sharing = Sharing(self.loaders, drain_s, watcher, buffers)
        self._settings, self._admission, self._replica = settings, admission, admission.replica
        self._watcher, self._buffers, self._changes = watcher, buffers, buffers.changes
        self._waiting_count = 0  # This counts the waiting requests.
        buffers.on_condemned = self._note_rot
        # Only a host with one engine has readers, or is part of a replica.
        self._first = first = self.loaders[0]
        admission.wait_for_engine = self._delay_pin
        admission.why_skipped = lambda: first.preflight.refusal
        self._replica.has_engine_rollouts = lambda: first.traffic.turns
        self._replica.engine_trouble = lambda: first.trouble

    @property
    def foremost(self) -> Loader:
        """Returns the engine that represents the host: a healthy one with the newest version."""
        return max(self.loaders, key=lambda it: (it.version, not it.trouble, not it.is_doubted))

    @property
    def last(self) -> Load | None:
        return max(self.loaders, key=lambda it: it.version).last

    @property
    def version(self) -> int:
        return max(it.version for it in self.loaders)

    async def check_ready(self) -> None:
        self.check(now_s())
        await self._admission.check_ready(self.version)

    def check(self, arrived_at_s: float) -> None:
        if not self._replica.is_first:
            first = self._replica.first_host
            where = f", {first.name} at {first.address}" if first else ""
            raise Stale(f"this host has a later stage: ask its replica's first host{where}")
        # Check the buffers first, since their trouble causes any other.
        self._admission.check(arrived_at_s)
        version = self.version
        if all(self.why_out(it, version) for it in self.loaders):
            raise Stale(self._say_which(self.foremost, self.why_out(self.foremost, version)))
        self._admission.check(arrived_at_s, version)
        if why := self._first.skips(self._admission.newest_pinned):
            raise Stale(f"a reader has had a newer version: {why}")

    @staticmethod
    def why_out(loader: Loader, version: int) -> str | None:
        """Says why this engine takes no request, while the host is at that version."""
        return loader.trouble or loader.skips(version)

    def delay(self) -> str | None:
        """Says what keeps any engine from the buffers' version."""
        version = self.version
        out = [it for it in self.loaders if self.why_out(it, version)]
        if 0 < len(out) < len(self.loaders):
            why = self._say_which(out[0], self.why_out(out[0], version))
            return f"{len(out)} of {len(self.loaders)} servers out of service, {why}"
        return next((self._say_which(it, it.delay()) for it in self.loaders if it.delay()), None)

    async def admit(self, wanted: Wanted = ANY, demand: Demand = UNBOUNDED) -> Turn:
        arrived_at_s, min_version = now_s(), max(wanted.least, self._admission.newest_pinned)
        self._admission.check_wanted(wanted, max(min_version, self.version))
        self.check(arrived_at_s)
        loader = self._choose(min_version, demand)
        if loader and loader.traffic.closed_at_s is not None:
            with contextlib.suppress(Stale):  # The next version may be fresh enough.
                if turn := await self._take_turn(loader, arrived_at_s, demand):
                    return turn
        while True:
            await self._wait_for_an_engine(min_version, arrived_at_s + self._settings.wait_s)
            if not (loader := self._choose(min_version, may_wait=False)):
                self.check(arrived_at_s)
                raise Stale(
                    f"waited {self._settings.wait_s:g} s for version"
                    f" {max(min_version, self._buffers.version)}, and has {self.version}"
                )
            self._admission.check_wanted(wanted, loader.version)
            if turn := await self._take_turn(loader, arrived_at_s, demand):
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
        """Lets running requests finish before the worker stops, and cuts the rest."""
        traffics = [it.traffic for it in self.loaders]
        await self._changes.until(lambda: not any(it.turns for it in traffics), timeout_s)
        for traffic in traffics:
            traffic.cut(traffic.turns)

    async def _wait_for_an_engine(self, min_version: int, until_s: float) -> None:
        def is_decided() -> object:
            has_failed = all(it.traffic.failure for it in self.loaders)
            return has_failed or self._admission.is_closed or self._choose(min_version)

        self._waiting_count += 1
        try:
            await self._changes.until(is_decided, until_s - now_s())
        finally:
            self._waiting_count -= 1

    def _choose(
        self, min_version: int, in_drain: Demand | None = None, *, may_wait: bool = True
    ) -> Loader | None:
        """Returns the engine that should take a request now, if any can.

        Engines end their swaps at different times. The first to reopen takes only its share of the
        requests, or it would queue them all while the others were idle a moment later. An engine
        that may be frozen takes none while another engine is about to reopen.
        """
        least = max(min_version, self.version)
        sound = [it for it in self.loaders if not self.why_out(it, least)] or self.loaders
        ready = [
            it
            for it in sound
            if it.version >= least
            if it.traffic.closed_at_s is None or (in_drain and it.traffic.fits_in_drain(in_drain))
        ]
        best = min(ready, key=lambda it: (it.is_doubted, len(it.traffic.turns)), default=None)
        if not (
            best and may_wait and (best.is_doubted or len(best.traffic.turns) >= _FEW_REQUESTS)
        ):
            return best
        others = (it for it in sound if not (it in ready or it.is_doubted))
        coming = [it for it in others if not self.sharing.is_late(it)]
        if best.is_doubted:
            return None if coming else best
        request_count = self._waiting_count + sum(len(it.traffic.turns) for it in ready + coming)
        share = math.ceil(request_count / len(ready + coming))
        return None if coming and len(best.traffic.turns) >= share else best

    async def _take_turn(self, loader: Loader, arrived_s: float, demand: Demand) -> Turn | None:
        assert loader.last is not None
        return await loader.traffic.take_turn(loader.last, arrived_s, demand)

    def _say_which(self, loader: Loader, text: str | None) -> str:
        is_alone = len(self.loaders) == 1
        return str(text) if is_alone else f"server {self.loaders.index(loader)}: {text}"

    def _note_rot(self, buffer: Buffer, manifest: Manifest | None) -> None:
        for loader in self.loaders:
            loader.note_rot(buffer, manifest)

    async def _delay_pin(self, arrived_at_s: float) -> bool:
        """Makes a reader's pin wait for the engine's check, and returns whether it had to wait.

        One pin on a version that the engine skips would stop all requests until the next version.
        """

        def is_checking() -> bool:
            has_ended = self._first.traffic.failure or self._admission.is_closed
            return self._first.preflight.is_pending and not has_ended

        if not is_checking():
            return False
        assert self._watcher.read is not None
        patience_s = arrived_at_s + self._watcher.read.lease_s - now_s()  # Readers wait this long.
        if not await self._changes.until(lambda: not is_checking(), patience_s):
            raise Stale(f"the engine is still checking version {self._buffers.version}")
        return True
