"""What is refused before it can harm an engine or its host."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from weightrelay.engines.sglang.requests import check_request
from weightrelay.engines.sglang.settings import Settings
from weightrelay.engines.vllm.engine import VllmEngine
from weightrelay.engines.vllm.pipeline import LaterStage
from weightrelay.errors import BadConfig, Rejected
from weightrelay.integrations.vllm.description import _unusable
from weightrelay.weights.parts import Part
from weightrelay.worker.engine import MakeEngine, Setup
from weightrelay.worker.serving.asked import parsing_bytes


def test_a_body_that_is_too_deep_to_pickle_is_refused() -> None:
    assert parsing_bytes(b'{"a": %b, "b": "%b"}' % (b"[" * 100 + b"]" * 100, b"[" * 900))
    with pytest.raises(Rejected, match="deep"):
        parsing_bytes(b'{"b": "]]]", "a": %b}' % (b'[{"a":' * 65 + b"1" + b"}]" * 65))


@pytest.mark.parametrize(("make", "number"), [(VllmEngine, 1), (LaterStage, 2)])
def test_a_pipeline_needs_a_private_network(tmp_path: Path, make: MakeEngine, number: int) -> None:
    part = Part(number, 2)
    make(Setup("worker", "policy", {"private_network": True}, tmp_path, part))
    with pytest.raises(BadConfig, match="private_network"):
        make(Setup("worker", "policy", {}, tmp_path, part))


def test_a_client_cannot_send_sglang_code() -> None:
    with pytest.raises(Rejected, match="custom_logit_processor"):
        check_request({"custom_logit_processor": "a pickle"}, Settings({}), 4, True)


def test_no_engine_may_override_the_versions_configuration() -> None:
    with pytest.raises(BadConfig, match="without --json-model-override-args"):
        Settings({"json_model_override_args": '{"rope_theta": 1}'}).check(is_quantized=False)
    parallel = Mock(data_parallel_external_lb=False, data_parallel_hybrid_lb=False)
    config = Mock(parallel_config=parallel, lora_config=None, model_config=Mock(hf_config_path=""))
    assert _unusable(config, Mock(api_server_count=1, hf_overrides={})) is None
    assert "--hf-overrides" in str(
        _unusable(config, Mock(api_server_count=1, hf_overrides={"a": 1}))
    )
