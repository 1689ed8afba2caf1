"""A host that holds a part of the model must fetch little more than that part."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.planning import expert_tensors, experts_part, fetched_share
from weightrelay.codec.piece import Attempt, PieceName, decode_piece, encode_piece
from weightrelay.codec.placement import (
    MAX_RANGE_BYTES,
    MAX_RANGES,
    all_spans,
    plan_delta_pieces,
    plan_spans,
    spans_of_counts,
)
from weightrelay.local.synth_model import Precision, model_layout
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.weights.parts import Part, select

ATTEMPT = Attempt(1, 1, 1)
NAMES = st.from_regex(r"[ab](\.1?[0-2]\.(mlp|experts\.[0-2]))?\.[vw]", fullmatch=True)
KINDS = st.tuples(
    st.sampled_from([DTYPES["U8"], DTYPES["F32"]]),
    st.tuples(st.sampled_from([0, 1, 100_000, 1 << 20, 3_000_000, 50_000_000])),
)
LAYOUTS = st.dictionaries(NAMES, KINDS).map(
    lambda kinds: Layout(Tensor(name, *kind) for name, kind in kinds.items())
)


@given(LAYOUTS)
def test_ranges_are_whole_spans_and_cover_any_layout(layout: Layout) -> None:
    ranges, spans = plan_delta_pieces(layout), all_spans(layout)
    assert [index for run in ranges for index in run] == list(range(layout.chunk_count))
    assert all(0 < layout.span_bytes(run) <= MAX_RANGE_BYTES for run in ranges)
    assert spans_of_counts(layout, list(map(len, spans))) == spans
    assert {run.start for run in ranges} <= {span.start for span in spans}


@given(LAYOUTS)
def test_the_spans_of_a_manifest_that_lists_none_are_as_specified(layout: Layout) -> None:
    limit_bytes, spans = min(max(layout.size_bytes // 128, 512 << 10), 16 << 20), list[range]()
    for index in range(layout.chunk_count):
        fits = spans and layout.span_bytes(range(spans[-1].start, index + 1)) <= limit_bytes
        spans.append(range(spans.pop().start if fits else index, index + 1))
    assert plan_spans(layout) == spans


@given(LAYOUTS, LAYOUTS)
def test_chunks_are_matched_between_layouts_by_their_keys(one: Layout, other: Layout) -> None:
    indexes = {chunk.key: chunk.index for chunk in other.chunks}
    assert one.chunks_in(other).tolist() == [indexes.get(chunk.key, -1) for chunk in one.chunks]


@pytest.mark.parametrize("size_bytes", [200_000_000, 2_800_000_000, 140_000_000_000])
@pytest.mark.parametrize("precision", [Precision.BF16, Precision.FP8])
def test_a_pipeline_stage_fetches_little_more_than_its_layers(
    size_bytes: int, precision: Precision
) -> None:
    layout, count = model_layout(size_bytes, precision), 3 if size_bytes < 1e9 else 12
    for runs in (plan_delta_pieces(layout), all_spans(layout)):
        assert max(fetched_share(layout, Part(n + 1, count), runs) for n in range(count)) <= 1.2


@pytest.mark.parametrize("numbers", [range(8), range(8, 16), range(0, 64, 2)])
def test_a_host_of_idle_experts_fetches_little_of_the_busy_ones(numbers: range) -> None:
    layout = Layout(expert_tensors(layers=12, experts=64, hidden=4096, inner=1536))
    own = select(experts_part(numbers), layout)
    costs = 100 * layout.chunk_sizes_bytes
    for run in own.runs:
        costs[run.start : run.stop] //= 100
    fetched = own.touching(dict(enumerate(plan_delta_pieces(layout)))).values()
    assert sum(costs[run.start : run.stop].sum() for run in fetched) <= 1.2 * own.layout.size_bytes
    assert fetched_share(layout, experts_part(numbers), all_spans(layout)) < 1.01


def test_a_model_of_500_000_tensors_has_ranges_and_a_manifest() -> None:
    layout = Layout(expert_tensors(layers=82, experts=1024, hidden=7168, inner=512))
    assert len(layout.tensors) > 500_000 and len(plan_delta_pieces(layout)) <= MAX_RANGES
    pieces = [PieceInfo(n, len(span), 1, bytes(32)) for n, span in enumerate(all_spans(layout))]
    made = Manifest.make(ATTEMPT, None, layout, bytes(32 * layout.chunk_count), pieces, {})
    opened = Manifest(made.encoded)
    assert (opened.layout, opened.spans) == (layout, all_spans(layout))


def test_a_piece_costs_what_has_changed_and_not_how_many_chunks_it_has() -> None:
    hashes = np.random.default_rng(0).bytes(32 * 4096)
    coded = [b"coded" if index == 1000 else b"" for index in range(4096)]
    data = encode_piece(PieceName(ATTEMPT, 0), 7, coded, hashes=hashes)
    assert len(data) < 256
    assert decode_piece(data).coded == coded
    assert decode_piece(data).hashes == hashes[32_000:32_032]


def test_tiny_experts_take_no_more_ranges_than_their_bytes_need() -> None:
    names = (f"model.layers.{n // 768}.mlp.experts.{n % 768}.weight" for n in range(20_000))
    layout = Layout(Tensor(name, DTYPES["BF16"], (1024,)) for name in names)
    assert len(plan_delta_pieces(layout)) <= 64


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R6: small experts share pieces")
def test_a_host_of_small_experts_fetches_little_more_than_those() -> None:
    layout = Layout(expert_tensors(layers=12, experts=64, hidden=512, inner=256))
    assert fetched_share(layout, experts_part(range(8)), plan_delta_pieces(layout)) <= 1.2
