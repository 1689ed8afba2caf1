"""A new worker under a moving head. Its peers are played by the `build` that it is given."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, cast
from unittest.mock import Mock

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import Settings
from weightrelay.errors import Missing
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.detour import Detour
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.runtime.retries import forever, retry
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, FILE_PREFIX, Layout, Tensor
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.bootstrap import Bootstrap
from weightrelay.worker.building.passes import Passes

SPANS, KEYFRAME_EVERY = 12, 2
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (SPANS * CHUNK_BYTES,))])


class Region:
    """Stands in for both the worker's view of the head and its swarm."""

    def __init__(self, keyframe_every: int = KEYFRAME_EVERY) -> None:
        self._keyframe_every = keyframe_every
        self.manifests: list[Manifest] = []
        self.taken = Counter[int]()  # whole, by span
        self.starts: list[int] = []  # the version that each of those was taken at
        self.peers_hold: Callable[[int], bool] = lambda version: version >= self.version - 1
        self.changes, self.detour, self.stalls = Notifier(), Detour(), Mock()
        self.commit()

    @property
    def version(self) -> int:
        return len(self.manifests)

    def commit(self, layout: Layout = LAYOUT) -> None:
        base, version = self.manifests[-1].entry if self.manifests else None, self.version + 1
        count = layout.chunk_count
        hashes, pieces = bytes([version]) * HASH_BYTES * count, [PieceInfo(0, count, 1, b"")]
        made = Manifest.make(Attempt(version, 1, 1), base, layout, hashes, pieces, {})
        self.manifests.append(made)
        kept = (Keyframe(it.entry, 1, True) for it in self.manifests[:: self._keyframe_every][-2:])
        self.state = LogState("test", head=made.entry, keyframes=tuple(kept))
        self.changes.announce()

    def is_within_reach(self, name: PieceName) -> bool:
        """No worker is shown the relay's keyframe until it has stalled."""
        return not name.compacted or self.peers_hold(name.attempt.version)

    def offered_pieces(self, attempt: Attempt, *, compacted: bool) -> int:
        return (1 << SPANS) - 1 if self.peers_hold(attempt.version) else 0

    def offer_span(self, manifest: Manifest, index: int) -> None: ...

    async def span(self, *_: object, **__: object) -> None: ...

    async def manifest(self, attempt: Attempt) -> Manifest:
        if attempt.version < self.state.floor:
            raise Missing("it is no longer kept")
        return self.manifests[attempt.version - 1]

    def join(
        self,
        folder: Path,
        send: Callable[[int], Awaitable[None]],
        width: int,
        *,
        retries: bool = False,
        has_engine: bool = False,
    ) -> int:
        """Returns the oldest version that the standby buffer is left with."""

        async def build(standby: Buffer, route: Route, target: Manifest, span: range) -> None:
            if route.origin is None:
                self.taken[span.start] += 1
                self.starts.append(route.steps[0].manifest.version)
                await send(span.start)
            async with standby.contents.writing(rows := standby.contents.rows(span)):
                standby.contents.hashes[rows] = target.hashes[rows]

        async def tick() -> None:
            await asyncio.sleep(0)
            self.changes.announce()

        async def fill() -> Manifest:
            buffers.first_files = asyncio.Future() if has_engine else None
            filling = retry(bootstrap.fill, 30) if retries else bootstrap.fill()
            return await first_of(filling, forever("tick", tick))

        region, buffers = cast(Any, self), Buffers(folder, Settings())
        bootstrap = Bootstrap(region, region, buffers, build, Passes(1))
        bootstrap._width = width
        return asyncio.run(asyncio.wait_for(fill(), 30)).version


def test_a_join_that_outlasts_retention_keeps_what_it_has_gathered(tmp_path: Path) -> None:
    region = Region()

    async def send_in_a_whole_step(_: int) -> None:
        region.commit()
        await asyncio.sleep(0.01)

    assert region.join(tmp_path, send_in_a_whole_step, width=1) >= region.state.floor
    assert region.state.floor > KEYFRAME_EVERY
    assert region.taken == dict.fromkeys(range(SPANS), 1)


def test_the_small_files_come_first_if_an_engine_waits_for_them(tmp_path: Path) -> None:
    region, weights = Region(), Tensor("w", DTYPES["U8"], ((SPANS - 1) * CHUNK_BYTES,))
    region.commit(Layout([weights, Tensor(f"{FILE_PREFIX}a", DTYPES["U8"], (CHUNK_BYTES,))]))
    region.join(tmp_path, lambda _: asyncio.sleep(0), width=1, has_engine=True)
    assert next(iter(region.taken)) == SPANS - 1


def test_a_span_whose_peers_move_on_does_not_cost_those_that_have_come(tmp_path: Path) -> None:
    region = Region()
    region.commit()

    async def send(_: int) -> None:
        if len(region.starts) == 3:
            region.commit()
            await asyncio.sleep(0.01)
            region.commit()
            await asyncio.Event().wait()

    assert region.join(tmp_path, send, width=3) == region.version == 4
    assert sorted(region.taken.values()) == [1] * (SPANS - 1) + [2]


def test_peers_that_have_yet_to_build_the_head_are_preferred_to_the_relay(tmp_path: Path) -> None:
    region = Region(keyframe_every=100)
    for _ in range(3):
        region.commit()
    region.peers_hold = lambda version: version == 3
    region.join(tmp_path, lambda _: asyncio.sleep(0), width=1)
    assert region.starts == [3] * SPANS


def test_what_is_gathered_follows_the_head_so_that_no_old_delta_is_needed(tmp_path: Path) -> None:
    region = Region()

    async def send_in_a_whole_step(_: int) -> None:
        if len(region.starts) < SPANS:
            region.commit()
        await asyncio.sleep(0.01)

    assert region.join(tmp_path, send_in_a_whole_step, width=1) == region.version


def test_peers_that_stop_sending_are_left_for_the_relay_s_keyframe(tmp_path: Path) -> None:
    region = Region()
    region.commit()

    async def send(span: int) -> None:
        if len(region.starts) == 6:
            region.peers_hold = lambda _: False
            await asyncio.Event().wait()

    assert region.join(tmp_path, send, width=1) == 2
    assert region.starts == [2] * 6 + [1] * (SPANS - 5)


def test_a_snapshot_of_a_base_with_another_layout_is_no_start(tmp_path: Path) -> None:
    """A peer that announces a span of it may lack the one that the new span is made from."""
    region = Region(keyframe_every=100)
    region.commit()
    region.commit(Layout([Tensor("renamed", DTYPES["U8"], (SPANS * CHUNK_BYTES,))]))
    region.peers_hold = lambda version: version == 2
    region.join(tmp_path, lambda _: asyncio.sleep(0), width=3)
    assert set(region.starts) == {1}


def test_a_small_file_that_keeps_changing_size_costs_no_span_of_the_weights(tmp_path: Path) -> None:
    region = Region(keyframe_every=100)
    region.peers_hold = lambda version: version == region.version
    done = Counter[int]()

    async def send(span: int) -> None:
        if done.total() >= 3 * region.version:  # A step is as long as three spans take.
            file = Tensor(f"{FILE_PREFIX}state.json", DTYPES["U8"], (region.version,))
            region.commit(Layout([*LAYOUT.tensors, file]))
            await asyncio.Event().wait()
        done[span] += 1

    assert region.join(tmp_path, send, width=1, retries=True) == region.version > 3
    assert [done[span] for span in range(SPANS)] == [1] * SPANS
