"""This module builds the one version of `worker --version`, and rebuilds it after damage.

Such a worker reads through the relays as `export` does. So it has no peers, and no relay lists it.
"""

import numpy as np

from weightrelay.config import Settings
from weightrelay.errors import BadConfig, Corrupt, WeightRelayError
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import core_count, in_thread
from weightrelay.storage.chain import NotKept, find_kept
from weightrelay.storage.rebuild import Held, Rebuilder
from weightrelay.storage.region import RegionRelays
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.checkpoints import read_checkpoint
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.building.scrubber import Scrubber


class FixedBuilder:
    swap_pause_s, is_pre_applying = 0.0, False

    def __init__(
        self, version: int, settings: Settings, relays: RegionRelays, buffers: Buffers
    ) -> None:
        self.version, self._relays, self._buffers = version, relays, buffers
        self._passes = passes = Passes(settings.threads or core_count())
        self._rebuilder = Rebuilder(relays.supply, passes.pool, passes.threads)
        self.scrubber = Scrubber(buffers, settings.scrub_pause_s, buffers.changes.announce, bool)
        self.trouble: str | None = None
        self._leftover: Buffer | None = None

    def delay(self) -> str | None:
        return self.trouble

    async def take_up_leftovers(self) -> None:
        self._leftover = await in_thread(None, self._buffers.take_up_leftovers)

    async def work_once(self) -> None:
        buffers = self._buffers
        await buffers.changes.until(lambda: buffers.damaged or not buffers.manifest)
        began_s = now_s()
        try:
            await self._build(*await self._find())
        except NotKept as error:
            raise BadConfig(str(error)) from None
        except WeightRelayError as error:
            self.trouble = str(error)
            raise
        self.trouble = None
        logger.info("serving only version %d, after %.2f s", self.version, now_s() - began_s)

    async def _find(self) -> tuple[Manifest, Route]:
        """Returns the version's manifest and a route to it.

        Deleted files are rebuilt from memory, even after the stores have deleted the version. If
        that fails because the memory is corrupt, the scrubber finds the corruption.
        """
        if (held := self._buffers.manifest) and not self._buffers.is_rotten:
            return held, Route(held, ())
        supply, state = self._relays.supply, await self._relays.read_head()
        return await find_kept(supply, state, self.version, supply.committed)

    async def _build(self, target: Manifest, route: Route) -> None:
        buffers = self._buffers
        await buffers.drain_standby()
        standby = await buffers.claim_standby(target.layout)
        contents, active = standby.contents, buffers.active
        await self._look_on_host(standby, target)

        async def make(span: range) -> None:
            async with standby.writing(rows := contents.rows(span)) as hashes:
                held = [Held(out := contents.places(rows), hashes)]
                if active and active.manifest:
                    held.append(active.contents.held_for(contents, rows))
                made = await self._rebuilder.make(route, target, span, out, held)
                contents.note(rows, target.hashes[rows], made.checks)

        await map_bounded(contents.lacking(target, target.spans), make, width=self._passes.width)
        checked_s = now_s()
        if len(wrong := await self._passes.find_wrong(standby, target)):
            contents.forget(wrong)
            raise Corrupt(f"version {target.version} changed in memory: check this host's RAM")
        buffers.stage(target, checked_s)
        buffers.swap()

    async def _look_on_host(self, standby: Buffer, target: Manifest) -> None:
        """Hashes any leftover buffer and reads any checkpoint. A chunk that matches a version on
        the route needs only the deltas since."""
        contents = standby.contents
        if standby is self._leftover:
            await self._passes.find_out(standby, np.arange(standby.layout.chunk_count))
        if (path := self._buffers.checkpoint) and len(
            rows := contents.unlike(target, contents.all_rows)
        ):
            await read_checkpoint(path, self._passes, standby, rows)
        self._leftover = self._buffers.checkpoint = None
