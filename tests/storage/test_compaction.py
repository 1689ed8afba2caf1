from weightrelay.codec.piece import PIECES_PER_RANGE, Attempt
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.placement import deal, group_of
from weightrelay.storage.compaction import pieces_under
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Layout, Tensor

_GROUPS = 2


def _version(base: Manifest | None, sizes_mib: dict[str, int]) -> Manifest:
    layout = Layout(Tensor(name, DTYPES["U8"], (size << 20,)) for name, size in sizes_mib.items())
    ranges = base.ranges.inherited_by(layout) if base else deal(layout, _GROUPS)
    pieces = [PieceInfo(n * PIECES_PER_RANGE, len(it), 1, b"") for n, it in ranges.chunks.items()]
    attempt, hashes = Attempt(base.version + 1 if base else 1, 1, 1), bytes(HASH_BYTES)
    entry = base.entry if base else None
    return Manifest.make(
        attempt, entry, layout, hashes * layout.chunk_count, pieces, {}, groups=_GROUPS
    )


def test_a_group_can_compact_a_tensor_that_was_dropped_and_came_back_to_it() -> None:
    keyframe = _version(None, {"layers.0.a": 4, "layers.1.a": 1, "layers.1.b": 3})
    dropped = _version(keyframe, {"layers.0.a": 4, "layers.1.b": 3})
    back = _version(dropped, {"layers.0.a": 4, "layers.1.a": 1, "layers.1.b": 3})
    assert keyframe.ranges.number_at(4) % _GROUPS != back.ranges.number_at(4) % _GROUPS

    route, step = Route(None, tuple(map(Step, (keyframe, dropped, back)))), Step(back, True)
    under = {index: pieces_under(route, step, index) for index in step.piece_chunks}
    for index, names in under.items():
        assert {group_of(name.index, _GROUPS) for name in names} <= {group_of(index, _GROUPS)}
    assert set().union(*under.values()) == set(Step(keyframe).pieces())
