"""This module assembles a worker: its components, loops, routes and graceful stop.

`head_watcher.py` learns of a version, `swarm/` fetches its pieces, `building/` makes it in one of
the `buffers.py`, and `serving/` lets rollouts read it. `replica.py` keeps the worker in step with
the other hosts of its replica. `engine_node.py` adds an inference engine, and `process.py` runs
either kind of worker.
"""

import math
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

from aiohttp import web
from msgspec.structs import replace

from weightrelay.config import Cluster, Settings, WorkerNode, addresses_of
from weightrelay.errors import Missing, Stale
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.access import API_KEY, OWN_REPLICA, Routes
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.net.keyring import Role
from weightrelay.protocol import messages
from weightrelay.protocol.freshness import Read
from weightrelay.protocol.replica import Host, PinQuestion
from weightrelay.protocol.reports import MAX_TEXT, RESTARTING, Condition
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.stopping import OpenRequests
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.storage.region import RegionRelays
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.builder import Builder
from weightrelay.worker.building.fixed import FixedBuilder
from weightrelay.worker.farewell import has_broken_files
from weightrelay.worker.following import Following
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.leading import Leading
from weightrelay.worker.replica import Replica
from weightrelay.worker.serving.admission import Admission, FixedAdmission
from weightrelay.worker.serving.rollouts import Rollouts
from weightrelay.worker.swarm.supply import Swarm

_LAST_REPLIES_S = 3.0  # Clients get this long to collect the rollouts that a stop has cut short.


class Worker:
    def __init__(
        self, cluster: Cluster, node: WorkerNode, client: Client, version: int | None = None
    ) -> None:
        """Makes a worker. With a `version`, it serves only that, and has no head and no peers."""
        self._is_live = version is None
        self.will_restart: Callable[[], bool] = lambda: False
        # This says why the region's router doesn't list this worker.
        self.why_unlisted: Callable[[], str | None] = lambda: None
        settings, self._node, self._client = cluster.settings, node, client
        self._url = client.url(node.address)
        relays = Sources(
            client,
            lambda now: addresses_of(now.relays_of(node.region)),
            first=zlib.adler32(node.name.encode()),
        )
        self._high_water = high_water = HighWaterMark(cluster.cluster, cluster.data_dir(node))
        self._buffers = self._make_buffers(cluster.shm_dir(node.name), settings)
        self._buffers.on_deleted = self._wake_builder_for_repair
        self._watcher = HeadWatcher(cluster, node.address, relays, high_water, self._condition)
        self._swarm = Swarm(node, settings, relays, self._watcher, self._buffers)
        self.replica: Replica = Replica(
            node,
            relays,
            self._watcher,
            self._buffers,
            lambda: self.admission.check_host(now_s()),
        )
        self.replica.program_trouble = self._program_trouble
        self._leading = Leading(self.replica, self._watcher, self._buffers, settings.stop_timeout_s)
        self._following = Following(self.replica, self._leading, client, self._buffers)
        self._builder: Builder | FixedBuilder
        if version is None:
            self._builder = self._make_builder(settings)
            self.admission = Admission(self._watcher, self._buffers, self._builder, self.replica)
        else:
            # This lease never expires.
            self._watcher.read = Read(version, math.inf, settings.lease_s)
            region = RegionRelays(client, node.region)
            self._builder = fixed = FixedBuilder(version, settings, region, self._buffers)
            self.admission = FixedAdmission(self._watcher, self._buffers, fixed, self.replica)
        self._open_requests, self._stop_timeout_s = OpenRequests(), settings.stop_timeout_s
        metrics.HEAD_VERSION.set_function(lambda: self._watcher.version)
        # Alerts compare this with the head.
        metrics.ACTIVE_VERSION.set_function(lambda: self._version if self._is_live else math.nan)

    def _make_buffers(self, folder: Path, settings: Settings) -> Buffers:
        return Buffers(folder, settings, self._node.model_part)

    def _make_builder(self, settings: Settings) -> Builder:
        return Builder(
            settings, self._swarm, self._watcher, self._high_water, self._buffers, self.replica
        )

    @property
    def _version(self) -> int:
        oldest = self.admission.programs.oldest
        return oldest.version if oldest else self._buffers.version

    async def run(self) -> None:
        if not self._is_live:
            scrubbing = forever("scrub", self._builder.scrubber.work_once)
            await gather_or_cancel(self._build_until_closed(), scrubbing)
            return
        await gather_or_cancel(
            self._watcher.run(),
            self._build_until_closed(),
            forever("scrub", self._builder.scrubber.work_once),
            self._swarm.run(),
            self._following.run(),
        )

    def start_from(self, checkpoint: Path) -> None:
        """Sets a checkpoint to read for what old buffers lack. Call this before `run`."""
        self._buffers.checkpoint, self._buffers.is_resuming = checkpoint, True

    async def take_up_leftovers(self) -> None:
        """Adopts old buffers, and deletes the rest of its shared memory. Call this before `run`."""
        await self._builder.take_up_leftovers()

    def notice_deletion(self) -> None:
        self._buffers.notice_deletion()

    def _wake_builder_for_repair(self) -> None:
        logger.warning("a buffer's files have been deleted or edited: keep others out of shm_dir")
        self._watcher.changes.announce()

    async def _build_until_closed(self) -> None:
        """Builds until the stop, after which a new version would only cut draining rollouts."""
        is_closed = self._buffers.changes.until(lambda: self.admission.is_closed)
        await first_of(forever("build the head", self._builder.work_once), is_closed)

    async def drain(self) -> None:
        """Drains the rollouts. The worker supplies its peers to the end, and they then pick
        others."""
        self.admission.close()
        await self._drain_rollouts(self._stop_timeout_s)
        await self._open_requests.drain(_LAST_REPLIES_S)

    async def _drain_rollouts(self, timeout_s: float) -> None:
        deadline_s = now_s() + timeout_s
        await self.replica.drain(timeout_s)
        await self._buffers.drain(deadline_s - now_s())

    def _state(self, ready: bool, *, has_served: bool) -> str:
        if self.admission.is_closed:
            return "draining"
        if ready:
            return "serving"
        return "stale" if has_served or self._watcher.is_cut_off else "starting"

    def status(self, ready: bool) -> dict[str, Any]:
        watcher, manifest, read = self._watcher, self._buffers.manifest, self._watcher.read
        loaded: dict[str, Any] = {}
        if oldest := self.admission.programs.oldest:
            loaded = {"hash": oldest.hash or None, "buffer_version": self._buffers.version}
        return {
            "region": self._node.region,
            "url": self._url,
            "version": self._version,
            "hash": manifest.hash if manifest else None,
            "state": self._state(ready, has_served=manifest is not None),
            "head": read.version if read else None,
            "swap_pause_s": self._builder.swap_pause_s,
            "delay": self._builder.delay(),
            "staging": self._builder.is_pre_applying,
            "connected_s": 0 if watcher.is_cut_off else watcher.timeline.connected_s,
            "members_tag": self._client.cluster.members_tag,
            "keys_tag": self._client.keys.tag,
            "has_outdated_keys": self._client.keys.is_outdated,
            "unlisted": self.why_unlisted(),
            **self._swarm.status(),
            **self.replica.status(),
            **loaded,
        }

    async def check_ready(self) -> None:
        await self.admission.check_ready(self.admission.programs.served_version())
        self._check_replicas_programs()

    def _program_trouble(self) -> str | None:
        try:
            if version := self.admission.programs.served_version():
                self.admission.check_host(now_s(), version)
        except Stale as error:
            return str(error)[:MAX_TEXT]
        return None

    def _check_replicas_programs(self) -> None:
        if self.replica.is_split and (wait := self.replica.unloaded()):
            raise Stale(wait.reason)

    def routes(self) -> Routes:
        rollouts = Rollouts(self.admission)
        return {
            (API_KEY,): [
                web.post("/rollout", self._open_requests.counted(rollouts.handle)),
                web.route("*", "/v1/{rest:.*}", _lacks_engine),
            ],
            (Role.WORKER,): self._swarm.routes() if self._is_live else [],
            (Role.WORKER, OWN_REPLICA): [
                *self._leading.routes(),
                web.post(
                    "/replica/rollout", self._open_requests.counted(rollouts.handle_forwarded)
                ),
                web.post("/replica/read", self._open_requests.counted(rollouts.handle_read)),
                web.post("/replica/pin", self._admit_for_host),
                web.post("/replica/idle", self._answer_when_unneeded),
            ],
        }

    async def _admit_for_host(self, request: web.Request) -> web.Response:
        asked = messages.decode(await request.read(), PinQuestion)
        return web.Response(body=messages.encode(await self.admission.answer(asked)))

    async def _answer_when_unneeded(self, request: web.Request) -> web.Response:
        host = messages.decode(await request.read(), Host)
        await self.replica.until_unneeded(host, self._stop_timeout_s)
        return web.Response(body=messages.encode(True))

    async def close(self) -> None:
        # A worker that has failed says no goodbye, so that its absence is noticed.
        if self._is_live and self.admission.is_closed:
            is_due_back = self.will_restart() or await has_broken_files(self._client)
            state = RESTARTING if is_due_back else "stopped"
            last = replace(self._condition(), state=state, reason=None)
            await self._watcher.say_goodbye(last)

    def _check_now(self) -> None:
        """Raises Stale if a rollout is sure to be refused."""
        # Check the buffers first, since their trouble causes any other.
        self.admission.check(now_s())
        self.admission.check(now_s(), self.admission.programs.served_version())
        self._check_replicas_programs()

    def _condition(self) -> Condition:
        refusal = None
        try:
            self._check_now()
        except Stale as error:
            refusal = str(error)
        said = Condition.of(self._node.name, self.status(ready=refusal is None), refusal)
        return said if said.version else replace(said, seen_version=self._high_water.seen.version)


async def _lacks_engine(_: web.Request) -> NoReturn:
    raise Missing("this worker has no engine: set [engine] in cluster.toml, or use `up --engine`")
