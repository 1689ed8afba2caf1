"""This module chooses the tensors to quantise, and writes that into config.json. It does no I/O.

An engine treats every linear layer as FP8 unless the configuration lists it, and never treats an
embedding or a router as FP8. Only a matrix's name shows which of these it is. So only well-known
projections are quantised, and every other matrix is listed.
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
# weights a second time. It is not the default because every engine reads the form that DeepSeek-V3
# and Qwen3 were released in. See journal/fp8-powers-of-two.md.
FP8_BLOCK_UE8M0 = "fp8_block_ue8m0"
SCALE_SUFFIX = "_scale_inv"

Quantize = str | Mapping[str, str | None] | None  # This is the type of `publish`'s argument.
# A scheme lists patterns of names, each with its form or None.
Scheme = tuple[tuple[str, str | None], ...]

# Engines fuse the matrices of each line into one, so either all of them are FP8 or none is. Blocks
# must stay whole in the fused matrix, so only a line's last matrix may end in a short block.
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
_EXPERTS = re.compile(r".*\.experts(?=\.)")  # An engine fuses all of a layer's experts.
_MIXTURE = re.compile(r"(.*\.[0-9]+\.)\w*moe(?=\.)")  # This module may itself hold stacked experts.
_TOWER = re.compile(r"vis(ual|ion)|image|audio|speech|projector|connector|resampler|(^|\.)vpm\.")
# SGLang looks these up only by their parts' names, even if the checkpoint has them fused.
_PARTS_OF = {
    **dict.fromkeys(("qkv", "qkv_proj"), ("q_proj", "k_proj", "v_proj")),
    "gate_up_proj": ("gate_proj", "up_proj"),
}


def scheme_of(quantize: Quantize) -> Scheme:
    """Checks the `quantize` argument, and returns its rules, or none if nothing is quantised."""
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
    """Returns the one form that all of a scheme's quantised matrices take."""
    return next((form for _, form in scheme if form), FP8_BLOCK)


def choose(tensors: Sequence[Tensor], scheme: Scheme) -> set[str]:
    """Returns the names of the tensors to quantise."""
    groups, kept = dict[str, str](), set[str]()
    for tensor in tensors:
        name = tensor.name
        is_packed = tensor.dtype.bits <= 8 or "weight" in name.rpartition(".")[2]
        # Old models call their attention masks `.bias`.
        is_weight = len(tensor.shape) > 1 and not name.endswith(".bias")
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
    """Raises BadWeights if a pattern matches no tensor of any rank. A misspelt pattern would
    quantise the tensors that it was meant to leave alone."""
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
    """Returns the model's files with a config.json that describes the quantised weights."""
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
    """Returns the group that an engine fuses a projection into, and whether the projection's blocks
    would stay whole there. Returns None for any other tensor."""
    name, shape = tensor.name, tensor.shape
    match = _PROJECTION.fullmatch(name) if name.endswith(".weight") and len(shape) == 2 else None
    if not match or 0 in shape or _TOWER.search(name) or is_adapter(name):
        return None
    experts, last = _EXPERTS.match(name), _LAST_OF[match[2]]
    return experts[0] if experts else match[1] + last, match[2] == last or shape[0] % BLOCK == 0


@lru_cache(maxsize=1)  # Each step has the same layout.
def _unquantized_layers(layout: Layout, form: str) -> list[str]:
    """Returns the layers that config.json must list as unquantised. Raises BadWeights unless the
    ranks' choices add up to what one rank would have chosen."""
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
    # A tied head has no tensor of its own, and would be treated as FP8 unless it was listed.
    return sorted({"lm_head"}.union(*map(_layer_names, plain)))


def _layer_names(tensor: Tensor) -> list[str]:
    """Returns the names under which engines look up a tensor's layer. Some engines treat a listed
    name as a prefix, so the module of a bare parameter is not listed."""
    if holder := _holder_of_experts(tensor):
        own = holder.removesuffix(".experts") + ".experts"
        # Some models look their experts up under `mlp`, whatever the checkpoint calls that module.
        return [own, f"{found[1]}mlp.experts"] if (found := _MIXTURE.match(own)) else [own]
    module, dot, last = tensor.name.removesuffix(".weight").rpartition(".")
    names = [last, *_PARTS_OF.get(last, ())]
    if last in ("o_proj", "out_proj") and _TOWER.search(module):
        names.append("proj")  # SGLang uses this name in every tower.
    return [module + dot + it for it in names]


def _holder_of_experts(tensor: Tensor) -> str | None:
    """Returns the module that has all of a layer's experts, if this tensor is part of them."""
    found = _EXPERTS.match(tensor.name) or (len(tensor.shape) > 2 and _MIXTURE.match(tensor.name))
    return found[0] if found else None
