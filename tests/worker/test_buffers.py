"""The pins and the staging that a host of a replica needs."""

import asyncio
from pathlib import Path

from weightrelay.codec.piece import Attempt
from weightrelay.config import Settings
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.buffers import Buffers

LAYOUT = Layout([Tensor("w", DTYPES["U8"], (8,))])


async def stage(buffers: Buffers, version: int) -> Manifest:
    hashes, pieces = bytes([version]) * HASH_BYTES, [PieceInfo(0, 1, 1, b"")]
    manifest = Manifest.make(Attempt(version, 1, 1), None, LAYOUT, hashes, pieces, {})
    await buffers.claim_standby(LAYOUT)
    buffers.stage(manifest)
    return manifest


def test_a_later_stage_keeps_its_pin_for_as_long_as_the_first_host_does(tmp_path: Path) -> None:
    async def run() -> None:
        buffers = Buffers(tmp_path, Settings(pin_limit_s=0.01))
        old = await stage(buffers, 1)
        buffers.swap()
        plain = buffers.pin()
        await stage(buffers, 2)
        buffers.keep(old.entry)
        buffers.swap()
        assert (exact := buffers.pin_exactly(1, old.hash))
        await plain.revoked.wait()
        assert not exact.revoked.is_set()
        buffers.keep(None)
        assert exact.revoked.is_set()
        assert buffers.pin_exactly(1, old.hash) is None

    asyncio.run(run())


def test_a_version_that_was_staged_when_old_pins_ran_out_keeps_its_own(tmp_path: Path) -> None:
    async def run() -> None:
        buffers = Buffers(tmp_path, Settings())
        await stage(buffers, 1)
        buffers.swap()
        new = await stage(buffers, 2)
        assert buffers.pin_exactly(2, new.hash) is None
        await buffers.drain_standby()
        buffers.swap()
        lasting = buffers.pin()
        buffers.pin().release()
        assert not lasting.revoked.is_set()

    asyncio.run(run())


def test_a_staged_version_is_scrubbed_and_is_given_up_if_it_rots(tmp_path: Path) -> None:
    async def run() -> None:
        buffers = Buffers(tmp_path, Settings())
        await stage(buffers, 1)
        buffers.swap()
        await stage(buffers, 2)
        [_, standby] = buffers.readable()
        buffers.condemn(standby, 0)
        assert (buffers.staged, buffers.damaged, buffers.rot_count) == (None, False, 0)

    asyncio.run(run())
