"""A worker with an engine. It serves and reports the engine's version, not its buffers'."""

from typing import Any

from weightrelay.config import Cluster, Node, WorkerNode
from weightrelay.net.access import API_KEY, Routes
from weightrelay.net.client import Client
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.worker.engine import MakeEngine, Setup
from weightrelay.worker.node import Worker
from weightrelay.worker.serving.gateway import Gateway
from weightrelay.worker.serving.loader import Loader


def setup_for(cluster: Cluster, node: Node) -> Setup:
    settings = cluster.engine
    assert settings is not None
    options = settings.options | settings.worker_options.get(node.name, {})
    return Setup(node.name, settings.model, options, cluster.data_dir(node))


class EngineWorker(Worker):
    def __init__(
        self, cluster: Cluster, node: WorkerNode, client: Client, make_engine: MakeEngine
    ) -> None:
        super().__init__(cluster, node, client)
        settings, drain_s = cluster.engine, cluster.settings.drain_s
        assert settings is not None
        self._engine = make_engine(setup_for(cluster, node))
        self._loader = Loader(
            self._engine, settings, drain_s, self.admission, self._watcher, self._buffers
        )
        self._gateway = Gateway(self._engine, self._loader, settings)
        for metric in metrics.OF_ENGINE:
            metrics.REGISTRIES["worker"].register(metric)
        metrics.ACTIVE_VERSION.set_function(lambda: self._loader.version)

    async def run(self) -> None:
        await gather_or_cancel(super().run(), forever("load the engine", self._loader.run))

    async def close(self) -> None:
        await self._engine.close()
        await super().close()

    async def _drain_rollouts(self, timeout_s: float) -> None:
        await gather_or_cancel(super()._drain_rollouts(timeout_s), self._loader.drain(timeout_s))

    def status(self, ready: bool) -> dict[str, Any]:
        load = self._loader.last
        return super().status(ready) | {
            "version": self._loader.version,
            "hash": load.hash if load else None,
            "state": self._state(ready, has_served=load is not None),
            "buffer_version": self._buffers.version,
            "swap_pause_s": self._loader.swap_pause_s,
            "delay": self._loader.delay() or self._builder.delay(),
        }

    async def check_ready(self) -> None:
        await self._loader.check_ready()

    def _check_now(self) -> None:
        self._loader.check(now_s())

    def routes(self) -> Routes:
        return {**super().routes(), (API_KEY,): self._gateway.routes(self._open_requests)}
