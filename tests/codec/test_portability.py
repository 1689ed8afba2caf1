"""Other compilers and processors build the kernel without a warning, and get the same bytes."""

import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from ml_dtypes import bfloat16

from tests.codec import test_bands
from tests.codec.odd_updates import CHANGES, PLACES, odd_update
from tests.codec.record_reference import record_of
from tests.codec.test_classes import update
from tests.publisher.fp8_reference import quantize
from weightrelay.codec.chunk import Coding, coding_of, encode_chunk
from weightrelay.codec.planes import WIDTHS
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES

KERNEL = Path(__file__).parents[2] / "src/weightrelay/codec/kernel"
# As in setup.py. Left to itself, a compiler for arm64 fuses multiplying and adding.
FLAGS = ["-O3", "-fno-tree-slp-vectorize", "-ffp-contract=off", "-Wall", "-Wextra", "-Werror"]
ARM64 = ["aarch64-linux-gnu-gcc", "-static"]


@pytest.mark.parametrize(
    ("compiler", "emulator"),
    [(["clang"], []), (ARM64, ["qemu-aarch64"]), ([*ARM64, "-U__ARM_NEON"], ["qemu-aarch64"])],
    ids=["clang", "arm64", "plain C"],
)
def test_another_build_gives_the_same_bytes(
    compiler: list[str], emulator: list[str], tmp_path: Path
) -> None:
    for tool in compiler[:1] + emulator:
        if not shutil.which(tool):
            pytest.skip(f"needs {tool}")
    program = tmp_path / "round_trip"
    sources = [path for path in KERNEL.glob("*.c") if not path.name.startswith("module")]
    sources.append(Path(__file__).with_name("round_trip.c"))
    subprocess.run([*compiler, *FLAGS, f"-I{KERNEL}", *sources, "-o", program], check=True)

    seen = set()
    for index, (name, new, base) in enumerate(updates()):
        delta = encode_chunk(memoryview(new), memoryview(base), DTYPES[name])
        keyframe = encode_chunk(memoryview(new), None, DTYPES[name])
        seen |= {coding_of(delta), coding_of(keyframe)}
        command = [*emulator, str(program), WIDTHS[name].decode()]
        record = record_of(new, base, sum(WIDTHS[name]) // 8, label=7)
        expected = delta + hash_chunk(new) + record + keyframe + hash_chunk(new)
        if name == "BF16" and new:  # It quantises them as one row, without their top exponent bit.
            finite = (np.frombuffer(new, np.uint16) & 0xBFFF).view(bfloat16)
            expected += quantize(finite[None])[0].tobytes()
        assert subprocess.check_output(command, input=base + new) == expected, index
    assert seen >= set(Coding) - {Coding.UNCHANGED}


def updates() -> Iterator[tuple[str, bytes, bytes]]:
    rng = np.random.default_rng(1)
    for index, name in enumerate([*DTYPES, *["BF16", "F16"] * len(CHANGES)]):
        sizes = [CHUNK_BYTES, int(rng.integers(100_000)), int(rng.integers(1000))]
        size_bytes = int(rng.choice(sizes))
        change, place = CHANGES[index % len(CHANGES)], str(rng.choice(list(PLACES)))
        yield name, *odd_update(rng, DTYPES[name], size_bytes, "normal", change, place)
    for rate in (1e-7, 3e-7, 1e-5):  # These are coded by class, in 16 lanes and in bundles.
        yield "BF16", *update("BF16", 100_001, rate, seed=1, wild=0.0001)
    yield "BF16", *update("BF16", CHUNK_BYTES // 2, 1e-8, seed=1)  # in 64 lanes, without bundles
    for rate in (3e-7, 1e-4):
        yield "F8_E4M3", *test_bands.update(rate, 100_001)
