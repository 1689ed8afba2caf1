"""Packs in a bucket: proving them, reading one piece, damage, and what a commit must list."""

import asyncio
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from tests.storage.test_bucket_latency import bucket, server
from tests.storage.test_pack_files import ATTEMPT, FIRST, LAST, MIDDLE, PIECE_BYTES, PIECES, pieces
from weightrelay.codec.piece import Item
from weightrelay.errors import Corrupt, Missing
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.messages import Replicate
from weightrelay.storage.bucket import BucketBlobStore
from weightrelay.storage.bucket_client import Bucket
from weightrelay.storage.bucket_objects import BucketObject
from weightrelay.store.replicator import Replicator
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

__all__ = ["bucket", "server"]

ALL = PIECES | (OLD := pieces(48))
INFOS = [PieceInfo(index, 1, PIECE_BYTES, bytes(32)) for index in (0, 16, 32, 48)]
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (4 * CHUNK_BYTES,))])
STEP = Step(Manifest.make(ATTEMPT, None, LAYOUT, bytes(4 * 32), INFOS, {}))
PACK, BODY = BucketObject.of(PIECES), PIECES[FIRST] + PIECES[MIDDLE] + PIECES[LAST]


def alone(item: Item) -> list[Item]:
    return [item]


def prove(blobs: BucketBlobStore) -> list[str]:
    names = blobs.objects_of(blobs.unproven_items(STEP), alone)
    for name in names:
        blobs.read_object(name)
    return [name.leaf for name in names]


@pytest.fixture
def blobs(bucket: Bucket) -> BucketBlobStore:
    """A store that has just started. The last piece lies as earlier releases left it."""
    bucket.put(PACK.key, BODY)
    for item, data in {ATTEMPT: STEP.manifest.encoded, **OLD}.items():
        BucketBlobStore(bucket).put(item, data)
    return BucketBlobStore(bucket)


def test_a_pack_is_proved_by_one_read_and_a_piece_then_takes_a_ranged_one(
    blobs: BucketBlobStore, server: Mock
) -> None:
    assert prove(blobs) == ["manifest", "p0_16_32", "p48"] and server.get.call_count == 3
    assert prove(blobs) == [] and set(blobs.proven_items(bool)) == {ATTEMPT, *ALL}
    assert {item: blobs.read(item) for item in PIECES} == PIECES
    assert (server.get.call_count, server.get_range.call_count) == (3, 3)


def test_a_new_store_finds_each_piece_by_its_name(blobs: BucketBlobStore, bucket: Bucket) -> None:
    assert {item: BucketBlobStore(bucket).read(item) for item in ALL} == ALL
    assert BucketBlobStore(bucket).holds(LAST) and blobs.length(LAST) == PIECE_BYTES
    assert blobs.missing_items(STEP) == [] and blobs.size_bytes(STEP) == 4 * PIECE_BYTES


@pytest.mark.parametrize("was_proven", [False, True])
def test_rot_costs_one_piece_and_the_pack_is_unproven_until_it_is_replaced(
    blobs: BucketBlobStore, bucket: Bucket, was_proven: bool
) -> None:
    if was_proven:
        prove(blobs)
    bucket.put(PACK.key, BODY.replace(PIECES[MIDDLE], PIECES[MIDDLE][::-1]))
    with pytest.raises(Missing, match="damaged"):
        blobs.read(MIDDLE)
    assert [blobs.read(FIRST), blobs.read(LAST)] == [PIECES[FIRST], PIECES[LAST]]
    assert blobs.missing_items(STEP) == [MIDDLE] and not blobs.was_whole(STEP)
    assert PACK.leaf in prove(blobs) and prove(blobs) == [PACK.leaf]
    blobs.put_object(PACK, BODY)
    assert (prove(blobs), prove(blobs), blobs.was_whole(STEP)) == ([PACK.leaf], [], True)


def test_a_second_copy_is_proved_too_and_stands_in_for_a_lost_pack(
    blobs: BucketBlobStore, bucket: Bucket
) -> None:
    prove(blobs)
    BucketBlobStore(bucket).put(MIDDLE, PIECES[MIDDLE])
    assert prove(blobs) == ["p16"]
    bucket.delete([PACK.key])
    assert blobs.read(MIDDLE) == PIECES[MIDDLE]
    assert blobs.objects_of(lost := blobs.unproven_items(STEP), alone) == [PACK]
    assert lost == [FIRST, LAST] and not blobs.was_whole(STEP)


@pytest.mark.parametrize(
    "leaf", ["p2_1", "p1_1", "p01_2", "k1_2", "p1_", "x", "p" + "_".join(map(str, range(33)))]
)
def test_a_name_that_no_store_gives_is_refused(leaf: str) -> None:
    with pytest.raises(Corrupt):
        BucketObject.parse(ATTEMPT, leaf)


@pytest.mark.parametrize("is_provisional", [True, False])
def test_only_a_provisional_answer_rests_on_the_chain_s_last_listing(is_provisional: bool) -> None:
    whole, unsure, new = steps = Mock(), Mock(), Mock()
    durable: Any = AsyncMock(was_whole=lambda step: step is not unsure)
    durable.missing.return_value = []
    wish = Replicate(ATTEMPT, is_provisional=is_provisional)
    asyncio.run(Replicator._hold(Mock(), durable, wish, Route(None, steps)))
    durable.missing.assert_awaited_once_with([*[whole] * (not is_provisional), unsure, new])
