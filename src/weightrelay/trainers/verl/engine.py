"""A checkpoint engine for verl, which registers itself as "weightrelay".

The actors publish through it. If verl runs engines of its own, each of their processes reads the
update from the weightrelay worker on its host.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator
from typing import Any

from verl.checkpoint_engine import CheckpointEngine, CheckpointEngineRegistry

from weightrelay.errors import BadConfig
from weightrelay.trainers.updates import Receiver, Sender
from weightrelay.trainers.verl import BACKEND, check

_FOR_LORA = "train all the weights, or use verl's naive backend without lora.merge"

Arguments = dict[str, list[Any]]  # of `init_process_group`, with a value for each process


@CheckpointEngineRegistry.register(BACKEND)
class RelayCheckpointEngine(CheckpointEngine):  # type: ignore[misc]
    support_publish_weights = True  # The trainer needn't wait for the links.
    send_weights_takes_engine = True  # Its tensors alone don't show that an adapter was left out.

    def __init__(
        self,
        bucket_size: int,
        config: str,
        worker: str = "{hostname}",
        timeout_s: float = 600.0,
        is_master: bool = False,
        check_every: int | None = check.EVERY,
        check_tolerance: float = 1.0,
        **options: Any,
    ) -> None:
        """verl gives `bucket_size` and `is_master`, which we have no use for. The logprob check
        reads its two options from verl's configuration, and the other `options` are `Sender`'s."""
        if (check_every is not None and check_every < 1) or not check_tolerance > 0:
            raise BadConfig("give a check_every of 1 or more, and a check_tolerance above 0")
        self._sender, self._receiver = (
            Sender(config, **options),
            Receiver(config, worker, timeout_s),
        )
        self._update = ""

    def prepare(self) -> dict[str, Any]:
        return {}

    @classmethod
    def build_topology(
        cls, actor_wg_world_size: int, rollout_world_size: int, metadata: list[dict[str, Any]]
    ) -> tuple[Arguments, Arguments]:
        check.install()  # verl calls this in its driver, before the first step.
        update = secrets.token_hex(8)
        return {"update": [update] * actor_wg_world_size}, {"update": [update] * rollout_world_size}

    def init_process_group(self, update: str) -> None:
        self._update = update

    def finalize(self) -> None:
        """The publisher stays open for the next update."""

    async def send_weights(self, engine: Any, global_steps: int | None = None) -> dict[str, float]:
        _refuse_merged_lora(engine)
        weights, adapter_config = engine.get_per_tensor_param()
        if adapter_config is not None:
            raise BadConfig(
                "verl gives a checkpoint engine only the frozen base of a LoRA model, so rollouts"
                f" would never see what it learns: {_FOR_LORA}"
            )
        version = await asyncio.wrap_future(
            self._sender.send(weights, is_replicated=True, step=global_steps, update=self._update)
        )
        return {"weightrelay/version": version.number, "weightrelay/bytes": version.size_bytes}

    def receive_weights(self, global_steps: int | None = None) -> AsyncIterator[tuple[str, Any]]:
        return self._receiver.receive(self._update)


def _refuse_merged_lora(engine: Any) -> None:
    """verl's own sum of a base and an adapter looks like any other weights, so ask its settings."""
    settings = getattr(engine, "model_config", None)
    lora = getattr(settings, "lora", None) or {}
    has_adapter = lora.get("rank") or any(
        getattr(settings, it, None) for it in ("lora_rank", "lora_adapter_path")
    )
    if has_adapter and lora.get("merge"):
        raise BadConfig(
            "with lora.merge, verl adds the adapter to the base in BF16, which rounds most of a"
            f" small update away: {_FOR_LORA}"
        )
