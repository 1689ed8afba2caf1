"""This module finds this rank's part of a DTensor."""

import math
import sys
from typing import Any

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.tensors import Rows

_DTENSORS = "torch.distributed.tensor"  # This module is slow to import, and some builds lack it.


def is_sharded(value: object) -> bool:
    return _DTENSORS in sys.modules and isinstance(value, sys.modules[_DTENSORS].DTensor)


def whole(tensor: Any) -> Any:
    """Returns all of a tensor, on the device that has it. For a DTensor this is a collective."""
    if not is_sharded(tensor := tensor.detach()):
        return tensor
    return _ready_for_collectives(tensor).full_tensor().to(tensor.to_local().device)


def check_has_ranks(what: str, needed: int, ranks: int) -> None:
    """Raises BadWeights if the publisher has fewer ranks than hold the tensor. Those ranks would
    publish only their own experts, or wait in a collective for ever."""
    if needed > ranks:
        raise BadWeights(
            f"{what} is spread over {needed} ranks, and this publisher has {ranks}, so no rank has"
            " some of its rows: open it on every rank with ranks=Ranks.from_env(), and publish on"
            " all"
        )


def check_cut(name: str, tensor: Any, ranks: int) -> None:
    """Checks that the publisher's ranks can hold all of a DTensor. If that takes no collective, it
    also checks that this rank's part has the size that the placements imply."""
    mesh = tensor.device_mesh
    cuts = zip(tensor.placements, mesh.shape, strict=True)
    holders = math.prod(parts for placement, parts in cuts if not placement.is_replicate())
    check_has_ranks(repr(name), holders + (mesh.get_coordinate() is None), ranks)
    if _is_by_rows(tensor):
        own_part(name, tensor)


def check_is_by_rows(name: str, value: Any) -> None:
    if is_sharded(value) and not _is_by_rows(value):
        raise BadWeights(
            f"{name!r} is a DTensor that the ranks must exchange, which a stream can't do for"
            " them: yield its full_tensor() in a Replicated stream, or pass a state dict"
        )


def own_part(name: str, tensor: Any) -> Any:
    """Returns this rank's `Rows`, or a whole replica, or None if the rank is outside the mesh."""
    mesh = tensor.device_mesh
    if (coordinate := mesh.get_coordinate()) is None:
        return None
    device = (tensor := tensor.detach()).to_local().device
    tensor = _by_rows(name, tensor)
    local = tensor.to_local().to(device)
    if all(placement.is_replicate() for placement in tensor.placements):
        return local
    start, count = 0, tensor.shape[0]
    for placement, index, parts in zip(tensor.placements, coordinate, mesh.shape, strict=True):
        if not placement.is_replicate():  # torch.chunk leaves the last shards short, or empty.
            each = -(-count // parts)
            start, count = start + index * each, max(min(each, count - index * each), 0)
    if not count:  # torch leaves some empty shards with only one dimension.
        local = local.new_empty((0, *tensor.shape[1:]))
    if local.shape != (count, *tensor.shape[1:]):
        raise BadWeights(
            f"{name!r} is not cut as torch cuts a DTensor, which would leave this rank {count}"
            f" rows and not {tuple(local.shape)}: pass it as weightrelay.Rows"
        )
    return Rows(local, start=start, total=tensor.shape[0])


def _by_rows(name: str, tensor: Any) -> Any:
    """Returns the DTensor sharded by rows. The ranks exchange any other sharding, such as tensor
    parallelism makes, in a collective."""
    if any(placement.is_partial() for placement in tensor.placements):
        raise BadWeights(f"{name!r} is a partial sum on each rank: redistribute it first")
    if _is_by_rows(tensor):
        return tensor
    by_rows = sys.modules[_DTENSORS].Shard(0)
    wanted = tuple(it if it.is_replicate() else by_rows for it in tensor.placements)
    return _ready_for_collectives(tensor).redistribute(placements=wanted)


def _ready_for_collectives(tensor: Any) -> Any:
    """Returns the DTensor on a device for which its process groups have a backend.

    FSDP2's CPU offload keeps shards in host memory, though the group may have only NCCL. Such a
    shard is copied to the device of its mesh, as FSDP2 does before each of its own collectives.
    """
    mesh, local = tensor.device_mesh, tensor.to_local()
    if _has_backends(tensor, local.device.type):
        return tensor
    if not _has_backends(tensor, mesh.device_type):
        raise BadWeights(
            f"the ranks must exchange a tensor on {local.device.type}, and its process group"
            ' has no backend for that device: give init_process_group "cpu:gloo,cuda:nccl"'
        )
    whole_form = {"shape": tensor.shape, "stride": tensor.stride()}
    moved = local.to(mesh.device_type)
    return type(tensor).from_local(moved, mesh, tensor.placements, run_check=False, **whole_form)


def _has_backends(tensor: Any, device_type: str) -> bool:
    if (mesh := tensor.device_mesh).get_coordinate() is None:  # This rank takes no part.
        return True
    cuts = (axis for axis, it in enumerate(tensor.placements) if not it.is_replicate())
    backends = (torch.distributed.get_backend_config(mesh.get_group(axis)) for axis in cuts)
    return all(f"{device_type}:" in it for it in backends)


def _is_by_rows(tensor: Any) -> bool:
    """Says whether a DTensor is only replicated or sharded by rows. The exact type is checked,
    because in some releases a strided shard is a subclass of Shard, and equals a Shard."""
    shard = sys.modules[_DTENSORS].Shard
    return all(it.is_replicate() or (type(it) is shard and it.dim == 0) for it in tensor.placements)
