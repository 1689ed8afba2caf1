"""A checkpoint engine for NeMo RL. See docs/nemo-rl.md.

The policy's ranks publish through it, and each of NeMo RL's vLLM workers reads the update from the
weightrelay worker on its host. NeMo RL gives neither side a step. So the first rank makes a label
in `prepare`, which NeMo RL calls before every refit if `release_after_refit` is set.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator, Iterable
from typing import Any

from nemo_rl.utils.checkpoint_engines.base import CheckpointEngine

from weightrelay.errors import BadConfig
from weightrelay.trainers.updates import Receiver, Sender

_NEEDS_RELEASE = "set release_after_refit: true, or an engine might load an earlier refit's weights"


class RelayCheckpointEngine(CheckpointEngine):  # type: ignore[misc]
    def __init__(
        self,
        bucket_size: int,
        config: str,
        release_after_refit: bool = False,
        worker: str = "{hostname}",
        timeout_s: float = 600.0,
        **options: Any,
    ) -> None:
        """The other `options` are `Sender`'s."""
        if not release_after_refit:
            raise BadConfig(_NEEDS_RELEASE)
        self._sender, self._receiver = (
            Sender(config, **options),
            Receiver(config, worker, timeout_s),
        )
        self._bucket_bytes = bucket_size
        self._update: str | None = None

    def prepare(self) -> dict[str, Any]:
        return {"update": secrets.token_hex(8)}

    def init_policy_process_group(self, *, metadata: list[Any], **_: object) -> None:
        self._update = metadata[0]["update"]

    init_rollout_process_group = init_policy_process_group

    async def send_weights(self, weights: Iterable[tuple[str, Any]]) -> None:
        update = self._take_update()
        await asyncio.wrap_future(self._sender.send(weights, is_replicated=True, update=update))

    async def receive_weight_batches(self) -> AsyncIterator[list[tuple[str, Any]]]:
        batch, size_bytes = list[tuple[str, Any]](), 0
        async for name, tensor in self._receiver.receive(self._take_update()):
            if batch and size_bytes + tensor.nbytes > self._bucket_bytes:
                yield batch
                batch, size_bytes = [], 0
            batch.append((name, tensor))
            size_bytes += tensor.nbytes
        yield batch

    def _take_update(self) -> str:
        update, self._update = self._update, None
        if update is None:
            raise BadConfig(f"this refit was not prepared: {_NEEDS_RELEASE}")
        return update
