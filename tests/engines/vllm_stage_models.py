"""More kinds of model in three stages, with the self-check on. Each takes minutes, so name it:

make test-engines ARGS=tests/engines/vllm_stage_models.py
"""

from pathlib import Path
from typing import Any

import pytest
from safetensors.torch import load_file

import weightrelay
from tests.conftest import Launch
from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.engines.test_vllm_stages import ARGUMENTS, answer, fresh_answer
from tests.engines.vllm_stages import FIRST
from weightrelay.config import EngineSettings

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
