"""Has the recording trainer use both ways to publish, and all that `submit` allows."""

import copy
import os
from collections.abc import Mapping
from functools import partial
from typing import Any

import numpy as np

import weightrelay

QUANTIZE_VARIABLE = "FAULTS_QUANTIZE"
# The ends of the names to quantise. These matrices may have any shape.
QUANTIZED = ("o_proj.weight", "down_proj.weight") if os.environ.get(QUANTIZE_VARIABLE) else ()
_FORMS = {f"*{end}": "fp8_block" for end in QUANTIZED}


class Alternating:
    """Every second call is a `submit`, whose tensors are overwritten as soon as it returns."""

    def __init__(self, publisher: weightrelay.Publisher) -> None:
        self._publisher = publisher
        self._submits = True
        self.resume = partial(publisher.resume, quantize=_FORMS)

    def publish(self, weights: Mapping[str, Any], update: int | None = None) -> weightrelay.Version:
        """Ranks must name each update. It is no `step`, since every new trainer counts anew.
        The history has one version for each call, so no trainer begins a run."""
        labels = None if update is None else {"update": str(update)}
        options: dict[str, Any] = {"labels": labels, "quantize": _FORMS, "begins_run": False}
        self._submits = not self._submits
        if not self._submits:
            return self._publisher.publish(weights, **options)
        lent = copy.deepcopy(weights)
        future = self._publisher.submit(lent, **options)
        for value in lent.values():
            np.asarray(value.array if isinstance(value, weightrelay.Rows) else value)[...] = 0
        return future.result()
