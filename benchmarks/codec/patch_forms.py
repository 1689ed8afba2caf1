"""Compares the forms that a patch could take, by size and by the cost of each use.

    python -m benchmarks.codec.patch_forms

A patch is made from words in the cache, as in a proof. It is applied to, and expanded against,
words in memory. Every result is compared with numpy's. Each cost is the median over blocks, so a
busy machine distorts it little. It needs a C compiler and AVX2. See journal/patches.md.
"""

import ctypes
import secrets
import statistics
import subprocess
import tempfile
import time
from itertools import product
from pathlib import Path
from typing import Annotated, Any

import numpy as np
from typer import Option

from benchmarks import command
from benchmarks.codec.pairs import Pair, synthetic_pair
from benchmarks.codec.race import WrongBytes
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.runtime.units import parse_size

_KERNEL = Path(__file__).parents[2] / "src/weightrelay/codec/kernel"
# These two are as in patch_forms.c.
_FORMS = ["mask, steps", "positions, old, new", "gaps, new", "gaps, old, new", "the same, sealed"]
_BLOCK_WORDS = 1 << 18


def _build() -> ctypes.CDLL:
    sources = [it for it in _KERNEL.glob("*.c") if not it.name.startswith(("module", "records"))]
    sources.append(Path(__file__).with_suffix(".c"))
    flags = ["-O3", "-fno-tree-slp-vectorize", "-shared", "-fPIC", "-Wl,-Bsymbolic", f"-I{_KERNEL}"]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["cc", *flags, *sources, "-lm", "-o", f"{folder}/forms.so"], check=True)
        return ctypes.CDLL(f"{folder}/forms.so")


def _call(times_s: list[float], function: Any, *arguments: Any) -> int:
    words = [ctypes.c_void_p(it if isinstance(it, int) else it.ctypes.data) for it in arguments]
    began_s = time.perf_counter()
    result: int = function(*words)
    times_s.append(time.perf_counter() - began_s)
    return result


def _measure(library: ctypes.CDLL, form: int, pair: Pair) -> list[float]:
    """Returns the percentage of the weights, and the ms for each GB to make, expand and apply."""
    count = len(pair.base) // _BLOCK_WORDS * _BLOCK_WORDS
    bases, news = (it[:count].reshape(-1, _BLOCK_WORDS) for it in (pair.base, pair.new))
    making: list[float] = []
    expanding: list[float] = []
    applying: list[float] = []
    room, patches, expected = np.ones(9 * _BLOCK_WORDS, np.uint8), [], []
    for base, new in zip(bases, news, strict=True):
        at = np.flatnonzero(base != new)  # This also brings both into the cache.
        size = _call(making, library.make, form, base, new, room)
        patches.append((room[: size + 128].copy(), size))
        expected.append((at, base[at], new[at]))
    buffer = bases.copy()
    arrays = [np.ones(_BLOCK_WORDS, it) for it in (np.int64, np.uint16, np.uint16)]
    for base, patch, wanted in zip(bases, patches, expected, strict=True):
        found = _call(expanding, library.expand, form, *patch, base, *arrays)
        if not all(map(np.array_equal, (it[:found] for it in arrays), wanted)):
            raise WrongBytes(f"{_FORMS[form]} was expanded wrongly")
    for words, patch in zip(buffer, patches, strict=True):
        _call(applying, library.apply, form, *patch, words)
    if not np.array_equal(buffer, news):
        raise WrongBytes(f"{_FORMS[form]} was applied wrongly")
    costs = (statistics.median(it) * 1e12 / bases[0].nbytes for it in (making, expanding, applying))
    return [100 * sum(size for _, size in patches) / bases.nbytes, *costs]


def main(
    size: str = "800MB",
    changed: Annotated[
        list[float] | None, Option(help="Repeatable. Default: 0.01, 0.03 and 0.1.")
    ] = None,
    seed: Annotated[int | None, Option(help="Default: a fresh one.")] = None,
) -> None:
    seed = secrets.randbits(31) if seed is None else seed
    library = _build()
    print(f"Seed {seed}. Percent of the weights; ms for each GB to make, expand and apply.")
    for share in changed or [0.01, 0.03, 0.1]:
        pair = synthetic_pair(parse_size(size), share, seed)
        isas = [isa for isa in (Isa.AVX512, Isa.AVX2) if isa <= use_isa()]
        for isa, (form, name) in product(isas, enumerate(_FORMS)):
            library.choose_isa(int(isa))
            figures = (f"{it:7.1f}" for it in _measure(library, form, pair))
            print(f"{share:4.0%} {isa.name:7}{name:21}", *figures, flush=True)


if __name__ == "__main__":
    command.run(main, WrongBytes)
