"""A frozen weight with LoRA added to it, a box at a time.

PEFT's own `merge_adapter` and `unmerge_adapter` would round the frozen weights at every publish.
The sum is made on the CPU in FP64, which no setting of the trainer's, such as TF32, makes coarser.
"""

import json
import math
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import TYPE_CHECKING, Any, NoReturn, Self

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.tensors import Box, Rows
from weightrelay.publisher.torch.blanks import architecture_of, blank_of, settings_of
from weightrelay.publisher.torch.devices import Computed, reach_of, wait_for_devices
from weightrelay.publisher.torch.dry_run import bypassed_layers
from weightrelay.publisher.torch.shards import is_sharded, own_part, whole

if TYPE_CHECKING:  # It imports PEFT.
    from weightrelay.publisher.torch.adapted import Adapted

# Layers whose output is linear in their weight, as merging takes for granted.
_PLAIN = (torch.nn.Linear, torch.nn.Embedding, torch.nn.Conv1d, torch.nn.Conv2d, torch.nn.Conv3d)
_ALSO_PLAIN = ("Conv1D", "FalconLinear", "ScaledWordEmbedding")  # transformers'


@dataclass(frozen=True, slots=True)
class Merged:
    """`frozen` is taken as a stack of matrices, each of which gains its `left @ right`. The stack
    is of one, except for experts."""

    name: str
    frozen: Any
    left: Any
    right: Any
    is_stack: bool

    @classmethod
    def of(cls, each: "Adapted", frozen: Any) -> Self:
        base = each.layer.get_base_layer()
        if each.has_dora or each.has_bias:
            _refuse(f"DoRA or lora_bias at {each.path!r}")
        if not (torch.is_tensor(frozen) and frozen.is_floating_point() and frozen.itemsize > 1):
            _refuse(f"LoRA into the quantised weight of {each.path!r}")  # It would be rounded so.
        if not (each.is_on_parameter or _is_plain(base)):
            _refuse(f"LoRA into the {type(base).__name__} at {each.path!r}")
        a, b = each.joined(1.0, torch.float64)
        left = b.reshape(len(b), -1, each.experts).permute(2, 0, 1)
        right = a.flatten(1).unflatten(0, (each.experts, -1))
        is_stack = each.is_on_parameter and frozen.dim() == 3
        if is_stack:
            is_transposed = getattr(base, "is_transposed", False)
        else:
            is_transposed = each.is_embedding or type(base).__name__ == "Conv1D"
        if is_transposed:
            left, right = right.mT, left.mT
        return cls(each.weight_name, frozen.detach(), left, right, is_stack)

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.frozen.shape)

    def own(self) -> Any:
        """This rank's part, or None."""
        local, start = self._local()
        if local is None:
            return None
        part = _Part(local, torch.empty(local.shape, device="meta"))
        return part if start is None else Rows(part, start=start, total=self.shape[0])

    def view(self, blank: Any) -> Any:
        """What `blank` is of a contiguous tensor of this shape. None if it lies on other ranks."""
        offset, row_size = blank.storage_offset(), math.prod(self.shape[1:])
        if offset % row_size + reach_of(blank) >= row_size:  # It isn't within one expert.
            return _Part(replace(self, frozen=whole(self.frozen)), blank)
        local, start = self._local()
        offset -= (start or 0) * row_size
        if local is None or not 0 <= offset < local.frozen.numel():
            return None
        return _Part(local, blank.as_strided(blank.shape, blank.stride(), offset))

    def whole(self) -> Any:
        frozen = whole(self.frozen)
        rows = replace(self, frozen=frozen).rows(0, math.prod(self.left.shape[:2]))
        return rows.reshape(self.shape).float().to(frozen.dtype)

    def rows(self, start: int, stop: int) -> Any:
        """They are counted through the whole stack."""
        stack = self.frozen if self.is_stack else self.frozen.flatten(1)[None]
        height, parts = stack.shape[1], []
        for index in range(start // height, -(-stop // height)):
            own = slice(max(start - index * height, 0), stop - index * height)
            frozen = stack[index, own].cpu().double()
            parts.append(frozen + self.left[index, own] @ self.right[index])
        return torch.cat(parts).contiguous()

    def _local(self) -> tuple[Self | None, int | None]:
        """And the row at which it starts, if it is a shard."""
        own = own_part(self.name, self.frozen) if is_sharded(self.frozen) else self.frozen
        if not isinstance(own, Rows):
            return None if own is None else replace(self, frozen=own), None
        left = self.left[own.start :] if self.is_stack else self.left[:, own.start :]
        right = self.right[own.start :] if self.is_stack else self.right
        height = own.array.shape[self.is_stack]
        return replace(self, frozen=own.array, left=left[:, :height], right=right), own.start


class _Part(Computed):
    def __init__(self, merged: Merged, blank: Any) -> None:
        super().__init__(merged.name, merged.frozen)
        self.shape, self._merged, self._blank = tuple(blank.shape), merged, blank
        wait_for_devices([merged.frozen])

    def part(self, box: Box) -> Any:
        wanted, width = self._blank[box], self._merged.right.shape[-1]
        first, offset = divmod(wanted.storage_offset(), width)
        rows = self._merged.rows(first, first + (offset + reach_of(wanted)) // width + 1)
        return rows.as_strided(wanted.shape, wanted.stride(), offset).float()


def ignored_by(model: Any) -> frozenset[str]:
    """The layers on which LoRA does nothing, since the model reads their weight directly."""
    if (kind := architecture_of(model)) is None:
        return frozenset()
    return _bypassed(kind, settings_of(model))


@lru_cache(maxsize=2)
def _bypassed(kind: Any, settings: str) -> frozenset[str]:
    try:
        return frozenset(bypassed_layers(blank_of(kind, json.loads(settings))))
    except Exception:  # transformers may raise anything.
        return frozenset()


def has_its_own_forward(layer: Any) -> bool:
    """Whether it computes as transformers wrote it, and not as a trainer has patched it."""
    module = getattr(layer.forward, "__module__", None) or ""
    return module.startswith("transformers.")


def _is_plain(layer: Any) -> bool:
    forward = type(layer).forward
    is_torchs = any(forward is kind.forward for kind in _PLAIN)
    is_known = is_torchs or forward.__qualname__.removesuffix(".forward").endswith(_ALSO_PLAIN)
    return is_known and getattr(layer, "groups", 1) == 1 and not getattr(layer, "max_norm", None)


def _refuse(what: str) -> NoReturn:
    raise BadWeights(f"can't merge {what}: leave out merge_lora, and it is published apart")
