"""Has the recording trainer use both ways to publish, and all that `submit` allows."""

import copy
import os
from collections.abc import Iterator, Mapping
from functools import partial
from typing import Any

import numpy as np

import weightrelay

QUANTIZE_VARIABLE = "FAULTS_QUANTIZE"
# The ends of the names to quantise. These matrices may have any shape.
QUANTIZED = ("o_proj.weight", "down_proj.weight") if os.environ.get(QUANTIZE_VARIABLE) else ()
_FORMS = {f"*{end}": "fp8_block" for end in QUANTIZED}


class Alternating:
    """Every second call is a `submit`, whose tensors are overwritten as soon as it returns. Of
    every eight calls, the last five give a stream."""

    def __init__(self, publisher: weightrelay.Publisher) -> None:
        self._publisher = publisher
        self._calls = 0
        self.resume = partial(publisher.resume, quantize=_FORMS)

    def publish(self, weights: Mapping[str, Any], update: int | None = None) -> weightrelay.Version:
        """Ranks must name each update. It is no `step`, since every new trainer counts anew.
        The history has one version for each call, so no trainer begins a run."""
        labels = None if update is None else {"update": str(update)}
        options: dict[str, Any] = {"labels": labels, "quantize": _FORMS, "begins_run": False}
        self._calls += 1
        is_stream = (self._calls - 1) % 8 >= 3
        if self._calls % 2:
            return self._publisher.publish(_stream(weights) if is_stream else weights, **options)
        lent = copy.deepcopy(weights)
        future = self._publisher.submit(_stream(lent) if is_stream else lent, **options)
        for value in lent.values():
            _overwrite(value)
        return future.result()


def _stream(weights: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """Each tensor is overwritten as soon as the next is asked for."""
    for name, value in weights.items():
        yield name, (lent := copy.deepcopy(value))
        _overwrite(lent)


def _overwrite(value: Any) -> None:
    np.asarray(value.array if isinstance(value, weightrelay.Rows) else value)[...] = 0
