"""The worker's side of serving a LoRA adapter with vLLM. `adapter_rank` is the server's.

vLLM computes the adapter apart where it can. Where it can't, the server runs in FP32 and adds the
adapter to its own copy of the base, which loses no more than its arithmetic does.
See journal/lora.md.
"""

import math
import re
import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np

from weightrelay.engines.factors import in_dtype, is_experts, target_of, terms_in
from weightrelay.engines.vllm.fitness import Model
from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.vllm.wire import NO_PLACE, TARGETS
from weightrelay.weights.adapter import ADAPTER_FILE, Adapter
from weightrelay.weights.arrays import as_array, numpy_dtype
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json, Load

EXPERTS_FLAG = "--enable-mixed-moe-lora-format"
_RANKS = (8, 16, 32, 64, 128, 256, 320, 512)  # that vLLM can make room for
# vLLM takes factors for these, but computes from the layers' weights and so leaves them out.
_BYPASSED = re.compile(r"(^|\.)(kv_b_proj|conv1d|conv|dt_proj)$")
_MADE_UP_SHARE, _USUAL_WEIGHT = 0.2, 0.02
_TIED = re.compile(r"(^|\.)(embed_tokens|wte|word_embeddings|lm_head)$")
_OF_QUANTIZED = ("weight_scale_inv", "weight_scale", "qweight", "weight_packed")
_ROTATED = re.compile(r"\.[qk]_proj$")


def model_for(adapter: Adapter, model: Model, obstacle: str | None) -> Model:
    """With what its server needs. `obstacle` is why vLLM has no LoRA for this model, if so."""
    adapter.check_is_plain("vLLM")
    rank = adapter.most_rank * terms_in(model.dtype, _with_exact_scales(adapter))
    if bypassed := next(filter(_BYPASSED.search, adapter.layers), None):
        obstacle = f"vLLM would leave out the LoRA on {bypassed}"
    if rank > _RANKS[-1]:
        obstacle = f"vLLM has room for a rank of {_RANKS[-1]}, and this adapter needs {rank}"
    if obstacle is None:
        room = min(it for it in _RANKS if it >= rank)
        mixed = [EXPERTS_FLAG] * any(map(is_experts, adapter.layers))
        arguments = ("--enable-lora", "--max-lora-rank", str(room), *mixed)
        return replace(model, arguments=arguments, lora_rank=room)
    if model.dtype != "float32" and model.is_dtype_given:
        raise BadConfig(
            f"{obstacle}, and adding the adapter to {model.dtype} weights would round small updates"
            " away: leave out vLLM's --dtype (if you start vLLM, make it float32), or use the"
            " transformers engine"
        )
    if layer := next((it for it in adapter.layers if _takes_no_sum(it, model)), None):
        raise BadWeights(
            f"{obstacle}, and the LoRA on {layer} can't be added to a weight that is tied or"
            " quantized: train without that layer, or use the transformers engine"
        )
    return replace(model, dtype="float32")


def _takes_no_sum(layer: str, model: Model) -> bool:
    """The usual cases, so that such a version is skipped. A rank finds any other as it loads."""
    if _TIED.search(layer):
        return bool(model.config.get("tie_word_embeddings"))
    return any(f"{layer}.{it}" in model.layout.starts_bytes for it in _OF_QUANTIZED)


def lacks_a_place(adapter: Adapter, error: Exception) -> bool:
    """Whether vLLM refused layers that the base does have, so that adding to those would do."""
    weights = (f"{layer}.weight" for layer in adapter.layers)
    return NO_PLACE in str(error) and all(it in adapter.base.starts_bytes for it in weights)


def write(adapter: Adapter, model: Model, folder: Path) -> None:
    """As a PEFT folder. It blocks."""
    if model.arguments:  # A sum goes through the model's loader, as any weight does.
        text = model.config.get("text_config") or model.config
        adapter = _with_leading_factors(_in_vllms_order(adapter, text), text)
    targets = {layer: target_of(adapter, layer) for layer in adapter.layers}
    # vLLM takes only the scale from this, and each rank from the factors' shapes.
    config = {"peft_type": "LORA", "r": 1, "lora_alpha": 1, "target_modules": [], TARGETS: targets}
    shutil.rmtree(folder, ignore_errors=True)  # A rank may have the last one mapped.
    folder.mkdir(parents=True)
    replace(in_dtype(model.dtype, _with_exact_scales(adapter)), config=config).write(folder)


def made_up(adapter: Adapter, load: Load) -> Adapter:
    """With random factors that change each weight by much. `reference` can't adapt a parameter,
    such as a layer's experts, so those get zeros. It blocks."""
    rng, data = np.random.default_rng(0), {}
    weights = {it.name: it for it in load.layout.tensors}
    for layer in adapter.layers:
        rank, scale = adapter.rank_and_scale(target := target_of(adapter, layer))
        size = _USUAL_WEIGHT
        if (
            (own := weights.get(f"{layer}.weight"))
            and own.dtype.exponent_bits
            and own.dtype.bits > 8
        ):
            values = as_array(
                own, load.data[load.layout.starts_bytes[own.name] :][: own.size_bytes]
            )
            size = float(values.reshape(-1)[:4096].astype(np.float32).std())
        is_plain = scale and target == layer and not is_experts(layer)
        a, b = adapter.factors(layer)
        a_size = a.shape[1] ** -0.5
        b_size = _MADE_UP_SHARE * size / (a_size * rank**0.5 * scale) if is_plain else 0
        for tensor, spread in (a, a_size), (b, b_size):
            drawn = spread * rng.standard_normal(tensor.shape, np.float32)
            data[tensor.name] = memoryview(drawn.astype(numpy_dtype(tensor.dtype)).tobytes())
    return replace(adapter, data=data)


def write_plain(adapter: Adapter, folder: Path) -> str:
    """For `reference`, into the folder that `write` has made. Returns its path. It blocks."""
    (plain := folder / "plain").mkdir()
    in_dtype("float32", adapter).write(plain)
    return str((plain / ADAPTER_FILE).absolute())


def _with_exact_scales(adapter: Adapter) -> Adapter:
    """vLLM keeps each scale within its B. In 16 bits that rounds B, unless it is a power of two."""
    scales = {adapter.rank_and_scale(target_of(adapter, it))[1] for it in adapter.layers}
    is_wide = all(it.dtype.bits > 16 for it in adapter.layout.tensors)
    is_exact = is_wide or all(math.frexp(it)[0] == 0.5 for it in scales)
    return adapter if is_exact else in_dtype("float32", adapter)


def _in_vllms_order(adapter: Adapter, config: Json) -> Adapter:
    """Llama 4 rotates neighbouring rows of a head, and vLLM its two halves. So vLLM reorders the
    rows of queries and keys as it loads them, but not those of an adapter's B."""
    if config.get("model_type") != "llama4_text":
        return adapter
    data, pairs = dict(adapter.data), config["head_dim"] // 2
    for layer in filter(_ROTATED.search, adapter.layers):
        _, b = adapter.factors(layer)
        heads = as_array(b, data[b.name]).reshape(-1, pairs, 2, b.shape[1])
        data[b.name] = memoryview(heads.swapaxes(1, 2).tobytes())
    return replace(adapter, data=data)


def _with_leading_factors(adapter: Adapter, config: Json) -> Adapter:
    """vLLM joins a gated delta net's `in_proj_qkv` and `in_proj_z`, and can place factors for the
    second only behind some for the first. Zeros will do."""
    zeros = []
    for layer in (layers := adapter.layers):
        if layer.endswith(".in_proj_z") and (first := f"{layer[:-1]}qkv") not in layers:
            (a, b), (rank, _) = adapter.factors(layer), adapter.rank_and_scale(first)
            rows = 2 * config["linear_num_key_heads"] * config["linear_key_head_dim"] + b.shape[0]
            for like, shape in (a, (rank, a.shape[1])), (b, (rows, rank)):
                zeros.append(Tensor(like.name.replace(layer, first), like.dtype, shape))
    data = adapter.data | {it.name: memoryview(bytes(it.size_bytes)) for it in zeros}
    return replace(adapter, layout=Layout([*adapter.layout.tensors, *zeros]), data=data)
