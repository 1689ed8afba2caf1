"""What is refused before it can harm an engine or its host."""

from pathlib import Path

import pytest

from weightrelay.errors import BadConfig, Rejected
from weightrelay.integrations.vllm.engine import VllmEngine
from weightrelay.integrations.vllm.pipeline import LaterStage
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
