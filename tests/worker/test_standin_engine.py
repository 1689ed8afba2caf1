from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.engines.contract import MODEL, Contract, Subject
from tests.faults import reference
from weightrelay.worker.engine import Setup
from weightrelay.worker.standin_engine import StandinEngine


def expected(version: Path, prompt: list[int], count: int) -> list[int]:
    data = reference.data_of(reference.from_file(version / "model.safetensors"))
    return reference.answer(data, reference.text_of(prompt), count)


class TestStandin(Contract):
    @pytest.fixture(scope="class")
    @classmethod
    def subject(cls, tmp_path_factory: pytest.TempPathFactory) -> Subject:
        first, second = tmp_path_factory.mktemp("first"), tmp_path_factory.mktemp("second")
        for seed, folder in enumerate((first, second)):
            weights = np.random.default_rng(seed).random(50_000, np.float32)
            save_file({"w": weights}, folder / "model.safetensors")
        setup = Setup("worker", MODEL, {}, first)
        long = {"max_tokens": 600, "token_interval_s": 0.002}
        return Subject(
            lambda: StandinEngine(setup), (first, second), expected, long=long, has_logprobs=False
        )
