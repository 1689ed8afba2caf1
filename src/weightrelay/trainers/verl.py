"""A checkpoint engine for verl, which registers itself as "weightrelay". See docs/publishing.md.

The actors publish, and each rollout process reads from the weightrelay worker on its host. A
random label ties the two together, since a step's number comes again after a restart. It also
shows that all actors publish the same update, where verl gives no step.
"""

import asyncio
import contextlib
import secrets
import socket
from collections.abc import AsyncIterator
from typing import Any

import torch
from safetensors import safe_open
from verl.checkpoint_engine import CheckpointEngine, CheckpointEngineRegistry

from weightrelay.errors import BadConfig, PinRevoked, Stale, Unavailable
from weightrelay.publisher import Publisher, Ranks, Replicated
from weightrelay.publisher.files import SmallFiles
from weightrelay.publisher.previous import UPDATE_LABEL
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import in_thread
from weightrelay.trainers import verl_check
from weightrelay.worker.attachment import Attachment, Weights, attach

_FOR_LORA = "train all the weights, or use verl's naive backend without lora.merge"
_POLL_S = 0.05
_RENEW_EVERY_S = 0.5

Arguments = dict[str, list[Any]]  # of `init_process_group`, with a value for each process


@CheckpointEngineRegistry.register(verl_check.BACKEND)
class RelayCheckpointEngine(CheckpointEngine):  # type: ignore[misc]
    support_publish_weights = True  # The trainer needn't wait for the links.
    send_weights_takes_engine = True  # Its tensors alone don't show that an adapter was left out.

    def __init__(
        self,
        bucket_size: int,
        config: str,
        worker: str = "{hostname}",
        dtype: object = None,
        timeout_s: float = 600.0,
        files: SmallFiles | None = None,
        # publisher/previous.py explains these two, from journal/mistakes.md.
        new_layout: bool = False,
        keep_files: bool = False,
        after_rollback: int | None = None,
        is_master: bool = False,
        check_every: int | None = verl_check.EVERY,
        check_tolerance: float = 1.0,
    ) -> None:
        """verl gives `bucket_size` and `is_master`, which we have no use for. The logprob check
        runs in the driver, which reads its two options from verl's configuration."""
        if (check_every is not None and check_every < 1) or not check_tolerance > 0:
            raise BadConfig("give a check_every of 1 or more, and a check_tolerance above 0")
        self._config, self._dtype, self._timeout_s = config, dtype, timeout_s
        self._files, self._new_layout, self._keep_files = files, new_layout, keep_files
        self._worker = worker.format(hostname=socket.gethostname())
        self._after_rollback = after_rollback
        self._publisher: Publisher | None = None
        self._attachment: Attachment | None = None
        self._update = ""

    def prepare(self) -> dict[str, Any]:
        return {}

    @classmethod
    def build_topology(
        cls, actor_wg_world_size: int, rollout_world_size: int, metadata: list[dict[str, Any]]
    ) -> tuple[Arguments, Arguments]:
        verl_check.install()  # verl calls this in its driver, before the first step.
        update = secrets.token_hex(8)
        return {"update": [update] * actor_wg_world_size}, {"update": [update] * rollout_world_size}

    def init_process_group(self, update: str) -> None:
        self._update = update

    def finalize(self) -> None:
        """The publisher stays open, because it holds the base of the next delta."""

    async def send_weights(self, engine: Any, global_steps: int | None = None) -> dict[str, float]:
        _refuse_merged_lora(engine)
        weights, adapter_config = engine.get_per_tensor_param()
        if adapter_config is not None:
            raise BadConfig(
                "verl gives a checkpoint engine only the frozen base of a LoRA model, so rollouts"
                f" would never see what it learns: {_FOR_LORA}"
            )
        if self._publisher is None:
            # verl waits for the commit, so a snapshot would only take memory.
            self._publisher = await asyncio.to_thread(
                Publisher,
                self._config,
                ranks=Ranks.from_env(),
                after_rollback=self._after_rollback,
                snapshot=False,
            )
        # verl gathers each tensor on every rank, by collectives that belong on this thread.
        outcome = self._publisher.submit(
            Replicated(weights),
            step=global_steps,
            labels={UPDATE_LABEL: self._update},
            dtype=self._dtype,
            files=self._files,
            new_layout=self._new_layout,
            keep_files=self._keep_files,
        )
        version = await asyncio.wrap_future(outcome)
        return {"weightrelay/version": version.number, "weightrelay/bytes": version.size_bytes}

    async def receive_weights(
        self, global_steps: int | None = None
    ) -> AsyncIterator[tuple[str, Any]]:
        device = (
            torch.accelerator.current_accelerator() if torch.accelerator.is_available() else None
        )
        with contextlib.ExitStack() as pin:
            weights = await self._await_update(self._update, pin)
            if len(weights.tensors) < (count := weights.tensor_count):
                raise BadConfig(
                    f"{self._worker} has only {len(weights.tensors)} of the update's {count}"
                    " tensors: give verl's hosts whole workers, and no parts of a replica"
                )
            file = pin.enter_context(safe_open(weights.path, "pt"))
            renew_at_s = now_s() + _RENEW_EVERY_S
            for name in list(weights.tensors):
                if now_s() > renew_at_s:
                    if repeat := await self._move_to_a_repeat(weights, pin):
                        weights, file = repeat, pin.enter_context(safe_open(repeat.path, "pt"))
                    renew_at_s = now_s() + _RENEW_EVERY_S
                # A copy, as verl may keep it for longer than we keep the pin.
                yield name, file.get_tensor(name).to(device or "cpu", copy=True)

    async def _move_to_a_repeat(self, held: Weights, pin: contextlib.ExitStack) -> Weights | None:
        """A resume publishes the same weights again, which would revoke a slow load's pin."""
        assert self._attachment is not None
        with contextlib.suppress(Stale), contextlib.ExitStack() as new:
            newest: Weights = await in_thread(None, new.enter_context, self._attachment.pin())
            if newest.version > held.version and newest.hash == held.hash:
                pin.close()
                pin.push(new.pop_all())
                return newest
        return None

    async def _await_update(self, update: str, pin: contextlib.ExitStack) -> Weights:
        self._attachment = self._attachment or attach(self._config, self._worker)
        deadline_s = now_s() + self._timeout_s
        while True:
            try:
                weights: Weights = await in_thread(None, pin.enter_context, self._attachment.pin())
                if weights.labels.get(UPDATE_LABEL) == update:
                    return weights
                reason = f"{self._worker} is still at version {weights.version}"
            except Stale as refusal:
                reason = str(refusal)
            with contextlib.suppress(PinRevoked):  # Nothing was read.
                pin.close()
            if now_s() > deadline_s:
                raise Unavailable(f"the update has not come in {self._timeout_s:g} s: {reason}")
            await asyncio.sleep(_POLL_S)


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
