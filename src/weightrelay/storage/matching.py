"""This module finds which versions some local bytes belong to, so that only the rest is fetched.

A chunk's hash identifies it, wherever it came from: an old buffer, a file or a checkpoint. Nothing
is trusted for its name or its age. See journal/start-from-what-you-have.md.

In each function, `chunks` are ascending indexes of the target's chunks. `hashes` has a row for
each, with the hash of the local bytes, or zeros if there are none.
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

_NEGLIGIBLE_SHARE = 0.02  # Fetching this share of the bytes whole costs about as much as one delta.


def differ(ours: ByteRows, theirs: ByteRows) -> npt.NDArray[np.bool_]:
    """Returns whether each pair of rows differs."""
    return np.asarray((ours.view(np.uint64) != theirs.view(np.uint64)).any(axis=1))


def numbers_of(runs: Sequence[range], chunks: Column) -> Column:
    """Returns the number of each chunk's run. The runs must be in order, and cover the chunks."""
    return np.searchsorted([run.stop for run in runs], chunks, side="right")


class _Matches:
    """This class matches chunks against the target, and then ever older versions of any layout."""

    def __init__(self, target: Manifest, chunks: Column, hashes: ByteRows) -> None:
        self._target, self._chunks, self._hashes = target, chunks, hashes
        self._spans = numbers_of(target.spans, chunks)
        self._is_at_hand = np.asarray(hashes.any(axis=1))
        self._sizes_bytes = target.layout.chunk_sizes_bytes[chunks] * self._is_at_hand
        # This is each chunk's newest matching version, or 0.
        self._versions = np.zeros(len(chunks), np.int64)
        self._manifests: dict[int, Manifest] = {}

    def add(self, manifest: Manifest) -> None:
        """Matches the unmatched chunks against a version. A chunk that this version lacks comes
        whole in a later delta, so it counts as matched."""
        rows = np.flatnonzero(self._versions == 0)
        there = self._chunks[rows]
        if manifest.layout != self._target.layout:
            there = self._target.layout.chunks_in(manifest.layout)[there]
        is_match, is_there = there < 0, there >= 0
        is_match[is_there] = ~differ(self._hashes[rows[is_there]], manifest.hashes[there[is_there]])
        self._versions[rows[is_match]] = manifest.version
        self._manifests[manifest.version] = manifest

    def unmatched_share(self) -> float:
        """Returns the share of the bytes to fetch whole. An unmatched chunk costs its whole
        span."""
        is_lost = np.isin(self._spans, self._spans[self._is_at_hand & (self._versions == 0)])
        return float(self._sizes_bytes[is_lost].sum() / max(1, self._sizes_bytes.sum()))

    def starts(self) -> dict[int, Manifest]:
        """Returns each matched span's base version. A span with no local bytes is left out."""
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
    """Returns the target's spans that need only deltas, by number. Each comes with the newest of
    `versions` whose later deltas are enough."""
    matches = _Matches(target, chunks, hashes)
    for manifest in sorted(versions, key=lambda it: -it.version):
        matches.add(manifest)
    return matches.starts()


async def find_starts(
    supply: Supply, state: LogState, target: Manifest, chunks: Column, hashes: ByteRows
) -> dict[int, Manifest]:
    """Does what `starts_among` does, for the kept versions whose deltas cost less than a keyframe.

    A corrupt chunk matches no version. So when little is left unmatched, the first version that
    doesn't help ends the search.
    """
    matches, manifest, before = _Matches(target, chunks, hashes), target, 1.0
    while True:
        await in_thread(None, matches.add, manifest)
        left, base = matches.unmatched_share(), manifest.base
        is_done = not left or before == left <= _NEGLIGIBLE_SHARE
        if is_done or base is None or choose_keyframe(state, base):
            return await in_thread(None, matches.starts)
        manifest, before = await named_manifest(supply, base), left
