"""Ours and the peers, behind one interface. Each peer keeps its buffers and contexts."""

import importlib.util
from abc import ABC, abstractmethod

import numpy as np
import zstandard
from numpy.typing import NDArray

from benchmarks.alternatives.baseline import decode_baseline, encode_baseline
from benchmarks.alternatives.planes import ALTERNATIVES, Alternative, Coded, Words
from benchmarks.codec.pairs import BF16
from benchmarks.codec.results import BASELINE, GAPS, INDEX, OURS, XOR, ZIPNN, ZSTD, ours_on
from weightrelay.codec.chunk import decode_chunk, encode_chunk
from weightrelay.codec.isa import Isa, use_isa


class Coder(ABC):
    """Coders that share a name are ways to run one peer, which is credited with the best of each
    figure. `base` is None for a keyframe."""

    name: str
    whole_tensors = False
    shaped = False  # whether whole tensors come in their own shapes, and not flat
    repeatable = True  # whether the same weights always give the same bytes
    scrambles_input = False
    isa = Isa.AVX512

    @abstractmethod
    def encode(self, new: Words, base: Words | None) -> Coded: ...

    @abstractmethod
    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        """`out` may be `base` itself."""


class Ours(Coder):
    def __init__(self, name: str, isa: Isa) -> None:
        self.name, self.isa = name, isa

    def encode(self, new: Words, base: Words | None) -> Coded:
        return [encode_chunk(new.data, _view(base), BF16)]

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        decode_chunk(coded[0], _view(base), out.data, BF16)


class Baseline(Coder):
    name = BASELINE

    def encode(self, new: Words, base: Words | None) -> Coded:
        return [encode_baseline(new.data, _view(base), BF16)]

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        decode_baseline(coded[0], _view(base), out.data, BF16)


class Zstd(Coder):
    """Of the XOR with the base, as slime and SkyRL do it, or of a keyframe's own bytes."""

    def __init__(self, name: str, *, whole_tensors: bool) -> None:
        self.name, self.whole_tensors = name, whole_tensors
        self._compressor = zstandard.ZstdCompressor(level=1)
        self._decompressor = zstandard.ZstdDecompressor()
        self._buffer = np.empty(0, np.uint16)

    def encode(self, new: Words, base: Words | None) -> Coded:
        words = new if base is None else np.bitwise_xor(new, base, out=self._scratch(new.size))
        return [self._compressor.compress(words.data)]

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        words = out if base is None else self._scratch(out.size)
        self._decompressor.stream_reader(coded[0], read_size=len(coded[0])).readinto(words.data)
        if base is not None:
            np.bitwise_xor(base, words, out=out)

    def _scratch(self, size: int) -> Words:
        if self._buffer.size < size:
            self._buffer = np.empty(size, np.uint16)
        return self._buffer[:size]


class IndexValue(Coder):
    """An int32 and the new word for each change, as verl and vLLM send them."""

    name = INDEX

    def encode(self, new: Words, base: Words | None) -> Coded:
        positions = np.flatnonzero(new != base)
        return [positions.astype(np.int32).tobytes(), new.take(positions).tobytes()]

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        positions = np.frombuffer(coded[0], np.int32).astype(np.intp)
        _scatter(positions, coded[1], base, out)


class GapsValues(Coder):
    """The gaps between changes in the narrowest type that fits, and the new words, like PULSE."""

    name = GAPS

    def __init__(self) -> None:
        self._compress = zstandard.ZstdCompressor(level=1).compress
        self._decompress = zstandard.ZstdDecompressor().decompress

    def encode(self, new: Words, base: Words | None) -> Coded:
        positions = np.flatnonzero(new != base)
        if not positions.size:
            return []
        gaps = np.diff(positions, prepend=0)
        gaps = gaps.astype(np.min_scalar_type(gaps.max()))
        return [self._compress(gaps.data), self._compress(new.take(positions).data)]

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        gaps, values = map(self._decompress, coded) if coded else (b"", b"")
        width_bytes = 2 * len(gaps) // len(values) if values else 1
        positions = np.frombuffer(gaps, f"u{width_bytes}").cumsum(dtype=np.intp)
        _scatter(positions, values, base, out)


class ZipNN(Coder):
    """The real package, on one thread. It can't be told where to decode, so it pays for a copy."""

    name = ZIPNN

    def __init__(self, *, delta: bool, whole_tensors: bool) -> None:
        import zipnn

        self.whole_tensors = whole_tensors
        self.scrambles_input = not delta
        self._zipnn = zipnn.ZipNN(threads=1, delta_compressed_type="byte" if delta else 0)

    def encode(self, new: Words, base: Words | None) -> Coded:
        return [self._zipnn.compress(_view(new), delta_second_data=_view(base))]

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        decoded = self._zipnn.decompress(coded[0], delta_second_data=_view(base))
        out[:] = np.frombuffer(decoded, np.uint16)


class Loser(Coder):
    """One of the designs that journal/planes.md turned down. These are not tuned for speed."""

    def __init__(self, name: str, alternative: Alternative) -> None:
        self.name, self._alternative = name, alternative

    def encode(self, new: Words, base: Words | None) -> Coded:
        assert base is not None
        return self._alternative.encode(new, base)

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        assert base is not None
        out[:] = self._alternative.decode(coded, base)


def has_zipnn() -> bool:
    return importlib.util.find_spec("zipnn") is not None


def delta_coders(*, quick: bool, losers: bool) -> list[Coder]:
    coders = [*_ours(quick), Baseline(), *(Zstd(XOR, whole_tensors=w) for w in (False, True))]
    if not quick:
        coders += [GapsValues(), IndexValue()]
    if not quick and has_zipnn():
        # By whole tensors its deltas are no smaller, and slower.
        coders.append(ZipNN(delta=True, whole_tensors=False))
    if losers:
        coders += [Loser(name, alternative) for name, alternative in ALTERNATIVES.items()]
    return coders


def keyframe_coders(*, quick: bool) -> list[Coder]:
    coders = [*_ours(quick), Baseline()]
    if not quick:
        coders.append(Zstd(ZSTD, whole_tensors=False))
    if not quick and has_zipnn():
        coders += [ZipNN(delta=False, whole_tensors=w) for w in (False, True)]
    return coders


def _ours(quick: bool) -> list[Coder]:
    """On the best instructions that this processor has, then on each lesser set."""
    best = use_isa()
    lesser = [] if quick else [isa for isa in reversed(Isa) if isa < best]
    return [Ours(OURS, best), *(Ours(ours_on(isa), isa) for isa in lesser)]


def _scatter(positions: NDArray[np.intp], values: bytes, base: Words | None, out: Words) -> None:
    if out is not base:
        out[:] = base
    out[positions] = np.frombuffer(values, np.uint16)


def _view(words: Words | None) -> memoryview | None:
    return None if words is None else words.data.cast("B")
