"""One rank's shard of Llama 70B in training, with no memory but the shard itself.

`weightrelay.local.synth` keeps a master and a momentum for each weight, which takes 2.5 times the
model. Here each step draws afresh the 16 bits of the master that rounding left out, which is
stochastic rounding. The scales of tensors, rows and columns are those of `synth`, so small weights
still change often and large ones seldom. But a step is independent of the one before, and the
masters lie evenly in their intervals, as they do late in a long run.

Such a model's keyframe is 94 GB, and a store needs room for two. For machines with small disks
there are *flat* weights, whose keyframe is no larger than a delta: nearly all have one value. As
many change in a step, and the delta has the same size and coding. See journal/three-stores.md.
"""

import ctypes
import subprocess
import tempfile
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_float, c_uint16, c_uint32, c_uint64
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from weightrelay import Rows
from weightrelay.local.synth_model import Profile, Scale, draw_profile, llama_tensors
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Tensor

LAYERS = 80
_HIDDEN, _KEYS, _MLP, _VOCABULARY = 8192, 1024, 28672, 128256
_BAND_ELEMENTS = 1 << 22  # With smaller bands, threads spend their time waiting for the GIL.
_PROBE_ELEMENTS = 1 << 21
# 1/64. Its lower neighbour has another exponent, which tells the codec about as much as real
# exponents do.
_FLAT_LEVEL = 0x3C80

Shapes = dict[str, tuple[int, ...]]


def llama_shapes(layers: int, narrowed: int = 1) -> Shapes:
    """With fewer layers the vocabulary shrinks too, so that the size is in proportion."""
    hidden, keys, mlp = (size // narrowed for size in (_HIDDEN, _KEYS, _MLP))
    vocabulary = _VOCABULARY * layers // LAYERS // narrowed
    return {it.name: it.shape for it in llama_tensors(layers, hidden, keys, mlp, vocabulary)}


def rows_of(total: int, rank: int, ranks: int) -> range:
    """As FSDP2 cuts a tensor, with `torch.chunk`: the last ranks may have fewer rows, or none."""
    each = -(-total // ranks)
    return range(min(rank * each, total), min((rank + 1) * each, total))


class Shard:
    """`tensors` is this rank's part of the current version, and `step` overwrites it."""

    def __init__(
        self,
        shapes: Shapes,
        changed: float,
        seed: int,
        rank: int,
        ranks: int,
        threads: int,
        *,
        flat: bool = False,
    ) -> None:
        # Every rank draws the same scales and finds the same rate, but has its own streams.
        profiles = {name: _profile(name, shape, seed) for name, shape in shapes.items()}
        rate = _find_rate(list(profiles.values()), changed, _stream(seed))
        self._pool = ThreadPoolExecutor(threads)
        self.tensors: dict[str, Rows] = {}
        self._bands: list[_Band] = []
        for name, shape in shapes.items():
            rows = rows_of(shape[0], rank, ranks)
            bits = np.empty((len(rows), *shape[1:]), np.uint16)
            self.tensors[name] = Rows(
                bits.view(ml_dtypes.bfloat16), start=rows.start, total=shape[0]
            )
            rng = _stream(seed, zlib.crc32(name.encode()), rank + 1)
            self._bands += _cut(bits, slice(rows.start, rows.stop), profiles[name], rng)
        # A weight changes as it leaves the flat level, and again as it returns.
        flicker = partial(_Band.flicker, chance=changed / 2)
        self._step = flicker if flat else partial(_Band.step, rate=rate)
        list(self._pool.map(flicker if flat else _Band.start, self._bands))

    def step(self) -> int:
        """Returns how many elements changed."""
        return sum(self._pool.map(self._step, self._bands))


class _Band(NamedTuple):
    """Some rows of one tensor, with a random stream of their own."""

    bits: NDArray[np.uint16]
    profile: Profile
    rng: np.random.Generator

    def start(self) -> None:
        values = self.rng.standard_normal(self.bits.shape, np.float32)
        self.profile.weights.apply(values)
        values += self.profile.mean
        self.bits[:] = values.view(np.uint16)[:, 1::2]

    def step(self, rate: float) -> int:
        (height, width), scale = self.bits.shape, self.profile.updates
        key = self.rng.bit_generator.random_raw()
        return int(_compiled().step(self.bits, scale.rows, height, scale.columns, width, rate, key))

    def flicker(self, chance: float) -> int:
        key = self.rng.bit_generator.random_raw()
        return int(_compiled().flicker(self.bits, self.bits.size, _FLAT_LEVEL, chance, key))


@cache
def _compiled() -> ctypes.CDLL:
    """In numpy, a step of 12 GB took 15 s, most of it in handing over the GIL."""
    with tempfile.NamedTemporaryFile(suffix=".so") as library:
        flags = ("-O3", "-march=native", "-shared", "-fPIC", "-o", library.name)
        subprocess.check_call(["cc", *flags, Path(__file__).with_name("step.c")])
        loaded = ctypes.CDLL(library.name)
    bits, scales = (np.ctypeslib.ndpointer(it, flags="C") for it in (np.uint16, np.float32))
    loaded.step.argtypes = [bits, scales, c_uint32, scales, c_uint32, c_float, c_uint64]
    loaded.flicker.argtypes = [bits, c_uint32, c_uint16, c_float, c_uint64]
    return loaded


def _stream(*key: int) -> np.random.Generator:
    return np.random.Generator(np.random.SFC64(key))


def _profile(name: str, shape: tuple[int, ...], seed: int) -> Profile:
    rng = _stream(seed, zlib.crc32(name.encode()))
    return draw_profile(Tensor(name, DTYPES["BF16"], shape), rng)


def _cut(
    bits: NDArray[np.uint16], rows: slice, profile: Profile, rng: np.random.Generator
) -> Iterator[_Band]:
    if bits.ndim == 1:  # Its profile is that of one row.
        scales = (Scale(it.rows, it.columns[rows]) for it in (profile.weights, profile.updates))
        yield _Band(bits[None], Profile(profile.mean, *scales), rng)
        return
    own, height = profile.of_rows(rows), max(1, _BAND_ELEMENTS // bits.shape[1])
    for row in range(0, len(bits), height):
        cut = slice(row, row + height)
        yield _Band(bits[cut], own.of_rows(cut), rng.spawn(1)[0])


def _find_rate(profiles: list[Profile], changed: float, rng: np.random.Generator) -> float:
    """Tries steps on one long row, whose elements are drawn from all the matrices."""
    matrices = [profile for profile in profiles if not profile.mean]
    sizes = np.array([it.weights.rows.size * it.weights.columns.size for it in matrices])
    weights, updates = [], []
    for it, count in zip(
        matrices, rng.multinomial(_PROBE_ELEMENTS, sizes / sizes.sum()), strict=True
    ):
        rows = rng.integers(it.weights.rows.size, size=count)
        columns = rng.integers(it.weights.columns.size, size=count)
        weights.append(it.weights.rows[rows] * it.weights.columns[columns])
        updates.append(it.updates.rows[rows] * it.updates.columns[columns])
    scales = (Scale(np.ones(1, np.float32), np.concatenate(it)) for it in (weights, updates))
    probe = _Band(np.empty((1, _PROBE_ELEMENTS), np.uint16), Profile(0.0, *scales), rng)
    probe.start()
    rate = 1e-5 * changed
    for _ in range(6):
        rate *= changed * _PROBE_ELEMENTS / probe.step(rate)
    return rate
