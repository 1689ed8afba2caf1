"""This rank's part of a DTensor."""

import math
import sys
from typing import Any

from weightrelay.errors import BadWeights
from weightrelay.publisher.tensors import Rows

_DTENSORS = "torch.distributed.tensor"  # slow to import, and absent from some builds


def is_sharded(value: object) -> bool:
    return _DTENSORS in sys.modules and isinstance(value, sys.modules[_DTENSORS].DTensor)


def whole(tensor: Any) -> Any:
    """It is a collective if the tensor is sharded."""
    return tensor.detach().full_tensor() if is_sharded(tensor) else tensor.detach()


def check_has_ranks(what: str, needed: int, ranks: int) -> None:
    """Fewer would publish only their own experts, or wait in a collective for ever."""
    if needed > ranks:
        raise BadWeights(
            f"{what} is spread over {needed} ranks, and this publisher has {ranks}, so no rank has"
            " some of its rows: open it on every rank with ranks=Ranks.from_env(), and publish on"
            " all"
        )


def check_cut(name: str, tensor: Any, ranks: int) -> None:
    """Whether the publisher's ranks can have all of it, and whether this rank's part is as large
    as its placements say, if that takes no collective."""
    mesh = tensor.device_mesh
    cuts = zip(tensor.placements, mesh.shape, strict=True)
    holders = math.prod(parts for placement, parts in cuts if not placement.is_replicate())
    check_has_ranks(repr(name), holders + (mesh.get_coordinate() is None), ranks)
    if _is_by_rows(tensor):
        own_part(name, tensor)


def own_part(name: str, tensor: Any) -> Any:
    """Rows or a whole replica, or None on a rank that is outside the tensor's mesh."""
    mesh = tensor.device_mesh
    if (coordinate := mesh.get_coordinate()) is None:
        return None
    tensor = _by_rows(name, tensor.detach())
    local = tensor.to_local()
    if all(placement.is_replicate() for placement in tensor.placements):
        return local
    start, count = 0, tensor.shape[0]
    for placement, index, parts in zip(tensor.placements, coordinate, mesh.shape, strict=True):
        if not placement.is_replicate():  # As torch.chunk cuts: the last are short, or empty.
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
    """Other cuts, such as tensor parallelism makes, are exchanged among the ranks."""
    if any(placement.is_partial() for placement in tensor.placements):
        raise BadWeights(f"{name!r} is a partial sum on each rank: redistribute it first")
    if _is_by_rows(tensor):
        return tensor
    by_rows = sys.modules[_DTENSORS].Shard(0)
    wanted = tuple(it if it.is_replicate() else by_rows for it in tensor.placements)
    return tensor.redistribute(placements=wanted)


def _is_by_rows(tensor: Any) -> bool:
    """By type too: in some releases a strided shard is a Shard, and equals one."""
    shard = sys.modules[_DTENSORS].Shard
    return all(it.is_replicate() or (type(it) is shard and it.dim == 0) for it in tensor.placements)
