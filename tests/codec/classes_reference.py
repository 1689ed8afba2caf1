"""Coding 4 of docs/format.md in numpy. The kernel must give these very bytes."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]
Answers = NDArray[np.bool_]

CERTAIN = FLOOR = 1 << 15
CLASSED_ROUNDS = 5
ODDS = np.array([(181 if level % 2 else 128) << level // 2 for level in range(64)])
CHANCE_OF_NO = np.clip(
    (ODDS[30] * CERTAIN + (ODDS + ODDS[30]) // 2) // (ODDS + ODDS[30]), 1, CERTAIN - 1
)


@dataclass
class Model:
    top: int
    lanes: int
    is_bundled: bool
    shifts: Ints
    levels: list[Ints]  # of each class, for each round


def encode(new_bytes: bytes, base_bytes: bytes, mantissa_bits: int) -> bytes:
    """Without the first byte. At least one word must have changed."""
    new, base = _words(new_bytes), _words(base_bytes)
    exponents = (base & 0x7FFF) >> mantissa_bits
    top = _fit_top(exponents)
    classes, changed = np.clip(top - exponents, 0, 15), new != base

    steps = (new - base)[changed].astype(np.int16).astype(np.int64)
    folded = np.where(steps > 0, 2 * steps, -2 * steps - 1) - 1
    shifts = _fit_shifts(classes[changed], folded)
    sizes = folded >> shifts[classes[changed]]
    depths = np.zeros_like(base)
    depths[changed] = np.where(sizes < 4, sizes + 1, np.minimum(_bit_length(sizes) + 2, 15))
    first, widths = _buckets(depths[changed], shifts[classes[changed]])
    extras = _to_bits(folded - first, widths)

    is_small = len(steps) < 1024 and len(base) <= 1 << 18
    lanes = 16 if is_small else 64 if len(steps) < 4096 else 128
    is_bundled = lanes > 16 and len(steps) >= len(base) // 256
    model = Model(top, lanes, is_bundled, shifts, _fit_levels(classes, depths))
    carried = _Bits(extras[: 15 * lanes])
    states = FLOOR + carried.take_each(np.full(lanes, 15))
    spills: list[Ints] = []
    for round_, levels in reversed(list(enumerate(model.levels))):
        asked = depths >= round_
        nos, answers = CHANCE_OF_NO[levels][classes[asked]], depths[asked] > round_
        cut = _bundled(model, len(nos))
        chances, starts = np.where(answers, CERTAIN - nos, nos), np.where(answers, nos, 0)
        _push(states, spills, chances[cut:], starts[cut:])
        _push(states, spills, *_bundle(nos[:cut], answers[:cut], lanes))
    spilled = np.concatenate(spills[::-1]).astype("<u2").tobytes()
    return _pack(_header(model, states)) + spilled + _pack(extras[15 * lanes :])


def decode(coded: bytes, base_bytes: bytes, mantissa_bits: int) -> bytes:
    base, header = _words(base_bytes), _Bits(_unpack(coded))
    model, states = _read_header(header)
    classes = np.clip(model.top - ((base & 0x7FFF) >> mantissa_bits), 0, 15)
    rest = memoryview(coded)[-(-header.taken // 8) :]

    depths = np.zeros_like(base)
    for round_, levels in enumerate(model.levels):
        asked = depths == round_
        nos = CHANCE_OF_NO[levels][classes[asked]]
        cut = _bundled(model, len(nos))
        bundled, rest = _pop_bundles(states, rest, nos[:cut])
        single, rest = _pop(states, rest, nos[cut:])
        depths[asked] += np.append(bundled, single)

    changed = depths > 0
    assert (states >> 15 == 1).all()
    extras = _Bits(np.append(_to_bits(states - FLOOR, np.full(model.lanes, 15)), _unpack(rest)))
    first, widths = _buckets(depths[changed], model.shifts[classes[changed]])
    zigzag = first + extras.take_each(widths) + 1
    assert max(0, -(-(extras.taken - 15 * model.lanes) // 8)) == len(rest)
    base[changed] += np.where(zigzag % 2, -(zigzag + 1) // 2, zigzag // 2)
    return base.astype("<u2").tobytes()


def _buckets(depths: Ints, shifts: Ints) -> tuple[Ints, Ints]:
    """The first folded step that each depth stands for, and how many extra bits pick among them."""
    widths = np.where(
        depths == 15, 16, np.minimum(shifts + np.where(depths > 4, depths - 3, 0), 16)
    )
    return np.where(depths > 4, 1, depths - 1).astype(np.int64) * 2**widths % 65536, widths


# rANS, a word or a bundle for each lane at a time.


def _bundled(model: Model, asked: int) -> int:
    return asked - asked % (4 * model.lanes) if model.is_bundled else 0


def _bundle(nos: Ints, answers: Answers, lanes: int) -> tuple[Ints, Ints]:
    """Each bundle's number of slots, and its first."""
    shared = np.full(len(nos) // 4, CERTAIN - 16)
    starts = np.zeros_like(shared)
    for k, reserved in enumerate((8, 4, 2, 1)):
        no, yes = (it.reshape(-1, 4, lanes)[:, k].ravel() for it in (nos, answers))
        of_no = shared * no // CERTAIN
        starts += np.where(yes, of_no + reserved, 0)
        shared[:] = np.where(yes, shared - of_no, of_no)
    return shared + 1, starts


def _pop_bundles(x: Ints, rest: memoryview, nos: Ints) -> tuple[Answers, memoryview]:
    turns = nos.reshape(-1, 4, len(x))
    answers = np.zeros(turns.shape, bool)
    for turn, yes in zip(turns, answers, strict=True):
        shared, slot = np.full(len(x), CERTAIN - 16), x % CERTAIN
        for k, reserved in enumerate((8, 4, 2, 1)):
            of_no = shared * turn[k] // CERTAIN
            yes[k] = slot >= of_no + reserved
            slot -= np.where(yes[k], of_no + reserved, 0)
            shared[:] = np.where(yes[k], shared - of_no, of_no)
        x[:] = x // CERTAIN * (shared + 1) + slot
        rest = _refill(x, rest)
    return answers.ravel(), rest


def _refill(x: Ints, rest: memoryview) -> memoryview:
    low = x < FLOOR
    size_bytes = 2 * int(low.sum())
    x[low] = x[low] << 16 | _words(rest[:size_bytes])
    return rest[size_bytes:]


def _push(states: Ints, spills: list[Ints], chances: Ints, starts: Ints) -> None:
    for at in reversed(range(0, len(chances), len(states))):
        chance, start = chances[at : at + len(states)], starts[at : at + len(states)]
        x = states[: len(chance)]
        full = x >> 16 >= chance
        spills.append(x[full] % 65536)
        x[full] >>= 16
        x[:] = x // chance * CERTAIN + x % chance + start


def _pop(states: Ints, rest: memoryview, nos: Ints) -> tuple[Answers, memoryview]:
    answers = np.zeros(len(nos), bool)
    for at in range(0, len(nos), len(states)):
        no = nos[at : at + len(states)]
        x = states[: len(no)]
        slot = x % CERTAIN
        yes = answers[at : at + len(no)] = slot >= no
        x[:] = x // CERTAIN * np.where(yes, CERTAIN - no, no) + slot - np.where(yes, no, 0)
        rest = _refill(x, rest)
    return answers, rest


# The encoder's choices. A decoder doesn't depend on them.


def _sample(items: Ints, size: int) -> tuple[Ints, int]:
    stride = len(items) // size | 1
    return items[::stride], stride


def _fit_top(exponents: Ints) -> int:
    sample = np.sort(_sample(exponents, 256)[0])
    return int(sample[-1 - len(sample) // 32])


def _fit_shifts(classes: Ints, folded: Ints) -> Ints:
    classes, lengths = _sample(classes, 1024)[0], _bit_length(_sample(folded, 1024)[0] | 1)
    shifts = [1]
    for class_ in range(16):
        own = lengths[classes == class_]
        shifts.append(min(15, int(own.sum()) // len(own)) if len(own) else shifts[-1])
    return np.array(shifts[1:])


def _fit_levels(classes: Ints, depths: Ints) -> list[Ints]:
    tags = depths * 16 + classes
    of_all, all_stride = _sample(tags, 4096)
    of_changed, stride = _sample(tags[depths > 0], 4096)
    counts = np.bincount(np.append(of_all[of_all < 16], of_changed), minlength=256).reshape(16, 16)
    rows = []
    for round_ in range(depths.max()):
        row = [_level(int((depths > round_).sum()), 1, int((depths == round_).sum()), 1)]
        for yeses, nos in zip(counts[round_ + 1 :].sum(0), counts[round_], strict=True):
            own = _level(int(yeses), stride, int(nos), stride if round_ else all_stride)
            row.append(own if round_ < CLASSED_ROUNDS and yeses + nos else row[-1])
        rows.append(np.array(row[1:]))
    return rows


def _level(yeses: int, yes_stride: int, nos: int, no_stride: int) -> int:
    yeses, nos = (5 * yeses + 2) * yes_stride, (5 * nos + 2) * no_stride
    return sum(int(odds) * nos * 27 <= int(ODDS[30]) * yeses * 32 for odds in ODDS[1:61])


# The header.


def _header(model: Model, states: Ints) -> Ints:
    fields = [(model.top, 8), (0, 8 * model.is_bundled), (len(model.levels), 4)]
    fields.append((int(model.lanes == (128 if model.is_bundled else 64)), 1))
    rows = [row if r < CLASSED_ROUNDS else row[:1] for r, row in enumerate(model.levels)]
    for row in (model.shifts, *rows):
        fields.append((row[0], 6))
        for change in np.diff(row).tolist():
            code = 2 * change if change > 0 else 1 - 2 * change
            zeros = code.bit_length() - 1
            fields += [(0, zeros), (1, 1), (code - (1 << zeros), zeros)]
    for state in states.tolist():
        width = state.bit_length() - 1
        fields += [(width - 15, 4), (state - (1 << width), width)]
    return _to_bits(*np.array(fields).T)


def _read_header(bits: "_Bits") -> tuple[Model, Ints]:
    def row(count: int) -> Ints:
        values = [bits.take(6)]
        while len(values) < count:
            zeros = 0
            while not bits.take(1):
                zeros += 1
            code = (1 << zeros) + bits.take(zeros)
            values.append(values[-1] + (-(code // 2) if code % 2 else code // 2))
        return np.resize(values, 16)

    top, is_bundled = bits.take(8), False
    if rounds := bits.take(4):
        lanes = 64 if bits.take(1) else 16
    elif rounds := bits.take(4):
        lanes = 128
    else:
        rounds, lanes, is_bundled = bits.take(4), 128 if bits.take(1) else 64, True
    shifts, levels = row(16), [row(16 if r < CLASSED_ROUNDS else 1) for r in range(rounds)]
    model = Model(top, lanes, is_bundled, shifts, levels)
    widths = (15 + bits.take(4) for _ in range(lanes))
    return model, np.array([(1 << width) + bits.take(width) for width in widths])


# Streams of bits, as arrays of zeros and ones.


class _Bits:
    def __init__(self, bits: Ints) -> None:
        self._bits = np.append(bits, np.zeros(2048, np.int64))
        self.taken = 0

    def take(self, width: int) -> int:
        return int(self.take_each(np.array([width]))[0])

    def take_each(self, widths: Ints) -> Ints:
        places = np.arange(widths.max(initial=0))
        table = np.zeros((len(widths), len(places)), np.int64)
        start, self.taken = self.taken, self.taken + int(widths.sum())
        table[places < widths[:, None]] = self._bits[start : self.taken]
        return np.asarray((table << places).sum(1))


def _to_bits(values: Ints, widths: Ints) -> Ints:
    places = np.arange(widths.max())
    return (values[:, None] >> places & 1)[places < widths[:, None]]


def _pack(bits: Ints) -> bytes:
    return np.packbits(bits, bitorder="little").tobytes()


def _unpack(data: bytes | memoryview) -> Ints:
    return np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little").astype(np.int64)


def _words(data: bytes | memoryview) -> Ints:
    return np.frombuffer(data, "<u2").astype(np.int64)


def _bit_length(values: Ints) -> Ints:
    return np.frexp(values)[1].astype(np.int64)
