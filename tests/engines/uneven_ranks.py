"""Under torchrun: ranks that differ in what they hold, or in what they do."""

import asyncio
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
import transformers
from torch.distributed import fsdp
from torch.distributed.tensor import Shard, distribute_tensor

import weightrelay
from tests.engines.training import make_trainer, tiny_experts, tiny_model, with_lora
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.meeting import ANSWER_S
from weightrelay.trainers.callback import PublishCallback

TIMEOUT_S = 5.0  # the cluster's `publish_timeout_s`
_TOO_LONG_S = TIMEOUT_S + ANSWER_S + 2


def _alone(config: str, _: Path) -> object:
    """As after `if rank == 0:`."""
    model, mesh = tiny_experts(), torch.distributed.device_mesh.init_device_mesh("cpu", (2,))
    for layer in model.model.layers:
        fsdp.fully_shard(layer.mlp.experts, mesh=mesh)
    by_columns = {"w": distribute_tensor(torch.ones(4, 4), mesh, [Shard(1)])}
    errors = []
    if torch.distributed.get_rank() == 0:
        with weightrelay.Publisher(config) as publisher:
            errors = [repr(publisher.submit(it).exception()) for it in (model, by_columns)]
    torch.distributed.barrier()
    return errors


def _held_up(config: str, folder: Path) -> object:
    """Rank 0 is slow as training ends, as when it saves the model."""
    callback = PublishCallback(config, every=2)

    class Delays(transformers.TrainerCallback):  # type: ignore[misc]
        def on_step_end(self, *_: Any, **__: Any) -> None:
            callback.wait()  # So no version is pending at the end, over which the ranks would meet.

        def on_train_end(self, args: Any, *_: Any, **__: Any) -> None:
            time.sleep(0 if args.process_index else _TOO_LONG_S)

    make_trainer(tiny_model(), folder, [Delays(), callback], ddp_backend="gloo").train()
    return callback.wait().step


def _paused(config: str, folder: Path) -> object:
    """Rank 1 stands still from the end of its upload, for longer than it would wait for rank 0."""
    send, ranks = Group.send, weightrelay.Ranks.from_env()

    async def send_and_pause(group: Group, rank: int, message: bytes, *topic: Any) -> None:
        await send(group, rank, message, *topic)
        if ranks.rank and publisher.runs and not topic:
            pause = f"kill -STOP $PPID; sleep {_TOO_LONG_S}; kill -CONT $PPID"
            await asyncio.to_thread(subprocess.run, ["sh", "-c", pause], check=True)

    with (
        weightrelay.Publisher(config, ranks=ranks) as publisher,
        patch.object(Group, "send", send_and_pause),
    ):
        outcome = publisher.submit({"w": torch.ones(4)}, step=1)
        said = repr(outcome.exception() or outcome.result().number)
        torch.distributed.barrier()
    return said


def _pipeline(config: str, _: Path) -> object:
    """The hashes of a LoRA model that both ranks have, and of which each then has one layer."""
    ranks, model = weightrelay.Ranks.from_env(), with_lora(tiny_model(), rank_pattern={"v_proj": 2})
    with weightrelay.Publisher(config, ranks=ranks) as publisher:
        whole = publisher.publish(model, step=0)
        model.get_decoder().layers[ranks.rank] = torch.nn.Identity()
        return [whole.hash, publisher.publish(model, step=1).hash]


def _gathered_on_rank_0(config: str, _: Path) -> object:
    """The hashes of a LoRA model under FSDP1, without `rank0_only` and with it."""
    kind, hashes = fsdp.FullyShardedDataParallel, []
    model = kind(with_lora(tiny_model()), device_id=torch.device("cpu"), use_orig_params=True)
    with weightrelay.Publisher(config, ranks=weightrelay.Ranks.from_env()) as publisher:
        for step in range(2):
            how = fsdp.FullStateDictConfig(rank0_only=bool(step))
            kind.set_state_dict_type(model, fsdp.StateDictType.FULL_STATE_DICT, how)
            hashes.append(publisher.publish(model, step=step).hash)
    return hashes


_CASES: dict[str, Callable[[str, Path], object]] = {
    "alone": _alone,
    "gathered on rank 0": _gathered_on_rank_0,
    "held up": _held_up,
    "paused": _paused,
    "pipeline": _pipeline,
}

if __name__ == "__main__":
    torch.distributed.init_process_group("gloo")
    _outcome = _CASES[sys.argv[1]](sys.argv[2], Path(sys.argv[3]))
    Path(sys.argv[3], f"outcome.{os.environ['RANK']}").write_text(json.dumps(_outcome))
    torch.distributed.destroy_process_group()
