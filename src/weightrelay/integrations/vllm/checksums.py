"""Runs in each of vLLM's ranks, and takes the checksums for the worker's `scrub`."""

import contextlib
import zlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from weightrelay.integrations.scrub import OF_ONE_LOAD

_PROBE_ROWS = 16


def checksums_of(model: Any) -> dict[str, int]:
    """A kernel's own kind of tensor or layer may refuse, and is left out."""
    found = {}
    for name, tensor in [*model.named_parameters(), *_adapters_slots(model)]:
        with contextlib.suppress(Exception):
            found[name] = checksum(tensor)
    for path, layer in model.named_modules():
        if "cpu_linear" in vars(layer):
            with contextlib.suppress(Exception):
                found[f"{path}'s packed weight"] = checksum(_products(layer))
    return found


def checksum(tensor: Any) -> int:
    """Sums of a tensor's own width need no copy of it on its device. Two flips can cancel in the
    sum of a row, but not in those of the columns too."""
    kind = getattr(torch, f"int{8 * tensor.itemsize}")
    bits, found = tensor.data.view(kind), 0
    for part in [bits.sum(it, dtype=kind) for it in (-1, -2)] if bits.dim() > 1 else [bits]:
        found = zlib.crc32(part.cpu().numpy().tobytes(), found)
    return found


def _adapters_slots(model: Any) -> Iterator[tuple[str, Any]]:
    for path, layer in model.named_modules():
        for name, held in vars(layer).items():
            # A list has only views of the others, one for each expert.
            if "lora_" in name and name.endswith("_stacked") and not isinstance(held, list):
                for at, slots in enumerate(tree_leaves(held)):
                    yield f"{path}.{name}.{at}{OF_ONE_LOAD}", slots


def _products(layer: Any) -> Any:
    """On a CPU a kernel keeps the matrix where nothing else can read it, so this has it add up
    sets of columns. Damage that is too small to change those sums goes unseen."""
    weight = layer.weight  # It may have been emptied.
    columns = weight.shape[-1] or getattr(layer, "input_size_per_partition", layer.input_size)
    picks = torch.arange(columns) % _PROBE_ROWS == torch.arange(_PROBE_ROWS)[:, None]
    return layer.cpu_linear(picks.to(weight.dtype), weight, None)
