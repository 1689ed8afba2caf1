"""A joiner under a head that keeps moving. Its peers are played by the `build` that it is given."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, cast

import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.config import Settings
from weightrelay.errors import Missing
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.fanout import Guide
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor
from weightrelay.worker.buffers import Buffer, Buffers
from weightrelay.worker.building.joiner import Joiner

SPANS, KEYFRAME_EVERY = 12, 2
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (SPANS * CHUNK_BYTES,))])


class Region:
    """Stands in for both the worker's view of the head and its supply."""

    guide, is_current = Guide(has_donors=True), False

    def __init__(self) -> None:
        self.manifests: list[Manifest] = []
        self.gifts = Counter[int]()  # by span
        self.commit()

    @property
    def version(self) -> int:
        return len(self.manifests)

    def commit(self) -> None:
        base, version = self.manifests[-1].entry if self.manifests else None, self.version + 1
        hashes, pieces = bytes([version]) * HASH_BYTES * SPANS, [PieceInfo(0, SPANS, 1, b"")]
        made = Manifest.make(Attempt(version, 1, 1), base, LAYOUT, hashes, pieces, {})
        self.manifests.append(made)
        kept = (Keyframe(each.entry, 1, True) for each in self.manifests[::KEYFRAME_EVERY][-2:])
        self.state = LogState("test", head=made.entry, keyframes=tuple(kept))

    async def find_donors(self) -> None: ...

    async def change_relay(self) -> None: ...

    async def manifest(self, attempt: Attempt) -> Manifest:
        if attempt.version < self.state.floor:
            raise Missing("it is no longer kept")
        return self.manifests[attempt.version - 1]

    def join(self, folder: Path, give: Callable[[int], Awaitable[None]], width: int) -> int | None:
        """Returns the oldest version that the standby buffer is left with."""

        async def build(standby: Buffer, route: Route, target: Manifest, span: range) -> None:
            if route.origin is None:
                self.gifts[span.start] += 1
                await give(span.start)
            standby.end_write(span, list(map(target.chunk_hash, span)), 0.0)

        region = cast(Any, self)
        joiner = Joiner(region, region, Buffers(folder, Settings()), build, SPANS)
        oldest = asyncio.run(asyncio.wait_for(joiner.gather(width), 30))
        return oldest.version if oldest else None


def test_a_join_that_outlasts_retention_keeps_what_it_has_gathered(tmp_path: Path) -> None:
    region = Region()

    async def give_in_a_whole_step(_: int) -> None:
        await asyncio.sleep(0)
        region.commit()

    oldest = region.join(tmp_path, give_in_a_whole_step, width=1)
    assert oldest is not None and oldest >= region.state.floor > KEYFRAME_EVERY
    assert region.gifts == dict.fromkeys(range(SPANS), 1)


def test_a_gift_that_fails_does_not_cost_those_that_are_on_their_way(tmp_path: Path) -> None:
    region, failed = Region(), asyncio.Event()

    async def give(span: int) -> None:
        if span == 2 and not failed.is_set():
            region.commit()
            failed.set()
            raise Missing("its donor has moved on")
        await failed.wait()
        await asyncio.sleep(0.01)

    assert region.join(tmp_path, give, width=3) == 2
    assert region.gifts == dict.fromkeys(range(SPANS), 1) | {2: 2}


def test_one_refusal_does_not_send_a_joiner_to_the_relays_keyframe(tmp_path: Path) -> None:
    region = Region()

    async def give(span: int) -> None:
        if span == 5 and region.gifts[span] == 1:
            raise Missing("its donor has yet to build the head")

    assert region.join(tmp_path, give, width=1) == 1


def test_what_is_gathered_follows_the_head_so_that_no_old_delta_is_needed(tmp_path: Path) -> None:
    region = Region()

    async def give_in_a_whole_step(span: int) -> None:
        if span < SPANS - 1:
            region.commit()

    assert region.join(tmp_path, give_in_a_whole_step, width=1) == region.version


def test_donors_that_give_one_span_between_refusals_are_left_within_90_s(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    region, step_s = Region(), 15
    monkeypatch.setattr("weightrelay.worker.building.joiner.now_s", lambda: region.version * step_s)

    async def give(_: int) -> None:
        if region.gifts.total() % 2 == 0:
            region.commit()
            raise Missing("it has wasted a whole step")

    assert region.join(tmp_path, give, width=1) is None
    assert region.version * step_s < 90
