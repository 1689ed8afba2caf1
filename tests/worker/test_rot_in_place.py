"""A worker finds the rot that its engine may have loaded, before a new version hides it."""

import asyncio
import logging
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, Mock, call

import pytest

from tests.codec.test_patch import Model
from weightrelay.codec.tables import hash_rows
from weightrelay.config import Settings
from weightrelay.runtime.logging import logger
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.builder import Builder
from weightrelay.worker.building.in_place import InPlaceBuilder
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.building.relayout import claim_with_chunks
from weightrelay.worker.single_buffer import SingleBuffer

MODEL = Model("BF16", [b"\x80\x3f\x11\x3e", b"\x81\x3f\x25\x2c"])


def manifest_of(version: int, bits: bytes) -> Mock:
    hashes = hash_rows(MODEL.places(bits))
    return Mock(version=version, layout=MODEL.layout, hashes=hashes, piece_chunks={0: MODEL.chunks})


async def serve(buffers: Buffers, version: int, bits: bytes) -> Buffer:
    buffer = await buffers.claim_standby(MODEL.layout)
    buffer.take_pages(buffer.contents.all_rows)
    buffer.data[:] = bits
    buffer.contents.find_out(buffer.contents.all_rows)
    buffers.stage(manifest_of(version, bits), 0.0)
    buffers.swap()
    return buffer


async def serve_base(folder: Path, *, rots: bool) -> tuple[InPlaceBuilder, SingleBuffer, Buffer]:
    """The rot gives the first element the value that it has in the next version."""
    settings, replica = Settings(threads=1), Mock()
    replica.until_given_up = lambda _: asyncio.Event().wait()
    single = SingleBuffer(folder, settings)
    builder = InPlaceBuilder(settings, MagicMock(), Mock(), Mock(), single, replica)
    buffer = await serve(single, 1, MODEL.base)
    if rots:
        buffer.data[0] = MODEL.new[0]
    return builder, single, buffer


@pytest.mark.parametrize("rots", [False, True])
def test_a_proof_finds_rot_that_its_coding_does_not_read(tmp_path: Path, rots: bool) -> None:
    async def play() -> None:
        builder, single, buffer = await serve_base(tmp_path, rots=rots)
        target, route = manifest_of(2, MODEL.new), Mock(origin=buffer.manifest, steps=[])
        proof = await single.patches.begin(buffer, target.attempt)
        assert proof is not None
        base = buffer.contents.places(buffer.contents.all_rows)
        proof.prove(MODEL.chunks, [MODEL.coded(MODEL.new, None)], base)
        assert not proof.contradicts(target)
        await builder._claim(route, target, is_gathered=False)
        assert (single.rot_count, single.patches.proof) == ((1, None) if rots else (0, proof))

    asyncio.run(play())


@pytest.mark.parametrize("rots", [False, True])
def test_rot_is_found_before_a_keyframe_overwrites_it(tmp_path: Path, rots: bool) -> None:
    async def play() -> None:
        _, single, _ = await serve_base(tmp_path, rots=rots)
        await claim_with_chunks(single, Passes(1), MODEL.layout)  # as a bootstrap does
        assert (single.active, single.rot_count) == (None, int(rots))

    asyncio.run(play())


@pytest.mark.parametrize("rots", [False, True])
@pytest.mark.parametrize("is_delta", [False, True])
def test_rot_that_a_load_reads_while_the_replica_waits_is_found(
    tmp_path: Path, rots: bool, is_delta: bool, caplog: pytest.LogCaptureFixture
) -> None:
    async def play() -> None:
        builder, single, buffer = await serve_base(tmp_path, rots=False)
        single.may_overwrite = lambda: False
        target, route = manifest_of(2, MODEL.new), Mock(origin=buffer.manifest, steps=[])
        if is_delta:
            proof = await single.patches.begin(buffer, target.attempt)
            assert proof is not None
            base = buffer.contents.places(buffer.contents.all_rows)
            proof.prove(MODEL.chunks, [MODEL.coded(MODEL.new, None)], base)
            claim = asyncio.create_task(builder._claim(route, target, is_gathered=False))
        else:
            claim = asyncio.create_task(claim_with_chunks(single, Passes(1), MODEL.layout))
        await single.changes.until(lambda: single.is_ready_to_overwrite)
        with single.pin():
            if rots:
                buffer.data[0] = MODEL.new[0]
        single.may_overwrite = lambda: True
        single.changes.announce()
        await claim
        assert (single.active, single.rot_count) == (None, int(rots))

    with caplog.at_level(logging.INFO, logger.name):
        asyncio.run(play())
    assert caplog.text.count("checking the whole buffer") == 1


@pytest.mark.parametrize("rots", [False, True])
@pytest.mark.parametrize("is_idle", [False, True])
def test_with_two_buffers_a_version_that_an_engine_has_loaded_is_checked_once_it_is_replaced(
    tmp_path: Path, rots: bool, is_idle: bool
) -> None:
    """The engine may skip the next versions, and so keep what it has read."""

    async def play() -> None:
        buffers = Buffers(tmp_path, settings := Settings(threads=1))
        swarm, buffers.on_condemned = MagicMock(), (on_condemned := Mock())
        swarm.pending.until_pieces = AsyncMock(side_effect=TimeoutError)
        builder = Builder(settings, swarm, Mock(), Mock(), buffers, Mock())
        first = await serve(buffers, 1, MODEL.base)
        manifest = first.manifest
        first.data[0] ^= rots
        first.map_privately()  # as a load does
        await serve(buffers, 2, MODEL.new)
        if is_idle:
            with pytest.raises(TimeoutError):
                await builder._pre_applier.follow_pending()
        else:
            assert await buffers.claim_standby(MODEL.layout) is first
        assert on_condemned.call_args_list == [call(first, manifest)] * rots

    asyncio.run(play())


def test_a_buffer_that_has_been_repaired_is_not_reported_again(tmp_path: Path) -> None:
    async def play() -> None:
        buffers = Buffers(tmp_path, settings := Settings(threads=1))
        Builder(settings, MagicMock(), Mock(), Mock(), buffers, Mock())
        first = await serve(buffers, 1, MODEL.base)
        first.map_privately()
        first.data[0] ^= 1
        buffers.condemn(first, None)
        await serve(buffers, 1, MODEL.base)
        await buffers.check_replaced_version()
        assert buffers.rot_count == 1

    asyncio.run(play())
