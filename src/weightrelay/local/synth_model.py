"""The model that synthetic weights belong to: Llama 70B's tensors, scaled down to a given size."""

import math
from dataclasses import dataclass
from enum import StrEnum

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor

Floats = NDArray[np.float32]

# Llama 70B: 80 layers, hidden size 8192, keys and values 1024, MLP 28672, vocabulary 128256.
_LAYERS = 80
_HIDDEN_PER_KEY = 8
_MLP_PER_HIDDEN = 3.5
_VOCABULARY_PER_HIDDEN_AND_LAYER = 128256 / 8192 / _LAYERS
# A layer and its part of the two embeddings have this many elements, in hidden sizes squared.
_LAYER_AREA = 2 + 2 / _HIDDEN_PER_KEY + 3 * _MLP_PER_HIDDEN + 2 * _VOCABULARY_PER_HIDDEN_AND_LAYER
# A small model gives up layers to stay this wide, or it would be hundreds of tiny tensors.
_NARROW_HIDDEN = 256
# With a row for each expert, this makes routers 0.04% of the elements, as in Qwen3-30B-A3B.
_HIDDEN_PER_EXPERT = 192

FP8_BLOCK = 128  # the rows, and the columns, that share a scale
SCALES_SUFFIX = "_scale_inv"


class Precision(StrEnum):
    """The dtypes in which a trainer publishes its model."""

    BF16 = "bf16"  # BF16 throughout
    MIXED = "mixed"  # BF16, with norms and a router for each layer in FP32
    FP8 = "fp8"  # as mixed, but the layers' matrices are FP8, with an FP32 scale for each block


def model_layout(size_bytes: int, precision: Precision = Precision.BF16) -> Layout:
    """`size_bytes` is the size in BF16. Mixed precision adds a little, and FP8 nearly halves it."""
    tensors = _bf16_tensors(size_bytes)
    if precision != Precision.BF16:
        tensors = [each for tensor in tensors for each in _with_fp32(tensor)]
    if precision == Precision.FP8:
        tensors = [each for tensor in tensors for each in _with_fp8(tensor)]
    return Layout(tensors)


def _with_fp32(tensor: Tensor) -> list[Tensor]:
    if len(tensor.shape) == 1:
        return [replace(tensor, dtype=DTYPES["F32"])]
    if "gate_proj" not in tensor.name:
        return [tensor]
    hidden = tensor.shape[1]
    shape = (max(2, hidden // _HIDDEN_PER_EXPERT), hidden)
    return [tensor, Tensor(tensor.name.replace("gate_proj", "router"), DTYPES["F32"], shape)]


def _with_fp8(tensor: Tensor) -> list[Tensor]:
    if "_proj" not in tensor.name:
        return [tensor]
    blocks = tuple(-(-size // FP8_BLOCK) for size in tensor.shape)
    scales = Tensor(tensor.name + SCALES_SUFFIX, DTYPES["F32"], blocks)
    return [replace(tensor, dtype=DTYPES["F8_E4M3"]), scales]


def _bf16_tensors(size_bytes: int) -> list[Tensor]:
    """They add up to `size_bytes`, or to a few rows less."""
    elements = size_bytes // 2
    layers = min(_LAYERS, max(2, int(elements / _LAYER_AREA / _NARROW_HIDDEN**2)))
    keys = int(math.sqrt(elements / layers / _LAYER_AREA)) // _HIDDEN_PER_KEY
    hidden = keys * _HIDDEN_PER_KEY

    # The MLP takes up what rounding the hidden size left over, and the vocabulary the rest.
    rows = elements // hidden - layers * (2 * hidden + 2 * keys + 2) - 1
    mlp = int((rows / layers - 2 * _VOCABULARY_PER_HIDDEN_AND_LAYER * hidden) / 3)
    vocabulary = (rows - 3 * layers * mlp) // 2
    return llama_tensors(layers, hidden, keys, mlp, vocabulary)


def llama_tensors(layers: int, hidden: int, keys: int, mlp: int, vocabulary: int) -> list[Tensor]:
    shapes: dict[str, tuple[int, ...]] = {
        "model.embed_tokens": (vocabulary, hidden),
        "model.norm": (hidden,),
        "lm_head": (vocabulary, hidden),
    }
    for layer in range(layers):
        prefix = f"model.layers.{layer}"
        shapes |= {
            f"{prefix}.input_layernorm": (hidden,),
            f"{prefix}.self_attn.q_proj": (hidden, hidden),
            f"{prefix}.self_attn.k_proj": (keys, hidden),
            f"{prefix}.self_attn.v_proj": (keys, hidden),
            f"{prefix}.self_attn.o_proj": (hidden, hidden),
            f"{prefix}.post_attention_layernorm": (hidden,),
            f"{prefix}.mlp.gate_proj": (mlp, hidden),
            f"{prefix}.mlp.up_proj": (mlp, hidden),
            f"{prefix}.mlp.down_proj": (hidden, mlp),
        }
    return [Tensor(f"{name}.weight", DTYPES["BF16"], shape) for name, shape in shapes.items()]


@dataclass(frozen=True, slots=True)
class Scale:
    """How large a matrix's values are: a factor for each row times a factor for each column."""

    rows: Floats
    columns: Floats

    def apply(self, values: Floats, factor: float = 1.0) -> None:
        values *= (self.rows * np.float32(factor))[:, None]
        values *= self.columns


@dataclass(frozen=True, slots=True)
class Profile:
    """A tensor's weights are normal about `mean`; its updates are in units of the learning rate."""

    mean: float
    weights: Scale
    updates: Scale

    def of_rows(self, rows: slice) -> "Profile":
        weights, updates = (Scale(s.rows[rows], s.columns) for s in (self.weights, self.updates))
        return Profile(self.mean, weights, updates)


def draw_profile(tensor: Tensor, rng: np.random.Generator) -> Profile:
    """The spreads are those of a real GRPO run: see journal/synth.md."""
    rows, columns = (1, *tensor.shape)[-2:]

    def lognormal(spread: float, count: int) -> Floats:
        return np.exp(spread * rng.standard_normal(count)).astype(np.float32)

    def scale(size: float, row_spread: float, column_spread: float) -> Scale:
        return Scale(size * lognormal(row_spread, rows), lognormal(column_spread, columns))

    if len(tensor.shape) == 1:
        # A norm's gains are large, so they seldom change.
        return Profile(0.1, scale(0.02, 0.2, 0.5), scale(1.0, 0.2, 0.2))
    if "embed_tokens" in tensor.name:
        # Most tokens are in no recent batch, and their rows hardly move.
        return Profile(0.0, scale(0.015, 0.2, 0.1), scale(0.06, 1.5, 0.15))
    # Adam's steps are much the same size everywhere, so it is tensors of small weights that change
    # most. Real ones have a floor and a long tail above it.
    size = 0.022 / (1 + min(rng.lognormal(-0.7, 1.1), 8.0))
    return Profile(0.0, scale(size, 0.2, 0.1), scale(1.0, 0.25, 0.18))
