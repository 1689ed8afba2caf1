"""A rank's load against vLLM's own reload from memory, in turns, in one process.

    make engines && .venv-engines/bin/python -m benchmarks.vllm_loads [small|large|experts]

vLLM's reload gets tensors that are already in the process, as after a transfer that took no time.
After each load, the logprobs must equal those of the first load of that version.
"""

import argparse
import os
import random
import secrets
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

from tests.engines.vllm_kit import ENVIRONMENT

_DENSE = {"vocab_size": 49152, "num_key_value_heads": 4, "tie_word_embeddings": False}
_SIZES = ("hidden_size", "intermediate_size", "num_hidden_layers", "num_attention_heads")
_MODELS: dict[str, tuple[str, tuple[int, ...], dict[str, int]]] = {
    "small": ("llama", (512, 1536, 30, 8), {}),
    "large": ("llama", (2048, 8192, 6, 32), {}),
    "experts": ("qwen3_moe", (512, 1536, 8, 8), {"num_experts": 64, "moe_intermediate_size": 256}),
}


def measure(root: Path, name: str, rounds: int) -> None:
    from safetensors.torch import load_file

    from tests.engines import models, vllm_reloads
    from weightrelay.integrations.vllm import packing, reloader

    kind, sizes, more = _MODELS[name]
    shape: dict[str, Any] = _DENSE | dict(zip(_SIZES, sizes, strict=True)) | more
    folders = [
        models.save(models.tiny_model(secrets.randbits(32), kind, **shape), root / it)
        for it in "ab"
    ]
    paths = [it / "model.safetensors" for it in folders]
    in_memory = [{name: it.clone() for name, it in load_file(path).items()} for path in paths]
    engine, answers = vllm_reloads.start_on_dummies(folders[0]), dict[int, object]()

    def load(at: int) -> None:
        assert vllm_reloads.load(engine, folders[at]) == ""

    def load_through_new_mapping(at: int) -> None:
        with patch.object(reloader.Reloader, "only_reads", return_value=False):
            load(at)

    def reload(at: int) -> None:
        engine.apply_model(packing.forget_expert_kernels)  # or on a CPU it would not pack them
        engine.collective_rpc("reload_weights", args=(iter(in_memory[at].items()),))

    ways = {"ours": load, "ours, mapping anew": load_through_new_mapping, "vLLM's": reload}
    times_s, at = {whose: list[float]() for whose in ways}, 0
    for turn in range(rounds + 3):
        for whose in random.sample([*ways], len(ways)) if turn else ways:
            at, began_s = 1 - at, time.perf_counter()
            ways[whose](at)
            times_s[whose].append(time.perf_counter() - began_s)
            answer = vllm_reloads.answer(engine)
            assert answers.setdefault(at, answer) == answer != answers.get(1 - at)
    print(f"{name}: {paths[0].stat().st_size / 1e6:.0f} MB in {len(in_memory[0])} tensors")
    for whose, all_s in times_s.items():
        first, later = " ".join(f"{1000 * it:.0f}" for it in all_s[:3]), all_s[3:]
        print(
            f"{whose:>18}: median {1000 * statistics.median(later):.0f} ms"
            f" ({1000 * min(later):.0f} to {1000 * max(later):.0f}), after {first} ms"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=_MODELS, nargs="?", default="small")
    parser.add_argument("--rounds", type=int, default=12)
    options = parser.parse_args()
    in_process = {"VLLM_ENABLE_V1_MULTIPROCESSING": "0", "TORCHDYNAMO_DISABLE": "1"}
    os.environ.update(ENVIRONMENT | in_process | os.environ)  # before vLLM is imported
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        measure(Path(folder), options.model, options.rounds)
