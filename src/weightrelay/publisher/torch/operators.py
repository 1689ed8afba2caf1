"""Says which of torch's functions and layers leave their arguments alone, and share no memory.

`hook_effects.py` knows most callees only by name, so these rules go by the name too.
"""

import inspect
import re
from functools import lru_cache
from typing import Any

import torch

# These only read their arguments, whichever object or library they belong to.
_HARMLESS = re.compile(
    r"shape|dtype|device|ndim|size|numel|len|item|tolist|clone|deepcopy|int|bool|str|range"
    r"|sum|mean|std|var|a?m(ax|in)|argm(ax|in)|norm|abs|pow|square|sqrt|exp|log|(log_)?softmax"
    r"|logsumexp|topk|bincount|histc|any|all|is(nan|inf|finite|instance)|stack|cat|\w+_like|new_\w+"
)
# torch composes these from other operators, so their schemas promise nothing.
_COMPOSED = re.compile(
    r"\w*(_loss|Loss|cross_entropy\w*|_norm|_similarity|_distance|[sS]oftmax)|kl_div|normalize"
    r"|matmul|linear|one_hot|logsigmoid|where|clip|take_along_dim|(nan)?(mean|quantile)|argsort"
)
# These share memory though their schemas don't say so, or do in numpy, or for a list.
_SHARING = re.compile(r"_.*|unsafe_\w+|lift\w*|dequantize|copy|flip|diag|set|resize\w*")


def is_harmless(name: str) -> bool:
    """Return whether a function of this name only reads, even if its owner is not known."""
    return bool(_HARMLESS.fullmatch(name))


@lru_cache(maxsize=1024)
def makes_a_copy(name: str) -> bool:
    """Return whether the result of a function of this name shares no memory with its arguments.

    The schema of one of torch's operators marks each result that is a view. Only an operator that
    is composed from others may return an argument unmarked, as `dropout` does.
    """
    if is_harmless(name) or _COMPOSED.fullmatch(name):
        return True
    if not name.isidentifier() or name.endswith("_") or _SHARING.fullmatch(name):
        return False
    has_kernel = torch._C._dispatch_has_kernel_for_dispatch_key
    forms = {
        f"{it.name}.{it.overload_name}".removesuffix("."): it
        for it in torch._C._jit_get_schemas_for_operator(f"aten::{name}")
    }
    # The others are TorchScript's operations on lists and numbers, or write to `out`.
    forms = {key: it for key, it in forms.items() if torch._C._dispatch_has_kernel(key)}
    forms = {key: it for key, it in forms.items() if not it.is_mutable}
    has_views = any(result.alias_info for it in forms.values() for result in it.returns)
    return not has_views and any(not has_kernel(it, "CompositeImplicitAutograd") for it in forms)


def is_pure_layer(layer: Any) -> bool:
    """Return whether a layer, or any layer of a class, runs only torch's code and only reads."""
    kind = layer if isinstance(layer, type) else type(layer)
    if not kind.__module__.startswith(("torch.nn.modules.loss", "torch.nn.modules.activation")):
        return False
    if kind is layer:
        return "inplace" not in inspect.signature(kind).parameters
    return not any(
        map(vars(layer).get, ("inplace", "forward", "_forward_hooks", "_forward_pre_hooks"))
    )
