"""A version that is a base model with a LoRA adapter beside it.

The base's tensors have their checkpoint's names. The adapter's have the names that PEFT saves, such
as `base_model.model.model.layers.0.mlp.up_proj.lora_A.weight`.

adapter_config.json scales the adapter, so it is part of the policy. That is why it is a tensor of
bytes among the weights, and not one of the small files: the hash covers it, and it comes and goes
with its adapter.
"""

import math
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Self

import msgspec

from weightrelay.errors import BadWeights
from weightrelay.weights.hashing import HASH_BYTES, hash_chunk, hash_weights
from weightrelay.weights.header import PAGE_BYTES, encode_header
from weightrelay.weights.layout import Chunk, Layout, Tensor

PREFIX = "base_model.model."
CONFIG_TENSOR = f"{PREFIX}lora_config"
# In a folder, beside the base's files.
CONFIG_FILE = "adapter_config.json"
ADAPTER_FILE = "adapter_model.safetensors"
# A setting of our own. It says that the trainer adds LoRA to parameters, such as experts, in FP32.
PARAMETERS_DTYPE = "target_parameters_dtype"

_THREADS = 8
_MAGNITUDES = ".lora_magnitude_vector"
_OF_LAGUNA = ("shared_expert.up_proj.weight", "experts.e_score_correction_bias")
_FACTOR = re.compile(rf"{re.escape(PREFIX)}(.+)\.lora_(?:[AB]\.weight|embedding_[AB])")
# With any other, PEFT changes the base as it loads the adapter.
_PLAIN_STARTS = (True, False, "gaussian", "eva", "orthogonal")
# Settings that change nothing about what the saved factors compute.
_INERT = re.compile(
    r"auto_mapping|base_model_name_or_path|bias|ensure_weight_tying|eva_config|exclude_modules"
    r"|fan_in_fan_out|inference_mode|layers_\w+|lora_dropout|megatron_core|peft_\w+"
    r"|qalora_group_size|revision|target_\w+|task_type"
)
# Settings beyond plain LoRA that PEFT's layers honour by themselves. Any other may need more, as
# aLoRA needs the forward pass of PEFT's model, without which it adds nothing.
_BEYOND_PLAIN = (
    "use_dora",
    "lora_bias",
    "modules_to_save",
    "trainable_token_indices",
    "layer_replication",
)
# These take effect only with another `init_lora_weights`, or on layers that no engine here has.
_DORMANT = ("loftq_config", "corda_config", "lora_ga_config", "runtime_config", "use_qalora")


class _Config(msgspec.Struct):
    peft_type: str
    r: int
    lora_alpha: float
    use_rslora: bool = False
    rank_pattern: dict[str, int] | None = None
    alpha_pattern: dict[str, float] | None = None
    init_lora_weights: bool | str = True


def is_adapter(name: str) -> bool:
    return name.startswith(PREFIX)


def has_adapter(layout: Layout) -> bool:
    return CONFIG_TENSOR in layout.starts_bytes


def base_of(layout: Layout) -> Layout:
    """Its places are not those in the version's data: take them from `layout`."""
    return Layout(tensor for tensor in layout.weights.tensors if not is_adapter(tensor.name))


def adapter_of(layout: Layout) -> Layout:
    """What goes into ADAPTER_FILE."""
    return Layout(it for it in layout.tensors if is_adapter(it.name) and it.name != CONFIG_TENSOR)


def name_in_folder(layout: Layout, name: str) -> str:
    """PEFT saves some tensors under names that transformers doesn't load. Both load these.

    They are DoRA's magnitudes, and the factors on Laguna's shared experts. `layout` has the base.
    """
    name = _renamed_in_laguna(layout, name, ".shared_experts.", ".shared_expert.")
    return f"{name}.weight" if name.endswith(_MAGNITUDES) else name


def name_in_version(layout: Layout, name: str) -> str:
    name = _renamed_in_laguna(layout, name, ".shared_expert.", ".shared_experts.")
    return name.removesuffix(".weight") if name.endswith(f"{_MAGNITUDES}.weight") else name


def _renamed_in_laguna(layout: Layout, name: str, old: str, new: str) -> str:
    block = name.removeprefix(PREFIX).partition(old)[0]
    is_lagunas = all(f"{block}.{it}" in layout.starts_bytes for it in _OF_LAGUNA)
    return name.replace(old, new) if is_lagunas else name


def padded(config: bytes) -> bytes:
    """As CONFIG_TENSOR holds it. A setting with one more digit is then no new layout."""
    return config + b" " * (-len(config) % PAGE_BYTES)


def base_hash(layout: Layout, chunk_hashes: bytes | memoryview) -> str:
    """The hash that the base alone would have, by the manifest. It reads no weights."""
    hashes = memoryview(chunk_hashes)
    return _hash_base(layout, lambda it: bytes(hashes[it.index * HASH_BYTES :][:HASH_BYTES]))


def base_hash_of_data(layout: Layout, data: memoryview) -> str:
    """An engine that keeps its copy of a base across versions takes this once it has the copy, and
    compares it with each later `base_hash`. So a copy of damaged memory is never kept."""
    with ThreadPoolExecutor(_THREADS) as pool:
        return _hash_base(layout, lambda it: hash_chunk(data[it.in_data]), pool.map)


def _hash_base(layout: Layout, hash_of: Callable[[Chunk], bytes], each: Any = map) -> str:
    chunks = (it for it in layout.weights.chunks if not is_adapter(it.tensor.name))
    return hash_weights(base_of(layout), b"".join(each(hash_of, chunks)))


@dataclass(frozen=True)
class Adapter:
    config: dict[str, Any]  # as in CONFIG_FILE
    layout: Layout  # of its tensors
    data: dict[str, memoryview]  # of each, in the version's buffer
    base: Layout

    @classmethod
    def of(cls, layout: Layout, data: memoryview) -> Self | None:
        """None if the version is a plain model. Raises BadWeights if it is neither that nor a base
        with a LoRA adapter, so that an engine that asks never serves a bare base for one."""
        own = [tensor for tensor in layout.tensors if is_adapter(tensor.name)]
        if not own:
            return None
        views = {it.name: data[layout.starts_bytes[it.name] :][: it.size_bytes] for it in own}
        if (config := views.pop(CONFIG_TENSOR, None)) is None:
            raise BadWeights(
                f"it has {own[0].name}, but no adapter's configuration: publish the PEFT model"
                " itself, and not its state dict"
            )
        if not views or len(own) == len(layout.weights.tensors):
            raise BadWeights("it is only a part of a LoRA model: publish the base and the adapter")
        return cls(parse_config(bytes(config)), adapter_of(layout), views, base_of(layout))

    @property
    def layers(self) -> list[str]:
        """The paths of those that have factors. Of two parameters of one layer, as a mixture's
        experts have, the first is under `.base_layer`."""
        return sorted({found[1] for name in self.data if (found := _FACTOR.fullmatch(name))})

    @property
    def most_rank(self) -> int:
        return int(max([self.config["r"], *(self.config.get("rank_pattern") or {}).values()]))

    def factors(self, layer: str) -> tuple[Tensor, Tensor]:
        """A and B. Raises BadWeights unless they are a pair of matrices."""
        for names in ("lora_A.weight", "lora_B.weight"), ("lora_embedding_A", "lora_embedding_B"):
            a, b = (self._tensors.get(f"{PREFIX}{layer}.{name}") for name in names)
            if a and b and len(a.shape) == len(b.shape) == 2 and a.shape[0] == b.shape[1]:
                return a, b
        raise BadWeights(f"the LoRA on {layer} is no pair of matrices: use the transformers engine")

    @cached_property
    def _tensors(self) -> dict[str, Tensor]:
        return {tensor.name: tensor for tensor in (*self.base.tensors, *self.layout.tensors)}

    def rank_and_scale(self, path: str) -> tuple[int, float]:
        """Of a layer, or of a parameter that is adapted directly. It adds `scale * B @ A`."""

        def setting(name: str, patterns: str) -> Any:
            given = (self.config.get(patterns) or {}).items()
            fitting = (it for key, it in given if re.match(rf"(.*\.)?({key})$", path))
            return next(fitting, self.config[name])

        rank, alpha = setting("r", "rank_pattern"), setting("lora_alpha", "alpha_pattern")
        return rank, alpha / (math.sqrt(rank) if self.config.get("use_rslora") else rank)

    def check_is_plain(self, engine: str) -> None:
        """For an engine that knows only pairs of factors, with a rank and a scale for each."""
        extras = [
            *_extra_settings(self.config),
            *(name for name in self.data if not _FACTOR.fullmatch(name)),
        ]
        if extras:
            raise BadWeights(
                f"{engine} serves only plain LoRA, and this adapter has {extras[0]}: use the"
                " transformers engine, or publish what merge_and_unload makes of a copy"
            )
        for layer in self.layers:  # An engine would fill up factors that are too small with zeros.
            (a, b), weight = self.factors(layer), self._tensors.get(f"{layer}.weight")
            is_unpacked = weight and weight.dtype.exponent_bits and weight.dtype.bits >= 8
            if weight and is_unpacked and sorted(weight.shape) != sorted((a.shape[1], b.shape[0])):
                raise BadWeights(
                    f"the LoRA on {layer} doesn't fit it: publish it with its own base"
                )

    def write(self, folder: Path) -> None:
        """As PEFT would save it. The folder must exist."""
        (folder / CONFIG_FILE).write_bytes(msgspec.json.encode(self.config))
        with (folder / ADAPTER_FILE).open("wb") as file:
            file.write(encode_header(self.layout, partial(name_in_folder, self.base)))
            file.writelines(self.data[tensor.name] for tensor in self.layout.tensors)


def parse_config(encoded: bytes) -> dict[str, Any]:
    """Raises BadWeights unless it describes LoRA over the base as that is."""
    try:
        config = msgspec.json.decode(encoded, type=dict[str, Any])
        if (kind := config.get("peft_type")) != "LORA":
            raise BadWeights(f"the adapter is of the kind {kind}, and not LoRA: merge it first")
        start = msgspec.convert(config, _Config).init_lora_weights
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise BadWeights(f"the adapter's configuration is malformed: {error}") from None
    if start not in _PLAIN_STARTS:
        raise BadWeights(
            f"with init_lora_weights={start!r}, the adapter is for a base that PEFT has yet to"
            " change: load it, and publish the PEFT model itself"
        )
    if unknown := [it for it in _extra_settings(config) if it not in (*_BEYOND_PLAIN, *_DORMANT)]:
        raise BadWeights(
            f"the adapter has {unknown[0]}, and engines compute only plain LoRA and DoRA: publish"
            " what merge_and_unload makes of the model"
        )
    return config


def _extra_settings(config: dict[str, Any]) -> list[str]:
    """Those that are in use, and that plain LoRA doesn't have."""
    plain = _Config.__struct_fields__
    return [key for key, it in config.items() if it and not (key in plain or _INERT.fullmatch(key))]
