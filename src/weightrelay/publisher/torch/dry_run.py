"""What a blank model's forward pass would compute. Its tensors have no values, so nothing is."""

from typing import Any

import torch

from weightrelay.publisher.torch.blanks import Traits, layers_of
from weightrelay.publisher.torch.draws import OwnDraws

_TOKENS = 5
# Their numbers, a rate and the padding's token, matter only to training.
_FOR_TRAINING = {"dropout", "embedding"}


def operations_of(blank: Any) -> list[object]:
    """Each with its numbers and shapes. They end early at one that can't do without values."""
    return _run(blank).operations


def operations_with(blank: Any, traits: Traits) -> list[object] | None:
    """As they would be if its layers had these attributes. None if that breaks the pass."""
    layers, usual = layers_of(blank), _run(blank).failure
    before = [(held := vars(layers[path]), name, held[name]) for path, name, _ in traits]
    for path, name, value in traits:
        vars(layers[path])[name] = value
    recording = _run(blank)
    for held, name, value in before:
        held[name] = value
    return recording.operations if recording.failure in (None, usual) else None


def bypassed_layers(blank: Any) -> set[str]:
    """The paths of those whose parent computes with their weight, and never calls them."""
    called = set[Any]()
    for layer in blank.modules():
        layer.register_forward_hook(lambda layer, *_: called.add(layer))
    read = _run(blank).parameters
    parts = [
        (f"{path}.{name}".removeprefix("."), (type(parent), name), parent, layer)
        for path, parent in blank.named_modules()
        for name, layer in parent.named_children()
    ]
    # The pass may end early, so what it has shown of one block goes for the others of its class.
    roles = {
        role
        for _, role, parent, layer in parts
        if parent in called and id(getattr(layer, "weight", None)) in read
    } - {role for _, role, _, layer in parts if layer in called}
    return {path for path, role, _, _ in parts if role in roles}


class _Recording(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.operations: list[object] = []
        self.failure: str | None = None
        self.parameters = set[int]()  # the ids of those that went into a tensor

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        given = [*args, *(kwargs or {}).values()]
        name = function.__name__
        self.operations.append((name, None if name in _FOR_TRAINING else _outline(given)))
        if function is torch.Tensor.__bool__ and args[0].is_meta:
            return False
        if torch.is_tensor(made := function(*args, **(kwargs or {}))):
            self.parameters.update(id(it) for it in given if isinstance(it, torch.nn.Parameter))
        return made


def _run(blank: Any) -> _Recording:
    ids, recording = torch.ones(1, _TOKENS, dtype=torch.long, device="meta"), _Recording()
    # These two make every mask, and choose experts without looking at a value.
    blank.config._attn_implementation, blank.config._experts_implementation = "eager", "batched_mm"
    blank.eval()
    try:
        with OwnDraws(), torch.no_grad(), recording:
            blank(input_ids=ids, attention_mask=ids, use_cache=False)
    except Exception as error:  # transformers may raise anything.
        recording.failure = repr(error)
    return recording


def _outline(value: Any) -> object:
    if isinstance(value, list | tuple):
        return list(map(_outline, value))
    if torch.is_tensor(value):
        return tuple(value.shape)
    return repr(value) if isinstance(value, int | float | str | slice | torch.dtype) else None
