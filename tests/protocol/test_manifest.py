"""Abridging a manifest, and making it whole again."""

import msgspec
import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Corrupt, Missing
from weightrelay.protocol.manifest import Manifest, PieceInfo, expand
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout, Tensor

COUNT = 21


def manifest_of(
    base: Manifest | None, changed: set[int], shape: tuple[int, ...] = (4,)
) -> Manifest:
    layout = Layout(Tensor(f"w{number}", DTYPES["U8"], shape) for number in range(COUNT))
    hashes = b"".join(hash_chunk(bytes([index, index in changed])) for index in range(COUNT))
    attempt = Attempt(base.version + 1 if base else 1, 1, 1)
    return Manifest.make(attempt, base, layout, hashes, [PieceInfo(0, COUNT, 9, b"")], {"a": "b"})


BASE = manifest_of(None, set())


@given(st.sets(st.integers(0, COUNT - 1)))
def test_it_expands_to_the_very_bytes_that_were_signed(changed: set[int]) -> None:
    delta = manifest_of(BASE, changed)
    abridged = Manifest(delta.encoded).abridged_for(BASE.attempt)
    assert abridged and expand(abridged, {BASE.attempt: BASE}) == delta.encoded


def test_it_is_as_the_specification_says() -> None:
    delta = manifest_of(BASE, {1, 9})
    whole, short = (msgspec.msgpack.decode(it[4:-96]) for it in (delta.encoded, delta.shortest))
    assert (delta.shortest[:4], delta.shortest[-96:]) == (b"WRA1", delta.encoded[-96:])
    assert short == [*whole[:3], b"", delta.chunk_hash(1) + delta.chunk_hash(9), *whole[5:]]
    assert zstandard.decompress(short[7]) == b"\2\2\0"


def test_it_is_whole_for_a_node_without_its_base_and_after_a_new_layout() -> None:
    delta, reshaped = manifest_of(BASE, {1}), manifest_of(BASE, {1}, shape=(2, 2))
    assert delta.abridged_for(None) is delta.abridged_for(Attempt(1, 2, 1)) is None
    assert reshaped.abridged_for(BASE.attempt) is BASE.abridged_for(None) is None
    assert expand(reshaped.shortest, {}) == reshaped.encoded


def test_it_is_refused_on_any_other_base() -> None:
    abridged = manifest_of(BASE, {1}).shortest
    with pytest.raises(Missing):
        expand(abridged, {})
    with pytest.raises(Corrupt, match="checksum"):
        Manifest(expand(abridged, {BASE.attempt: manifest_of(None, {5})}))
    with pytest.raises(Corrupt):
        Manifest(abridged)
