"""The worker's side of serving a LoRA adapter with vLLM. `adapter_rank` is the server's.

vLLM computes the adapter apart where it can. Where it can't, the server runs in FP32 and adds the
adapter to its own copy of the base, which loses no more than its arithmetic does.
See journal/lora.md.
"""

import re
import shutil
from dataclasses import replace
from pathlib import Path

from weightrelay.errors import BadConfig
from weightrelay.integrations.factors import in_dtype, is_experts, target_of, terms_in
from weightrelay.integrations.vllm.fitness import Model
from weightrelay.weights.adapter import Adapter
from weightrelay.weights.arrays import as_array
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json

TARGETS = "weightrelay_targets"  # in the configuration: the weight that each layer's factors adapt
NO_PLACE = "it takes no LoRA on"  # How a rank begins that refusal.
EXPERTS_FLAG = "--enable-mixed-moe-lora-format"
_RANKS = (8, 16, 32, 64, 128, 256, 320, 512)  # that vLLM can make room for
# vLLM takes factors for these, but computes from the layers' weights and so leaves them out.
_BYPASSED = re.compile(r"(^|\.)(kv_b_proj|conv1d|conv|dt_proj)$")
_ROTATED = re.compile(r"\.[qk]_proj$")


def model_for(adapter: Adapter, model: Model, obstacle: str | None) -> Model:
    """With what its server needs. `obstacle` is why vLLM has no LoRA for this model, if so."""
    adapter.check_is_plain("vLLM")
    rank = adapter.most_rank * terms_in(model.dtype, adapter)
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
    return replace(model, dtype="float32")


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
    replace(in_dtype(model.dtype, adapter), config=config).write(folder)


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
