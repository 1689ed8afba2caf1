"""What very many tensors cost a publish and a worker, beside the same bytes in 100.

    python -m benchmarks.experts --tensors 140000

The names are a mixture of experts', and each tensor is tiny, so that the time is all bookkeeping.
Every form is given the same bits, and must come out with the same hash.
"""

import argparse
import contextlib
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import ml_dtypes
import numpy as np
import numpy.typing as npt
import torch
from safetensors.torch import save_file

from weightrelay import Publisher
from weightrelay.config import Settings
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.local.launcher import LocalCluster

_FORMS = ("numpy", "state", "masters", "module", "folder")
_SETTINGS = Settings(cutoff_s=1.5, keyframe_every=100)
_WORDS = 1024  # in each of the many

Words = npt.NDArray[np.uint16]


def _state(words: Words, count: int, wrap: Callable[[Words], Any]) -> dict[str, Any]:
    kinds = ("gate", "up", "down")
    return {
        f"model.layers.{n // 2304}.mlp.experts.{n // 3 % 768}.{kinds[n % 3]}_proj.weight": wrap(it)
        for n, it in enumerate(np.split(words, count))
    }


def _in_torch(words: Words) -> Any:
    return torch.from_numpy(words.view(np.int16)).view(torch.bfloat16)


def _module_of(state: dict[str, Any]) -> Any:
    root = torch.nn.Module()
    for name, tensor in state.items():
        layer, (*path, leaf) = root, name.split(".")
        for child in path:
            if not hasattr(layer, child):
                layer.add_module(child, torch.nn.Module())
            layer = getattr(layer, child)
        layer.register_parameter(leaf, torch.nn.Parameter(tensor))
    return root


def _steps(form: str, size: int, count: int, folder: Path) -> Iterator[Any]:
    """The weights, after each step."""
    rng = np.random.default_rng(0)
    masters = rng.standard_normal(size, np.float32) / 50
    words = masters.astype(ml_dtypes.bfloat16).view(np.uint16)
    if form == "masters":
        weights = _state(
            masters.view(np.uint16), count, lambda it: _in_torch(it).view(torch.float32)
        )
    else:
        in_numpy = form == "numpy"
        weights = _state(
            words, count, (lambda it: it.view(ml_dtypes.bfloat16)) if in_numpy else _in_torch
        )
    given = _module_of(weights) if form == "module" else weights
    while True:
        words[rng.integers(size, size=size // 33)] ^= 1
        masters[:] = words.view(ml_dtypes.bfloat16)
        if form == "folder":
            save_file(
                {name: it.clone() for name, it in weights.items()}, folder / "model.safetensors"
            )
        yield folder if form == "folder" else given


class _Took(NamedTuple):
    published_s: float
    served_s: float  # by a worker, from the same start
    hash: str


def _publish(local: LocalCluster, publisher: Publisher, form: str, given: Any) -> _Took:
    time.sleep(_SETTINGS.min_publish_interval_s)  # so that no commit waits
    began_s = time.monotonic()
    with TensorFiles(given) if form == "folder" else contextlib.nullcontext(given) as weights:
        version = publisher.publish(weights, dtype=torch.bfloat16 if form == "masters" else None)
    published_s = time.monotonic() - began_s
    local.wait_for_version(version.number)
    return _Took(published_s, time.monotonic() - began_s, version.hash)


def _spread(times_s: list[float]) -> str:
    return f"{statistics.median(times_s):.2f} ({min(times_s):.2f} to {max(times_s):.2f})"


def _measure(form: str, size: int, count: int, versions: int) -> str:
    with (
        tempfile.TemporaryDirectory() as saved,
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, 1, _SETTINGS) as local,
    ):
        steps = _steps(form, size, count, Path(saved))
        with Publisher(local.config_path) as publisher:
            first, *deltas = (
                _publish(local, publisher, form, next(steps)) for _ in range(versions + 1)
            )
        with Publisher(local.config_path) as publisher:
            reopened = _publish(local, publisher, form, next(steps))
    print(
        f"{form:8}{count:7} tensors: keyframe {first.published_s:.2f} s,"
        f" deltas {_spread([it.published_s for it in deltas])},"
        f" served {_spread([it.served_s for it in deltas])},"
        f" a new publisher's first {reopened.published_s:.2f}",
        flush=True,
    )
    return reopened.hash


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tensors", type=int, default=140_000)
    parser.add_argument("--versions", type=int, default=5)
    parser.add_argument("--forms", nargs="+", choices=_FORMS, default=_FORMS)
    options = parser.parse_args()
    torch.set_num_threads(1)
    for count in (100, options.tensors):
        size = _WORDS * options.tensors
        if len({_measure(form, size, count, options.versions) for form in options.forms}) > 1:
            raise SystemExit("the forms' hashes differ")


if __name__ == "__main__":
    main()
