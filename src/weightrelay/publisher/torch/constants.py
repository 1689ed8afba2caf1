"""Finds constants that were edited by hand, such as the scale of Gemma's embeddings.

They are buffers that no checkpoint holds, so an engine computes its own from the configuration.
Rotary frequencies are of this kind too, but `late_edits.py` can trace those back to their settings.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import torch

from weightrelay.publisher.torch.blanks import layers_of
from weightrelay.publisher.torch.draws import OwnDraws
from weightrelay.publisher.torch.origins import is_own
from weightrelay.publisher.torch.policy import is_from_transformers

BF16_ROUNDING = 0.01
_MOST_VALUES = 1 << 16  # Larger buffers are masks and tables of positions, which may grow.


def constants_of(layer: Any) -> dict[str, Any]:
    """Return a layer's small floating-point buffers that are not saved, by name."""
    unsaved = sorted(it for it in layer._non_persistent_buffers_set if "inv_freq" not in it)
    return {
        name: it
        for name in unsaved
        if type(it := layer._buffers.get(name)) is torch.Tensor
        and it.is_floating_point()
        and it.numel() <= _MOST_VALUES
    }


def edited_constants(model: Any, blank: Any) -> Iterator[str]:
    """Yield the names of the model's constants that differ from those of the blank model."""
    live = layers_of(model)
    for path, made in _made_constants(blank, blank, ""):
        for name, own in constants_of(live[path]).items() if path in live else ():
            if name in made and not own.is_meta and own.shape == made[name].shape:
                usual = made[name].to(own.dtype).double()
                if not own.cpu().double().allclose(usual, rtol=BF16_ROUNDING, atol=1e-3):
                    yield f"{path}.{name}".removeprefix(".")


def _made_constants(layer: Any, model: Any, path: str) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yield the constants of each layer of a blank model, computed as `from_pretrained` does.

    A buffer that transformers doesn't fill is left out.
    """
    model = layer if is_from_transformers(layer) else model
    if (empty := constants_of(layer)) and not is_own(model._init_weights):
        made = {name: torch.full_like(it, torch.nan, device="cpu") for name, it in empty.items()}
        layer._buffers.update(made)
        with suppress(Exception), OwnDraws(), torch.no_grad():  # transformers may raise anything.
            model._init_weights(layer)
        layer._buffers.update(empty)
        yield path, {name: it for name, it in made.items() if not it.isnan().any()}
    for name, part in layer.named_children():
        yield from _made_constants(part, model, f"{path}.{name}".removeprefix("."))
