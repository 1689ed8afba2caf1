"""Run by torchrun: publishes models that are sharded in several ways, and saves each one whole."""

import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import save_file
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, StateDictType, fully_shard
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

import weightrelay
from weightrelay.errors import BadWeights

RANKS = 4


def _model() -> Any:
    """With rows that don't divide evenly, fewer rows than ranks, and a tie."""
    torch.manual_seed(0)
    widths = [(300, 1026), (1026, 300), (300, 1), (1, 300), (300, 4001)]
    model = torch.nn.Sequential(torch.nn.Embedding(4001, 300))
    model.extend(torch.nn.Linear(*width) for width in widths)
    model[5].weight = model[0].weight
    model.register_buffer("scale", torch.rand(7))
    return model


def _sharded(mesh: Any, model: Any) -> Any:
    for layer in model[1:5]:
        fully_shard(layer, mesh=mesh)
    return fully_shard(model, mesh=mesh)


def _trained(model: Any) -> Any:
    model(torch.randint(4001, (8,))).square().mean().backward()
    torch.optim.SGD(model.parameters(), lr=0.01, foreach=False).step()
    model(torch.zeros(1, dtype=torch.int64))  # This leaves the root's parameters gathered.
    return model


def _cases() -> Iterator[tuple[str, Any]]:
    line = init_device_mesh("cpu", (RANKS,))
    grid = init_device_mesh("cpu", (2, 2), mesh_dim_names=("outer", "inner"))
    yield "ddp", _trained(torch.nn.parallel.DistributedDataParallel(_model()))
    yield "fsdp", (model := _trained(_sharded(line, _model())))
    yield "fsdp-state", {k: v for k, v in model.state_dict().items() if k != "scale"}
    yield "hsdp", _trained(_sharded(grid, _model()))
    plan = {"1": ColwiseParallel(), "2": RowwiseParallel()}
    yield (
        "tensor-parallel",
        _sharded(grid["outer"], parallelize_module(_model(), grid["inner"], plan)),
    )
    placements = {
        "twice": [Shard(0), Shard(0)],
        "columns": [Replicate(), Shard(1)],
        "blocks": [Shard(1), Shard(0)],
        "everywhere": [Replicate(), Replicate()],
    }
    yield (
        "placements",
        {
            f"{name}-{rows}": distribute_tensor(torch.randn(rows, 7), grid, placement)
            for name, placement in placements.items()
            for rows in (1, 5, 6)
        },
    )
    for is_flat in (True, False):
        options = {"device_id": torch.device("cpu"), "use_orig_params": not is_flat}
        yield f"fsdp1-{is_flat}", (old := FullyShardedDataParallel(_model(), **options))
    old.set_state_dict_type(old, StateDictType.SHARDED_STATE_DICT)
    yield "fsdp1-shards", old.state_dict()
    yield "fsdp1-shards-inside", old.module  # as the Trainer gives its callbacks
    masked = _model()
    masked.register_buffer("mask", torch.eye(8).to_sparse(), persistent=False)
    yield "fsdp1-unsaved-buffer", FullyShardedDataParallel(masked, device_id=torch.device("cpu"))
    yield from _in_inference_mode(line)
    yield from _bad_on_one_rank(line)
    yield "partial", {"w": DTensor.from_local(torch.ones(3), line, [Partial()])}


def _in_inference_mode(line: Any) -> Iterator[tuple[str, Any]]:
    """As from an evaluation's hook. Training must be able to go on."""
    yield "inference-fsdp", (model := _sharded(line, _model()))
    _trained(model)
    old = FullyShardedDataParallel(_model(), device_id=torch.device("cpu"))
    yield "inference-fsdp1", old
    _trained(old)
    with torch.inference_mode():
        made = {f"{d}": distribute_tensor(torch.randn(9, 7), line, [Shard(d)]) for d in (0, 1)}
    yield "inference-made", made


def _bad_on_one_rank(line: Any) -> Iterator[tuple[str, Any]]:
    """Before a collective, in which the other ranks would then wait."""
    is_bad = line.get_rank() == 1
    columns = distribute_tensor(torch.ones(8, 8), line, [Shard(1)])
    rows = torch.ones(3 if is_bad else 2)
    rows = DTensor.from_local(rows, line, [Shard(0)], shape=torch.Size([8]), stride=(1,))
    yield "one-rank-miscut", {"a": rows, "b": columns}
    odd = torch.ones(2, dtype=torch.complex128 if is_bad else torch.float32)
    yield "one-rank-complex", {"a": odd, "b": columns}
    old = FullyShardedDataParallel(_model(), device_id=torch.device("cpu"))
    if is_bad:
        next(old.parameters()).untyped_storage().resize_(0)
    yield "one-rank-freed", old


def _whole(weights: Any) -> dict[str, Any]:
    """What the version should be, by torch's own gathering and rounding."""
    if not isinstance(weights, FullyShardedDataParallel):
        weights = getattr(weights, "module", weights)
    state = weights if isinstance(weights, dict) else weights.state_dict()
    whole = {k: v.full_tensor() if isinstance(v, DTensor) else v for k, v in state.items()}
    return {
        name: (tensor if name == "scale" else tensor.bfloat16()).contiguous()
        for name, tensor in whole.items()
        if name != "5.weight"
    }


def _main(config: str, folder: Path) -> None:
    torch.distributed.init_process_group("gloo")
    ranks = weightrelay.Ranks.from_env()
    options: dict[str, Any] = {"dtype": torch.bfloat16, "new_layout": True}
    with weightrelay.Publisher(config, ranks=ranks) as publisher:
        for step, (case, weights) in enumerate(_cases()):
            try:
                with torch.inference_mode(case.startswith("inference")):
                    outcome = publisher.publish(weights, step=step, **options).hash
            except BadWeights as error:
                outcome = str(error)
            (folder / f"{case}.{ranks.rank}").write_text(outcome)
            whole = {} if case.startswith(("fsdp1-shards", "one-rank")) else _whole(weights)
            if ranks.rank == 0:
                save_file(whole, folder / f"{case}.safetensors")
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    _main(sys.argv[1], Path(sys.argv[2]))
