import gc

from hypothesis import given
from hypothesis import strategies as st

from weightrelay.local.synth_model import model_layout
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Chunk, Layout, Tensor

tensors = st.builds(
    Tensor,
    st.sampled_from("abcd"),
    st.sampled_from([DTYPES["U8"], DTYPES["BF16"]]),
    st.tuples(st.sampled_from([0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES])),
)
layouts = st.lists(tensors, unique_by=lambda it: it.name).map(Layout)


@given(layouts, layouts)
def test_chunks_tile_the_data_and_are_found_by_their_keys(layout: Layout, other: Layout) -> None:
    wanted: list[Chunk] = []
    for tensor in layout.tensors:
        for offset in range(0, tensor.size_bytes, CHUNK_BYTES):
            start = sum(chunk.size_bytes for chunk in wanted)
            size = min(CHUNK_BYTES, tensor.size_bytes - offset)
            wanted.append(Chunk(len(wanted), tensor, offset, start, size))
    assert [layout.chunks[-1 - n] for n in range(len(wanted))] == wanted[::-1]
    assert (list(layout.chunks), list(layout.chunks[1:99])) == (wanted, wanted[1:99])
    by_key = {chunk.key: chunk for chunk in wanted}
    assert all(layout.find(it.key) == by_key.get(it.key) for it in [*wanted, *other.chunks])


def test_a_host_makes_only_its_own_chunks_of_a_large_model() -> None:
    def count() -> int:
        return sum(type(it) is Chunk for it in gc.get_objects())

    whole, before = model_layout(140_000_000_000), count()
    own = whole.chunks[60_000:61_000]
    assert whole.find(own[0].key) == own[0]
    assert len(own) == 1000
    assert count() - before <= len(own)
