"""A version's LoRA adapter, which PEFT computes with just as it did in the trainer."""

import importlib.util
from typing import Any

import torch

from weightrelay.errors import BadConfig, BadWeights
from weightrelay.weights.adapter import PARAMETERS_DTYPE, PREFIX, Adapter
from weightrelay.weights.difference import some_of


def dtype_under(adapter: Adapter | None, given: str | None) -> str | None:
    """PEFT adds LoRA to experts in the model's dtype. One that is narrower than the trainer's was
    would round a small update away."""
    if adapter is None or PARAMETERS_DTYPE not in adapter.config:
        return given
    if given not in (None, "auto", "float", "float32"):
        raise BadConfig(
            f"the trainer adds LoRA to its experts in float32, and {given} would round that away:"
            " leave out the engine's dtype"
        )
    return "float32"


def inject(adapter: Adapter, model: Any) -> dict[str, torch.Tensor]:
    """Returns the model's place for each of the adapter's tensors, which `fill` then fills."""
    if not importlib.util.find_spec("peft"):
        raise BadConfig("this version has a LoRA adapter: pip install peft")
    import peft

    settings = {key: it for key, it in adapter.config.items() if key != PARAMETERS_DTYPE}
    peft.inject_adapter_in_model(peft.LoraConfig(**settings), model)
    state = model.eval().requires_grad_(False).state_dict(keep_vars=True)
    needed = peft.get_peft_model_state_dict(model, state, save_embedding_layers=False)
    # PEFT may save an embedding of the base's with the adapter, and then loads it in its place.
    known = {PREFIX + name: it for name, it in (state | needed).items()}
    shapes = {tensor.name: tensor.shape for tensor in adapter.layout.tensors}
    for problem, names in (
        ("lacks", [name for name in needed if PREFIX + name not in shapes]),
        ("has no place in the model for", [name for name in shapes if name not in known]),
        (
            "has the wrong shape in",
            [n for n in shapes if n in known and known[n].shape != shapes[n]],
        ),
    ):
        if names:
            raise BadWeights(
                f"the adapter {problem} {some_of(names)}: publish it with its own base"
            )
    return {name: known[name] for name in shapes}


def fill(places: dict[str, torch.Tensor], tensors: dict[str, torch.Tensor], dtype: Any) -> None:
    """PEFT's own loader would round FP32 factors to the model's dtype."""
    for name, place in places.items():
        place.data = tensors[name].to(torch.promote_types(tensors[name].dtype, dtype))
