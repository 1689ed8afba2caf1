"""The real builder and buffers, on a host whose replica and swarm the test plays."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, cast
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from weightrelay.codec import tables
from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import Attempt, Piece, PieceName, decode_piece, encode_piece
from weightrelay.config import Settings
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest, PieceInfo
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.weights.parts import Part
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building import builder

U8, TENSORS, PER_PIECE, TENSOR_BYTES = DTYPES["U8"], 900, 300, 64
LAYOUT = Layout(Tensor(f"t{number:03}", U8, (TENSOR_BYTES,)) for number in range(TENSORS))
PART = Part.by_name("^t[0-5].[05]")  # every fifth tensor of the first two pieces
OWN = slice(0, 600, 5)


class Host:
    """It is the builder's replica too."""

    is_first = False

    def __init__(self, folder: Path) -> None:
        self.manifests: list[Manifest] = []
        self.pieces: dict[PieceName, Piece] = {}
        self.fetched: set[int] = set()
        self.bits: dict[int, bytes] = {}  # of the part
        self.target = self.serving = 0  # as the first host has ordered
        self.agreement = MagicMock(is_served=lambda head: head and head.version == self.serving)
        self.buffers = Buffers(folder, Settings(), PART)
        self.watcher = MagicMock(changes=Notifier())
        self.watcher.timeline.since_s.return_value = 0
        swarm = MagicMock(changes=Notifier(), manifest=self._manifest, piece=self._piece)
        swarm.offered_pieces.return_value = swarm.stalls.late_at_s = 0
        swarm.is_within_reach = lambda item: not getattr(item, "compacted", False)
        swarm.ended_chain.due = lambda state: state
        swarm.pending.until_first_layout = asyncio.Event().wait
        swarm.pending.until_pieces = lambda _: asyncio.Event().wait()
        self._builder = builder.Builder(
            Settings(), swarm, self.watcher, AsyncMock(), self.buffers, cast(Any, self)
        )

    def commit(self) -> None:
        attempt = Attempt(len(self.manifests) + 1, 1, 1)
        rows = np.random.default_rng(attempt.version).integers(
            0, 255, (TENSORS, TENSOR_BYTES), "u1"
        )
        self.bits[attempt.version], infos = rows[OWN].tobytes(), []
        for index, first in enumerate(range(0, TENSORS, PER_PIECE)):
            coded = [encode_chunk(row.data, None, U8) for row in rows[first:][:PER_PIECE]]
            sealed = encode_piece(name := PieceName(attempt, index), first, coded)
            self.pieces[name] = decode_piece(sealed)
            infos.append(PieceInfo.of(index, self.pieces[name].span, sealed))
        base = self.manifests[-1].entry if self.manifests else None
        hashes = b"".join(hash_chunk(row.data) for row in rows)
        self.manifests.append(head := Manifest.make(attempt, base, LAYOUT, hashes, infos, {}))
        keyframe = Keyframe(self.manifests[0].entry, 1 << 40, False)
        self.watcher.state = LogState("test", head=head.entry, keyframes=(keyframe,))
        self.watcher.version = attempt.version

    @contextlib.asynccontextmanager
    async def staging(self, version: int) -> AsyncIterator[asyncio.Task[None]]:
        self.target, turn = version, asyncio.create_task(self._builder.work_once())
        turn.add_done_callback(lambda _: self.buffers.changes.announce())
        try:
            await self.buffers.changes.until(lambda: turn.done() or self._staged == version)
            assert not turn.done(), turn.exception()
            yield turn
        finally:
            await cancel([turn])

    async def swap(self, turn: asyncio.Task[None]) -> None:
        self.serving = self.target
        self.watcher.changes.announce()
        await turn
        assert self.buffers.active and self.buffers.version == self.target
        assert self.buffers.active.data == self.bits[self.target]

    async def serve_next(self) -> None:
        self.commit()
        async with self.staging(len(self.manifests)) as turn:
            await self.swap(turn)

    @property
    def _staged(self) -> int:
        return self.buffers.staged.version if self.buffers.staged else 0

    def is_build_due(self) -> bool:
        return self.target > max(self.buffers.version, self._staged)

    def choose(self, _: Entry) -> Entry:
        return self.manifests[self.target - 1].entry

    def may_swap(self) -> bool:
        return 0 < self._staged <= self.serving

    def note_bootstrap(self) -> None: ...

    async def until_recalled(self, _: Entry) -> None:
        await asyncio.Event().wait()

    async def _manifest(self, attempt: Attempt) -> Manifest:
        return self.manifests[attempt.version - 1]

    async def _piece(self, step: Step, index: int) -> Piece:
        self.fetched.add(index)
        return self.pieces[step.piece(index)]


def test_a_host_builds_its_part_of_the_version_named_and_swaps_when_told(tmp_path: Path) -> None:
    async def play(host: Host) -> None:
        await host.serve_next()
        for _ in range(3):
            host.commit()
        async with host.staging(2) as turn:
            host.target = 3  # Another host has declined it.
            host.watcher.changes.announce()
            await turn
        async with host.staging(3) as turn:
            assert host.buffers.version == 1
            await host.swap(turn)
        assert host.fetched == {0, 1}

    asyncio.run(play(Host(tmp_path)))


def test_what_rots_while_a_version_is_staged_is_never_served(tmp_path: Path) -> None:
    async def play(host: Host) -> None:
        await host.serve_next()
        host.commit()
        async with host.staging(2) as turn:
            host.buffers.readable()[-1].data[100] ^= 1
            await host.swap(turn)

    asyncio.run(play(Host(tmp_path)))


def test_a_version_costs_a_native_call_for_each_piece_and_one_before_and_after_its_wait(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def play(host: Host) -> None:
        await host.serve_next()
        monkeypatch.setattr(tables, "_run", calls := MagicMock(wraps=tables._run))
        await host.serve_next()
        rows = [len(call.args[1][0].sizes) for call in calls.call_args_list]
        assert [count for count in rows if count > 1] == [60, 60, 120, 120]

    asyncio.run(play(Host(tmp_path)))
