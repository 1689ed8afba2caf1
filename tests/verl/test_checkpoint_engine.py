"""verl's own manager, worker groups and rollout workers on Ray, against a real cluster.

Its training and inference engines need GPUs, so small stand-ins give and take the tensors.
"""

import asyncio
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

import pytest
import ray
import torch
from verl.checkpoint_engine import (
    CheckpointEngineManager,
    CheckpointEngineRegistry,
    CheckpointEngineWorker,
)
from verl.single_controller.base import Worker
from verl.single_controller.base.decorator import Dispatch, register
from verl.single_controller.ray import RayClassWithInitArgs, RayResourcePool, RayWorkerGroup
from verl.utils.import_utils import import_external_libs
from verl.workers.config import CheckpointEngineConfig, RolloutConfig
from verl.workers.engine_workers import ActorRolloutRefWorker

from tests.conftest import Launch
from tests.publisher.reading import Bits, bits_of
from weightrelay.config import Settings
from weightrelay.errors import BadConfig
from weightrelay.integrations.verl import RelayCheckpointEngine
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.publisher import Publisher


def weights_of(seed: int) -> dict[str, Any]:
    torch.manual_seed(0)
    state = {f"layer.{n}": torch.randn(300 + n, 700).bfloat16() for n in range(5)}
    state["layer.0"][seed] += 1
    return state | {"bias": torch.randn(9), "count": torch.tensor(seed)}


class Trainer:
    """One of verl's training engines. With LoRA that it doesn't merge, it gives the frozen base."""

    is_param_offload_enabled = False

    def __init__(self, adapter_config: dict[str, Any] | None = None) -> None:
        self.updates, self.adapter_config = 0, adapter_config

    def get_per_tensor_param(self) -> tuple[Iterator[tuple[str, Any]], Any]:
        def gathered() -> Iterator[tuple[str, Any]]:
            for name, tensor in weights_of(self.updates).items():
                yield name, tensor
                tensor.zero_()  # Its memory goes to the next.

        self.updates += 1
        return gathered(), self.adapter_config


async def send(trainer: Trainer, engine: Any, global_steps: int) -> Any:
    """By verl's own code, which decides what a checkpoint engine is given."""
    worker = SimpleNamespace(actor=SimpleNamespace(engine=trainer), checkpoint_engine=engine)
    return await ActorRolloutRefWorker.update_weights(worker, global_steps, mode="weightrelay")


class Actor(Worker):  # type: ignore[misc]
    def __init__(self, config: Any) -> None:
        super().__init__()
        torch.distributed.init_process_group("gloo")
        import_external_libs(config.custom_backend_module)
        options = {"is_master": self.rank == 0, **config.engine_kwargs[config.backend]}
        self.engine = CheckpointEngineRegistry.new(config.backend, bucket_size=1, **options)
        self.trainer = Trainer()

    @register(dispatch_mode=Dispatch.ONE_TO_ALL, blocking=False)  # type: ignore[untyped-decorator]
    async def update_weights(self, global_steps: int, mode: str) -> Any:
        return await send(self.trainer, self.engine, global_steps)

    @register(dispatch_mode=Dispatch.DP_COMPUTE, blocking=False)  # type: ignore[untyped-decorator]
    def execute_checkpoint_engine(self, method: str, *args: Any, **kwargs: Any) -> Any:
        return getattr(self.engine, method)(*args, **kwargs)


class Server:
    async def update_weights(self, weights: Any, **_: Any) -> None:
        self.held = {name: tensor async for name, tensor in weights}


class Rollout(CheckpointEngineWorker):  # type: ignore[misc]
    def __init__(self, config: Any) -> None:
        super().__init__(RolloutConfig(name="vllm", checkpoint_engine=config), None, Server())

    @register(dispatch_mode=Dispatch.ONE_TO_ALL)  # type: ignore[untyped-decorator]
    def held(self) -> Bits:
        return bits_of(self.server_adapter.held)


class Replica:
    def __init__(self, workers: list[Any]) -> None:
        self.workers = workers

    async def _nothing(self, **_: Any) -> None:
        pass

    abort_all_requests = release_kv_cache = resume_kv_cache = resume_generation = _nothing


def group(kind: type, count: int, config: Any) -> Any:
    pool = RayResourcePool([count], use_gpu=False, max_colocate_count=1)
    return RayWorkerGroup(pool, RayClassWithInitArgs(ray.remote(kind), config=config))


@pytest.mark.usefixtures("on_ray")
def test_rollouts_get_the_very_update_or_an_error(launch: Launch) -> None:
    local = launch()
    options = {"config": str(local.config_path), "worker": "us-worker-1", "timeout_s": 20}
    options["new_layout"] = True
    with Publisher(local.config_path) as publisher:
        publisher.publish({"of another model": torch.ones(1)})
    config = CheckpointEngineConfig(
        backend="weightrelay",
        custom_backend_module="weightrelay.integrations.verl",
        engine_kwargs={"weightrelay": options},
    )
    actors, rollouts = group(Actor, 2, config), group(Rollout, 1, config)
    manager = CheckpointEngineManager(config, actors, [Replica(rollouts.workers)])
    # A step comes twice when a trainer goes back to a checkpoint.
    for update, step in enumerate([1, 2, 2], 1):
        metrics = manager.update_weights(global_steps=step)
        manager.wait_for_weight_update()
        assert rollouts.held() == [bits_of(weights_of(update))]
        assert metrics["weightrelay/version"] == update + 1 + MAX_BEHIND  # It began a run.
    assert metrics["weightrelay/bytes"] < 20_000

    local.stop("us-worker-1")
    manager.update_weights(global_steps=3)
    with pytest.raises(Exception, match=r"has not come.*us-worker-1"):
        manager.wait_for_weight_update()
    manager.close()


@pytest.fixture
def one_actor(monkeypatch: pytest.MonkeyPatch) -> None:
    alone = {"RANK": "0", "WORLD_SIZE": "1", "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": "29500"}
    for name, value in alone.items():
        monkeypatch.setenv(name, value)


@pytest.mark.usefixtures("one_actor")
def test_one_host_s_part_is_not_taken_for_the_update(launch: Launch) -> None:
    local = launch(hosts_per_replica=2)
    engine = RelayCheckpointEngine(1, str(local.config_path), worker="us-worker-1")
    engine.init_process_group("update")
    state = {f"model.layers.{n}.weight": torch.ones(9, 9) for n in range(8)}
    trainer = SimpleNamespace(get_per_tensor_param=lambda: (state.items(), None))

    async def update() -> object:
        await engine.send_weights(trainer, 1)
        return [it async for it in engine.receive_weights(1)]

    with pytest.raises(BadConfig, match="only 4 of the update's 8"):
        asyncio.run(update())


@pytest.mark.usefixtures("one_actor")
def test_neither_the_bare_base_of_a_lora_model_nor_a_rounded_sum_is_published(
    launch: Launch,
) -> None:
    config = launch().config_path
    engine = RelayCheckpointEngine(bucket_size=1, config=str(config))
    engine.init_process_group("update")
    with pytest.raises(BadConfig, match=r"frozen base.*naive backend without lora\.merge"):
        asyncio.run(send(Trainer({"r": 8}), engine, global_steps=1))
    for rank, lora in (8, {"merge": True}), (0, {"merge": True, "rank": 8}):  # FSDP's, Megatron's
        merging: Any = Trainer()
        merging.model_config = SimpleNamespace(lora_rank=rank, lora=lora)
        with pytest.raises(BadConfig, match=r"with lora\.merge.*rounds"):
            asyncio.run(send(merging, engine, global_steps=1))
    with Publisher(config) as publisher:
        assert publisher.publish({"first": torch.ones(1)}).number == 1


def test_a_slow_load_outlasts_the_repeats_of_a_resume(launch: Launch) -> None:
    local = launch(settings=Settings(cutoff_s=1.5, drain_s=4))
    state = {f"layer.{n}": torch.full((4,), n) for n in range(12)}
    engine = RelayCheckpointEngine(1, str(local.config_path), worker="us-worker-1")
    engine.init_process_group("a")

    async def load(publisher: Publisher) -> Bits:
        held = {}
        async for name, tensor in engine.receive_weights():
            held[name] = tensor
            if len(held) <= 3:
                publisher.publish(state, labels={"update": "a"})
            await asyncio.sleep(0.6)  # The whole load is to take longer than `drain_s`.
        return bits_of(held)

    with Publisher(local.config_path) as publisher:
        publisher.publish(state, labels={"update": "a"})
        assert asyncio.run(load(publisher)) == bits_of(state)
