"""The codec's picture in docs/benchmarks.md. To draw it again from a run's figures:

python -m benchmarks.codec.plot results/codec.json docs/codec.svg
"""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import matplotlib
import msgspec
import typer
from matplotlib.figure import Figure
from matplotlib.ticker import FixedLocator, FormatStrFormatter, NullLocator

from benchmarks.codec.results import BASELINE, GAPS, INDEX, OURS, XOR, ZIPNN, Delta, Results

Axes = Any  # The type checker does not need matplotlib installed.
Reading = Callable[[str, Delta], float]

# Okabe and Ito's colours, which colour-blind readers can tell apart.
_COLOURS = {
    OURS: "#0072B2",
    BASELINE: "#56B4E9",
    XOR: "#D55E00",
    GAPS: "#E69F00",
    ZIPNN: "#009E73",
    INDEX: "#999999",
}
_STYLE = {
    "font.size": 11,
    "svg.hashsalt": "codec",
    "axes.spines.top": False,
    "axes.spines.right": False,
}


def draw(results: Results, path: Path) -> None:
    deltas = sorted(results.deltas, key=lambda delta: delta.changed)
    # Real steps are about as fast as synthetic ones, and would only crowd those panels.
    timed = [delta for delta in deltas if delta.asked is not None] or deltas
    with matplotlib.rc_context(_STYLE):
        figure = Figure(figsize=(11, 4.6), layout="constrained")
        size, encode, apply = figure.subplots(1, 3, width_ratios=(1.5, 1, 1))
        apply.sharey(encode)
        _panel(size, deltas, lambda name, d: d.bits_per_change(d.scores[name].size_bytes))
        _panel(encode, timed, lambda name, d: d.scores[name].encode_gb_s)
        _panel(apply, timed, lambda name, d: d.scores[name].apply_gb_s)
        _entropy(size, deltas)
        _label(size, "Bits per changed weight (lower is better)", [2, 3, 5, 10, 20, 50, 100])
        _label(encode, "Encode, GB/s on one core", [0.1, 0.25, 0.5, 1, 2, 4, 8])
        _label(apply, "Apply, GB/s on one core", [0.1, 0.25, 0.5, 1, 2, 4, 8])
        size.set_ylim(3.5, 100)  # ZipNN's line runs off the top, to 400 bits at 0.5%.
        key = size.get_legend_handles_labels()
        figure.legend(*key, loc="outside lower center", ncols=4, frameon=False)
        path.parent.mkdir(parents=True, exist_ok=True)
        figure.savefig(path, dpi=130, facecolor="white", metadata={"Date": None})


def _panel(axes: Axes, deltas: list[Delta], read: Reading) -> None:
    """Lines join the synthetic cases. Real ones are other weights, so they stand apart."""
    for name, colour in _COLOURS.items():
        if name not in deltas[0].scores:
            continue
        synthetic, real = _points(deltas, partial(read, name))
        width, order = (2.8, 3) if name == OURS else (1.4, 2)
        axes.plot(*synthetic, ".-", color=colour, linewidth=width, zorder=order, label=name)
        axes.plot(*real, "D", color=colour, markerfacecolor="white", markersize=5, zorder=order + 2)


def _entropy(axes: Axes, deltas: list[Delta]) -> None:
    synthetic, real = _points(deltas, lambda delta: delta.bits_per_change(delta.entropy_bytes))
    label = "entropy given the exponent"
    axes.plot(*synthetic, "--", color="black", linewidth=1.2, zorder=5, label=label)
    if real[0]:
        axes.plot(*real, "_", color="black", markersize=9, zorder=5)
        label = "real RL steps (lines: synthetic)"
        axes.plot([], [], "D", color="black", markerfacecolor="white", markersize=5, label=label)


def _points(deltas: list[Delta], read: Callable[[Delta], float]) -> list[list[list[float]]]:
    """The x and y values of the synthetic cases, then of the real ones."""
    kinds = ([d for d in deltas if (d.asked is None) == real] for real in (False, True))
    return [[[100 * d.changed for d in kind], [read(d) for d in kind]] for kind in kinds]


def _label(axes: Axes, title: str, y_ticks: list[float]) -> None:
    axes.set(xscale="log", yscale="log", xlabel="weights changed")
    axes.set_title(title, loc="left", fontsize=12)
    for axis, ticks, unit in (
        (axes.xaxis, [0.5, 3, 10, 30, 80], "%%"),
        (axes.yaxis, y_ticks, ""),
    ):
        axis.set_major_locator(FixedLocator(ticks))
        axis.set_major_formatter(FormatStrFormatter(f"%g{unit}"))
        axis.set_minor_locator(NullLocator())
    axes.grid(color="#eeeeee")


def main(figures: Path, picture: Path) -> None:
    draw(msgspec.json.decode(figures.read_bytes(), type=Results), picture)


if __name__ == "__main__":
    typer.run(main)
