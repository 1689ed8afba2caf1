"""Patches models that the real loaders of transformers and vLLM have laid out."""

import json
import os
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers
from safetensors.torch import load_file

from tests.engines import models, vllm_kit
from tests.engines.patch_kit import differing, step, swap
from weightrelay.integrations.patching.learning import Engine, learn, load_noise, write_through_map
from weightrelay.integrations.patching.patcher import Patcher, reserve
from weightrelay.integrations.weight_memory import Listing, storages_of

_KINDS: dict[str, dict[str, Any]] = {
    "qwen2": {},
    "qwen3": {"tie_word_embeddings": True},
    "qwen3_moe": {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128},
}


class _Transformers:
    """Each load builds a new model on copies, as a load onto a GPU does."""

    def __init__(self, config: Any, tensors: Mapping[str, Any]) -> None:
        self._config = config
        self.load(tensors)

    def load(self, tensors: Mapping[str, Any]) -> None:
        copies = {name: it.clone() for name, it in tensors.items()}
        self._model = transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(self._config)].from_pretrained(
            None, config=self._config, state_dict=copies, dtype="bfloat16"
        )

    def storages(self) -> dict[str, Any]:
        return storages_of(Listing(packages=("transformers.",)).tensors_of(self._model))

    def logprobs(self) -> Any:
        with torch.no_grad():
            return self._model(torch.arange(40, 80)[None]).logits.float().log_softmax(-1)


@pytest.mark.parametrize("kind", _KINDS)
def test_a_patched_transformers_model_equals_a_fresh_one(kind: str, tmp_path: Path) -> None:
    model = models.tiny_model(1, kind, **_KINDS[kind])
    model.save_pretrained(tmp_path)
    checkpoint = {
        name: it.clone() for name, it in load_file(tmp_path / "model.safetensors").items()
    }
    own = _Transformers(model.config, checkpoint)
    first, engine = own.logprobs(), Engine(own.storages, own.load)
    learned = learn(engine, checkpoint)
    assert not learned.derived and not learned.unplaced
    load_noise(engine, learned, checkpoint)
    write_through_map(engine, learned, checkpoint)
    assert own.logprobs().equal(first)

    patcher = Patcher(engine, learned, reserve(1 << 23, "cpu"))
    patcher.anchor()
    for seed in range(20):
        swap(patcher, step(checkpoint, seed))
    fresh = _Transformers(model.config, checkpoint)
    assert not differing(own.storages(), fresh.storages())
    assert own.logprobs().equal(fresh.logprobs()) and not own.logprobs().equal(first)


def test_patched_vllm_engines_equal_fresh_ones_and_hidden_copies_fall_back(tmp_path: Path) -> None:
    in_process = {"VLLM_ENABLE_V1_MULTIPROCESSING": "0", "TORCHDYNAMO_DISABLE": "1"}
    refused = {
        "packed": "oneDNN has packed the weights",
        "Hiding": "logprobs were off",
        "HidingAtAStep": "logprobs were off",
        "FailingOnProbes": "loader fails on a probe",
    }
    patched = ["experts", "dense", "tied", "fp8"]
    cases = [*patched, "falcon_h1", *refused]
    command = [sys.executable, "-m", "tests.engines.vllm_patches", str(tmp_path), "1", *cases]
    subprocess.run(command, env=os.environ | vllm_kit.ENVIRONMENT | in_process, check=True)
    found = json.loads((tmp_path / "findings.json").read_text())
    assert {case: it["bits"] and it["logprobs"] for case, it in found.items()} == dict.fromkeys(
        cases, True
    )
    for case in patched:
        assert (found[case]["loads"], found[case]["reloaded"]) == (["patch"], [])
    assert found["falcon_h1"]["loads"] == ["patch"]
    assert {it.rpartition(".")[2] for it in found["falcon_h1"]["reloaded"]} == {
        "A_log",
        "D",
        "dt_bias",
    }
    for case, why in refused.items():
        [load] = found[case]["loads"]
        assert load.startswith("full: ") and why in load
