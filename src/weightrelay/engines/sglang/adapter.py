"""A version's LoRA adapter, as SGLang must be given it.

SGLang has one rank and one scale for a whole adapter, and skips factors that it has no layer for.
It joins a block's q, k and v, and its gate and up, and may drop or die of a part of such a group.
So only the layers and models that are known to work are taken, scales that differ go into the
factors, and groups and smaller ranks are filled with zeros.
"""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace

from weightrelay.engines.factors import in_dtype, terms_in
from weightrelay.engines.sglang.scratch import scratch_in, write_tensors
from weightrelay.engines.sglang.server import Server
from weightrelay.engines.sglang.settings import Settings
from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.sglang.wire import NAME_PREFIX
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.adapter import ADAPTER_FILE, CONFIG_FILE, PREFIX, Adapter
from weightrelay.weights.arrays import as_array
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json, Load

# The blocks in which each model has been seen to give the logprobs of PEFT's.
_BLOCKS: dict[object, tuple[str, ...]] = {
    **{
        f"{it}ForCausalLM": ("self_attn", "mlp")
        for it in ("Gemma3", "Llama", "Mistral", "Phi3", "Qwen2", "Qwen3")
    },
    **{f"{it}ForCausalLM": ("self_attn",) for it in ("Mixtral", "Qwen3Moe")},
}
_GROUPS = {
    "qkv_proj": ("q_proj", "k_proj", "v_proj"),
    "o_proj": ("o_proj",),
    "gate_up_proj": ("gate_proj", "up_proj"),
    "down_proj": ("down_proj",),
}
_GROUP_OF = {it: group for group, members in _GROUPS.items() for it in (group, *members)}
_LAYER = re.compile(rf"(model\.layers\.\d+\.(\w+))\.({'|'.join(_GROUP_OF)})")
_MERGE = "use another engine, or publish with merge_lora=True and the dtype float32"


@dataclass(frozen=True, slots=True)
class Lora:
    name: str  # No other load's has it, so a request for its `public_name` gets no other.
    config: Json
    layout: Layout
    data: dict[str, memoryview]  # of those that aren't all zeros

    @classmethod
    def of(cls, load: Load, model: Json, settings: Settings, dtype: str) -> Self | None:
        """None for a plain model. Raises unless this server would apply all of the adapter."""
        if (adapter := Adapter.of(load.layout, load.data)) is None:
            return None
        adapter.check_is_plain("SGLang")
        if (kind := (model.get("architectures") or [None])[0]) not in _BLOCKS:
            raise BadWeights(f"SGLang is not known to apply an adapter to a {kind}: {_MERGE}")
        paths = {
            path
            for layer in adapter.layers
            for path in _group_of(layer, _BLOCKS[kind], load.layout)
        }
        if len({adapter.rank_and_scale(it)[1] for it in adapter.layers}) > 1:
            adapter = in_dtype("float32", adapter)
        if terms_in(dtype, adapter) > 1:  # SGLang would round the factors to its own dtype.
            adapter = in_dtype(dtype, adapter)
        rank, scale = max(map(adapter.rank_and_scale, adapter.layers))
        targets = sorted({it.rpartition(".")[2] for it in paths})
        _check_server(settings, rank, targets)
        config = {"peft_type": "LORA", "r": rank, "lora_alpha": scale * rank}
        layout, data = _filled(adapter, load.layout, paths, rank)
        return cls(load.token, config | {"target_modules": targets}, layout, data)

    async def load_into(self, server: Server, scratch_dir: Path) -> None:
        with scratch_in(scratch_dir) as folder:
            (folder / CONFIG_FILE).write_bytes(msgspec.json.encode(self.config))
            await in_thread(None, write_tensors, folder / ADAPTER_FILE, self.layout, self.data)
            asked = {"lora_name": self.name, "lora_path": str(folder.absolute())}
            await server.post("/load_lora_adapter", asked)


async def unload_adapters(server: Server) -> None:
    """Those of earlier loads, also by a worker that has since been restarted."""
    for model in (await server.get("/v1/models"))["data"]:
        if model.get("parent") and model["id"].startswith(NAME_PREFIX):
            await server.post("/unload_lora_adapter", {"lora_name": model["id"]})


def _group_of(layer: str, blocks: tuple[str, ...], layout: Layout) -> list[str]:
    found = _LAYER.fullmatch(layer)
    if not (found and found[2] in blocks and f"{layer}.weight" in layout.starts_bytes):
        raise BadWeights(
            f"SGLang is known to adapt only the projections of this model's {' and '.join(blocks)},"
            f" and not {layer}: {_MERGE}"
        )
    block, _, name = found.groups()
    return [layer] if name in _GROUPS else [f"{block}.{it}" for it in _GROUPS[_GROUP_OF[name]]]


def _filled(
    adapter: Adapter, version: Layout, paths: set[str], rank: int
) -> tuple[Layout, dict[str, memoryview]]:
    shapes = {it.name: it.shape for it in version.tensors}
    tensors, data = list[Tensor](), dict[str, memoryview]()
    dtype, adapted = adapter.layout.tensors[0].dtype, set(adapter.layers)
    for path in paths:
        outputs, inputs = shapes[f"{path}.weight"]
        pair = [
            Tensor(f"{PREFIX}{path}.lora_A.weight", dtype, (rank, inputs)),
            Tensor(f"{PREFIX}{path}.lora_B.weight", dtype, (outputs, rank)),
        ]
        if path in adapted:
            own_rank, (a, b) = adapter.rank_and_scale(path)[0], adapter.factors(path)
            # SGLang would die of another shape, at the first request.
            if (a.shape, b.shape) != ((own_rank, inputs), (outputs, own_rank)):
                raise BadWeights(f"the adapter's factors don't fit {path}: publish the PEFT model")
            pair = [replace(it, dtype=own.dtype) for it, own in zip(pair, (a, b), strict=True)]
            wide_b = np.pad(as_array(b, adapter.data[b.name]), ((0, 0), (0, rank - own_rank)))
            data[pair[0].name] = adapter.data[a.name]  # Rows that it lacks are written as zeros.
            data[pair[1].name] = memoryview(wide_b.tobytes())
        tensors += pair
    return Layout(tensors), data


def _check_server(settings: Settings, rank: int, targets: list[str]) -> None:
    offered = {_GROUP_OF.get(it, it) for it in settings.get("lora_target_modules") or ()}
    has_targets = "all" in offered or offered >= {_GROUP_OF[it] for it in targets}
    if not (
        settings.get("enable_lora") and has_targets and (settings.get("max_lora_rank") or 0) >= rank
    ):
        raise BadConfig(
            "the version has a LoRA adapter: start SGLang with --enable-lora"
            f" --max-lora-rank {rank} --lora-target-modules {' '.join(targets)}"
        )
