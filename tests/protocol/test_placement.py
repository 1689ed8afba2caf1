from collections import Counter
from collections.abc import Iterable

import pytest
from hypothesis import given
from hypothesis import strategies as st

from weightrelay.codec.piece import PIECES_PER_RANGE, range_bytes
from weightrelay.local.synth_model import Precision, model_layout
from weightrelay.protocol.placement import Ranges, deal, group_of
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import FILE_PREFIX, Chunk, ChunkKey, Layout, Tensor, layer_of
from weightrelay.weights.parts import Part, Selection

tensors = st.builds(
    Tensor,
    st.from_regex(r"(layers\.[0-9]\.)?[a-f]", fullmatch=True),
    st.sampled_from([DTYPES["U8"], DTYPES["BF16"]]),
    st.tuples(st.sampled_from([0, 1, 300_000, 1 << 20, 3_000_001, 9 << 20])),
)
layouts = st.lists(tensors, min_size=1, max_size=25, unique_by=lambda it: it.name).map(Layout)


def groups_by_key(ranges: Ranges) -> dict[ChunkKey, int]:
    chunks = ranges.layout.chunks
    return {
        chunks[chunk].key: group_of(index, ranges.groups)
        for index, span in ranges.spans.items()
        for chunk in span
    }


@given(st.lists(layouts, min_size=2, max_size=5), st.integers(1, 5))
def test_a_chunk_stays_in_its_group_whatever_tensors_come_and_go(
    history: list[Layout], groups: int
) -> None:
    ranges = deal(history[0], groups)
    for layout in history[1:]:
        before, ranges = groups_by_key(ranges), ranges.inherited_by(layout)
        after = groups_by_key(ranges)
        assert all(after[key] == before[key] for key in before.keys() & after.keys())
        assert [i for span in ranges.spans.values() for i in span] == list(range(len(after)))
        assert len(after) == layout.chunk_count
        assert list(ranges.chunks) == sorted(ranges.chunks)
        assert all(layout.span_bytes(it) <= range_bytes(layout) for it in ranges.chunks.values())
        for index, span in ranges.spans.items():
            assert span.start in ranges.chunks[index // PIECES_PER_RANGE]


def test_a_large_new_tensor_is_dealt_over_all_groups() -> None:
    old, new = (Tensor(name, DTYPES["U8"], (100 << 20,)) for name in "ab")
    placed = groups_by_key(deal(Layout([old]), 3).inherited_by(Layout([old, new])))
    shares = Counter(group for key, group in placed.items() if key.tensor == "b")
    assert len(shares) == 3 and max(shares.values()) <= 36


def test_at_140_gb_groups_are_even_and_no_range_spans_two_layers() -> None:
    layout = model_layout(140_000_000_000)
    shares_bytes = Counter[int]()
    for number, chunks in deal(layout, 14).chunks.items():
        shares_bytes[number % 14] += layout.span_bytes(chunks)
        assert len({layer_of(layout.chunks[index].tensor.name) for index in chunks}) == 1
    assert max(shares_bytes.values()) < 1.03 * layout.size_bytes / 14


@pytest.mark.parametrize("precision", list(Precision))
@pytest.mark.parametrize("size_bytes", [2.8e9, 12e9, 140e9])
def test_the_ranges_that_touch_a_stage_hold_little_else(
    size_bytes: float, precision: Precision
) -> None:
    """Every stage needs the small files, and the last needs the final norm, which comes after
    another stage's layer."""
    config = Tensor(f"{FILE_PREFIX}config.json", DTYPES["U8"], (700,))
    layout = Layout([*model_layout(int(size_bytes), precision).tensors, config])

    def cost(chunks: Iterable[Chunk]) -> float:
        """About what a usual delta codes them to."""
        return sum(it.size_bytes * (0.7 if it.tensor.dtype.bits == 32 else 0.012) for it in chunks)

    for stage in (Selection(Part(number, 12), layout) for number in range(1, 13)):
        touching = stage.touching(deal(layout).chunks).values()
        assert sum(map(layout.span_bytes, touching)) <= 1.1 * stage.layout.size_bytes
        fetched = sum(cost(layout.chunks[it.start : it.stop]) for it in touching)
        assert fetched <= 1.16 * cost(stage.layout.chunks)  # The manifest adds 0.04.
