"""Made-up inputs for a trainer's own forward pass. `likeness.py` puts stand-ins in place of the
model, which ignore them, so they need only get that code as far as the logits."""

import inspect
from collections.abc import Callable, Iterator
from typing import Any

import torch

SHAPE = 2, 3  # of the token ids
_MEDIA = (2, 3, 56, 56), (2, 3, 56), (2, 3, 3, 56, 56)  # images, sounds and videos


def trial_inputs(module: Any) -> Iterator[dict[str, Any]]:
    """The likeliest first. Ones will do as token ids, as a mask and as positions. Nothing says
    which argument is an image, so each is tried as one, and then all but the first."""
    _, *taken = inspect.signature(type(module).forward).parameters.values()
    named = [it for it in taken if it.kind not in (it.VAR_POSITIONAL, it.VAR_KEYWORD)]
    names = [
        it.name
        for it in named
        if it is named[0] or it.default is it.empty or it.name == "attention_mask"
    ] or ["input_ids", "attention_mask"]
    ids = torch.ones(SHAPE, dtype=torch.long)
    yield dict.fromkeys(names, ids)
    # Ones may mean padding, or a prompt's positions.
    kept = {it: ids for it in names if it == "attention_mask"}
    yield dict.fromkeys(names, 0 * ids) | kept | {names[0]: 5 * ids}
    yield dict.fromkeys(names, _Batch(ids, ids))
    for medium in map(torch.ones, _MEDIA):
        for chosen in (*([it] for it in names), names[1:]):
            yield dict.fromkeys(names, ids) | dict.fromkeys(chosen, medium)
        yield dict.fromkeys(names, _Batch(ids, medium))


class Forgiving(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Until the code has logits, a call of torch's that fails gives its first tensor back."""

    def __init__(self, until: Callable[[], bool]) -> None:
        super().__init__()
        self._has_logits = until

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        try:
            return function(*args, **(kwargs or {}))
        except (RuntimeError, ValueError, IndexError):
            first = args[0][0] if isinstance(args[0], list | tuple) else args[0]
            if self._has_logits() or not torch.is_tensor(first):
                raise
            return first


class _Batch(dict[str, Any]):
    """It has a tensor under any name."""

    def __init__(self, ids: Any, other: Any) -> None:
        super().__init__(input_ids=ids, attention_mask=ids)
        self._other = other

    def __missing__(self, _: str) -> Any:
        return self._other

    def __getattr__(self, name: str) -> Any:
        return self[name]
