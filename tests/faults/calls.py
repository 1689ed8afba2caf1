"""Has the recording trainer use both ways to publish, and all that `submit` allows."""

import copy
from collections.abc import Mapping
from typing import Any

import numpy as np

import weightrelay


class Alternating:
    """Every second call is a `submit`, whose tensors are overwritten as soon as it returns."""

    def __init__(self, publisher: weightrelay.Publisher) -> None:
        self._publisher = publisher
        self._submits = True
        self.resume = publisher.resume

    def publish(self, weights: Mapping[str, Any], update: int | None = None) -> weightrelay.Version:
        """Ranks must name each update. It is no `step`, since every new trainer counts anew."""
        labels = None if update is None else {"update": str(update)}
        self._submits = not self._submits
        if not self._submits:
            return self._publisher.publish(weights, labels=labels)
        lent = copy.deepcopy(weights)
        future = self._publisher.submit(lent, labels=labels)
        for value in lent.values():
            np.asarray(value.array if isinstance(value, weightrelay.Rows) else value)[...] = 0
        return future.result()
