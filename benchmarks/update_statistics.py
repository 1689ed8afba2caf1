"""What a training step does to BF16 weights, and the fewest bits that could say so.

    python -m benchmarks.update_statistics DIR

DIR holds one safetensors file for each version, with the step's number last in its name. The last
step is described. Tensors of other dtypes are left out.
"""

import argparse
import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from weightrelay.errors import WeightRelayError
from weightrelay.files.tensorfile import TensorFiles

Bits = NDArray[np.uint16]
Counts = NDArray[np.intp]
Weights = Mapping[str, Bits]

EXPONENTS = 256
# A difference this large is a symbol for its direction and length, followed by its other bits raw.
LARGE = 16
_SYMBOLS = 64


@dataclass(frozen=True)
class Step:
    """Shares are of the changed elements unless they say otherwise."""

    changed: float  # of all elements
    changed_by_tensor: dict[str, float]
    # The chance of a change, by how far the base's exponent is below its tensor's commonest.
    chance_below: dict[int, float]
    one_step: float
    large: float
    new_exponent: float
    new_sign: float
    # How much the share changed varies within a matrix, as standard deviation over mean.
    row_spread: float
    column_spread: float
    # Bits for each changed element, with a model for each tensor and tables free.
    entropy: float
    entropy_given_exponent: float

    @property
    def smallest_delta(self) -> float:
        """The entropy given the base's exponent, as a share of the weights' size."""
        return self.entropy_given_exponent * self.changed / 16


def describe_step(base: Weights, new: Weights) -> Step:
    changes = {name: _Changes(base[name], new[name]) for name in _in_common(base, new)}
    tensors = list(changes.values())
    count = max(1, sum(t.count for t in tensors))
    return Step(
        changed=sum(t.count for t in tensors) / sum(t.size for t in tensors),
        changed_by_tensor={name: t.count / t.size for name, t in changes.items()},
        chance_below=_chance_below([t.table for t in tensors]),
        one_step=sum(t.one_step for t in tensors) / count,
        large=sum(t.large for t in tensors) / count,
        new_exponent=sum(t.new_exponent for t in tensors) / count,
        new_sign=sum(t.new_sign for t in tensors) / count,
        row_spread=_median([t.spreads[0] for t in tensors if t.spreads]),
        column_spread=_median([t.spreads[1] for t in tensors if t.spreads]),
        entropy=sum(_bits(t.table.sum(axis=0)) + t.raw_bits for t in tensors) / count,
        entropy_given_exponent=sum(_bits(t.table) + t.raw_bits for t in tensors) / count,
    )


def share_changed(base: Weights, new: Weights) -> float:
    names = _in_common(base, new)
    changes = sum(int(np.count_nonzero(base[name] != new[name])) for name in names)
    return changes / sum(new[name].size for name in names)


def share_repeated(before: Weights, base: Weights, new: Weights) -> float:
    """Of the elements that changed from `base` to `new`, the share that had just changed too."""
    changes = repeats = 0
    for name in _in_common(before, base, new):
        changed = base[name] != new[name]
        changes += int(np.count_nonzero(changed))
        repeats += int(np.count_nonzero(changed & (before[name] != base[name])))
    return repeats / max(1, changes)


def keyframe_entropy(weights: Weights) -> float:
    """As a share of the weights' size, with exponents entropy-coded and the other 8 bits raw."""
    bits = sum(_bits(np.bincount(_exponents(t).ravel())) + 8 * t.size for t in weights.values())
    return bits / sum(16 * t.size for t in weights.values())


def load(path: Path) -> Weights:
    with TensorFiles(path) as files:
        tensors = [t for t in files.layout.tensors if t.dtype.name == "BF16" and t.size_bytes]
        weights = {tensor.name: np.empty(tensor.shape, np.uint16) for tensor in tensors}
        for chunk in files.layout.chunks:
            if chunk.tensor.name in weights:
                files.read(chunk, weights[chunk.tensor.name].data.cast("B")[chunk.in_tensor])
    return weights


class _Changes:
    """Counts for one tensor."""

    def __init__(self, base: Bits, new: Bits) -> None:
        changed = base != new
        self.size = base.size
        self.count = int(np.count_nonzero(changed))
        is_matrix = base.ndim == 2 and min(base.shape) > 1 and self.count > 0
        self.spreads = (_spread(changed), _spread(changed.T)) if is_matrix else None

        old, now = base[changed], new[changed]
        self.new_exponent = int(np.count_nonzero(_exponents(old) != _exponents(now)))
        self.new_sign = int(np.count_nonzero((old ^ now) >> 15))
        difference = _in_order(now) - _in_order(old)
        steps = np.abs(difference)
        self.one_step = int(np.count_nonzero(steps == 1))
        self.large = int(np.count_nonzero(steps >= LARGE))
        raw_bits = np.where(steps < LARGE, 0, np.frexp(steps)[1] - 1)
        self.raw_bits = int(raw_bits.sum())

        # Elements by the base's exponent and the difference's symbol. Symbol 0 is no change.
        symbols = 2 * np.where(steps < LARGE, steps, LARGE + raw_bits) - (difference < 0)
        cells = _exponents(old).astype(np.intp) * _SYMBOLS + symbols
        self.table = np.bincount(cells, minlength=EXPONENTS * _SYMBOLS).reshape(-1, _SYMBOLS)
        self.table[:, 0] = np.bincount(_exponents(base[~changed]), minlength=EXPONENTS)


def _in_common(*versions: Weights) -> list[str]:
    return [
        name
        for name, tensor in versions[0].items()
        if all(name in other and other[name].shape == tensor.shape for other in versions)
    ]


def _exponents(bits: Bits) -> NDArray[np.uint8]:
    return (bits >> 7).astype(np.uint8)


def _in_order(bits: Bits) -> NDArray[np.int32]:
    """Integers that run as the floats do, with -0 just below +0."""
    magnitude = (bits & 0x7FFF).astype(np.int32)
    return np.where(bits >> 15, -1 - magnitude, magnitude)


def _bits(counts: Counts) -> float:
    """The entropy of all the symbols counted, with a model for each row."""
    totals = np.broadcast_to(counts.sum(axis=-1, keepdims=True), counts.shape)
    seen = counts > 0
    return float((counts[seen] * np.log2(totals[seen] / counts[seen])).sum())


def _chance_below(tables: list[Counts]) -> dict[int, float]:
    aligned = sum(np.roll(t[::-1], t.sum(axis=1).argmax() + 1, axis=0) for t in tables)
    rows = np.asarray(aligned)[:13]
    return {below: float(1 - row[0] / row.sum()) for below, row in enumerate(rows) if row.any()}


def _spread(changed: NDArray[np.bool_]) -> float:
    """Between rows, less what chance alone would give to rows of this length."""
    shares = changed.mean(axis=1)
    by_chance = shares.mean() * (1 - shares.mean()) / changed.shape[1]
    return float(np.sqrt(max(0, shares.var() - by_chance)) / shares.mean())


def _median(values: list[float]) -> float:
    return float(np.median(values)) if values else float("nan")


def report(folder: Path) -> dict[str, str]:
    numbered = ((re.findall(r"\d+", path.stem), path) for path in folder.glob("*.safetensors"))
    paths = dict(sorted((int(numbers[-1]), path) for numbers, path in numbered if numbers))
    if len(paths) < 2:
        raise WeightRelayError(f"{folder} needs two or more numbered .safetensors files")
    *earlier, last = paths
    base, new = load(paths[earlier[-1]]), load(paths[last])
    if not _in_common(base, new):
        raise WeightRelayError(f"the last two files in {folder} share no BF16 tensor")
    step = describe_step(base, new)
    matrices = [share for name, share in step.changed_by_tensor.items() if new[name].ndim > 1]
    lines = {
        "changed": f"{step.changed:.2%}",
        **{f"chance, {n} exponents below": f"{p:.2%}" for n, p in step.chance_below.items()},
        "by one step": f"{step.one_step:.1%}",
        f"by {LARGE} steps or more": f"{step.large:.2%}",
        "to a new exponent": f"{step.new_exponent:.2%}",
        "to a new sign": f"{step.new_sign:.3%}",
        "matrices, least to most": " ".join(
            f"{share:.2%}" for share in np.percentile(matrices or [0.0], [0, 5, 50, 95, 100])
        ),
        "spread of rows, columns": f"{step.row_spread:.2f} {step.column_spread:.2f}",
        "entropy": f"{step.entropy:.2f} bits a change",
        "given the base's exponent": f"{step.entropy_given_exponent:.2f} bits a change",
        "smallest delta": f"{step.smallest_delta:.3%} of the weights",
        "smallest keyframe": f"{keyframe_entropy(new):.2%} of the weights",
    }
    if len(earlier) > 1:
        lines["changed just before too"] = (
            f"{share_repeated(load(paths[earlier[-2]]), base, new):.1%}"
        )
    for number in reversed(earlier[-15:-1]):
        lines[f"changed over {last - number} steps"] = (
            f"{share_changed(load(paths[number]), new):.2%}"
        )
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description="Describe the last step in a folder of versions.")
    parser.add_argument("folder", type=Path)
    try:
        lines = report(parser.parse_args().folder)
    except WeightRelayError as error:
        parser.error(str(error))
    for label, value in lines.items():
        print(f"{label:<30}{value}")


if __name__ == "__main__":
    main()
