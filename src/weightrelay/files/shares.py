"""Whether a checkpoint's tensors are the whole of the model that its config.json describes.

One rank's share has the model's names, and a name such as `ep2` may count experts' ranks or epochs.
Only the shapes can tell. This knows the names that most language models have, and is sure of
nothing for the others.
"""

import re
from contextlib import suppress
from pathlib import Path

import msgspec

from weightrelay.weights.layout import Layout

_LAYER = re.compile(r"(?:model\.|language_model\.)*layers\.([0-9]+)\.(.+)")
_EXPERT = re.compile(r"\.experts\.([0-9]+)\.")


class _Sizes(msgspec.Struct):
    hidden_size: int
    intermediate_size: int
    num_attention_heads: int
    num_hidden_layers: int
    head_dim: int | None = None
    moe_intermediate_size: int | None = None
    num_experts: int | None = None
    num_local_experts: int | None = None
    n_routed_experts: int | None = None


def count_shares(folder: Path, layout: Layout) -> int | None:
    """How many such checkpoints make the model, so 1 if this is all of it. None if unsure."""
    if (sizes := _sizes_in(folder)) is None:
        return None
    heads = sizes.num_attention_heads * sizes.head_dim if sizes.head_dim else sizes.hidden_size
    expert_width = sizes.moe_intermediate_size or sizes.intermediate_size
    layers, experts = set[str](), set[str]()
    attention, feed_forward = set[float](), set[float]()  # how many times too narrow they are
    for tensor in layout.tensors:
        if not (found := _LAYER.fullmatch(tensor.name)):
            continue
        layers.add(found[1])
        experts.update(expert := _EXPERT.findall(tensor.name))
        if len(tensor.shape) != 2 or tensor.shape[0] != sizes.hidden_size:
            continue
        width = tensor.shape[1] if tensor.dtype.exponent_bits else 0  # Integers may be packed.
        if width and found[2] == "self_attn.o_proj.weight":
            attention.add(heads / width)
        elif width and found[2] == "mlp.down_proj.weight":
            feed_forward.add(sizes.intermediate_size / width)
        elif width and expert and found[2].endswith((".down_proj.weight", ".w2.weight")):
            feed_forward.add(expert_width / width)
    # An unusual model may have one of the two narrower, but hardly both by the same factor.
    if attention != feed_forward or len(attention) != 1 or not (cut := min(attention)).is_integer():
        return None
    all_experts = sizes.num_experts or sizes.num_local_experts or sizes.n_routed_experts or 0
    has_all = (len(layers), len(experts)) == (sizes.num_hidden_layers, all_experts)
    if experts and all_experts > len(experts) and all_experts % len(experts) == 0:
        return int(cut) * all_experts // len(experts)
    return int(cut) if cut > 1 or (cut == 1 and has_all) else None


def _sizes_in(folder: Path) -> _Sizes | None:
    with suppress(OSError, msgspec.DecodeError, UnicodeError, RecursionError):
        if (path := folder / "config.json").is_file():
            config = msgspec.json.decode(path.read_text("utf-8-sig"), type=dict[str, object])
            return msgspec.convert(config.get("text_config") or config, _Sizes)
    return None
