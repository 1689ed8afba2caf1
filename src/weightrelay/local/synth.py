"""Synthetic weights that change the way a trainer's do.

Each element has an FP32 master that takes a small step with momentum, and a version is the masters
rounded to BF16. Nothing chooses which elements change: rounding does, so small weights change often
and large ones seldom. The learning rate is steered to give the share of changes asked for.

The matrices are cut into bands of rows, each with a random stream of its own. So a seed gives the
same versions on any number of threads, and no random number is used twice.
"""

import math
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from weightrelay.errors import BadConfig
from weightrelay.io.process import progress
from weightrelay.io.process.threads import core_count
from weightrelay.local.synth_model import Floats, Profile, Scale, draw_profile, model_layout

T = TypeVar("T")

MIN_SIZE_BYTES = 100_000
MIN_CHANGED, MAX_CHANGED = 0.0001, 0.9
_MEMORY_PER_BYTE = 2.5  # BF16, the master's other 16 bits, and 8 bits of momentum

# Too large for the cache, but with smaller bands threads spend their time waiting for the GIL.
_BAND_ELEMENTS = 1 << 20
_PROBE_ELEMENTS = _BAND_ELEMENTS
_USEFUL_THREADS = 8  # more only queue for the GIL

_BETA = 0.9  # Adam's usual decay of momentum
_MOMENTUM_STD = 32.0  # as an int8 holds it: out to four standard deviations
_GRADIENT_STD = _MOMENTUM_STD * math.sqrt(1 - _BETA**2)  # holds the momentum's spread steady
_BYTE_STD = 256 / math.sqrt(12)
# Training starts from a BF16 checkpoint, with each master in the middle of its rounding interval.
# By version 0 the masters have drifted this many updates: too few for the largest weights to be
# near a change yet. Fitted to a real run at step 55.
_DRIFT_UPDATES = 60.0
# At a high rate so long a drift would swamp the weights. This much already spans an interval.
_MAX_DRIFT = 0.001


class Synth:
    """A model in training. `data` and `tensors` are its current version, and `step` overwrites it.

    Takes 2.5 times `size_bytes` of memory.
    """

    def __init__(
        self, size_bytes: int, changed: float, seed: int, threads: int | None = None
    ) -> None:
        _check(size_bytes, changed, seed)
        self.layout = model_layout(size_bytes)
        self.data = np.empty(self.layout.size_bytes, np.uint8)
        self.tensors: dict[str, NDArray[Any]] = {}
        for tensor in self.layout.tensors:
            data = self.data[self.layout.starts_bytes[tensor.name] :][: tensor.size_bytes]
            self.tensors[tensor.name] = data.view(ml_dtypes.bfloat16).reshape(tensor.shape)
        self._changed = changed
        self._threads = threads or min(core_count(), _USEFUL_THREADS)

        rng = np.random.Generator(np.random.SFC64(seed))
        profiles = [draw_profile(tensor, rng) for tensor in self.layout.tensors]
        self._rate_for = partial(_first_rate, profiles, rng=rng)
        self._rate = self._rate_for(changed)
        self._bands = [
            band
            for array, profile in zip(self.tensors.values(), profiles, strict=True)
            for band in _cut(np.atleast_2d(array.view(np.uint16)), profile, rng)
        ]
        self._each_band(lambda band: band.start(self._rate))

    def aim(self, changed: float) -> None:
        """Sets the share of the elements that later steps change."""
        if changed != self._changed:
            self._changed, self._rate = changed, self._rate_for(changed)

    def step(self) -> float:
        """Advances one version, and returns the share of the elements that changed."""
        share = sum(self._each_band(lambda band: band.step(self._rate))) / (self.data.size // 2)
        # Left alone the share creeps up, as large weights reach the ends of their intervals.
        # Half the correction is enough for that, and doesn't chase a small model's noise.
        self._rate *= math.sqrt(_correction(share, self._changed))
        return share

    def _each_band(self, work: Callable[["_Band"], T]) -> list[T]:
        stage, results = progress.begin("training", self.data.size), []
        with ThreadPoolExecutor(self._threads, "synth") as pool:
            for band, result in zip(self._bands, pool.map(work, self._bands), strict=True):
                stage.done_bytes += band.size_bytes
                results.append(result)
        return results


class _Scratch(threading.local):
    """Two arrays for each thread. Fresh temporaries would cost a page fault for every 4 kB."""

    def __init__(self) -> None:
        self._floats = np.empty((2, _BAND_ELEMENTS), np.float32)

    def pair(self, shape: tuple[int, ...]) -> tuple[Floats, Floats]:
        first, second = self._floats[:, : math.prod(shape)]
        return first.reshape(shape), second.reshape(shape)


_SCRATCH = _Scratch()


class _Band:
    """Some rows of one tensor. A master is kept as its rounded half and what rounding left out."""

    def __init__(
        self, rounded: NDArray[np.uint16], profile: Profile, rng: np.random.Generator
    ) -> None:
        self.size_bytes = rounded.nbytes
        self._rounded = rounded
        self._residue = np.empty(rounded.shape, np.int16)
        self._momentum = np.empty(rounded.shape, np.int8)
        self._profile = profile
        self._rng = rng

    def start(self, rate: float) -> None:
        values, spare = _SCRATCH.pair(self._rounded.shape)
        self._rng.standard_normal(dtype=np.float32, out=values)
        self._profile.weights.apply(values)
        values += self._profile.mean
        self._round(values)
        self._residue.fill(0)

        self._fill_bell(values, spare, min(rate * _DRIFT_UPDATES, _MAX_DRIFT))
        self._profile.updates.apply(values)
        values += self._master(spare)
        self._round(values)

        self._fill_bell(values, spare, _MOMENTUM_STD)
        self._keep_momentum(values)

    def step(self, rate: float) -> int:
        """Returns how many elements changed."""
        update, spare = _SCRATCH.pair(self._rounded.shape)
        # Gradients are uniform, which is cheap. The momentum sums enough of them to be normal.
        self._fill_uniform(update, _GRADIENT_STD)
        update += np.multiply(self._momentum, _BETA, dtype=np.float32, out=spare)
        self._keep_momentum(update)
        self._profile.updates.apply(update, rate / _MOMENTUM_STD)
        update += self._master(spare)
        return self._round(update)

    def _master(self, out: Floats) -> Floats:
        bits = np.left_shift(self._rounded, 16, dtype=np.int32, out=out.view(np.int32))
        bits += self._residue
        return out

    def _round(self, master: Floats) -> int:
        """To nearest, ties away from zero: the rule that leaves a residue of 16 signed bits."""
        bits = master.view(np.uint32)
        self._residue[:] = bits
        bits += 0x8000
        bits >>= 16
        changes = np.count_nonzero(bits != self._rounded)
        self._rounded[:] = bits
        return int(changes)

    def _keep_momentum(self, momentum: Floats) -> None:
        np.rint(momentum.clip(-127, 127, out=momentum), out=self._momentum, casting="unsafe")

    def _fill_uniform(self, out: Floats, std: float) -> Floats:
        noise = self._rng.bit_generator.random_raw(-(-out.size // 8)).view(np.int8)[: out.size]
        noise |= 1  # -127 to 127, with no bias to push every weight the same way
        np.multiply(noise.reshape(out.shape), std / _BYTE_STD, dtype=np.float32, out=out)
        return out

    def _fill_bell(self, out: Floats, spare: Floats, std: float) -> None:
        """Near enough to normal where the tails don't matter, and quicker."""
        self._fill_uniform(out, std / math.sqrt(3))
        for _ in range(2):
            out += self._fill_uniform(spare, std / math.sqrt(3))


def _cut(matrix: NDArray[np.uint16], profile: Profile, rng: np.random.Generator) -> list[_Band]:
    height = max(1, _BAND_ELEMENTS // matrix.shape[1])
    cuts = [slice(row, row + height) for row in range(0, len(matrix), height)]
    return [
        _Band(matrix[rows], profile.of_rows(rows), stream)
        for rows, stream in zip(cuts, rng.spawn(len(cuts)), strict=True)
    ]


def _first_rate(profiles: list[Profile], changed: float, rng: np.random.Generator) -> float:
    """Finds the learning rate by trying first steps on a sample of the model."""
    probe = _Band(np.empty((1, _PROBE_ELEMENTS), np.uint16), _sample(profiles, rng), rng)
    rate = 1e-5 * changed / (1 - changed)
    for _ in range(4):
        probe.start(rate)
        rate *= _correction(probe.step(rate) / _PROBE_ELEMENTS, changed)
    return rate


def _sample(profiles: list[Profile], rng: np.random.Generator) -> Profile:
    """One long row of elements drawn from all the matrices. Norms are too few to matter."""
    sizes = np.array(
        [p.weights.rows.size * p.weights.columns.size * (not p.mean) for p in profiles]
    )
    counts = rng.multinomial(_PROBE_ELEMENTS, sizes / sizes.sum())
    weights, updates = [], []
    for profile, count in zip(profiles, counts, strict=True):
        rows = rng.integers(profile.weights.rows.size, size=count)
        columns = rng.integers(profile.weights.columns.size, size=count)
        weights.append(profile.weights.rows[rows] * profile.weights.columns[columns])
        updates.append(profile.updates.rows[rows] * profile.updates.columns[columns])
    one = np.ones(1, np.float32)
    return Profile(0.0, Scale(one, np.concatenate(weights)), Scale(one, np.concatenate(updates)))


def _correction(share: float, wanted: float) -> float:
    """What to multiply the rate by. The odds of a change are close to proportional to it."""
    share = min(max(share, wanted / 8), 0.99)
    return wanted / (1 - wanted) * (1 - share) / share


def _check(size_bytes: int, changed: float, seed: int) -> None:
    if size_bytes < MIN_SIZE_BYTES:
        raise BadConfig(f"{size_bytes} bytes is too small for a model: ask for 100kB or more")
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    if size_bytes * _MEMORY_PER_BYTE > memory_bytes:
        most_gb = memory_bytes / _MEMORY_PER_BYTE / 1e9
        raise BadConfig(
            f"this machine's memory can't make that model: ask for under {most_gb:.1f}GB"
        )
    if not MIN_CHANGED <= changed <= MAX_CHANGED:
        raise BadConfig(
            f"the share changed is {changed}: give {MIN_CHANGED} to {MAX_CHANGED}, as 0.03 for 3%"
        )
    if seed < 0:
        raise BadConfig(f"the seed is {seed}: give 0 or more")
