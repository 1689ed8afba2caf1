"""Synthetic weights that change the way a trainer's do.

Each element has an FP32 master that takes a small step with momentum, and a version is the masters
rounded to BF16. Nothing chooses which elements change: rounding does, so small weights change often
and large ones seldom. The learning rate is steered to give the share of changes asked for.
FP32 tensors are the masters themselves, and FP8 ones are quantised from the BF16.

The matrices are cut into bands of rows, each with a random stream of its own. So a seed gives the
same versions on any number of threads, and no random number is used twice.
"""

import math
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from weightrelay.errors import BadConfig
from weightrelay.local.synth_model import (
    FP8_BLOCK,
    SCALES_SUFFIX,
    Floats,
    Precision,
    Profile,
    Scale,
    draw_profile,
    model_layout,
)
from weightrelay.runtime import progress
from weightrelay.runtime.threads import core_count
from weightrelay.weights.arrays import as_array

MIN_SIZE_BYTES = 100_000
MIN_CHANGED, MAX_CHANGED = 0.0001, 0.9
# Such a delta is a quarter of the model, which is the most that the 30 s promise covers.
DENSE_CHANGED = 0.8
_MEMORY_PER_BYTE = 2.5  # BF16, the master's other 16 bits, and 8 bits of momentum
_FP8_MAX = 448.0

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

    An ordinary step changes the share `changed` of the BF16 elements, and nearly every FP32 one.
    A concentrated step changes about as many, but all in a few neighbouring tensors. A dense step
    changes `DENSE_CHANGED` of the whole model. A step that is due to be both is dense.

    Takes 2.5 times `size_bytes` of memory, and 3 times with FP8.
    """

    def __init__(
        self,
        size_bytes: int,
        changed: float,
        seed: int,
        threads: int | None = None,
        *,
        precision: Precision = Precision.MIXED,
        concentrated_every: int = 0,  # steps, or 0 for never
        dense_every: int = 0,
    ) -> None:
        _check(size_bytes, changed, seed, precision)
        self.layout = model_layout(size_bytes, precision)
        self.data = np.empty(self.layout.size_bytes, np.uint8)
        self.tensors: dict[str, NDArray[Any]] = {}
        for tensor in self.layout.tensors:
            data = self.data[self.layout.starts_bytes[tensor.name] :][: tensor.size_bytes]
            self.tensors[tensor.name] = as_array(tensor, data)
        self._changed = changed
        self._concentrated_every, self._dense_every = concentrated_every, dense_every
        self._steps = 0
        self._threads = threads or min(core_count(), _USEFUL_THREADS)

        self._rng = rng = np.random.Generator(np.random.SFC64(seed))
        trained = [t for t in self.layout.tensors if not t.name.endswith(SCALES_SUFFIX)]
        profiles = [draw_profile(tensor, rng) for tensor in trained]
        self._rate_for = partial(_first_rate, profiles, rng=rng)
        self._rate = self._rate_for(changed)
        self._dense_rate = self._rate_for(DENSE_CHANGED) if concentrated_every or dense_every else 0
        self._parameters = [
            _Parameter(self.tensors[t.name], self.tensors.get(t.name + SCALES_SUFFIX), profile, rng)
            for t, profile in zip(trained, profiles, strict=True)
        ]
        self._elements = sum(parameter.elements for parameter in self._parameters)
        self._train(self._parameters, lambda band: band.start(self._rate))

    def aim(self, changed: float) -> None:
        """Sets the share of the elements that later steps change."""
        if changed != self._changed:
            self._changed, self._rate = changed, self._rate_for(changed)

    def step(self) -> float:
        """Advances one version, and returns the share of the elements that changed."""
        self._steps += 1
        if self._is_due(self._dense_every):
            changes = self._train(self._parameters, lambda band: band.step(self._dense_rate))
        elif self._is_due(self._concentrated_every):
            few = self._draw_neighbours(self._changed / DENSE_CHANGED)
            changes = self._train(few, lambda band: band.step(self._dense_rate))
        else:
            changes = self._train(self._parameters, lambda band: band.step(self._rate))
            # Left alone the share creeps up, as large weights reach the ends of their intervals.
            # Half the correction is enough for that, and doesn't chase a small model's noise.
            self._rate *= math.sqrt(_correction(changes.in_bf16 / self._elements, self._changed))
        return changes.published / sum(tensor.size for tensor in self.tensors.values())

    def _is_due(self, every: int) -> bool:
        return every > 0 and self._steps % every == 0

    def _draw_neighbours(self, share: float) -> list["_Parameter"]:
        """Matrices that lie side by side, and hold about this share of the elements."""
        matrices = [p for p in self._parameters if p.is_matrix]
        starts = np.cumsum([0, *(matrix.elements for matrix in matrices)])
        wanted = min(share * self._elements, starts[-1])
        first = int(self._rng.integers(np.searchsorted(starts, starts[-1] - wanted, "right")))
        count = 1 + int(np.abs(starts[first + 1 :] - starts[first] - wanted).argmin())
        return matrices[first : first + count]

    def _train(self, parameters: list["_Parameter"], work: Callable[["_Band"], None]) -> "_Changes":
        bands = [band for parameter in parameters for band in parameter.bands]
        sizes = [band.elements * p.element_bytes for p in parameters for band in p.bands]
        stage = progress.begin("training", sum(sizes))
        with ThreadPoolExecutor(self._threads, "synth") as pool:
            for size_bytes, _ in zip(sizes, pool.map(work, bands), strict=True):
                stage.done_bytes += size_bytes
            published = sum(pool.map(_Parameter.export, parameters))
        return _Changes(sum(band.changes for band in bands), published)


class _Changes(NamedTuple):
    in_bf16: int  # the elements that would have changed, were the whole model published as BF16
    published: int


class _Parameter:
    """One tensor's masters, and the array in which they are published."""

    def __init__(
        self,
        array: NDArray[Any],
        scales: Floats | None,
        profile: Profile,
        rng: np.random.Generator,
    ) -> None:
        self.elements, self.element_bytes = array.size, array.itemsize
        self.is_matrix = array.ndim == 2 and array.dtype != np.float32  # so not a router
        self._array, self._scales = np.atleast_2d(array), scales
        if array.dtype == ml_dtypes.bfloat16:
            self._rounded = self._array.view(np.uint16)
        else:
            self._rounded = np.empty(self._array.shape, np.uint16)
        self.bands = _cut(self._rounded, profile, rng)

    def export(self) -> int:
        """Brings the published array up to date, and returns how many elements changed."""
        if self._scales is not None:
            return _quantise(self._rounded.view(ml_dtypes.bfloat16), self._array, self._scales)
        if self._array.dtype == np.float32:
            return _overwrite(self._array, np.concatenate([band.masters() for band in self.bands]))
        return sum(band.changes for band in self.bands)


def _quantise(weights: NDArray[Any], out: NDArray[Any], scales: Floats) -> int:
    """Scales each block so that its largest weight is FP8's largest. Returns the changes."""
    changes, width = 0, weights.shape[1]
    for index, row in enumerate(range(0, len(weights), FP8_BLOCK)):
        strip = weights[row : row + FP8_BLOCK].astype(np.float32)
        largest = np.maximum.reduceat(np.abs(strip).max(axis=0), range(0, width, FP8_BLOCK))
        changes += _overwrite(scales[index], largest / np.float32(_FP8_MAX))
        strip /= np.repeat(scales[index], FP8_BLOCK)[:width]
        changes += _overwrite(out[row : row + FP8_BLOCK], strip.astype(out.dtype))
    return changes


def _overwrite(old: NDArray[Any], new: NDArray[Any]) -> int:
    """Returns how many elements' bits changed."""
    bits = f"u{old.itemsize}"
    changes = np.count_nonzero(old.view(bits) != new.view(bits))
    old[:] = new
    return int(changes)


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
        self.elements = rounded.size
        self.changes = 0  # of the rounded halves, in the last step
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

    def step(self, rate: float) -> None:
        update, spare = _SCRATCH.pair(self._rounded.shape)
        # Gradients are uniform, which is cheap. The momentum sums enough of them to be normal.
        self._fill_uniform(update, _GRADIENT_STD)
        update += np.multiply(self._momentum, _BETA, dtype=np.float32, out=spare)
        self._keep_momentum(update)
        self._profile.updates.apply(update, rate / _MOMENTUM_STD)
        update += self._master(spare)
        self.changes = self._round(update)

    def masters(self) -> Floats:
        return self._master(np.empty(self._rounded.shape, np.float32))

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
        probe.step(rate)
        rate *= _correction(probe.changes / _PROBE_ELEMENTS, changed)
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


def _check(size_bytes: int, changed: float, seed: int, precision: Precision) -> None:
    if size_bytes < MIN_SIZE_BYTES:
        raise BadConfig(f"{size_bytes} bytes is too small for a model: ask for 100kB or more")
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    per_byte = _MEMORY_PER_BYTE + (0.5 if precision == Precision.FP8 else 0)
    if size_bytes * per_byte > memory_bytes:
        most_gb = memory_bytes / per_byte / 1e9
        raise BadConfig(
            f"this machine's memory can't make that model: ask for under {most_gb:.1f}GB"
        )
    if not MIN_CHANGED <= changed <= MAX_CHANGED:
        raise BadConfig(
            f"the share changed is {changed}: give {MIN_CHANGED} to {MAX_CHANGED}, as 0.03 for 3%"
        )
    if seed < 0:
        raise BadConfig(f"the seed is {seed}: give 0 or more")
