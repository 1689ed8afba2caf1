"""Makes new versions of a checkpoint, and takes a rank through a patch as an engine would."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import torch

from weightrelay.integrations.patching.patcher import Patcher

Batch = tuple[str, Any, Any, Any]  # a tensor's name, and positions with their old and new bits
_BATCH_CHANGES = 5000


def bits_of(tensor: Any) -> Any:
    return tensor.view(-1).view(torch.uint8).numpy().view(f"u{tensor.itemsize}")


def step(checkpoint: Mapping[str, Any], seed: int, share: float = 0.03) -> list[Batch]:
    """Changes the checkpoint's floats in place, some tensors far more than others. Returns the
    changes in batches that are out of order."""
    random = np.random.default_rng(seed)
    batches = []
    for name, tensor in checkpoint.items():
        if tensor.is_floating_point():
            bits = bits_of(tensor)
            positions = np.flatnonzero(random.random(len(bits)) < share * random.exponential())
            old = bits[positions]
            bits[positions] ^= random.integers(1, 8, len(positions), bits.dtype)
            columns = positions.astype(np.uint32), old, bits[positions]
            for at in range(0, len(positions), _BATCH_CHANGES):
                places, olds, news = (it[at : at + _BATCH_CHANGES] for it in columns)
                batches.append((name, places, olds, news))
    return [batches[at] for at in random.permutation(len(batches))]


def stage(patcher: Patcher, batches: Iterable[Batch]) -> None:
    staging, count = patcher.begin(), 0
    for batch in batches:
        staging.add(*batch)
        count += len(batch[1])
    patcher.finish(count)


def swap(patcher: Patcher, batches: Iterable[Batch]) -> None:
    stage(patcher, batches)
    patcher.exchange()
    patcher.check()
    patcher.accept()


def differing(one: Mapping[str, Any], other: Mapping[str, Any]) -> list[str]:
    """Returns the storages whose bytes differ. It shares no code with the patcher's checks."""
    assert one.keys() == other.keys()
    return [name for name in one if not one[name].equal(other[name])]
