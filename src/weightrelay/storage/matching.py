"""Finds out which versions the bytes at hand belong to, so that only what they lack is fetched.

A chunk's hash says what it is, wherever it came from: an old buffer, a file or a checkpoint.
Nothing is trusted for its name or its age. See journal/start-from-what-you-have.md.

In each function, `chunks` are rising indexes of the target's chunks, and `hashes` has a row for
each with the hash of what is at hand, or zeros.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import numpy.typing as npt

from weightrelay.codec.tables import ByteRows
from weightrelay.protocol.catchup import choose_keyframe
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.chain import Supply, named_manifest
from weightrelay.weights.layout import Column

_NEGLIGIBLE_SHARE = 0.02  # of the bytes: to fetch them whole costs about as much as one delta


def differ(ours: ByteRows, theirs: ByteRows) -> npt.NDArray[np.bool_]:
    """Row by row."""
    return np.asarray((ours.view(np.uint64) != theirs.view(np.uint64)).any(axis=1))


def numbers_of(runs: Sequence[range], chunks: Column) -> Column:
    """The run that each chunk is in. The runs are in order, and leave out none of the chunks."""
    return np.searchsorted([run.stop for run in runs], chunks, side="right")


class _Matches:
    """It is shown the target, and then older and older versions of any layout."""

    def __init__(self, target: Manifest, chunks: Column, hashes: ByteRows) -> None:
        self._target, self._chunks, self._hashes = target, chunks, hashes
        self._spans = numbers_of(target.spans, chunks)
        self._is_at_hand = np.asarray(hashes.any(axis=1))
        self._sizes_bytes = target.layout.chunk_sizes_bytes[chunks] * self._is_at_hand
        self._versions = np.zeros(len(chunks), np.int64)  # 0 while a chunk has matched none
        self._manifests: dict[int, Manifest] = {}

    def add(self, manifest: Manifest) -> None:
        """A chunk that this version lacks is whole in a later delta, so it counts as matched."""
        rows = np.flatnonzero(self._versions == 0)
        there = self._chunks[rows]
        if manifest.layout != self._target.layout:
            there = self._target.layout.chunks_in(manifest.layout)[there]
        is_match, is_there = there < 0, there >= 0
        is_match[is_there] = ~differ(self._hashes[rows[is_there]], manifest.hashes[there[is_there]])
        self._versions[rows[is_match]] = manifest.version
        self._manifests[manifest.version] = manifest

    def unmatched_share(self) -> float:
        """A chunk that matches nothing costs its whole span, however small the chunk is."""
        is_lost = np.isin(self._spans, self._spans[self._is_at_hand & (self._versions == 0)])
        return float(self._sizes_bytes[is_lost].sum() / max(1, self._sizes_bytes.sum()))

    def starts(self) -> dict[int, Manifest]:
        """A span of which nothing is at hand is better taken whole."""
        if not self._is_at_hand.any():
            return {}
        numbers = self._spans
        firsts = np.flatnonzero(np.diff(numbers, prepend=-1))
        oldest = np.minimum.reduceat(self._versions, firsts)
        is_held = (oldest > 0) & np.logical_or.reduceat(self._is_at_hand, firsts)
        held = zip(numbers[firsts][is_held].tolist(), oldest[is_held].tolist(), strict=True)
        return {number: self._manifests[version] for number, version in held}


def starts_among(
    versions: Iterable[Manifest], target: Manifest, chunks: Column, hashes: ByteRows
) -> dict[int, Manifest]:
    """The target's spans that need only deltas, by number. Each comes with the newest of `versions`
    whose later deltas are enough."""
    matches = _Matches(target, chunks, hashes)
    for manifest in sorted(versions, key=lambda it: -it.version):
        matches.add(manifest)
    return matches.starts()


async def find_starts(
    supply: Supply, state: LogState, target: Manifest, chunks: Column, hashes: ByteRows
) -> dict[int, Manifest]:
    """`starts_among` the kept versions whose deltas cost less than a keyframe.

    A rotten chunk matches none. So when little is left, the first version that doesn't help ends
    the search.
    """
    matches, manifest, before = _Matches(target, chunks, hashes), target, 1.0
    while True:
        await in_thread(None, matches.add, manifest)
        left, base = matches.unmatched_share(), manifest.base
        is_done = not left or before == left <= _NEGLIGIBLE_SHARE
        if is_done or base is None or choose_keyframe(state, base):
            return await in_thread(None, matches.starts)
        manifest, before = await named_manifest(supply, base), left
