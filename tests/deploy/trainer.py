"""The drills' trainer. Any release can run it. Like a real one, it ends when it is fenced off."""

import itertools
import json
import sys
import time

import numpy as np
import numpy.typing as npt

import weightrelay
from weightrelay.errors import Fenced, WeightRelayError

_WEIGHTS = 1_500_000


def weights_at(step: int) -> npt.NDArray[np.uint16]:
    weights = np.random.default_rng(0).integers(0x3C00, 0x3E00, _WEIGHTS, np.uint16)
    weights[np.random.default_rng(step).integers(_WEIGHTS, size=_WEIGHTS // 60)] += 1
    return weights


def _say(**event: object) -> None:
    print(json.dumps(event), flush=True)


def _train(config: str) -> None:
    with weightrelay.Publisher(config) as publisher:
        # A new run, or a step that went back, would be published several times.
        for step in itertools.count(time.monotonic_ns() // 1_000_000):
            _say(step=step)
            try:
                version = publisher.publish({"w": weights_at(step)}, step=step, begins_run=False)
                _say(step=step, version=version.number)
            except WeightRelayError as error:
                _say(step=step, error=f"{type(error).__name__}: {error}")
                if isinstance(error, Fenced):
                    return
                time.sleep(0.5)


if __name__ == "__main__":
    _train(sys.argv[1])
