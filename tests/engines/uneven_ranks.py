"""Under torchrun: ranks that differ in what they hold, or in what they do."""

import json
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
import transformers
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Shard, distribute_tensor

import weightrelay
from tests.engines.training import make_trainer, tiny_experts, tiny_model
from weightrelay.integrations.callback import PublishCallback
from weightrelay.publisher.ranks.meeting import ANSWER_S

TIMEOUT_S = 5.0  # the cluster's `publish_timeout_s`
_TOO_LONG_S = TIMEOUT_S + ANSWER_S + 2


def _alone(config: str, _: Path) -> object:
    """As after `if rank == 0:`."""
    torch.distributed.init_process_group("gloo")
    model, mesh = tiny_experts(), torch.distributed.device_mesh.init_device_mesh("cpu", (2,))
    for layer in model.model.layers:
        fully_shard(layer.mlp.experts, mesh=mesh)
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
        def on_train_end(self, args: Any, *_: Any, **__: Any) -> None:
            time.sleep(0 if args.process_index else _TOO_LONG_S)

    make_trainer(tiny_model(), folder, [Delays(), callback], ddp_backend="gloo").train()
    return callback.wait().step


_CASES: dict[str, Callable[[str, Path], object]] = {"alone": _alone, "held up": _held_up}

if __name__ == "__main__":
    _outcome = _CASES[sys.argv[1]](sys.argv[2], Path(sys.argv[3]))
    Path(sys.argv[3], f"outcome.{os.environ['RANK']}").write_text(json.dumps(_outcome))
    torch.distributed.destroy_process_group()
