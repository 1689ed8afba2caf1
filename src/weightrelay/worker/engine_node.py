"""A worker with an engine. It serves and reports the engine's version, not its buffers'."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Any

from aiohttp import web

from weightrelay.config import Cluster, Settings, WorkerNode, split_address
from weightrelay.errors import BadConfig, Stale
from weightrelay.net.access import ANYONE, API_KEY, OWN_REPLICA, Routes
from weightrelay.net.client import Client
from weightrelay.net.keyring import Role
from weightrelay.net.server import check_probe
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.weights.parts import WHOLE
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.builder import Builder
from weightrelay.worker.building.in_place import InPlaceBuilder
from weightrelay.worker.engine import (
    Engine,
    Load,
    MakeEngine,
    Setup,
    SpanningEngine,
    StartingEngine,
    describe,
)
from weightrelay.worker.node import Worker
from weightrelay.worker.serving.gateway import Gateway
from weightrelay.worker.serving.loader import Loader
from weightrelay.worker.serving.stages import OwnStage
from weightrelay.worker.single_buffer import SingleBuffer


def engine_for(
    cluster: Cluster,
    node: WorkerNode,
    make_engine: MakeEngine,
    shared_keys: Callable[[], list[bytes]] = list,
) -> Engine:
    settings = cluster.engine
    assert settings is not None
    options = settings.options | settings.worker_options.get(node.name, {})
    part, host = node.model_part, split_address(node.address)[0]
    engine = make_engine(
        Setup(node.name, settings.model, options, cluster.data_dir(node), part, host, shared_keys)
    )
    if part != WHOLE and not isinstance(engine, SpanningEngine):
        raise BadConfig(
            f"the engine {settings.kind!r} needs the whole model on one host, and {node.name}"
            " holds only a part: use vllm, or take the worker out of its replica"
        )
    return engine


class EngineWorker(Worker):
    def __init__(
        self,
        cluster: Cluster,
        node: WorkerNode,
        client: Client,
        make_engine: MakeEngine,
        version: int | None = None,
    ) -> None:
        settings, drain_s = cluster.engine, cluster.settings.drain_s
        assert settings is not None
        self._engine = engine_for(cluster, node, make_engine, client.keys.shared_keys)
        self._is_single = not (self._engine.maps_buffer or settings.allow_attach)
        super().__init__(cluster, node, client, version)
        self._loader = Loader(
            self._engine, settings, drain_s, self.admission, self._watcher, self._buffers
        )
        self._patching = self._loader.patching
        self._stage = OwnStage(
            self._engine, self._patching, self.replica, self._buffers, settings.load_timeout_s
        )
        self._gateway = Gateway(self._engine, self._loader, settings)
        for metric in metrics.OF_ENGINE:
            metrics.REGISTRIES["worker"].register(metric)

    def _make_buffers(self, folder: Path, settings: Settings) -> Buffers:
        kind = SingleBuffer if self._is_single else Buffers
        return kind(folder, settings, self._node.model_part)

    def _make_builder(self, settings: Settings) -> Builder:
        if not isinstance(buffer := self._buffers, SingleBuffer):
            return super()._make_builder(settings)
        return InPlaceBuilder(
            settings, self._swarm, self._watcher, self._high_water, buffer, self.replica
        )

    @property
    def _version(self) -> int:
        return self._loaded.version if self._loaded else 0

    @property
    def _loaded(self) -> Load | None:
        return self._loader.last if self.replica.is_first else self._stage.last

    async def run(self) -> None:
        staging = forever("stage a patch", self._patching.stage_next)
        await gather_or_cancel(super().run(), self._run_engine(), staging)

    async def _run_engine(self) -> None:
        if isinstance(engine := self._engine, StartingEngine):
            has_version = self._buffers.changes.until(lambda: self._buffers.manifest)
            await first_of(self._start_ahead(engine), has_version)
        await forever("load the engine", self._loader.run)

    async def _start_ahead(self, engine: StartingEngine) -> None:
        self._buffers.first_files = asyncio.Future()
        layout, files = await self._buffers.first_files
        try:
            await engine.start_ahead(layout, files)
        except Exception as error:  # An engine's bug must not end the worker, which feeds others.
            logger.info("the engine can't start before its first load: %s", describe(error))

    async def close(self) -> None:
        await self._engine.close()
        await super().close()

    async def _drain_rollouts(self, timeout_s: float) -> None:
        await gather_or_cancel(super()._drain_rollouts(timeout_s), self._loader.drain(timeout_s))

    def status(self, ready: bool) -> dict[str, Any]:
        load = self._loaded
        return super().status(ready) | {
            "version": load.version if load else 0,
            "hash": load.hash if load else None,
            "state": self._state(ready, has_served=load is not None),
            "last_load": self._patching.last_load,
            "buffer_version": self._buffers.version,
            "swap_pause_s": self._loader.swap_pause_s,
            "delay": self._loader.delay() or self._builder.delay(),
        }

    async def check_ready(self) -> None:
        if self.replica.is_first:
            await self._loader.check_ready()
        else:
            await self.admission.check_ready(self._check_stage().version)

    def _check_now(self) -> None:
        if self.replica.is_first:
            self._loader.check(now_s())
        else:
            self.admission.check(now_s(), self._check_stage().version)

    def _check_stage(self) -> Load:
        self.admission.check(now_s())  # Trouble with the buffers is the cause of any other.
        if self._stage.trouble or self._stage.last is None:
            raise Stale(self._stage.trouble)
        order = self.replica.agreement.order
        if order and order.first_host and order.engine_trouble:
            raise Stale(f"waiting for {order.first_host.name}: {order.engine_trouble}")
        return self._stage.last

    def routes(self) -> Routes:
        routes = super().routes()
        return {
            **routes,
            (ANYONE,): [web.get("/health", self._answer_health)],
            (API_KEY,): self._gateway.routes(self._open_requests),
            (Role.WORKER, OWN_REPLICA): [*routes[Role.WORKER, OWN_REPLICA], *self._stage.routes()],
        }

    async def more_metrics(self) -> bytes:
        return await self._gateway.engine_metrics()

    async def _answer_health(self, request: web.Request) -> web.Response:
        """Routers send rollouts wherever this succeeds, so a live engine is not enough, nor is a
        replica's later host that is ready."""
        check_probe(self._node, request)
        await self._loader.check_ready()
        return web.Response()
