"""This module finds the parameters that a model's configuration calls for, but the model lacks."""

from collections.abc import Collection
from functools import lru_cache
from typing import Any

from weightrelay.publisher.torch.blanks import architecture_of, outline_of, settings_of
from weightrelay.publisher.torch.quantization import is_quantised


def lacking_parameters(model: Any, names: Collection[str]) -> frozenset[str]:
    """Returns the expected parameters that are not in `names`. Layers may have been removed or
    wrapped by hand, or may be on a pipeline's other ranks."""
    kind = architecture_of(model)
    if kind is None or not model.can_generate():
        return frozenset()
    missing = _parameters_of(kind, settings_of(model)).difference(names)
    # A quantizer renames parameters.
    return frozenset() if missing and is_quantised(model) else missing


@lru_cache(maxsize=2)
def _parameters_of(kind: Any, settings: str) -> frozenset[str]:
    """Returns the names of an architecture's decoder and head, or none if it can't be built. Towers
    are left out, because a trainer of text may drop them."""
    try:
        blank = outline_of(kind, settings)
        parts = filter(None, (blank.get_decoder(), blank.get_output_embeddings()))
        needed = {id(it) for part in parts for it in part.parameters()}
    except Exception:  # transformers may raise anything.
        return frozenset()
    return frozenset(n for n, it in blank.state_dict(keep_vars=True).items() if id(it) in needed)
