"""Which kept versions some hashes belong to, and how many manifests it takes to find out."""

import asyncio
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any, cast

import numpy as np

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.storage.matching import find_starts
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

SPANS, HEAD = 100, 10  # of one chunk each
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (SPANS * CHUNK_BYTES,))])


def search(
    at_hand: Sequence[int], floor: int = 1, first: int = 0, layout: Layout = LAYOUT
) -> tuple[dict[int, int], int]:
    """Each byte of a chunk's hash is its version. Gives each span's start, and the oldest version
    whose manifest was needed."""
    chain, count = list[Manifest](), layout.chunk_count
    for number in range(1, HEAD + 1):
        hashes, pieces = bytes([number]) * HASH_BYTES * count, [PieceInfo(0, count, 1, b"")]
        base = chain[-1].entry if chain else None
        chain.append(Manifest.make(Attempt(number, 1, 1), base, layout, hashes, pieces, {}))
    asked = [HEAD]

    async def manifest(attempt: Attempt) -> Manifest:
        asked.append(attempt.version)
        return chain[attempt.version - 1]

    keyframe = Keyframe(chain[floor - 1].entry, 1000, True)
    state = LogState("test", head=chain[-1].entry, keyframes=(keyframe,))
    rows = np.array(at_hand, np.uint8).repeat(HASH_BYTES).reshape(-1, HASH_BYTES)
    supply, chunks = cast(Any, SimpleNamespace(manifest=manifest)), first + np.arange(len(rows))
    starts = asyncio.run(find_starts(supply, state, chain[-1], chunks, rows))
    return {number: start.version for number, start in starts.items()}, min(asked)


def test_each_span_of_a_torn_buffer_starts_from_its_own_version() -> None:
    assert search([10, 7, 0, 9], first=20) == ({20: 10, 21: 7, 23: 9}, 7)


def test_nothing_at_hand_needs_no_older_manifest() -> None:
    assert search([0] * SPANS) == search([]) == ({}, HEAD)


def test_a_version_that_is_no_longer_kept_is_no_start() -> None:
    assert search([3, 4], floor=4) == ({1: 4}, 4)


def test_one_rotten_chunk_does_not_send_for_every_manifest() -> None:
    assert search([8] * 99 + [77]) == (dict.fromkeys(range(99), 8), 7)


def test_small_adapters_in_every_span_are_not_taken_for_rot() -> None:
    sizes_bytes = {"frozen": CHUNK_BYTES // 2 - 100, "lora": 100}
    layout = Layout(
        Tensor(f"{layer}.{name}", DTYPES["U8"], (size_bytes,))
        for layer in range(SPANS)
        for name, size_bytes in sizes_bytes.items()
    )
    at_hand = [6 if "lora" in tensor.name else HEAD for tensor in layout.tensors]
    starts, oldest = search(at_hand, layout=layout)
    assert (starts.keys(), oldest) == (search([HEAD] * 2 * SPANS, layout=layout)[0].keys(), 6)
