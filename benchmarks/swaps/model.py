"""A Qwen3 with experts and random weights, and steps that change it unevenly. It needs no torch."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np

from weightrelay.runtime.threads import core_count
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout, Tensor

VOCABULARY = 8192
_HIDDEN, _INNER, _EXPERTS, _HEAD, _KEYS = 1024, 768, 32, 64, 256
_LAYER_BYTES = 2 * (3 * _EXPERTS * _INNER + 2 * (_HIDDEN + _KEYS)) * _HIDDEN


class Model:
    def __init__(self, size_bytes: float, seed: int) -> None:
        self._layer_count = int(-(-size_bytes // _LAYER_BYTES))
        self._seeds = np.random.SeedSequence(seed)
        shapes = _shapes(self._layer_count)
        with ThreadPoolExecutor(core_count()) as pool:
            made = pool.map(_drawn, shapes.items(), self._seeds.spawn(len(shapes)))
            self.tensors = dict(zip(shapes, made, strict=True))
        self.size_bytes = sum(it.nbytes for it in self.tensors.values())

    def step(self, share: float) -> float:
        """Changes about that share of the weights in place, and returns the true share. The
        experts' shares follow Zipf's law, so the busiest has eight times the mean."""
        zipf = 1 / np.arange(1, _EXPERTS + 1)
        busyness = np.random.default_rng(self._seeds.spawn(1)[0]).permutation(zipf / zipf.mean())

        def change(name: str, seed: np.random.SeedSequence) -> int:
            expert, random = name.partition(".experts.")[2], np.random.default_rng(seed)
            own = share * (busyness[int(expert.partition(".")[0])] if expert else 1)
            bits = self.tensors[name].view(np.uint16).reshape(-1)
            places = np.cumsum(random.geometric(own, int(len(bits) * own * 1.2) + 8)) - 1
            places = places[: places.searchsorted(len(bits))]
            bits[places] ^= random.integers(1, 4, len(places), np.uint16)
            return len(places)

        with ThreadPoolExecutor(core_count()) as pool:
            count = sum(pool.map(change, self.tensors, self._seeds.spawn(len(self.tensors))))
        return 2 * count / self.size_bytes

    def write_files(self, folder: Path) -> None:
        """Writes the configuration, and a tokenizer that only names each token."""
        config = {
            **{"architectures": ["Qwen3MoeForCausalLM"], "model_type": "qwen3_moe"},
            **{"vocab_size": VOCABULARY, "hidden_size": _HIDDEN, "intermediate_size": _INNER},
            **{"num_hidden_layers": self._layer_count, "max_position_embeddings": 1024},
            **{"num_attention_heads": _HIDDEN // _HEAD, "num_key_value_heads": _KEYS // _HEAD},
            **{"num_experts": _EXPERTS, "num_experts_per_tok": 2, "moe_intermediate_size": _INNER},
            **{"head_dim": _HEAD, "tie_word_embeddings": False, "dtype": "bfloat16"},
        }
        words = {f"w{it}": it for it in range(VOCABULARY)}
        tokenizer = {"version": "1.0", "added_tokens": [], "pre_tokenizer": {"type": "Whitespace"}}
        tokenizer["model"] = {"type": "WordLevel", "vocab": words, "unk_token": "w0"}
        about = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "w1"}
        folder.mkdir(exist_ok=True)
        for name, it in {
            "config": config,
            "tokenizer": tokenizer,
            "tokenizer_config": about,
        }.items():
            (folder / f"{name}.json").write_text(json.dumps(it))

    def write_weights(self, folder: Path) -> None:
        layout = Layout(Tensor(n, DTYPES["BF16"], it.shape) for n, it in self.tensors.items())
        with (folder / "model.safetensors").open("wb") as file:
            file.write(encode_header(layout))
            file.writelines(self.tensors[it.name].tobytes() for it in layout.tensors)


def _shapes(layer_count: int) -> dict[str, tuple[int, ...]]:
    layer: dict[str, tuple[int, ...]] = {"mlp.gate": (_EXPERTS, _HIDDEN)}
    layer |= {f"{it}_layernorm": (_HIDDEN,) for it in ("input", "post_attention")}
    layer |= {f"self_attn.{it}_norm": (_HEAD,) for it in "qk"}
    layer |= {f"self_attn.{it}_proj": (_KEYS if it in "kv" else _HIDDEN, _HIDDEN) for it in "qkvo"}
    for expert in range(_EXPERTS):
        layer |= {f"mlp.experts.{expert}.{it}_proj": (_INNER, _HIDDEN) for it in ("gate", "up")}
        layer[f"mlp.experts.{expert}.down_proj"] = _HIDDEN, _INNER
    shapes = {f"model.layers.{at}.{n}": it for at in range(layer_count) for n, it in layer.items()}
    shapes |= dict.fromkeys(["model.embed_tokens", "lm_head"], (VOCABULARY, _HIDDEN))
    return {f"{name}.weight": it for name, it in (shapes | {"model.norm": (_HIDDEN,)}).items()}


def _drawn(tensor: tuple[str, tuple[int, ...]], seed: np.random.SeedSequence) -> Any:
    name, shape = tensor
    values = 0.03 * np.random.default_rng(seed).standard_normal(shape, np.float32)
    return (values + ("norm" in name)).astype(ml_dtypes.bfloat16)
