"""Which of vLLM's engines a worker gets."""

from weightrelay.engines.vllm.attached import AttachedVllm
from weightrelay.engines.vllm.engine import VllmEngine
from weightrelay.engines.vllm.pipeline import LaterStage
from weightrelay.errors import BadConfig
from weightrelay.worker.engine import Engine, Setup


def make_engine(setup: Setup) -> Engine:
    if setup.part.pattern is not None:
        raise BadConfig("vLLM splits a model by layer: give this worker a `part`, not `tensors`")
    if "url" in setup.options:
        return AttachedVllm(setup)
    return VllmEngine(setup) if setup.part.number == 1 else LaterStage(setup)
