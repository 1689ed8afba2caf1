"""Times a rank's learning, staging, exchange and check, beside a bare copy of its weights.

The engine is a made-up one whose loader fuses and shards as vLLM's does. A few experts change far
more than the rest. Run it with .venv-engines/bin/python -m benchmarks.patches.
"""

import argparse
import json
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np
import torch

from weightrelay.codec.patch import Patch, PatchWriter
from weightrelay.codec.tables import Places, encode_rows
from weightrelay.integrations.patching.devices import threads
from weightrelay.integrations.patching.learning import Engine, learn
from weightrelay.integrations.patching.patcher import Patcher, reserve
from weightrelay.integrations.weight_memory import storages_of
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor, as_column

_EXPERTS, _HIDDEN, _INNER = 16, 2048, 768
_LAYER_BYTES = 2 * (3 * _EXPERTS * _HIDDEN * _INNER + 3 * _HIDDEN * _HIDDEN)


class Model:
    """The checkpoint, and the memory of the first of `ranks` ranks that hold it."""

    def __init__(self, layers: int, ranks: int, seed: int, device: str) -> None:
        self._random, self._device = np.random.default_rng(seed), device
        self.checkpoint: dict[str, Any] = {}
        self.memory: list[Any] = []
        self._places: dict[str, tuple[Any, tuple[slice, ...]]] = {}
        inner, hidden = _INNER // ranks, _HIDDEN // ranks
        for layer in range(layers):
            qkv, out = self._room(2 * hidden, _HIDDEN), self._room(_HIDDEN, hidden)
            for name, place in zip(
                "qkv", qkv.split([hidden, hidden // 2, hidden // 2]), strict=True
            ):
                self._add(f"{layer}.{name}", (len(place) * ranks, _HIDDEN), place)
            self._add(f"{layer}.o", (_HIDDEN, _HIDDEN), out)
            gate_up = self._room(_EXPERTS, 2, inner, _HIDDEN)
            down = self._room(_EXPERTS, _HIDDEN, inner)
            for expert in range(_EXPERTS):
                self._add(f"{layer}.{expert}.gate", (_INNER, _HIDDEN), gate_up[expert, 0])
                self._add(f"{layer}.{expert}.up", (_INNER, _HIDDEN), gate_up[expert, 1])
                self._add(f"{layer}.{expert}.down", (_HIDDEN, _INNER), down[expert])
        self.load(self.checkpoint)
        shapes = {name: tuple(it.shape) for name, it in self.checkpoint.items()}
        self.layout = Layout(Tensor(name, DTYPES["BF16"], it) for name, it in shapes.items())

    def load(self, tensors: Mapping[str, Any]) -> None:
        for name, (place, share) in self._places.items():
            place.copy_(tensors[name][share])

    def storages(self) -> dict[str, Any]:
        return storages_of({str(at): it for at, it in enumerate(self.memory)})

    def is_exact(self) -> bool:
        return all(
            place.cpu().view(torch.int16).equal(self.checkpoint[name][share].view(torch.int16))
            for name, (place, share) in self._places.items()
        )

    def step(self, share: float, memory: bytearray) -> Patch:
        """Changes about that share of the checkpoint, with the experts' shares as in Zipf's law.
        Returns the patch, which is proved as a worker proves it."""
        zipf = 1 / np.arange(1, _EXPERTS + 1)
        busyness = self._random.permutation(zipf / zipf.mean())
        writer = PatchWriter(memory, self.layout)
        for name, tensor in self.checkpoint.items():
            bits, expert = tensor.view(torch.uint16).view(-1).numpy(), name.split(".")[1]
            own = share * (busyness[int(expert)] if expert.isdigit() else 1)
            positions = np.cumsum(self._random.geometric(own, int(len(bits) * own * 1.1))) - 1
            positions, before = positions[: positions.searchsorted(len(bits))], bits.copy()
            bits[positions] ^= self._random.integers(1, 8, len(positions), np.uint16)
            chunks = as_column(self.layout.chunks_of(name))
            sizes = self.layout.chunk_sizes_bytes[chunks]
            old, new = Places.end_to_end(before, sizes), Places.end_to_end(bits, sizes)
            coded = Places.end_to_end(*encode_rows(new, old, self.layout.chunk_dtypes[chunks]))
            writer.publish(chunks, writer.prove(chunks, [coded], old))
        return writer

    def _room(self, *shape: int) -> Any:
        self.memory.append(torch.empty(shape, dtype=torch.bfloat16, device=self._device))
        return self.memory[-1]

    def _add(self, name: str, shape: tuple[int, int], place: Any) -> None:
        bits = self._random.bit_generator.random_raw(shape[0] * shape[1] // 4).view(np.int16)
        self.checkpoint[name] = torch.from_numpy(bits & ~0x4000).view(torch.bfloat16).view(shape)
        self._places[name] = place, tuple(slice(it) for it in place.shape)


def _stage(patcher: Patcher, patch: Patch, thread_count: int) -> None:
    with threads(thread_count) as pool:
        patcher.begin(patch).advance(pool)
    patcher.finish()


def measure(options: argparse.Namespace) -> dict[str, Any]:
    torch.set_num_threads(options.threads)
    layers = max(1, round(options.gb * 1e9 / _LAYER_BYTES))
    model = Model(layers, options.ranks, options.seed, options.device)
    size_bytes = sum(it.nbytes for it in model.memory)
    times = defaultdict(list)

    @contextmanager
    def timed(name: str) -> Iterator[None]:
        began = time.perf_counter(), time.process_time()
        yield
        torch.get_device_module(options.device).synchronize()
        times[name].append((time.perf_counter() - began[0], time.process_time() - began[1]))

    engine = Engine(model.storages, model.load)
    with timed("learning"):
        learned = learn(engine, model.checkpoint)
    # The other ranks, which would cover the rest of each tensor, are not here.
    patcher = Patcher(engine, learned, reserve(size_bytes // 7, options.device), learned.unplaced)
    patcher.anchor()
    is_exact, memory = True, bytearray(model.layout.size_bytes // 8)
    for _ in range(options.repeats):
        for share in 0.01, 0.03:
            phases: dict[str, Callable[[], None]] = {
                "staging": partial(_stage, patcher, model.step(share, memory), options.stagers),
                "exchange": patcher.exchange,
                "check": patcher.check,
            }
            for name, phase in phases.items():
                with timed(f"{name} at {share:.0%}"):
                    phase()
            patcher.accept()
            is_exact &= model.is_exact()
        with timed("bare copy"):
            model.load(model.checkpoint)
    return {
        "rank_bytes": size_bytes,
        "all_exact": is_exact,
        **{
            name: {
                "wall_s": round(statistics.median(it[0] for it in runs), 4),
                "worst_wall_s": round(max(it[0] for it in runs), 4),
                "processor_s": round(statistics.median(it[1] for it in runs), 4),
            }
            for name, runs in times.items()
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gb", type=float, default=1.5, help="the checkpoint's size")
    parser.add_argument(
        "--ranks", type=int, choices=(1, 2, 4, 8), default=1, help="times the first"
    )
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--stagers", type=int, default=4, help="the threads for staging")
    parser.add_argument("--device", default="cpu", help="where the rank's memory is")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    found = measure(parser.parse_args())
    for name, figure in found.items():
        print(f"{name}: {json.dumps(figure)}")
    if not found["all_exact"]:
        raise SystemExit("the patched memory differs from the checkpoint")


if __name__ == "__main__":
    main()
