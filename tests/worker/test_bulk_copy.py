"""Both ends of a bulk copy, joined by connections in memory, on a clock that stands still."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, cast
from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.codec.tables import Places, decode_rows, hash_rows
from weightrelay.config import Settings
from weightrelay.errors import Corrupt, Declined, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Series, bitmap_of
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.donors import Coding, Copy, Donors
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.tasks import first_of, map_bounded
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor
from weightrelay.weights.parts import WHOLE
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.swarm import donations
from weightrelay.worker.swarm.copier import Copier, inputs_of, piece_of
from weightrelay.worker.swarm.donations import Donations

SPANS, DONOR = 24, "donor:1"
LAYOUT = Layout([Tensor("w", DTYPES["BF16"], (SPANS * CHUNK_BYTES // 2,))])


class End:
    host = "host"
    other: "End"

    def __init__(self) -> None:
        self.frames = asyncio.Queue[bytes | None]()

    async def send(self, batch: Sequence[object]) -> None:
        self.other.frames.put_nowait(messages.encode(batch))
        await asyncio.sleep(0)

    async def receive(self, kind: Any) -> Any:
        if (frame := await self.frames.get()) is None:
            raise Unavailable("the connection was lost")
        return messages.decode(frame, kind)

    def arrived_bytes(self) -> int:
        return 0

    delivered_bytes = arrived_bytes


class Pair:
    """A donor with one buffer, and a copier that stores what it gets in `bits`."""

    def __init__(self, folder: Path) -> None:
        self.buffers, self.manifests = Buffers(folder, Settings()), dict[Attempt, Manifest]()
        self.donations = Donations(self.buffers, Mock(get=lambda _: None), self.manifests.get, bool)
        self.donors = Donors(TIMING)
        self.copier = Copier(cast(Any, self), self.donors, lambda: 0.0, Notifier())
        self.bits = bytearray(LAYOUT.size_bytes)
        self.copies: list[Copy] = []
        self.opened, self.most_connections = 0, 99

    async def hold(self, version: int) -> Manifest:
        """Overwrites the donor's buffer with a new version. Only the first is announced."""
        self.buffer = await self.buffers.claim_standby(LAYOUT)
        self.buffer.take_pages(rows := self.buffer.contents.all_rows)
        draws = np.random.default_rng(version)
        self.buffer.data[:] = draws.integers(0, 16, LAYOUT.size_bytes, np.uint8).data
        self.buffer.contents.find_out(rows)
        hashes, pieces = self.buffer.contents.hashes.tobytes(), [PieceInfo(0, SPANS, 1, b"")]
        made = Manifest.make(Attempt(version, 1, 1), None, LAYOUT, hashes, pieces, {})
        if not self.manifests:
            self.donors.offered(DONOR, Series(made.attempt, True), bitmap_of(range(SPANS)))
        self.manifests[made.attempt] = made
        return made

    @contextlib.asynccontextmanager
    async def connect(self, *_: object, **__: object) -> AsyncIterator[End]:
        if self.opened == self.most_connections:
            raise Declined("it has enough")
        self.opened += 1
        near, far = End(), End()
        near.other, far.other = far, near
        serving = asyncio.ensure_future(self.donations.route().handler(cast(Any, far)))
        try:
            yield near
        finally:
            far.frames.put_nowait(None)
            await serving

    async def copy(self, asked: Manifest, index: int, later: Manifest | None = None) -> bool:
        async def store(copy: Copy) -> None:
            self.copies.append(copy)
            out = Places.end_to_end(self.bits, [CHUNK_BYTES], index * CHUNK_BYTES)
            inputs = inputs_of(copy, asked.spans[index], np.array([index]), np.array(out.sizes))
            made = decode_rows(*inputs, out, LAYOUT.chunk_dtypes[:1])
            if made.hashes.tobytes() != (later or asked).chunk_hash(index):
                raise Corrupt("its hash differs")

        name = PieceName(asked.attempt, index, compacted=True)
        return await self.copier.copy(name, store, later.attempt if later else None)

    async def copy_all(self, manifest: Manifest) -> None:
        await map_bounded(range(SPANS), lambda index: self.copy(manifest, index), width=16)
        assert self.bits == self.buffer.data and len(self.copies) == SPANS


def play(folder: Path, scenario: Callable[[Pair, Manifest], Awaitable[None]]) -> None:
    async def main() -> None:
        pair = Pair(folder)
        try:
            await asyncio.wait_for(scenario(pair, await pair.hold(1)), 60)
        finally:
            await pair.copier.close()

    asyncio.run(main())


@pytest.mark.parametrize("most_connections", [1, 99])
def test_a_fast_donor_gets_as_many_connections_as_it_takes_up_to_four(
    tmp_path: Path, most_connections: int
) -> None:
    async def scenario(pair: Pair, manifest: Manifest) -> None:
        pair.most_connections = most_connections
        await pair.copy_all(manifest)
        assert pair.opened == min(4, most_connections)

    play(tmp_path, scenario)


def test_spans_are_coded_while_the_donor_s_coders_keep_up(tmp_path: Path) -> None:
    async def scenario(pair: Pair, manifest: Manifest) -> None:
        with patch.object(donations, "in_thread", _at_once):
            await map_bounded(range(SPANS), lambda index: pair.copy(manifest, index), width=2)
        assert pair.bits == pair.buffer.data
        assert all(it.sizes and len(it.data) < 0.7 * CHUNK_BYTES for it in pair.copies)

    play(tmp_path, scenario)


def test_a_donor_codes_nothing_for_a_peer_that_asks_for_raw_spans(tmp_path: Path) -> None:
    async def scenario(pair: Pair, manifest: Manifest) -> None:
        pair.copier.coding.is_raw = True
        await pair.copy_all(manifest)
        assert not any(it.sizes for it in pair.copies)

    play(tmp_path, scenario)


@pytest.mark.parametrize(
    ("coded_gb_per_s", "raw_gb_per_s", "least", "most"),
    [(0.5, 0.9, 0, 0), (4.5, 3.0, 0.01, 0.05), (3.0, 2.9, 0.9, 0.99), (3.0, 4.0, 0.9, 0.99)],
)
def test_spans_are_raw_only_where_that_is_as_quick(
    coded_gb_per_s: float, raw_gb_per_s: float, least: float, most: float
) -> None:
    coding, now_s, raw, spans = Coding(), 0.0, 0, 8000
    for _ in range(spans):
        raw += coding.is_raw
        now_s += 0.016 / (raw_gb_per_s if coding.is_raw else coded_gb_per_s)
        coding.stored(16_000_000, now_s)
    assert least <= raw / spans <= most


async def _at_once(_: object, work: Callable[[], Any]) -> Any:
    return work()


def test_spans_go_raw_while_the_donor_s_coders_get_no_core(tmp_path: Path) -> None:
    async def never(*_: object) -> None:
        await asyncio.Event().wait()

    async def scenario(pair: Pair, manifest: Manifest) -> None:
        async def until_raw() -> None:
            while len(pair.copies) < SPANS - 2:
                await asyncio.sleep(0)

        pair.most_connections = 1
        with patch.object(donations, "in_thread", _at_once):
            for index in range(2):
                await pair.copy(manifest, index)
        with patch.object(donations, "in_thread", never):  # These keep the next two spans.
            rest = map_bounded(range(2, SPANS), lambda index: pair.copy(manifest, index), width=8)
            await first_of(rest, until_raw())
        assert [bool(it.sizes) for it in pair.copies] == [True] * 2 + [False] * (SPANS - 4)

    play(tmp_path, scenario)


def test_a_donor_that_was_patched_sends_the_later_version_if_that_will_do(tmp_path: Path) -> None:
    async def scenario(pair: Pair, first: Manifest) -> None:
        second = await pair.hold(2)
        assert await pair.copy(first, 0, second)
        assert pair.bits[:CHUNK_BYTES] == pair.buffer.data[:CHUNK_BYTES]
        assert not await pair.copy(first, 1)
        assert len(pair.copies) == 1

    play(tmp_path, scenario)


def test_a_rotten_span_is_asked_of_its_donor_only_once(tmp_path: Path) -> None:
    async def scenario(pair: Pair, manifest: Manifest) -> None:
        pair.buffer.data[5] ^= 1
        assert [await pair.copy(manifest, index) for index in (0, 0, 1)] == [False, False, True]
        assert len(pair.copies) == 2

    play(tmp_path, scenario)


@pytest.mark.parametrize("most_coded", [0, 16], ids=["raw", "coded"])
def test_a_copy_becomes_a_piece_only_if_it_is_exact(tmp_path: Path, most_coded: int) -> None:
    async def scenario(pair: Pair, manifest: Manifest) -> None:
        with patch.object(donations, "_MOST_CODED", most_coded):
            await pair.copy(manifest, 3)
        [copy], step = pair.copies, Step(manifest, compacted=True)
        piece, out = piece_of(copy, step, 3, WHOLE)[1], Places.whole([bytearray(CHUNK_BYTES)])
        decode_rows([Places.whole([piece.chunk(3)])], None, out, LAYOUT.chunk_dtypes[:1])
        assert (bool(copy.sizes), hash_rows(out).tobytes()) == (
            bool(most_coded),
            manifest.chunk_hash(3),
        )
        flipped = bytearray(copy.data)
        flipped[-9] ^= 1
        for data in (flipped, copy.data[1:], b""):
            for sizes in (copy.sizes, b"", b"\1", b"\xff" * 4, bytes(4), bytes(8)):
                with pytest.raises(Corrupt):
                    piece_of(replace(copy, data=memoryview(data), sizes=sizes), step, 3, WHOLE)

    play(tmp_path, scenario)
