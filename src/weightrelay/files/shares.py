"""Whether a checkpoint's tensors are the whole of the model that its config.json describes.

One rank's share has the model's names, and a name such as `ep2` may count experts' ranks or epochs.
Only the shapes can tell. The names that most language models have say which matrix is which.
Under any others, only the widths that occur are compared with the configuration's.
"""

import re
from contextlib import suppress
from pathlib import Path

import msgspec

from weightrelay.weights.adapter import is_adapter
from weightrelay.weights.layout import Layout

_LAYER = re.compile(
    r"(?:(?:model|language_model|transformer|decoder|gpt_neox|backbone)\.)*(?:layers|h|blocks)\.([0-9]+)\.(.+)"
)
_NUMBER = re.compile(r"\.([0-9]{1,9})\.")  # of a layer, under any name
_EXPERT = re.compile(r"\.experts\.([0-9]+)\.")
# The last matrix of each. Tensor parallelism cuts it where it isn't as wide as the model.
_ATTENTION = re.compile(r"(self_)?att(n|ention)\.(o_proj|out_proj|c_proj|dense|wo)\.weight")
_FEED_FORWARD = re.compile(
    r"((mlp|ffn|feed_forward)\.)?(down_proj|c_proj|fc2|fc_out|dense_4h_to_h|w2)\.weight"
)
_MOST_RANKS = 16  # that tensor parallelism cuts a matrix for
_MAMBA = "mixer.out_proj.weight"
_OTHER_NAMES = {
    **dict.fromkeys(["n_embd", "n_embed", "d_model"], "hidden_size"),
    **dict.fromkeys(["n_inner", "ffn_dim", "ffn_hidden_size"], "intermediate_size"),
    **dict.fromkeys(["n_head", "n_heads"], "num_attention_heads"),
    **dict.fromkeys(["n_layer", "n_layers"], "num_hidden_layers"),
}


class _Sizes(msgspec.Struct):
    hidden_size: int
    num_hidden_layers: int
    intermediate_size: int | None = None
    num_attention_heads: int = 0
    head_dim: int | None = None
    moe_intermediate_size: int | None = None
    num_experts: int | None = None
    num_local_experts: int | None = None
    n_routed_experts: int | None = None
    others: frozenset[int] = frozenset()  # all of its whole numbers but the hidden size

    @property
    def heads(self) -> int:
        """The width of all of them together."""
        return self.num_attention_heads * self.head_dim if self.head_dim else self.hidden_size


def count_shares(folder: Path, layout: Layout) -> int | None:
    """How many such checkpoints make the model, so 1 if this is all of it. None if unsure."""
    if (sizes := _sizes_in(folder)) is None:
        return None
    return _count_by_names(sizes, layout) or _count_by_widths(sizes, layout)


def _count_by_widths(sizes: _Sizes, layout: Layout) -> int | None:
    """It is never sure of a whole model. A size that the configuration has, under whatever name,
    may be a true one."""
    widths, layers = set[int](), set[int]()
    for tensor in layout.tensors:
        if (found := _NUMBER.search(tensor.name)) and not is_adapter(tensor.name):
            layers.add(int(found[1]))
            if len(tensor.shape) > 1 and not tensor.dtype.exponent_bits:
                return None  # Integers may be packed.
            if len(tensor.shape) > 1 and sizes.hidden_size in tensor.shape[-2:]:
                widths.add(sum(tensor.shape[-2:]) - sizes.hidden_size)
    if not (inner := sizes.intermediate_size):
        return None
    if inner in widths:
        is_a_stage = 1 < len(layers) < sizes.num_hidden_layers and len(layers) not in sizes.others
        return max(round(sizes.num_hidden_layers / len(layers)), 2) if is_a_stage else None
    for cut in () if sizes.heads in widths else range(2, _MOST_RANKS + 1):
        is_all_cut = sizes.heads / cut in widths or len(widths) == 1
        if is_all_cut and inner / cut in widths - sizes.others:
            return cut
    return None


def _count_by_names(sizes: _Sizes, layout: Layout) -> int | None:
    inner_width = sizes.intermediate_size or 4 * sizes.hidden_size
    expert_width = sizes.moe_intermediate_size or inner_width
    layers, experts = set[str](), set[str]()
    attention, feed_forward = set[float](), set[float]()  # how many times too narrow they are
    for tensor in layout.tensors:
        if not (found := _LAYER.fullmatch(tensor.name)):
            continue
        layers.add(found[1])
        experts.update(expert := _EXPERT.findall(tensor.name))
        if len(tensor.shape) != 2 or sizes.hidden_size not in tensor.shape:
            continue
        # Integers may be packed.
        width = sum(tensor.shape) - sizes.hidden_size if tensor.dtype.exponent_bits else 0
        if width and _ATTENTION.fullmatch(found[2]):
            attention.add(sizes.heads / width)
        elif width and _FEED_FORWARD.fullmatch(found[2]):
            feed_forward.add(inner_width / width)
        elif (
            width
            and found[2] == _MAMBA
            and sizes.intermediate_size
            and not sizes.num_attention_heads
        ):
            attention = feed_forward = attention | {inner_width / width}  # It stands for both.
        elif width and expert and found[2].endswith((".down_proj.weight", ".w2.weight")):
            feed_forward.add(expert_width / width)
    # An unusual model may have one of the two narrower, but hardly both by the same factor.
    if attention != feed_forward or len(attention) != 1 or not (cut := min(attention)).is_integer():
        return None
    all_experts = sizes.num_experts or sizes.num_local_experts or sizes.n_routed_experts or 0
    has_all = (len(layers), len(experts)) == (sizes.num_hidden_layers, all_experts)
    if len(layers) < sizes.num_hidden_layers:  # as a pipeline's stage has
        return int(cut) * max(round(sizes.num_hidden_layers / len(layers)), 2)
    if experts and all_experts > len(experts) and all_experts % len(experts) == 0:
        return int(cut) * all_experts // len(experts)
    return int(cut) if cut > 1 or (cut == 1 and has_all) else None


def _sizes_in(folder: Path) -> _Sizes | None:
    with suppress(OSError, msgspec.DecodeError, UnicodeError, RecursionError):
        if (path := folder / "config.json").is_file():
            config = msgspec.json.decode(path.read_text("utf-8-sig"), type=dict[str, object])
            text = msgspec.convert(config.get("text_config") or config, dict[str, object])
            renamed = {_OTHER_NAMES[key]: it for key, it in text.items() if key in _OTHER_NAMES}
            sizes = msgspec.convert(renamed | text | {"others": ()}, _Sizes)
            numbers = frozenset(it for it in text.values() if isinstance(it, int))
            sizes.others = numbers - {sizes.hidden_size}
            return sizes
    return None
