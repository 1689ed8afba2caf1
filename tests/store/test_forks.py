"""A store follows only a log that provably descends from its mark."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import pytest
from msgspec.structs import replace

from tests.protocol.test_log import entry, log_of
from tests.store.branching import Branches
from tests.store.test_other_logs import save_mark
from weightrelay.config import Settings
from weightrelay.errors import Missing, OtherLog, Unavailable
from weightrelay.log.ancestors import Source
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.log.link_files import LinkFiles
from weightrelay.protocol import messages
from weightrelay.protocol.ancestry import RECENT_LINKS, SEGMENT_LINKS, merge, release_branch
from weightrelay.protocol.keeps import remove_keep
from weightrelay.protocol.log import Link, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.messages import Mark
from weightrelay.protocol.retention import is_garbage
from weightrelay.storage.descent import ancestors_at
from weightrelay.storage.stores import Stores
from weightrelay.store.descent import Descent
from weightrelay.store.reader import Reader


class _Scene(Branches):
    """All servers' data was copied at version 2, and the real log went on to version 4."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self.copy = self.publish(LogState("test"), 2)
        self.real = self.publish(self.copy, 4)
        self.in_etcd: Source = self.links
        self.in_a_store: Source = self.links
        self.history: dict[int, Entry | None] = {}  # etcd's, of commits

    def reader(self, state: LogState) -> Reader:
        """Starts the store, which then hears of `state` from another store and from etcd."""
        others: Any = SimpleNamespace(
            read=AsyncMock(return_value=state),
            doubt=lambda: None,
            links=self.in_etcd,
            committed=AsyncMock(side_effect=self.history.get),
            supply=SimpleNamespace(manifest=AsyncMock(side_effect=Missing("no manifest"))),
            link_sources=lambda but: [self.in_a_store],
            marks_in_reach=AsyncMock(return_value=[Mark("other", state, caught_up=True)]),
            all_marks=AsyncMock(return_value=[Mark("other", state, caught_up=True)]),
        )
        mark = HighWaterMark("test", self.folder, of_store=True)
        return Reader("store", Settings(), others, mark, others, others)

    def head_after(self, state: LogState, mark: LogState | None = None) -> int:
        async def start() -> None:
            await reader.catch_up()
            await reader.read()

        if mark:
            save_mark(self.folder, mark)
        self.last_reader = reader = self.reader(state)
        try:
            asyncio.run(start())
        except OtherLog as error:
            assert "does not descend from this store's version" in str(error)
        return reader.seen.version


async def _no_links(_: int) -> list[Link]:
    return []


async def _silent(_: int) -> list[Link]:
    raise Unavailable("no answer in time")


def _stores(ask: Callable[..., Awaitable[bytes]]) -> Stores:
    """Returns the real client of two other stores, which answer through `ask`."""
    cluster = Mock(cluster="test", settings=Settings())
    cluster.stores = [Mock(address="second"), Mock(address="third")]
    return Stores(cluster, MagicMock(cluster=cluster, ask=ask, is_suspect=lambda _: False))


@pytest.fixture
def scene(tmp_path: Path) -> _Scene:
    return _Scene(tmp_path)


@pytest.mark.parametrize("head", [3, 4])
@pytest.mark.parametrize("rival_head", [5, 600])
def test_a_store_stays_at_a_head_that_has_a_rival_in_the_log_also_after_a_restart(
    scene: _Scene, head: int, rival_head: int
) -> None:
    own, rival = scene.publish(scene.copy, head), scene.publish(scene.copy, rival_head)
    assert scene.head_after(rival, own) == head
    assert scene.head_after(rival) == head
    assert [(it.first, it.last) for it in scene.last_reader.descent.set_aside] == [(3, head)]


def test_it_follows_a_log_that_has_its_head(scene: _Scene) -> None:
    assert scene.head_after(scene.publish(scene.real, 600), scene.real) == 600


def test_it_follows_a_log_that_has_lost_only_a_fence(scene: _Scene) -> None:
    assert scene.head_after(scene.publish(scene.real, 8), scene.fence(scene.real)) == 8


def test_it_refuses_a_log_that_lacks_only_a_keep(scene: _Scene) -> None:
    restored = scene.restore(scene.real, 8)
    assert scene.head_after(restored, scene.keep_the_head(scene.real)) == 4
    assert [(it.first, it.last) for it in scene.last_reader.descent.set_aside] == [(4, 4)]


def test_a_keep_that_was_let_go_does_not_stand_in_for_a_later_one(scene: _Scene) -> None:
    copy = scene.change(scene.keep_the_head(scene.real), partial(remove_keep, version=4))
    assert scene.head_after(scene.restore(copy, 8), scene.keep_the_head(copy)) == 4
    assert [(it.first, it.last) for it in scene.last_reader.descent.set_aside] == [(4, 4)]


@pytest.mark.parametrize("rival_head", [4, 8])
@pytest.mark.parametrize("change", [Branches.keep_the_head, Branches.fence])
def test_a_branch_with_more_keeps_or_fences_is_set_aside_and_merged_like_any_other(
    scene: _Scene, change: Callable[[Branches, LogState], LogState], rival_head: int
) -> None:
    own, rival = scene.real, scene.publish(scene.copy, rival_head)
    for _ in range(12):
        own = change(scene, own)
    assert scene.head_after(rival, own) == 4
    assert scene.last_reader.descent.set_aside[0].first == 3
    scene.head_after(merged := merge(rival, own, shared_version=2))
    assert scene.last_reader.seen == merged
    assert scene.head_after(scene.publish(merged, 9)) == 9


@pytest.mark.parametrize("is_third_sound", [True, False])
def test_only_a_store_on_the_same_branch_gives_a_second_opinion(
    scene: _Scene, is_third_sound: bool
) -> None:
    async def ask(address: str, *_: object, **__: object) -> bytes:
        seen = scene.copy if address == "third" and is_third_sound else scene.real
        return messages.encode(Mark(address, seen, caught_up=True))

    async def vouch() -> LogState:
        with patch.object(reader._stores, "second_mark", _stores(ask).second_mark, create=True):
            return await reader.vouch()

    save_mark(scene.folder, rival := scene.publish(scene.copy, 8))
    reader = scene.reader(rival)
    if is_third_sound:
        assert asyncio.run(vouch()) == rival
    else:
        with (
            patch("weightrelay.store.reader._SECOND_TIMEOUT_S", 0.1),
            pytest.raises(Unavailable, match="another branch"),
        ):
            asyncio.run(vouch())


def test_an_empty_store_takes_no_side_between_two_branches(scene: _Scene) -> None:
    reader = scene.reader(scene.publish(scene.copy, 8))
    marks = AsyncMock(return_value=[Mark("other", scene.real, caught_up=True)])
    with patch.object(reader._stores, "all_marks", marks), pytest.raises(OtherLog):
        asyncio.run(reader.catch_up())
    assert not reader.has_caught_up


def test_a_restore_gets_the_links_that_only_the_bucket_has(scene: _Scene) -> None:
    async def ask(_: str, __: str, path: str, **___: object) -> bytes:
        request = Mock(match_info={"segment": "0"}, query=path.partition("?")[2])
        body = (await empty_store.get_links(request)).body
        assert isinstance(body, bytes)
        return body

    mark = HighWaterMark("test", scene.folder, of_store=True)
    empty_store = Descent("store", Mock(), mark, Mock(), in_bucket=[scene.links])
    ancestors = ancestors_at(_stores(ask), Mock())
    assert asyncio.run(ancestors.descends(scene.publish(scene.real, 30), scene.real))


@pytest.mark.parametrize("has_links", [True, False])
@pytest.mark.parametrize("has_a_keep", [True, False])
def test_the_manifests_prove_a_head_that_no_link_reaches(
    scene: _Scene, has_links: bool, has_a_keep: bool
) -> None:
    """The mark is from before the first link, or the links between are lost."""
    real = scene.keep_the_head(scene.real) if has_a_keep else scene.real
    restored = scene.restore(scene.publish(scene.real, 30), 40)
    scene.in_etcd = scene.in_a_store = _no_links
    manifests = AsyncMock(return_value=[Mock(entry=real.head)])
    with patch("weightrelay.storage.descent.manifests_of", manifests):
        head = scene.head_after(restored, real if has_links else replace(real, links=()))
    assert head == (4 if has_a_keep else 40)


def test_it_refuses_a_fork_though_its_mark_is_damaged(scene: _Scene) -> None:
    save_mark(scene.folder, scene.real, is_damaged=True)
    assert scene.head_after(scene.publish(scene.copy, 8)) == 4
    assert scene.head_after(scene.publish(scene.real, 8)) == 8


def test_it_follows_a_restore_only_from_its_own_branch(scene: _Scene) -> None:
    assert scene.head_after(scene.restore(scene.publish(scene.copy, 7), 8), scene.real) == 4
    assert scene.head_after(scene.restore(scene.real, 8)) == 8


@pytest.mark.parametrize("rival_head", [7, 30])
def test_a_fork_is_noticed_though_etcd_has_lost_its_history(scene: _Scene, rival_head: int) -> None:
    restored = scene.restore(scene.publish(scene.copy, rival_head), 40)
    scene.in_etcd = _no_links
    assert scene.head_after(restored, scene.real) == 4
    scene.in_a_store = _no_links
    assert scene.head_after(restored) == 4


@pytest.mark.parametrize("real_head", [5, 30])
def test_a_store_that_was_behind_follows_a_restore_from_its_own_branch(
    scene: _Scene, real_head: int
) -> None:
    """etcd stayed on the copy, so all that it has on record is the other branch's."""
    rivals = Branches()
    scene.history[4] = rivals.publish(scene.copy, 4).head
    scene.in_etcd = rivals.links
    restored = scene.restore(scene.publish(scene.real, real_head), 40)
    assert scene.head_after(restored, scene.real) == 40


def test_a_store_that_is_a_few_changes_behind_asks_nobody(scene: _Scene) -> None:
    later = scene.publish(scene.real, 4 + RECENT_LINKS - 1)
    scene.in_etcd = scene.in_a_store = _silent
    assert scene.head_after(later, scene.real) == later.version


def test_a_silent_source_of_links_is_waited_for_and_is_no_fork(scene: _Scene) -> None:
    later = scene.publish(scene.real, 30)
    scene.in_etcd, scene.in_a_store = _no_links, _silent
    with pytest.raises(Unavailable, match="links"):
        scene.head_after(later, scene.real)
    scene.in_etcd, scene.in_a_store = _silent, scene.links
    assert scene.head_after(later) == 30


def test_a_false_link_proves_nothing(scene: _Scene) -> None:
    async def forged(segment: int) -> list[Link]:
        return [replace(it, place=scene.real.links[-1].place) for it in await scene.links(segment)]

    scene.in_etcd = scene.in_a_store = forged
    assert scene.head_after(scene.publish(scene.copy, 30), scene.real) == 4


def test_a_merged_branch_is_followed_from_and_is_garbage_only_once_it_is_released(
    scene: _Scene,
) -> None:
    merged = merge(scene.publish(scene.copy, 8), scene.real, shared_version=2)
    assert scene.head_after(merged, scene.real) == 8
    assert scene.real.head and not is_garbage(scene.real.head.attempt, merged, chain=())
    released = release_branch(merged, merged.set_aside[0].name)
    assert is_garbage(scene.real.head.attempt, released, chain=())


def test_an_empty_store_copies_all_links_and_again_those_that_rot(scene: _Scene) -> None:
    def held() -> set[Link]:
        return {it for segment in range(3) for it in LinkFiles(scene.folder).read(segment)}

    state = scene.publish(scene.real, 2 * SEGMENT_LINKS)
    for _ in range(2):
        assert scene.head_after(state) == state.version and held() != set(scene.all_links)
        with patch("weightrelay.store.descent._KEEP_EVERY_S", 0):
            asyncio.run(scene.last_reader.descent.keep_links())
        assert held() == set(scene.all_links)
        (scene.folder / "links/1").write_bytes(b"rot")


def test_the_links_of_a_saved_mark_are_on_the_disk_or_in_the_mark(scene: _Scene) -> None:
    mark, state = HighWaterMark("test", scene.folder, of_store=True), scene.real
    mark.note_caught_up()
    for version in range(5, 25):
        mark.expect()(state := scene.publish(state, version))
        asyncio.run(mark.save_or_raise())
        assert {*LinkFiles(scene.folder).read(0), *state.links} >= set(list(scene.all_links)[1:])


@pytest.mark.parametrize(("on_record", "head"), [(entry(4), 30), (entry(4, 2), 4), (None, 4)])
def test_a_mark_from_before_the_first_link_is_proven_by_etcd_s_history(
    scene: _Scene, on_record: Entry | None, head: int
) -> None:
    later = scene.publish(log_of(9), 30)
    scene.history = {4: on_record, 30: later.head}
    assert scene.head_after(later, log_of(4)) == head


def test_that_history_proves_nothing_of_a_branch_that_it_lacks(scene: _Scene) -> None:
    scene.history = {4: entry(4)}
    assert scene.head_after(replace(log_of(9), head=entry(9, fence=2)), log_of(4)) == 4


def test_the_mark_at_which_the_links_begin_needs_no_history(scene: _Scene) -> None:
    assert scene.head_after(scene.publish(log_of(4), 30), log_of(4)) == 30
