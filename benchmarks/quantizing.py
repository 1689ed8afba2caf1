"""How long a trainer waits for BF16 and for FP8, against real stores. Every hash is checked.

python -m benchmarks.quantizing --layers 18 --threads 8

Each layer has 386 MB. They are copies of one, so that the slow reference quantises only that.
"""

import argparse
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
from ml_dtypes import bfloat16

import weightrelay
from tests.faults import reference
from tests.publisher.fp8_reference import quantized
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth_model import llama_tensors

_LEASE_S = 3.0
_LAYER = [it for it in llama_tensors(1, 4096, 1024, 12288, 0) if "_proj" in it.name]  # Qwen3-8B's
_RATE = 3e-7  # About 1.5% of the BF16 weights change.

Arrays = dict[str, npt.NDArray[Any]]


def stacked(layer: Arrays, count: int) -> Arrays:
    return {name.replace(".0.", f".{n}."): it for n in range(count) for name, it in layer.items()}


def steps() -> Iterator[Arrays]:
    rng = np.random.default_rng()
    masters = {it.name: 0.02 * rng.standard_normal(it.shape, np.float32) for it in _LAYER}
    while True:
        yield {name: it.astype(bfloat16) for name, it in masters.items()}
        for it in masters.values():
            it += _RATE * rng.standard_normal(it.shape, np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=18)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--versions", type=int, default=3)
    options = parser.parse_args()
    rows = defaultdict[str | None, list[list[float]]](list)
    with ExitStack() as stack:
        folder, publishers = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}
        for form in (None, "fp8_block"):
            local = LocalCluster(folder / str(form), 1, 1, Settings(cutoff_s=_LEASE_S))
            stack.enter_context(local)
            for name in ("us-worker-1", "us-relay-1", "us-relay-2"):
                local.stop(name)
            publisher = weightrelay.Publisher(
                local.config_path, threads=options.threads, snapshot=False
            )
            publishers[form] = stack.enter_context(publisher)
        model: Arrays = {}
        for layer in islice(steps(), 1 + options.versions):
            for name, it in stacked(layer, options.layers).items():
                model.setdefault(name, np.empty_like(it))[:] = it
            for form, publisher in publishers.items():
                time.sleep(_LEASE_S / 3)
                began_s = time.monotonic()
                future = publisher.submit(model, quantize=form)
                blocked_s, version = time.monotonic() - began_s, future.result()
                rows[form].append([blocked_s, time.monotonic() - began_s, version.size_bytes / 1e6])
                expected = stacked(quantized(layer, layer if form else ()), options.layers)
                assert version.hash == reference.hash_of(reference.from_arrays(expected))
    for form, (_keyframe, *table) in rows.items():
        names = ("s blocked", "s until published", "MB")
        figures = (
            f"{statistics.median(it):.3f} ({min(it):.3f}-{max(it):.3f}) {name}"
            for name, it in zip(names, zip(*table, strict=True), strict=True)
        )
        print(f"{form or 'BF16'} on {options.threads} threads: {', '.join(figures)}")


if __name__ == "__main__":
    main()
