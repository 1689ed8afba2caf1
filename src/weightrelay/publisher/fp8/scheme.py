"""Which tensors are quantised, and the config.json that tells an engine so. No I/O.

An engine takes every linear layer for FP8 unless the configuration lists it, and never an embedding
or a router. Nothing but its name says which of these a matrix is. So only well-known projections
are quantised, and every other matrix is listed.
"""

import json
import re
from collections.abc import Mapping, Sequence
from fnmatch import fnmatchcase
from functools import lru_cache

from weightrelay.codec.blocks import BLOCK
from weightrelay.errors import BadWeights
from weightrelay.publisher.casting import is_quantised
from weightrelay.publisher.files import QUANTIZATION_FILES
from weightrelay.publisher.fp8.respellings import check_are_told_apart, with_respellings
from weightrelay.weights import short_blocks
from weightrelay.weights.adapter import is_adapter
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor

FP8 = DTYPES["F8_E4M3"]
FP8_BLOCK = "fp8_block"
# This form's scales are powers of two. DeepGEMM on Blackwell needs those, and would round other
# weights a second time. It is not the default because the layout of DeepSeek-V3's and Qwen3's
# releases is what every engine reads. See journal/fp8-powers-of-two.md.
FP8_BLOCK_UE8M0 = "fp8_block_ue8m0"
SCALE_SUFFIX = "_scale_inv"

Quantize = str | Mapping[str, str | None] | None  # as `publish` takes it
Scheme = tuple[tuple[str, str | None], ...]  # patterns of names, each with its form or None

# Engines join the matrices of each line into one, so either all of them are FP8 or none. The blocks
# must stay whole in the joined matrix, so only the last of a line may end in a short one.
_JOINED = (
    ("q_proj", "k_proj", "qkv_proj", "query_key_value", "v_proj"),
    ("wq", "wk", "wqkv", "wv"),
    ("gate_proj", "gate_up_proj", "up_proj"),
    ("w1", "w3"),
    ("q_a_proj", "kv_a_proj_with_mqa"),
    ("in_proj_qkv", "in_proj_qkvz", "in_proj_z"),
    *((it,) for it in ("o_proj", "out_proj", "down_proj", "q_b_proj", "kv_b_proj", "wo", "w2")),
    *((it,) for it in ("dense", "dense_h_to_4h", "dense_4h_to_h", "fc1", "fc2")),
)
_LAST_OF = {name: line[-1] for line in _JOINED for name in line}
_PROJECTION = re.compile(rf"((?:.*\.)?[0-9]+\.(?:.*\.)?)({'|'.join(_LAST_OF)})\.weight")
_EXPERTS = re.compile(r".*\.experts(?=\.)")  # An engine joins all of a layer's.
_MIXTURE = re.compile(r"(.*\.[0-9]+\.)\w*moe(?=\.)")  # It may hold stacks of them itself.
_TOWER = re.compile(r"vis(ual|ion)|image|audio|speech|projector|connector|resampler|(^|\.)vpm\.")
# SGLang looks these up only by their parts' names, even if the checkpoint has them joined.
_PARTS_OF = {
    **dict.fromkeys(("qkv", "qkv_proj"), ("q_proj", "k_proj", "v_proj")),
    "gate_up_proj": ("gate_proj", "up_proj"),
}


def scheme_of(quantize: Quantize) -> Scheme:
    """Check the `quantize` argument, and return its rules, or none if nothing is quantised."""
    rules = quantize if isinstance(quantize, Mapping) else {"*": quantize}
    for form in rules.values():
        if form not in (FP8_BLOCK, FP8_BLOCK_UE8M0, None):
            raise BadWeights(
                f"can't quantize to {form!r}: choose {FP8_BLOCK!r} or {FP8_BLOCK_UE8M0!r}"
            )
    if {FP8_BLOCK, FP8_BLOCK_UE8M0} <= set(rules.values()):
        raise BadWeights(
            f"quantize has both {FP8_BLOCK!r} and {FP8_BLOCK_UE8M0!r}, but engines take one kind of"
            " scale for a whole model: choose one"
        )
    return tuple(rules.items()) if any(rules.values()) else ()


def form_of(scheme: Scheme) -> str:
    """Return the one form that all of a scheme's quantised matrices take."""
    return next((form for _, form in scheme if form), FP8_BLOCK)


def choose(tensors: Sequence[Tensor], scheme: Scheme) -> set[str]:
    """The names of those to quantise."""
    groups, kept = dict[str, str](), set[str]()
    for tensor in tensors:
        name = tensor.name
        is_packed = tensor.dtype.bits <= 8 or "weight" in name.rpartition(".")[2]
        is_weight = len(tensor.shape) > 1 and not name.endswith(".bias")  # as old masks are named
        if (is_weight and is_packed and is_quantised(tensor)) or name.endswith(SCALE_SUFFIX):
            raise BadWeights(
                f"{name!r} shows that these weights are quantised already: leave out quantize"
                " (--quantize) to publish them as they are"
            )
        if len(tensor.shape) < 2 or is_adapter(name):
            continue
        pattern, form = next((it for it in scheme if fnmatchcase(name, it[0])), ("*", None))
        if form and len(tensor.shape) > 2 and (holder := _holder_of_experts(tensor)):
            advice = {f"*.{holder.rpartition('.')[2]}.*": None, "*": form}
            raise BadWeights(
                f"{name!r} holds several experts, for which engines have no common layout in FP8:"
                " publish a matrix for each expert, as a transformers model gives if its checkpoint"
                f" has those, or keep them with quantize={advice} (--unquantized)"
            )
        if found := _group_of(tensor):
            groups[name], fits = found
            # On a GPU, engines quantise a layer's input too, in whole groups of 128.
            fits &= pattern != "*" or tensor.shape[1] % BLOCK == 0
            if not (form and fits and tensor.dtype.exponent_bits):
                kept.add(groups[name])
    return {name for name, group in groups.items() if group not in kept}


@lru_cache(maxsize=1)  # Each step has the same layout.
def check_patterns(scheme: Scheme, layout: Layout) -> None:
    """Against all ranks' tensors. A misspelt pattern would quantise what it was to keep."""
    names = [it.name for it in layout.tensors if not it.name.endswith(SCALE_SUFFIX)]
    for pattern, _ in scheme:
        if not any(fnmatchcase(name, pattern) for name in names):
            raise BadWeights(
                f"the pattern {pattern!r} in quantize (--unquantized) fits no tensor: make it fit"
                " a whole name in the checkpoint, with its '.weight', or leave it out"
            )


def with_quantization(
    files: dict[str, bytes], layout: Layout, scheme: Scheme = ()
) -> dict[str, bytes]:
    """Return the model's files with a config.json that describes the quantised weights."""
    form = form_of(scheme)
    layers = _unquantized_layers(layout, form)
    files = {name: data for name, data in files.items() if name not in QUANTIZATION_FILES}
    if "config.json" not in files:
        return files
    try:
        config = json.loads(files["config.json"]) | {}
    except (ValueError, TypeError) as error:
        raise BadWeights(f"config.json is not a JSON object ({error}): check it") from None
    quantised = [it.name.removesuffix(".weight") for it in layout.tensors if it.dtype == FP8]
    check_are_told_apart(layers, quantised, config, form)
    config["quantization_config"] = {
        "quant_method": "fp8",
        "fmt": "e4m3",
        "activation_scheme": "dynamic",
        "weight_block_size": [BLOCK, BLOCK],
        "ignored_layers": with_respellings(layers, config),  # for vLLM and SGLang
        "modules_to_not_convert": layers,  # for transformers
    }
    if form == FP8_BLOCK_UE8M0:
        config["quantization_config"]["scale_fmt"] = "ue8m0"
    config.pop("transformers_weights", None)
    if short_blocks.would_be_misread(layout):
        # The repeated scales are for dequantising, and transformers' FP8 kernels can't take them.
        config["quantization_config"]["dequantize"] = True
        config["transformers_weights"] = short_blocks.INDEX_FILE
    return files | {"config.json": json.dumps(config, indent=2).encode()}


def has_scales(layout: Layout) -> bool:
    return any(it.name.endswith(SCALE_SUFFIX) for it in layout.tensors)


def _group_of(tensor: Tensor) -> tuple[str, bool] | None:
    """What an engine joins a projection into, and whether its blocks would stay whole there."""
    name, shape = tensor.name, tensor.shape
    match = _PROJECTION.fullmatch(name) if name.endswith(".weight") and len(shape) == 2 else None
    if not match or 0 in shape or _TOWER.search(name) or is_adapter(name):
        return None
    experts, last = _EXPERTS.match(name), _LAST_OF[match[2]]
    return experts[0] if experts else match[1] + last, match[2] == last or shape[0] % BLOCK == 0


@lru_cache(maxsize=1)  # Each step has the same layout.
def _unquantized_layers(layout: Layout, form: str) -> list[str]:
    """Raises BadWeights unless the ranks' choices add up to what one rank would have chosen."""
    matrices = [it for it in layout.tensors if len(it.shape) > 1 and not is_adapter(it.name)]
    plain = [it for it in matrices if it.dtype != FP8 and not it.name.endswith(SCALE_SUFFIX)]
    groups = {found[0]: it.name for it in matrices if it.dtype == FP8 and (found := _group_of(it))}
    if not groups:
        raise BadWeights(
            "nothing here can be quantised: that takes matrices with names like"
            " 'model.layers.0.mlp.down_proj.weight', and a multiple of 128 columns."
            " Leave out quantize (--quantize)"
        )
    for tensor in plain:
        if (found := _group_of(tensor)) and found[0] in groups:
            raise BadWeights(
                f"engines join {groups[found[0]]!r} with {tensor.name!r}, which another rank"
                " doesn't quantise: keep both with a pattern, as in quantize={'*.self_attn.*':"
                f" None, '*': {form!r}}}"
            )
    # A head that is tied has no tensor, and would be taken for FP8.
    return sorted({"lm_head"}.union(*map(_layer_names, plain)))


def _layer_names(tensor: Tensor) -> list[str]:
    """Some engines take a listed name for a prefix, so a bare parameter's module is not listed."""
    if holder := _holder_of_experts(tensor):
        own = holder.removesuffix(".experts") + ".experts"
        # Some models look theirs up under `mlp`, whatever the checkpoint calls it.
        return [own, f"{found[1]}mlp.experts"] if (found := _MIXTURE.match(own)) else [own]
    module, dot, last = tensor.name.removesuffix(".weight").rpartition(".")
    names = [last, *_PARTS_OF.get(last, ())]
    if last in ("o_proj", "out_proj") and _TOWER.search(module):
        names.append("proj")  # as SGLang calls it in every tower
    return [module + dot + it for it in names]


def _holder_of_experts(tensor: Tensor) -> str | None:
    """The module that has all of a layer's experts, if this is a part of them."""
    found = _EXPERTS.match(tensor.name) or (len(tensor.shape) > 2 and _MIXTURE.match(tensor.name))
    return found[0] if found else None
