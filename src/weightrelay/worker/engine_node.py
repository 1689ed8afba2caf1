"""This module adds engines to a worker, which then serves and reports the engines' version."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from aiohttp import web

from weightrelay.config import (
    VERDICTS,
    Cluster,
    EngineSettings,
    Settings,
    WorkerNode,
    split_address,
)
from weightrelay.errors import BadConfig, Stale
from weightrelay.net.access import ANYONE, API_KEY, OWN_REPLICA, Routes
from weightrelay.net.client import Client
from weightrelay.net.keyring import Role
from weightrelay.net.server import check_probe
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import SERVER, logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.weights.parts import WHOLE
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.builder import Builder
from weightrelay.worker.building.in_place import InPlaceBuilder
from weightrelay.worker.engine import (
    Engine,
    Json,
    Load,
    MakeEngine,
    Setup,
    SpanningEngine,
    StartingEngine,
    describe,
)
from weightrelay.worker.node import Worker
from weightrelay.worker.serving.dispatcher import Dispatcher
from weightrelay.worker.serving.gateway import Gateway
from weightrelay.worker.serving.loader import Loader
from weightrelay.worker.serving.stages import OwnStage
from weightrelay.worker.single_buffer import SingleBuffer


def engines_for(
    cluster: Cluster,
    node: WorkerNode,
    make_engine: MakeEngine,
    shared_keys: Callable[[], list[bytes]] = list,
    *,
    is_live: bool = True,
) -> list[Engine]:
    """Makes this worker's engines. A worker for one fixed version has only one engine."""
    settings = cluster.engine
    assert settings is not None
    options, folder = settings.options_of(node.name), cluster.data_dir(node)
    part, host = node.model_part, split_address(node.address)[0]
    setup = Setup(node.name, settings.model, options[0], folder, part, host, shared_keys)
    setup = replace(setup, verdicts_dir=cluster.path_of(VERDICTS))
    if len(options) == 1 or not is_live:
        engine = make_engine(setup)
        if part != WHOLE and not isinstance(engine, SpanningEngine):
            raise BadConfig(
                f"the engine {settings.kind!r} needs the whole model on one host, and {node.name}"
                " holds only a part: use vllm, or take the worker out of its replica"
            )
        return [engine]
    _check_can_share(settings, node, options)
    engines = []
    for number, own in enumerate(options):
        its = replace(setup, options=own, data_dir=_folder_of(cluster, node, number))
        engines.append(make_engine(replace(its, number=number, host_dir=folder)))
        if engines[-1].maps_buffer:
            raise BadConfig(
                f"the engine {settings.kind!r} serves from the worker's own buffer, so a worker can"
                " have only one: leave out engine.servers"
            )
    return engines


def _folder_of(cluster: Cluster, node: WorkerNode, number: int) -> Path:
    return cluster.data_dir(node) / f"server-{number}"


def _check_can_share(settings: EngineSettings, node: WorkerNode, options: list[Json]) -> None:
    if settings.allow_attach:
        raise BadConfig("several engine.servers share one buffer: leave out allow_attach")
    if node.replica:
        raise BadConfig(f"{node.name} is part of a replica, so it can't have several servers")
    for key in ("url", "devices"):
        given = [str(it[key]).rstrip("/") for it in options if key in it]
        if twice := next((it for it in given if given.count(it) > 1), None):
            raise BadConfig(f"two of engine.servers have the {key} {twice}: give each its own")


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
        keys, is_live = client.keys.shared_keys, version is None
        self._engines = engines = engines_for(cluster, node, make_engine, keys, is_live=is_live)
        self._is_single = not (engines[0].maps_buffer or settings.allow_attach)
        super().__init__(cluster, node, client, version)
        self._dispatcher = Dispatcher(
            engines, settings, drain_s, self.admission, self._watcher, self._buffers
        )
        self._loaders = self._dispatcher.loaders
        patching = self._loaders[0].patching
        self._stage = OwnStage(
            engines[0], patching, self.replica, self._buffers, settings.load_timeout_s
        )
        self._gateway = Gateway(engines, self._dispatcher, settings)
        for metric in metrics.OF_ENGINE:
            metrics.REGISTRIES["worker"].register(metric)
        for number, loader in enumerate(self._loaders if not self.replica.is_split else ()):
            self._measure(number, loader)

    def _measure(self, number: int, loader: Loader) -> None:
        metrics.ENGINE_UP.labels(number).set_function(lambda: not self._why_out(loader))
        metrics.ENGINE_VERSION.labels(number).set_function(lambda: loader.version)
        metrics.ENGINE_REQUESTS.labels(number).set_function(lambda: len(loader.traffic.turns))

    def _why_out(self, loader: Loader) -> str | None:
        return self._dispatcher.why_out(loader, self._dispatcher.version)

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
        return self._dispatcher.last if self.replica.is_first else self._stage.last

    async def run(self) -> None:
        loops = [self._run_engine(*it) for it in enumerate(self._loaders)]
        if len(loops) > 1:
            loops.append(forever("share the buffer", self._dispatcher.sharing.look))
        await gather_or_cancel(super().run(), *loops)

    async def _run_engine(self, number: int, loader: Loader) -> None:
        if len(self._loaders) > 1:
            loader.number = number
            SERVER.set(number)
            with contextlib.suppress(OSError):  # A full disk must not keep the engine from serving.
                _folder_of(self._client.cluster, self._node, number).mkdir(exist_ok=True)
        staging = forever("stage a patch", loader.patching.stage_next)
        await gather_or_cancel(self._keep_loaded(loader), staging)

    async def _keep_loaded(self, loader: Loader) -> None:
        if isinstance(engine := loader.engine, StartingEngine):
            has_version = self._buffers.changes.until(lambda: self._buffers.manifest)
            await first_of(self._start_ahead(engine), has_version)
        await forever("load the engine", loader.run)

    async def _start_ahead(self, engine: StartingEngine) -> None:
        self._buffers.first_files = self._buffers.first_files or asyncio.Future()
        layout, files = await self._buffers.first_files
        try:
            await engine.start_ahead(layout, files)
        except Exception as error:  # An engine's bug must not end the worker, which supplies peers.
            logger.info("the engine can't start before its first load: %s", describe(error))

    async def close(self) -> None:
        await asyncio.gather(*(it.close() for it in self._engines))
        await super().close()

    async def _drain_rollouts(self, timeout_s: float) -> None:
        in_engines = self._dispatcher.drain(timeout_s)
        await gather_or_cancel(super()._drain_rollouts(timeout_s), in_engines)

    def status(self, ready: bool) -> dict[str, Any]:
        load, loaders = self._loaded, self._loaders
        current = [it for it in loaders if it.version == self._dispatcher.version]
        # A patch is the usual load, so any other kind is the one to show.
        last_loads = sorted((it.patching.last_load for it in current), key=lambda it: it == "patch")
        servers = {"servers": list(map(self._status_of, loaders))} if len(loaders) > 1 else {}
        return super().status(ready) | {
            "version": load.version if load else 0,
            "hash": load.hash if load else None,
            "state": self._state(ready, has_served=load is not None),
            "last_load": last_loads[0],
            "buffer_version": self._buffers.version,
            "swap_pause_s": max(it.swap_pause_s for it in current),
            "delay": self._dispatcher.delay() or self._builder.delay(),
            **servers,
        }

    def _status_of(self, loader: Loader) -> dict[str, Any]:
        return {
            "version": loader.version,
            "reason": self._why_out(loader),
            "delay": loader.delay(),
            "requests": len(loader.traffic.turns),
            "last_load": loader.patching.last_load,
            "swap_pause_s": loader.swap_pause_s,
        }

    async def check_ready(self) -> None:
        if self.replica.is_first:
            await self._dispatcher.check_ready()
        else:
            await self.admission.check_ready(self._check_stage().version)

    def _check_now(self) -> None:
        if self.replica.is_first:
            self._dispatcher.check(now_s())
        else:
            self.admission.check(now_s(), self._check_stage().version)

    def _check_stage(self) -> Load:
        # Check the buffers first, since their trouble causes any other.
        self.admission.check(now_s())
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
        """Answers a router's health check, which succeeds only if a rollout would be admitted.

        So a live engine is not enough, and a replica's host that is not the first always fails.
        """
        check_probe(self._node, request)
        await self._dispatcher.check_ready()
        return web.Response()
