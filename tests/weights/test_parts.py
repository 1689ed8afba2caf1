from itertools import pairwise, starmap

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from weightrelay.errors import BadConfig
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, FILE_PREFIX, Layout, Tensor
from weightrelay.weights.parts import WHOLE, Part, Selection, left_out

EMBEDDING, NORM, HEAD = "model.embed_tokens.weight", "model.norm.weight", "lm_head.weight"
CONFIG = f"{FILE_PREFIX}config.json"


def layer(number: int) -> str:
    return f"model.layers.{number}.mlp.experts.7.weight"


def model(layers: int, *others: str) -> Layout:
    names = [*map(layer, range(layers)), EMBEDDING, NORM, CONFIG, *others]
    return Layout(Tensor(name, DTYPES["U8"], (8,)) for name in names)


def names(part: Part, layout: Layout) -> set[str]:
    return {tensor.name for tensor in part.tensors(layout)}


@pytest.mark.parametrize(
    ("layers", "sizes"),
    [(4, [2, 2]), (5, [3, 2]), (4, [1, 2, 1]), (5, [2, 2, 1]), (80, [6] * 3 + [7] * 8 + [6])],
)
def test_layers_are_dealt_as_vllm_deals_them(layers: int, sizes: list[int]) -> None:
    dealt = [Part(n + 1, len(sizes)).layers(layers) for n in range(len(sizes))]
    assert [len(each) for each in dealt] == sizes
    assert [number for each in dealt for number in each] == list(range(layers))


def test_each_stage_holds_what_it_computes_with_and_the_small_files() -> None:
    layout = model(12, HEAD)
    assert names(Part(1, 3), layout) == {EMBEDDING, *map(layer, range(4)), CONFIG}
    assert names(Part(2, 3), layout) == {*map(layer, range(4, 8)), CONFIG}
    assert names(Part(3, 3), layout) == {*map(layer, range(8, 12)), NORM, HEAD, CONFIG}
    assert WHOLE.tensors(layout) == layout.tensors


def test_a_tied_embedding_is_on_the_first_stage_and_the_last() -> None:
    assert [EMBEDDING in names(Part(n, 3), model(3)) for n in (1, 2, 3)] == [True, False, True]


def test_what_is_not_recognised_is_on_every_stage() -> None:
    others = {"visual.blocks.0.norm.weight", "projector.weight"}
    assert all(others <= names(Part(n, 3), model(3, *others)) for n in (1, 2, 3))


@pytest.mark.parametrize(
    "name",
    [
        "model.visual.merger.norm.weight",
        "vision_tower.vision_model.embeddings.patch_embedding.weight",
        "audio_tower.embed_positions.weight",
    ],
)
def test_another_tower_s_embeddings_and_norms_are_on_every_stage(name: str) -> None:
    assert all(name in names(Part(n, 3), model(3, HEAD, name)) for n in (1, 2, 3))


def test_a_decoder_inside_a_larger_model_is_dealt_like_any_other() -> None:
    layout = Layout(replace(t, name=f"text.{t.name}") for t in model(3, HEAD).weights.tensors)
    assert [len(names(Part(n, 3), layout)) for n in (1, 2, 3)] == [2, 1, 3]


def test_a_pattern_matches_anywhere_in_a_name() -> None:
    assert names(Part.by_name(r"layers\.1\.|norm"), model(12)) == {layer(1), NORM, CONFIG}


def test_parts_that_leave_a_tensor_out_are_refused_with_its_name() -> None:
    def hole(layout: Layout, *parts: Part) -> str | None:
        return left_out([Selection(part, layout).bitmap for part in parts], layout)

    layout = model(3, HEAD)
    assert hole(layout, *Part(1, 5).pipeline) is None
    assert hole(layout, Part.by_name("^model"), Part.by_name("head")) is None
    assert hole(layout, Part.by_name("^model")) == f"no part holds tensor {HEAD!r}"
    assert hole(layout, Part(1, 3), Part(3, 3)) == f"no part holds tensor {layer(1)!r}"
    assert hole(model(3), Part(2, 3), Part(3, 3)) == f"no part holds tensor {layer(0)!r}"


@pytest.mark.parametrize("part", [WHOLE, Part(2, 12), Part.by_name("1/2"), Part.by_name("")])
def test_a_part_is_known_by_its_name(part: Part) -> None:
    assert Part.parse(str(part)) == part


@pytest.mark.parametrize("name", ["0/2", "3/2", "2", "1/2/3", "-1/2", "1/9999"])
def test_what_names_no_part_is_refused(name: str) -> None:
    with pytest.raises(BadConfig):
        Part.parse(name)


@pytest.mark.parametrize("pattern", ["(", "(?a)(?u)x"])
def test_a_pattern_that_does_not_compile_is_refused(pattern: str) -> None:
    with pytest.raises(BadConfig):
        Part.by_name(pattern)


@given(st.lists(st.tuples(st.booleans(), st.integers(0, 7)), max_size=12), st.data())
def test_a_selection_finds_exactly_its_own_chunks(
    tensors: list[tuple[bool, int]], data: st.DataObject
) -> None:
    whole = Layout(
        Tensor(f"{n:02}{'own' * is_own}", DTYPES["U8"], (halves * CHUNK_BYTES // 2,))
        for n, (is_own, halves) in enumerate(tensors)
    )
    selection = Selection(Part.by_name("own"), whole)
    own = [chunk for chunk in whole.chunks if "own" in chunk.tensor.name]
    edges = sorted({0, whole.chunk_count, *data.draw(st.sets(st.integers(0, whole.chunk_count)))})
    # As with slices, two indexes have the same chunks.
    spans = dict(enumerate(span for span in starmap(range, pairwise(edges)) for _ in range(2)))
    inside = {n: [chunk for chunk in own if chunk.index in span] for n, span in spans.items()}
    assert {n: selection.chunks(span) for n, span in spans.items()} == inside
    assert selection.touching(spans) == {n: span for n, span in spans.items() if inside[n]}
    assert [chunk.key for chunk in selection.layout.chunks] == [chunk.key for chunk in own]
