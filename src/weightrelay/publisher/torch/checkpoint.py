"""A transformers model's tensors under the names of its checkpoint, which are what engines load.

In memory, transformers renames some and fuses others, such as the experts of a layer. We let it
undo that on tensors without values, and take the same views of the real ones.
"""

import math
from collections import Counter
from typing import Any

import torch
from transformers.core_model_loading import revert_weight_conversion

from weightrelay.errors import BadWeights
from weightrelay.publisher.tensors import Rows
from weightrelay.publisher.torch.devices import reach_of
from weightrelay.publisher.torch.shards import is_sharded, own_part

# The dtype of a blank that is not to be cast. As the widest, it passes to whatever is made from it.
_MARK = torch.float64


class _NoCopies(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in (torch.Tensor.contiguous, torch.Tensor.clone):
            return args[0]
        return function(*args, **(kwargs or {}))


def as_saved(
    model: Any, state: dict[str, Any], uncast: set[str]
) -> tuple[dict[str, Any], set[str]]:
    """Takes and returns the model's tensors, and the names of those that keep their dtype."""
    blanks = {name: _blank(it, _MARK if name in uncast else None) for name, it in state.items()}
    names = {blank.untyped_storage(): name for name, blank in blanks.items()}
    with _NoCopies():
        views = revert_weight_conversion(model, dict(blanks))
    origins = {name: names.get(view.untyped_storage()) for name, view in views.items()}
    saved, viewed = {}, Counter[str]()
    for name, origin in origins.items():
        if origin is not None:
            view, fused = views[name], state[origin]
            saved[name] = fused if view is blanks[origin] else _same_view(origin, fused, view)
            viewed[origin] += view.numel()
    if len(saved) < len(views):  # It computes the others, from whatever no view has used up.
        rest = {n: _whole(n, it) for n, it in state.items() if viewed[n] < blanks[n].numel()}
        computed = revert_weight_conversion(model, blanks | rest)
        saved = {name: saved.get(name, computed[name]) for name in views}
    return saved, {name for name, view in views.items() if view.dtype == _MARK}


def _whole(name: str, value: Any) -> Any:
    value = _unmerged(name, value)
    return value.full_tensor() if is_sharded(value) else value


def _unmerged(name: str, value: Any) -> Any:
    if not torch.is_tensor(value):
        raise BadWeights(f"can't both merge LoRA into {name!r} and convert it: merge it first")
    return value.detach()


def _blank(value: Any, dtype: Any) -> Any:
    """What LoRA has merged on a shard has only this rank's rows."""
    is_rows = isinstance(value, Rows)
    shape = (value.total, *value.array.shape[1:]) if is_rows else getattr(value, "shape", ())
    return torch.empty(shape, dtype=dtype or torch.float32, device="meta")


def _same_view(name: str, fused: Any, view: Any) -> Any:
    """None if it lies on other ranks."""
    local, offset = _unmerged(name, fused), view.storage_offset()
    if is_sharded(local):
        row_size = math.prod(local.shape[1:])
        is_in_one_row = offset % row_size + reach_of(view) < row_size  # as one expert is
        local = own_part(name, local) if is_in_one_row else local.full_tensor()
        if isinstance(local, Rows):
            offset -= local.start * row_size
            local = local.array if 0 <= offset < local.array.numel() else None
    if local is None:
        return None
    local = local.contiguous()
    return local.as_strided(view.shape, view.stride(), local.storage_offset() + offset)
