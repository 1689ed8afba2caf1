"""Python's work for a version doesn't grow with the chunks, and hardly with the tensors."""

import threading
from collections import Counter
from typing import Any

import numpy as np

from tests.cluster.kit import QUICK, flatten, served_by
from tests.conftest import Launch
from weightrelay import Publisher

COUNT = 20_000


def test_no_function_is_called_for_each_chunk_of_a_delta(launch: Launch) -> None:
    local, calls = launch(settings=QUICK), Counter[str]()
    weights = np.random.default_rng(1).random((COUNT, 8), np.float32)
    tensors = {f"experts.{number:05}": row for number, row in enumerate(weights)}

    def count(frame: Any, event: str, _: object) -> None:
        if event == "call" and frame.f_globals.get("__name__", "").startswith("weightrelay."):
            calls[frame.f_code.co_qualname] += 1

    def step(publisher: Publisher) -> set[str]:
        weights[::3, 0] += 1
        calls.clear()
        assert publisher.publish(tensors).changed in (None, len(weights[::3]) / weights.size)
        return {name for name, times in calls.copy().items() if times >= COUNT / 4}

    threading.setprofile(count)  # The caller's own thread must look at each tensor once.
    try:
        with Publisher(local.config_path) as publisher:
            first, _, usual = (step(publisher) for _ in range(3))
        with Publisher(local.config_path) as publisher:
            restarted = step(publisher)
    finally:
        threading.setprofile(None)
    assert not usual and restarted <= first
    assert served_by(local, "us-worker-1", 4) == (4, flatten(tensors))
