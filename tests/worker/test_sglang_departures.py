"""Configurations that SGLang would compute otherwise than the trainer."""

import pytest

from weightrelay.engines.sglang.departures import check_computes_as_configured
from weightrelay.errors import BadConfig
from weightrelay.worker.engine import Json

QWEN = {"model_type": "qwen2", "sliding_window": 4096}


@pytest.mark.parametrize(
    "config",
    [
        *({"model_type": it} for it in ("mistral", "ministral", "cohere2")),
        {"model_type": "phi3", "sliding_window": 4096},
        {"model_type": "llava", "text_config": {"model_type": "mistral", "sliding_window": 4096}},
        QWEN | {"use_sliding_window": True},
    ],
)
def test_a_window_that_sglang_ignores_must_hold_the_whole_context(config: Json) -> None:
    check_computes_as_configured(config, 4096)
    with pytest.raises(BadConfig, match="--context-length 4096"):
        check_computes_as_configured(config, 4097)


@pytest.mark.parametrize(
    "config",
    [
        {"model_type": "mistral", "sliding_window": None},
        {"model_type": "mixtral"},
        {"model_type": "gemma2", "sliding_window": 4096},
        QWEN | {"use_sliding_window": False},
        QWEN | {"use_sliding_window": True, "layer_types": ["full_attention"]},
    ],
)
def test_a_window_that_is_off_or_applied_is_no_fault(config: Json) -> None:
    check_computes_as_configured(config, 32768)


@pytest.mark.parametrize("name", ["rope_scaling", "rope_parameters"])
def test_rotary_frequencies_must_be_the_trainers_at_every_length(name: str) -> None:
    dynamic = {name: {"type": "dynamic", "factor": 4}, "max_position_embeddings": 16}
    check_computes_as_configured(dynamic, 16)
    with pytest.raises(BadConfig, match="--context-length 16"):
        check_computes_as_configured(dynamic, 17)
    check_computes_as_configured({name: {"type": "dynamic", "alpha": 1000}}, 16)
    long: Json = {"rope_type": "longrope", "short_factor": [1], "long_factor": [2]}
    check_computes_as_configured(phi := {name: long, "original_max_position_embeddings": 16}, 16)
    check_computes_as_configured(phi | {name: long | {"short_factor": [2]}}, 17)
    with pytest.raises(BadConfig, match="--context-length 16"):
        check_computes_as_configured(phi, 17)
