"""The publisher's pass and the worker's, with their hashing, on each instruction set.

    python -m benchmarks.codec.passes

The weights are far larger than any cache, and every coding and hash is checked as it is timed.
"""

import secrets
from typing import Annotated

import numpy as np
from typer import Option

from benchmarks import command
from benchmarks.codec.pairs import Pair, synthetic_pair
from benchmarks.codec.race import WrongBytes
from benchmarks.codec.scaling import APPLY, PUBLISH, measure_scaling
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.local.units import parse_size


def make_uneven(pair: Pair, seed: int) -> None:
    """Of the tensors, 3 in 10 are frozen, 2 change in a few rows alone, and 1 nearly everywhere."""
    rng = np.random.default_rng(seed)
    for place, number in enumerate(rng.permutation(len(pair.tensors))):
        base, new = pair.base[pair.tensors[number]], pair.new[pair.tensors[number]]
        if place % 10 < 3:
            new[:] = base
        elif place % 10 < 5:
            kept = np.repeat(rng.random(len(new) // 4096 + 1) < 0.9, 4096)[: len(new)]
            np.copyto(new, base, where=kept)
        elif place % 10 == 5:
            new += rng.integers(-2, 3, len(new), np.int16).view(np.uint16)


def main(
    size: str = "2.8GB",
    threads: Annotated[
        list[int] | None, Option(min=1, help="Repeatable. Default: 1 and 8.")
    ] = None,
    rounds: Annotated[int, Option(min=1, help="Each figure is their median.")] = 3,
    seed: Annotated[int | None, Option(help="Default: a fresh one.")] = None,
) -> None:
    seed = secrets.randbits(31) if seed is None else seed
    pair, counts = synthetic_pair(parse_size(size), 0.03, seed), threads or [1, 8]
    print(f"Seed {seed}. GB/s to publish, and then to apply, on each of {counts} threads.")
    for name in ("3%", "uneven"):
        if name == "uneven":
            make_uneven(pair, seed)
        for isa in reversed(Isa):
            if use_isa(isa) is isa:
                speeds = measure_scaling(pair, counts, rounds, only=[PUBLISH, APPLY]).gb_s
                figures = [speeds[job][count] for job in (PUBLISH, APPLY) for count in counts]
                print(f"{name:7}{isa.name:9}", *(f"{it:6.2f}" for it in figures), flush=True)


if __name__ == "__main__":
    command.run(main, WrongBytes)
