"""A transformers model's tensors under the names of its checkpoint, which are what engines load.

In memory, transformers renames some and fuses others, such as the experts of a layer. We let it
undo that on tensors without values, and take the same views of the real ones. It would also undo
how the model was loaded, as by a quantizer, so it is given only the architecture's own conversions.
"""

import math
import re
from collections import Counter
from dataclasses import replace
from typing import Any

import torch
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import PrefixChange, revert_weight_conversion

from weightrelay.errors import BadWeights
from weightrelay.publisher.tensors import Rows
from weightrelay.publisher.torch.devices import reach_of
from weightrelay.publisher.torch.merging import Merged
from weightrelay.publisher.torch.quantization import is_quantised
from weightrelay.publisher.torch.shards import is_sharded, own_part, whole
from weightrelay.weights.difference import some_of

# The dtype of a blank that is not to be cast. As the widest, it passes to whatever is made from it.
_MARK = torch.float64
_PATTERN = re.compile(r"[$^*\\(|]")  # left in a name by a conversion that can't be reversed


class _NoCopies(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in (torch.Tensor.contiguous, torch.Tensor.clone):
            return args[0]
        return function(*args, **(kwargs or {}))


def as_saved(
    model: Any, state: dict[str, Any], uncast: set[str]
) -> tuple[dict[str, Any], set[str]]:
    """Takes and returns the model's tensors, and the names of those that keep their dtype.

    `model` must be a copy, as its list of conversions is replaced.
    """
    blanks = {name: _blank(it, _MARK if name in uncast else None) for name, it in state.items()}
    model._weight_conversions = _own_conversions(model, blanks)
    names = {blank.untyped_storage(): name for name, blank in blanks.items()}
    with _NoCopies():
        views = _reverted(model, dict(blanks))
    origins = {name: names.get(view.untyped_storage()) for name, view in views.items()}
    _check_each_goes_once(blanks, views, origins)
    saved, viewed = {}, Counter[str]()
    for name, origin in origins.items():
        if origin is not None:
            view, fused = views[name], state[origin]
            saved[name] = fused if view is blanks[origin] else _same_view(origin, fused, view)
            viewed[origin] += view.numel()
    if len(saved) < len(views):  # It computes the others, from whatever no view has used up.
        rest = {n: _whole(it) for n, it in state.items() if viewed[n] < blanks[n].numel()}
        computed = _reverted(model, blanks | rest)
        saved = {name: saved.get(name, computed[name]) for name in views}
    return saved, {name for name, view in views.items() if view.dtype == _MARK}


def _own_conversions(model: Any, blanks: dict[str, Any]) -> list[Any]:
    """Of those that loaded the model, if it was loaded."""
    known = get_model_conversion_mapping(model, add_legacy=False)  # They are copies.
    _transpose_back(known, blanks)
    if (used := getattr(model, "_weight_conversions", None)) is None:
        return [it for it in known if not isinstance(it, PrefixChange)]  # as transformers would
    own, is_still_quantised = [], is_quantised(model)
    for conversion in used:
        original = next((it for it in known if _was_made_from(conversion, it)), None)
        by_quantizer = [type(it).__name__ for it in _steps(conversion) if _is_a_quantizers(it)]
        if not is_still_quantised:
            own += [original] if original else []
        elif not by_quantizer:  # Scales are renamed and fused along with their weights.
            own.append(conversion)
        elif not all(it.startswith("Bnb") for it in by_quantizer):  # Its state dict undoes these.
            raise BadWeights(
                f"this quantised model is not laid out as its checkpoint, after {by_quantizer[0]}:"
                " load it dequantised, or publish the folder that save_pretrained writes"
            )
    return own


def _transpose_back(conversions: list[Any], blanks: dict[str, Any]) -> None:
    """transformers transposes Qwen3-VL's experts if their shape shows a need, and so never back.

    Engines expect them as they were released. But transformers would misread a square one.
    """
    guesses = [
        (it, step)
        for it in conversions
        for step in _steps(it)
        if getattr(step, "check_dims", False)
    ]
    if not any(
        blank.shape[step.dim0] == blank.shape[step.dim1]
        for conversion, step in guesses
        for name, blank in blanks.items()
        if name.endswith(tuple(conversion.target_patterns))
    ):
        for _, step in guesses:
            step.check_dims = False


def _steps(conversion: Any) -> list[Any]:
    return list(getattr(conversion, "operations", ()))


def _is_a_quantizers(step: Any) -> bool:
    return type(step).__module__.startswith("transformers.integrations.")


def _was_made_from(used: Any, known: Any) -> bool:
    """A quantizer adds its scales to a conversion's sources, and may lengthen the others."""
    sources = (it.removesuffix("$") for it in known.source_patterns)
    return (
        (used.target_patterns, used.scope_prefix) == (known.target_patterns, known.scope_prefix)
        and bool(_steps(used)) == bool(_steps(known))
        and all(any(it.startswith(source) for it in used.source_patterns) for source in sources)
    )


def _reverted(model: Any, state: dict[str, Any]) -> dict[str, Any]:
    try:
        return dict(revert_weight_conversion(model, state))
    except (ValueError, KeyError, AttributeError, NotImplementedError) as error:
        raise _irreversible(f"fails with {error!r}") from error


def _check_each_goes_once(
    blanks: dict[str, Any], views: dict[str, Any], origins: dict[str, str | None]
) -> None:
    """Conversions are written for loading. Reversed, they may drop, repeat or overwrite tensors."""
    if unnamed := list(filter(_PATTERN.search, views.keys() - blanks.keys())):
        raise _irreversible(f"gives the names {some_of(sorted(unnamed))}")
    if changed := [name for name, blank in blanks.items() if blank._version]:
        raise _irreversible(f"changes {some_of(changed)} in place")
    left, starts = {name: blank.numel() for name, blank in blanks.items()}, set()
    for name, origin in origins.items():
        if origin is not None and (view := views[name]).numel():
            left[origin] -= view.numel()
            if left[origin] < 0 or (origin, view.storage_offset()) in starts:
                raise _irreversible(f"repeats elements of {origin!r}")
            starts.add((origin, view.storage_offset()))
    computed = sum(views[name].numel() for name, origin in origins.items() if origin is None)
    if computed != sum(left.values()):
        rest = [name for name, count in left.items() if count]
        raise _irreversible(f"makes {computed} elements of {sum(left.values())} in {some_of(rest)}")


def _irreversible(what: str) -> BadWeights:
    return BadWeights(
        f"can't give this model the names of its checkpoint, as transformers' conversion {what}:"
        " publish a state dict under the names that your engine loads"
    )


def _whole(value: Any) -> Any:
    return value.whole() if isinstance(value, Merged) else whole(value)


def _blank(value: Any, dtype: Any) -> Any:
    return torch.empty(getattr(value, "shape", ()), dtype=dtype or torch.float32, device="meta")


def _same_view(name: str, fused: Any, view: Any) -> Any:
    """None if it lies on other ranks."""
    if isinstance(fused, Merged):
        return fused.view(view)
    local, offset = fused.detach(), view.storage_offset()
    if is_sharded(local):
        row_size = math.prod(local.shape[1:])
        has_all_rows = view.shape[:1] == local.shape[:1] and view.stride(0) == row_size
        if has_all_rows and offset + reach_of(view[0]) < row_size:  # as transposed experts do
            return _in_each_row(own_part(name, local), view)
        is_in_one_row = offset % row_size + reach_of(view) < row_size  # as one expert is
        local = own_part(name, local) if is_in_one_row else whole(local)
        if isinstance(local, Rows):
            offset -= local.start * row_size
            local = local.array if 0 <= offset < local.array.numel() else None
    if local is None:
        return None
    local = local.contiguous()
    return local.as_strided(view.shape, view.stride(), local.storage_offset() + offset)


def _in_each_row(own: Any, view: Any) -> Any:
    if isinstance(own, Rows):
        return replace(own, array=_in_each_row(own.array, view))
    if own is None:
        return None
    own, shape = own.contiguous(), (len(own), *view.shape[1:])
    return own.as_strided(shape, view.stride(), own.storage_offset() + view.storage_offset())
