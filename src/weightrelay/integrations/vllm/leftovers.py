"""Finds what a model still has of the random weights that its server started on.

Layers keep copies of their weights in other forms, and vLLM's reload doesn't renew them all. Such a
model answers without an error, and wrongly. A copy can be told from a constant, such as a table of
positions, by its values: vLLM's dummy weights are spread evenly within a thousandth of zero.

A server that started on real weights has no such mark. There a copy shows by staying as it was
through a load of other weights.
"""

from collections.abc import Callable, Iterator
from typing import Any

import torch

_DUMMY_BOUND = 1e-3
_FEWEST, _SAMPLED = 16, 4096  # elements


class Leftovers:
    def __init__(self, model: Any) -> None:
        """Call it before the first load."""
        self._samples = {name: it for name, it in _samples(model) if _looks_like_dummies(it)}
        # Each load begins by putting these back to their start, so each must fill them.
        self._buffers = {name for name, _ in model.named_buffers()}

    def find(self, model: Any) -> list[str]:
        """The tensors that are still as they started."""
        if not self._samples:
            return []
        found = [
            name
            for name, sample in _samples(model)
            if name in self._samples and sample.equal(self._samples[name])
        ]
        watched = self._buffers.union(found)
        self._samples = {name: it for name, it in self._samples.items() if name in watched}
        return found


class Unmoved:
    def __init__(self, model: Any) -> None:
        """Call it before the first load. A layer without weights has nothing to make a copy of."""
        self._samples = {
            name: it
            for name, it in _samples(model, _may_copy)
            if it.isfinite().all() and it.min() < it.max()
        }

    def find(self, model: Any) -> list[str]:
        samples = self._samples
        return [name for name, it in _samples(model) if name in samples and it.equal(samples[name])]


def _may_copy(layer: Any) -> bool:
    return hasattr(layer, "impl") or next(layer.parameters(), None) is not None


def _looks_like_dummies(sample: Any) -> bool:
    largest, mean = float(sample.abs().max()), float(sample.abs().mean())
    return 0.7 < largest / _DUMMY_BOUND < 1.01 and 0.25 < mean / _DUMMY_BOUND < 0.75


def _samples(
    model: Any, is_wanted: Callable[[Any], bool] = lambda _: True
) -> Iterator[tuple[str, Any]]:
    for path, layer in model.named_modules():
        if not is_wanted(layer):
            continue
        own = dict(layer.named_parameters(recurse=False)) | dict(layer.named_buffers(recurse=False))
        for part in ("impl", "quant_method"):  # which hold an attention's or a kernel's own copies
            held = getattr(getattr(layer, part, None), "__dict__", {})
            own |= {f"{part}.{name}": value for name, value in held.items()}
        for name, value in (vars(layer) | own).items():
            if can_tell(value) and name != "kv_cache":
                yield f"{path}.{name}".removeprefix("."), _start_of(value.detach())


def can_tell(value: Any) -> bool:
    """Whether it is a tensor whose values would show that they are dummies."""
    if not torch.is_tensor(value) or value.is_meta or value.layout != torch.strided:
        return False
    return bool(value.is_floating_point() and value.itemsize > 1 and value.numel() >= _FEWEST)


def _start_of(tensor: Any) -> Any:
    while tensor.dim() > 1 and tensor[0].numel() >= _SAMPLED:
        tensor = tensor[0]
    rows = max(_SAMPLED // tensor[0].numel(), 1)
    return tensor[:rows].to("cpu", torch.float32, copy=True)
