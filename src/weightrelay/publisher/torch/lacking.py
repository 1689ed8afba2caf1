"""Which parameters an engine would build from a model's configuration, and the model lacks."""

from collections.abc import Collection
from functools import lru_cache
from typing import Any

from weightrelay.publisher.torch.blanks import architecture_of, outline_of, settings_of
from weightrelay.publisher.torch.quantization import is_quantised


def lacking_parameters(model: Any, names: Collection[str]) -> frozenset[str]:
    """Layers may have been taken out or wrapped by hand, or lie on a pipeline's other ranks."""
    kind = architecture_of(model)
    if kind is None or not model.can_generate():
        return frozenset()
    missing = _parameters_of(kind, settings_of(model)).difference(names)
    return frozenset() if missing and is_quantised(model) else missing  # A quantizer renames them.


@lru_cache(maxsize=2)
def _parameters_of(kind: Any, settings: str) -> frozenset[str]:
    """Not the towers', which a trainer of text may drop. Empty if no such model can be built."""
    try:
        blank = outline_of(kind, settings)
        parts = filter(None, (blank.get_decoder(), blank.get_output_embeddings()))
        needed = {id(it) for part in parts for it in part.parameters()}
    except Exception:  # transformers may raise anything.
        return frozenset()
    return frozenset(n for n, it in blank.state_dict(keep_vars=True).items() if id(it) in needed)
