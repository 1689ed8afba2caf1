"""Proves from config.json alone that some tensors are not just one rank's share of a model.

A trainer can split a model in four ways, and the configuration has the number that each one
changes. A pipeline splits the layers, expert parallelism the experts, FSDP the rows of every
tensor, and tensor parallelism the width of the last matrix of each attention and feed-forward
block. The proof succeeds only if it finds all of those whole. It needs no transformers, and
`files.whole` decides what follows when it fails. See journal/whole-checkpoints.md.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import permutations
from typing import Any, NamedTuple

import msgspec

from weightrelay.weights.layout import Layout, Tensor

Config = Mapping[str, Any]

_LAYER = re.compile(r"(.*?)\.([0-9]{1,9})\.(.+)")  # the list, the layer's number, and the rest
_EXPERT = re.compile(r".*experts\.([0-9]{1,9})\.")
_MATRIX = r"(\.weight|\.qweight|\.weight_packed|\._weight_qdata|_blocks)?"  # plain or quantised
_ATTENTION = re.compile(
    r"((self_)?att(n|ention)|mixer(?=\.o_proj)|layer\.0\.SelfAttention)\.(attention\.|output\.)?"
    rf"(o_proj|out_proj|c_proj|dense|wo|o|out_lin){_MATRIX}"
)
_FEED_FORWARD = re.compile(
    r"((.*\.)?(down_proj|mlp\.c_proj|fc2|fc_out|dense_4h_to_h|w2|output_linear|lin2)"
    rf"|output\.dense|.*DenseReluDense\.wo){_MATRIX}"
)
_MAMBA = re.compile(rf"mixer\.out_proj{_MATRIX}")
_FOUR_BITS = re.compile(r"(?i)w4a|int4|bits': 4\b")
_GENERATES = re.compile("ForCausalLM|LMHeadModel|ForConditionalGeneration")
# Other names of `_Sizes`' fields. A later name wins, and {} is "encoder" or "decoder".
_SYNONYMS = {
    "hidden_size": ("dim", "n_embd", "n_embed", "d_model"),
    "num_hidden_layers": ("n_layer", "n_layers", "num_layers", "{}_layers", "num_{}_layers"),
    "num_attention_heads": ("n_head", "n_heads", "num_heads"),
    "head_dim": ("d_kv",),
    "intermediate_size": (
        "hidden_dim",
        "n_inner",
        "ffn_dim",
        "ffn_hidden_size",
        "d_ff",
        "{}_ffn_dim",
    ),
    "num_experts": ("num_local_experts", "n_routed_experts", "moe_num_experts"),
    "n_shared_experts": ("num_shared_experts", "moe_num_shared_experts"),
    "shared_intermediate_size": (
        "shared_expert_intermediate_size",
        "moe_shared_expert_intermediate_size",
    ),
}


class Shortfall(NamedTuple):
    reason: str
    is_certain: bool  # True if a part of the model is missing, and False if only the proof is.


class _Sizes(msgspec.Struct, frozen=True):
    """What the configuration says of one layer. A size that it doesn't give is 0."""

    hidden_size: int
    num_attention_heads: int = 0
    head_dim: int = 0
    v_head_dim: int = 0
    global_head_dim: int = 0
    intermediate_size: int = 0
    intermediate_size_mlp: int = 0
    moe_intermediate_size: int = 0
    shared_intermediate_size: int = 0
    num_experts: int = 0
    n_shared_experts: int = 1
    mamba_num_heads: int = 0
    mamba_head_dim: int = 0
    expand: int = 0
    layer_types: str = ""

    @property
    def attention_width(self) -> int:
        wider = self.global_head_dim if self.layer_types == "full_attention" else 0
        head_dim = wider or self.v_head_dim or self.head_dim
        return self.num_attention_heads * head_dim or self.hidden_size

    @property
    def mamba_width(self) -> int:
        by_heads = self.mamba_num_heads * self.mamba_head_dim
        return by_heads or self.expand * self.hidden_size or self.intermediate_size

    def feed_forward_width(self, name: str, tensor: Tensor) -> int:
        dense = self.intermediate_size or 4 * self.hidden_size
        expert = self.moe_intermediate_size or dense
        if "shared" in name:
            return self.shared_intermediate_size or expert * self.n_shared_experts
        if _EXPERT.match(name) or _is_stacked(name, tensor):
            return expert
        return self.intermediate_size_mlp or dense


class _Layer(NamedTuple):
    number: int
    tensors: dict[str, Tensor]  # by their names within the layer
    sizes: _Sizes
    kind: str  # The configuration makes no difference between layers of one kind.


def describes_a_model(config: Config) -> bool:
    """Tell a model's configuration from a file of that name which says nothing about shapes."""
    return "transformers_version" in config or "hidden_size" in _settings_of(config, "decoder")


def shortfall_of(config: Config, layout: Layout) -> Shortfall | None:
    """Return why the tensors may be only a part of the model, or None if they are proved whole."""
    lists = defaultdict[str, dict[int, dict[str, Tensor]]](dict)
    for tensor in layout.tensors:
        if found := _LAYER.fullmatch(tensor.name):
            lists[found[1]].setdefault(int(found[2]), {})[found[3]] = tensor
    shortfalls = list[Shortfall]()
    try:
        for side in ("encoder", "decoder") if config.get("is_encoder_decoder") else ("",):
            # An image or audio tower has a list of layers too, which is the smaller one.
            own = max((lists[it] for it in lists if side in it), key=_size_bytes, default={})
            shortfalls += _in_stack(own, _settings_of(config, side or "decoder"), config)
        shortfalls += _in_ends(layout, config)
    except msgspec.ValidationError as error:
        return Shortfall(f"config.json doesn't give its sizes in the usual way ({error})", False)
    return max(shortfalls, key=lambda it: it.is_certain, default=None)


def _in_stack(
    stack: dict[int, dict[str, Tensor]], settings: Config, config: Config
) -> Iterator[Shortfall]:
    """Check one list of layers. Those past the configuration's count only draft tokens."""
    count = msgspec.convert(settings.get("num_hidden_layers"), int)
    layers = [_layer(it, stack[it], settings) for it in sorted(stack) if it < count]
    if len(layers) < count:
        is_known = any(_ATTENTION.fullmatch(name) for it in layers for name in it.tensors)
        yield Shortfall(f"it has {len(layers)} of the {count} layers", is_known)
    yield from _in_widths(layers, config)
    yield from _in_experts(layers)
    alike = defaultdict[str, dict[frozenset[str], int]](dict)
    for layer in layers:
        # Only the first of T5's layers has a table of positions.
        names = frozenset(it for it in layer.tensors if "relative_attention_bias" not in it)
        alike[layer.kind].setdefault(names, layer.number)
    for numbers in alike.values():
        for own, other in ((a, b) for a, b in permutations(numbers, 2) if a < b):
            lacks = f"layer {numbers[own]} lacks {min(other - own)!r}"
            yield Shortfall(f"{lacks}, unlike layer {numbers[other]}", False)


def _layer(number: int, tensors: dict[str, Tensor], settings: Config) -> _Layer:
    """Apply the settings that differ by layer, which are lists or are in `per_layer_config`."""
    count = settings["num_hidden_layers"]
    lists = {key: it for key, it in settings.items() if isinstance(it, list) and len(it) == count}
    own = {key: it[number] for key, it in lists.items() if re.search("layer|type|size", key)}
    overrides = msgspec.convert(settings.get("per_layer_config", {}), dict[str, dict[str, Any]])
    own |= overrides.get(f"{number:0{len(next(iter(overrides), ''))}}", {})
    shares_keys = number >= count - msgspec.convert(settings.get("num_kv_shared_layers", 0), int)
    sizes = msgspec.convert({**settings, **own}, _Sizes)
    return _Layer(number, tensors, sizes, repr((own, shares_keys)))


def _in_widths(layers: list[_Layer], config: Config) -> Iterator[Shortfall]:
    """Check each block's last matrix. Counting its weights covers transposed and packed ones."""
    attention, feed_forward = dict[float, str](), dict[float, str]()  # by the share that is here
    packed_bits = _packed_bits(config)
    for _, tensors, sizes, _ in layers:
        for name, tensor in tensors.items():
            if _ATTENTION.fullmatch(name):
                shares, width = attention, sizes.attention_width
            elif _FEED_FORWARD.fullmatch(name):
                shares, width = feed_forward, sizes.feed_forward_width(name, tensor)
            elif _MAMBA.fullmatch(name):
                shares, width = feed_forward, sizes.mamba_width
            else:
                continue
            count = math.prod(tensor.shape[_is_stacked(name, tensor) :])
            if is_packed(tensor, config):
                count = count * tensor.dtype.bits // packed_bits
            shares.setdefault(count / (sizes.hidden_size * width or 1), tensor.name)
    if not feed_forward:
        yield Shortfall("its feed-forward matrices have none of the usual names", False)
    has_heads = any(it.sizes.num_attention_heads for it in layers)
    if (
        has_heads
        and not attention
        and not any(_MAMBA.fullmatch(n) for it in layers for n in it.tensors)
    ):
        yield Shortfall("it has no attention matrices under the usual names", False)
    # An unusual model may have one kind narrower than its configuration seems to say, but not both.
    is_cut = len(attention) == 1 and attention.keys() == feed_forward.keys()
    for share, name in (attention | feed_forward).items():
        if share != 1:
            reason = f"{name!r} has {share:.3g} times the weights that config.json gives it"
            yield Shortfall(reason, is_cut and share < 1)


def _in_experts(layers: list[_Layer]) -> Iterator[Shortfall]:
    """Count each layer's experts. Some layers may be dense, but not all of them."""
    names = (item for layer in layers for item in layer.tensors.items())
    has_experts = any(_EXPERT.match(name) or _is_stacked(name, it) for name, it in names)
    if not has_experts and any(it.sizes.num_experts > 1 for it in layers):
        yield Shortfall("it has no experts under the usual names", False)
    for number, tensors, sizes, _ in layers:
        numbered = {found[1] for name in tensors if (found := _EXPERT.match(name))}
        counts = {it.shape[0] for name, it in tensors.items() if _is_stacked(name, it)}
        for count in counts | ({len(numbered)} - {0}):
            if not sizes.num_experts:
                yield Shortfall("config.json doesn't count its experts in the usual way", False)
            elif count < sizes.num_experts:
                reason = f"layer {number} has {count} of the {sizes.num_experts} experts"
                yield Shortfall(reason, True)


def _in_ends(layout: Layout, config: Config) -> Iterator[Shortfall]:
    """Check the embedding, the last norm and the head, which lie outside the layers."""
    settings = _settings_of(config, "decoder")
    outside = [it for it in layout.tensors if not _LAYER.fullmatch(it.name)]
    if tokens := msgspec.convert(settings.get("vocab_size", 0), int):
        tables = sum(len(it.shape) == 2 and tokens <= it.shape[0] < 2 * tokens for it in outside)
        is_tied = config.get("tie_word_embeddings", settings.get("tie_word_embeddings", True))
        has_own_head = not is_tied and _GENERATES.search(str(config.get("architectures")))
        if tables < (2 if has_own_head else 1):
            yield Shortfall("it lacks an embedding or a head with a row for each token", False)
    norms = [it for it in layout.tensors if it.shape == (settings.get("hidden_size"),)]
    if norms and all(_LAYER.fullmatch(it.name) for it in norms):
        yield Shortfall("it has no norm outside its layers", False)


def is_packed(tensor: Tensor, config: Config) -> bool:
    """Tell whether each element of a matrix holds several quantised weights.

    Most quantisers show that by the dtype. Some pack 4-bit weights into signed bytes, and
    bitsandbytes stores its bytes as one column of any dtype, so that FSDP can shard them.
    """
    settings = repr(config.get("quantization_config"))
    if tensor.dtype.name == "I8" and _FOUR_BITS.search(settings):
        return True
    is_a_column = "bitsandbytes" in settings and tensor.shape[1:] == (1,)
    return is_a_column or tensor.dtype.name in ("U8", "I32", "U32")


def _packed_bits(config: Config) -> int:
    """Return a packed weight's bits. GPTQ, AWQ and compressed-tensors say, and others use 4."""
    found = re.search(r"'(num_)?bits': ([1-8])\b", repr(config.get("quantization_config")))
    return int(found[2]) if found else 4


def _settings_of(config: Config, side: str) -> dict[str, Any]:
    """Return the language model's settings that have values, under their usual names."""
    text = config.get("text_config")
    given = text if isinstance(text, dict) else config
    settings = {key: it for key, it in given.items() if it is not None}
    others = {
        key: settings[name]
        for key, names in _SYNONYMS.items()
        for name in (it.format(side) for it in names)
        if name in settings
    }
    if f"{side}_layers" in settings:  # BART's `num_hidden_layers` counts only its encoder's.
        settings.pop("num_hidden_layers", None)
    if isinstance(kinds := settings.get("layers_block_type"), list):
        others["num_hidden_layers"] = len(kinds)
    return others | settings


def _is_stacked(name: str, tensor: Tensor) -> bool:
    """Tell whether the tensor's first axis counts a layer's experts."""
    is_of_experts = "shared" not in name and ("experts." in name or "moe." in name)
    return len(tensor.shape) > 2 and is_of_experts and not _EXPERT.match(name)


def _size_bytes(stack: dict[int, dict[str, Tensor]]) -> int:
    return sum(it.size_bytes for layer in stack.values() for it in layer.values())
