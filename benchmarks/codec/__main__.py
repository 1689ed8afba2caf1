"""The command line: which cases to run, and where the figures go."""

import importlib.util
import os
import platform
import secrets
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Option

from benchmarks import command
from benchmarks.codec import report
from benchmarks.codec.arc import Arc, has_arc
from benchmarks.codec.coders import Coder, delta_coders, has_zipnn, keyframe_coders
from benchmarks.codec.pairs import Pair, file_pairs, synthetic_pair, versions_in
from benchmarks.codec.race import WrongBytes, race
from benchmarks.codec.results import Delta, Keyframe, Machine, Results, Score
from benchmarks.codec.scaling import measure_scaling
from benchmarks.codec.targets import judge
from weightrelay.codec.isa import use_isa
from weightrelay.errors import BadConfig
from weightrelay.runtime.units import parse_size

_SHARES = [0.005, 0.015, 0.03, 0.1, 0.3, 0.8]
_USUAL_SHARE = 0.03
# Sixteen threads would be through the usual model in a hundredth of a second.
_LARGER_FOR_THREADS = 4


class Part(StrEnum):
    SYNTH = "synth"
    FILES = "files"
    KEYFRAME = "keyframe"
    THREADS = "threads"


@dataclass(frozen=True)
class Bench:
    size_bytes: int
    rounds: int
    quick: bool
    losers: bool
    in_place: bool

    def delta(self, pair: Pair) -> Delta:
        coders = delta_coders(quick=self.quick, losers=self.losers)
        if not self.quick and has_arc():
            coders += [Arc(smallest=True), Arc(smallest=False)]
        delta = Delta(
            name=pair.name,
            asked=pair.asked,
            raw_bytes=pair.new.nbytes,
            changes=pair.changes(),
            entropy_bytes=pair.entropy_bytes(),
            net_file_bytes=pair.net_file_bytes,
            scores=self._race(pair, coders, keyframe=False),
        )
        _show(report.delta_table(delta))
        return delta

    def keyframe(self, name: str, pair: Pair) -> Keyframe:
        scores = self._race(pair, keyframe_coders(quick=self.quick), keyframe=True)
        keyframe = Keyframe(name, pair.new.nbytes, scores)
        _show(report.keyframe_table(keyframe))
        return keyframe

    def _race(self, pair: Pair, coders: list[Coder], *, keyframe: bool) -> dict[str, Score]:
        copies = max(1, self.size_bytes // pair.new.nbytes)
        scores = race(
            pair.repeated(copies),
            coders,
            keyframe=keyframe,
            in_place=self.in_place,
            rounds=self.rounds,
        )
        return {
            name: msgspec.structs.replace(score, size_bytes=score.size_bytes // copies)
            for name, score in scores.items()
        }


def main(
    only: Annotated[list[Part] | None, Option(help="Repeatable. Default: every part.")] = None,
    folder: Annotated[
        Path | None, Option(help="Safetensors files: each earlier one is a base for the last.")
    ] = None,
    changed: Annotated[
        list[float] | None, Option(help="For synth. Repeatable. Default: 0.005 to 0.8.")
    ] = None,
    size: Annotated[
        str, Option(help="Of the synthetic model. Smaller files are repeated to fill it.")
    ] = "400MB",
    quick: Annotated[bool, Option(help="Only ours, the baseline and XOR + zstd-1.")] = False,
    losers: Annotated[bool, Option(help="Add the designs in benchmarks/alternatives.")] = False,
    in_place: Annotated[bool, Option(help="Every coder applies over the base.")] = False,
    threads: Annotated[
        list[int] | None, Option(min=1, help="Repeatable. Default: 1, 8 and 16.")
    ] = None,
    rounds: Annotated[int, Option(min=1, help="More rounds give steadier speeds.")] = 1,
    seed: Annotated[int | None, Option(help="Default: a fresh one.")] = None,
    output: Path = Path("results/codec.json"),
    plot: Annotated[Path, Option(help="The manual's is docs/codec.svg.")] = Path(
        "results/codec.svg"
    ),
) -> None:
    """Measure the codec beside its peers, and check every byte that each gives back."""
    if only and Part.FILES in only and folder is None:
        raise BadConfig("--only files needs a --folder")
    parts, versions = only or list(Part), versions_in(folder) if folder else []
    bench = Bench(parse_size(size), rounds, quick, losers, in_place)
    seed = secrets.randbits(31) if seed is None else seed
    machine = Machine(platform.platform(), os.cpu_count(), use_isa().name, os.getloadavg()[0])
    results = Results(machine, seed, in_place)
    _show(_preamble(results))

    if Part.SYNTH in parts:
        for offset, share in enumerate(changed or _SHARES):
            results.deltas.append(
                bench.delta(synthetic_pair(bench.size_bytes, share, seed + offset))
            )
    if Part.FILES in parts and versions:
        results.deltas += map(bench.delta, file_pairs(versions))
    if Part.KEYFRAME in parts:
        pair = synthetic_pair(bench.size_bytes, _USUAL_SHARE, seed)
        results.keyframes.append(bench.keyframe("synth", pair))
    if Part.KEYFRAME in parts and versions:
        results.keyframes.append(bench.keyframe(versions[-1].stem, next(file_pairs(versions))))
    if Part.THREADS in parts:
        pair = synthetic_pair(_LARGER_FOR_THREADS * bench.size_bytes, _USUAL_SHARE, seed)
        results.scaling = measure_scaling(pair, threads or [1, 8, 16], 3 * rounds)
        _show(report.scaling_table(results.scaling))

    _show(_save(results, output, plot))
    _show(report.target_table(judge(results)))


def _preamble(results: Results) -> Iterator[str]:
    machine = results.machine
    load = f"load average {machine.load_at_start:.1f}"
    yield f"Seed {results.seed}, {machine.cores} cores, {machine.isa}, {load}."
    where = "over their base" if results.in_place else "beside their base, as a worker does it"
    yield f"Deltas are applied {where}."
    if not has_zipnn():
        yield "ZipNN is not installed, so it is left out. It comes with the bench extra."
    if not has_arc():
        yield "arc_v3 is not installed, so it is left out. It comes with the bench extra."


def _save(results: Results, output: Path, plot: Path) -> Iterator[str]:
    output.parent.mkdir(parents=True, exist_ok=True)
    output.write_bytes(msgspec.json.format(msgspec.json.encode(results)) + b"\n")
    yield f"Every byte was exact. Wrote {output}."
    if len(results.deltas) < 2:
        return
    if importlib.util.find_spec("matplotlib") is None:
        yield "matplotlib is not installed, so there is no plot. It comes with the bench extra."
        return
    from benchmarks.codec.plot import draw

    draw(results, plot)
    yield f"Drew {plot}."


def _show(lines: Iterable[str]) -> None:
    print("", *lines, sep="\n", flush=True)


if __name__ == "__main__":
    command.run(main, WrongBytes)
