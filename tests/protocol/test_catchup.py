from itertools import combinations, starmap
from unittest.mock import Mock

import numpy as np
import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.catchup import Route, Step, join_spans, trace, wanted_after
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest, PieceInfo
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

DELTA_BYTES = 10


def entry(version: int) -> Entry:
    return Entry(Attempt(version, 1, 1), "0" * 64, bytes(32), version * DELTA_BYTES)


@pytest.mark.parametrize(
    ("held", "keyframe_bytes", "after"),
    [(43, 600, 43), (43, 70, 51), (40, 600, 51), (None, 600, 51), (52, 600, 51)],
    ids=["a short chain", "a heavy one", "an expired one", "nothing", "past the keyframe"],
)
def test_a_relay_skips_to_a_keyframe_only_when_its_workers_would(
    held: int | None, keyframe_bytes: int, after: int
) -> None:
    keyframes = tuple(Keyframe(entry(version), keyframe_bytes, True) for version in (41, 51))
    state = LogState("test", head=entry(53), keyframes=keyframes)
    assert wanted_after(state, entry(held) if held else None) == after


def test_spans_are_joined_only_within_the_pieces_that_their_first_needs() -> None:
    def delta(*chunk_counts: int) -> Step:
        count = sum(chunk_counts)
        layout = Layout([Tensor("w", DTYPES["U8"], (count * CHUNK_BYTES,))])
        pieces = [PieceInfo(index, it, 1, b"") for index, it in enumerate(chunk_counts)]
        return Step(
            Manifest.make(Attempt(2, 1, 1), entry(1), layout, bytes(32 * count), pieces, {})
        )

    def joined(*steps: Step) -> list[tuple[int, int]]:
        spans = [range(chunk, chunk + 1) for chunk in range(12) if chunk != 9]
        runs = join_spans(Route(None, steps), steps[-1].manifest, spans)
        return [(run.start, run.stop) for run in runs]

    assert joined(delta(6, 6)) == [(0, 4), (4, 6), (6, 9), (10, 12)]
    assert joined(delta(1, 11), delta(6, 6)) == [(0, 1), (1, 5), (5, 6), (6, 9), (10, 12)]
    assert len(joined(delta(13), delta(12))) == 11  # Another layout numbers its chunks otherwise.


def test_a_span_is_traced_through_many_layouts_without_a_look_at_the_other_tensors() -> None:
    steps, lookups = [], []
    for version in range(1, 21):  # Each adds a tensor, which comes first.
        layout = Layout(Tensor(f"w{n}", DTYPES["U8"], (1,)) for n in range(200 - version, 300))
        count, attempt = layout.chunk_count, entry(version).attempt
        hashes, pieces = bytes([version]) * 32 * count, [PieceInfo(0, count, 1, b"")]
        steps.append(Step(Manifest.make(attempt, None, layout, hashes, pieces, {})))
        layout.numbers = numbers = Mock(wraps=layout.numbers)
        lookups.append(numbers.get)
    for chunk in range(0, 120, 12):
        _, moves = trace(Route(None, tuple(steps)), layout, np.array([chunk]))
        assert [index for _, [index] in moves] == [*range(max(chunk - 19, 0), chunk + 1)]
    assert max(it.call_count for it in lookups) <= 10


def test_a_run_from_a_keyframe_takes_just_the_steps_that_change_any_of_it() -> None:
    layout, steps = Layout([Tensor("w", DTYPES["U8"], (8 * CHUNK_BYTES,))]), []
    hashes, pieces = bytearray(b"\1" * 32 * 8), [PieceInfo(0, 8, 1, b"")]
    for version, changed_byte in enumerate([0, 0, 31, 32, 100, 255, 255], 1):
        hashes[changed_byte] ^= 2
        attempt = entry(version).attempt
        steps.append(Step(Manifest.make(attempt, None, layout, bytes(hashes), pieces, {})))
    route = Route(None, tuple(steps))
    for run in starmap(range, combinations(range(9), 2)):
        starts, moves = trace(route, layout, np.array(run))
        as_a_run = trace(route, layout, run)
        assert as_a_run.moves == [(step, run) for step, _ in moves]
        assert as_a_run.starts.tolist() == starts.tolist()
