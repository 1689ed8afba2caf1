"""More kinds of model in three stages, and patches in two. Each takes minutes, so name the file:

make test-engines ARGS=tests/engines/vllm_stage_models.py
"""

from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
from safetensors.torch import load_file

import weightrelay
from tests.conftest import Launch
from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.engines.patch_kit import copy_of, step
from tests.engines.test_vllm import EMBEDDING
from tests.engines.test_vllm_stages import ARGUMENTS, answer, fresh_answer
from tests.engines.vllm_stages import FIRST
from weightrelay.config import EngineSettings
from weightrelay.engines.patches import PATCHED
from weightrelay.integrations.vllm.wire import UNPACKED_CPU_WORKER

# vLLM makes this one's embedding, final norm and head on every stage.
EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128, "head_dim": 64}
SHAPES: dict[str, dict[str, Any]] = {"qwen3_moe": EXPERTS, "llama": {}}


@pytest.mark.parametrize("kind", SHAPES)
def test_three_stages_answer_like_a_fresh_server(kind: str, launch: Launch, tmp_path: Path) -> None:
    shape = SHAPES[kind] | {"num_hidden_layers": 4, "tie_word_embeddings": False}
    one, two = (
        models.save(models.tiny_model(seed, kind, **shape), tmp_path / str(seed)) for seed in (1, 2)
    )
    options = kit.options(*ARGUMENTS) | {"self_check": True}
    local = launch(engine=EngineSettings("vllm", MODEL, options=options), hosts_per_replica=3)
    with weightrelay.Publisher(local.config_path) as publisher:
        for folder in (one, two):
            version = publisher.publish(load_file(folder / "model.safetensors"), files=one).number
            local.wait_for_version(version, timeout_s=kit.START_TIMEOUT_S)
    with kit.gateway_client(local, FIRST) as gateway:
        assert answer(gateway) == (version, fresh_answer(two))


def test_the_stages_take_patches(launch: Launch, tmp_path: Path) -> None:
    """A version that is reached by a patch must answer as it did after its own full load."""
    shape: dict[str, Any] = {"num_hidden_layers": 3, "tie_word_embeddings": True}
    folder = models.save(models.tiny_model(1, "qwen3", **shape), tmp_path / "model")
    step(near := copy_of(tensors := load_file(folder / "model.safetensors")), 1, 0.01)
    far = {name: -it for name, it in tensors.items()}
    options = kit.options(*ARGUMENTS, "--worker-cls", UNPACKED_CPU_WORKER)
    local = launch(engine=EngineSettings("vllm", MODEL, options=options), hosts_per_replica=2)
    with (
        patch("weightrelay.publisher.session.earliest_commit_s", return_value=0.0),
        weightrelay.Publisher(local.config_path) as publisher,
        kit.gateway_client(local, FIRST) as gateway,
    ):

        def swap(weights: dict[str, Any], has_head: bool) -> tuple[bool, Any]:
            head = {"lm_head.weight": weights[EMBEDDING].clone()} if has_head else {}
            version = publisher.publish(weights | head, files=folder, new_layout=True).number
            local.wait_for_version(version, timeout_s=kit.START_TIMEOUT_S)
            return local.status(FIRST)["last_load"] == PATCHED, answer(gateway)[1]

        for has_head in False, True:  # With one, the second host has no embedding.
            swaps = [swap(it, has_head) for it in (tensors, far, near, tensors, near)]
            are_patches, answers = zip(*swaps, strict=True)
            assert are_patches == (False, False, False, True, True)
            assert answers[0] == answers[3] != answers[2] == answers[4]
