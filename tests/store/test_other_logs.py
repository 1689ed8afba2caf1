"""A store follows no log for which it would delete another's versions."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.protocol.test_log import entry, log_of
from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Missing
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol import messages
from weightrelay.protocol.committing import take_fence
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.restoring import begin_restore, finish_restore
from weightrelay.store.descent import Descent


def save_mark(folder: Path, state: LogState, *, is_damaged: bool = False) -> None:
    mark = HighWaterMark(state.cluster, folder, of_store=True)
    mark.adopt(state)
    mark.note_caught_up()
    asyncio.run(mark.save_or_raise())
    if is_damaged:
        (folder / "seen").write_bytes((folder / "seen").read_bytes()[:-1])


def _follow(folder: Path, state: LogState, *, of_store: bool = True) -> None:
    mark = HighWaterMark("test", folder, of_store=of_store)
    if of_store:
        log = Mock(committed=AsyncMock(side_effect=entry))
        stores = Mock(supply=Mock(manifest=AsyncMock(side_effect=Missing("no manifest"))))
        asyncio.run(Descent("store", log, mark, stores).check(state, mark.seen))
    mark.expect()(state)


def _restored_without_a_mark(keyframe: Entry, version: int) -> LogState:
    state = begin_restore(LogState("test"), 9, 4, 4, 15.0)
    return finish_restore(state, 9, entry(version, 5), (Keyframe(keyframe, 1, compacted=False),))


_OTHER_UPLOAD = replace(entry(1), attempt=Attempt(1, 1, 99))
_OLD_FORMAT = replace(log_of(4), origin=None)


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize(("versions", "restored"), [(1, 2), (4, 1_000_002)])
def test_a_store_refuses_another_log_whose_first_commit_is_a_restore(
    tmp_path: Path, versions: int, restored: int, is_damaged: bool
) -> None:
    save_mark(tmp_path, log_of(versions), is_damaged=is_damaged)
    with pytest.raises(BadLog, match="--data-root"):
        _follow(tmp_path, _restored_without_a_mark(_OTHER_UPLOAD, restored))


def test_so_does_one_whose_mark_is_from_before_origins(tmp_path: Path) -> None:
    save_mark(tmp_path, _OLD_FORMAT)
    with pytest.raises(BadLog, match="--data-root"):
        _follow(tmp_path, _restored_without_a_mark(_OTHER_UPLOAD, 1_000_002))


@pytest.mark.parametrize("seen", [log_of(4), _OLD_FORMAT])
def test_a_shared_keyframe_does_not_prove_that_a_restore_has_its_later_commits(
    tmp_path: Path, seen: LogState
) -> None:
    save_mark(tmp_path, seen)
    with pytest.raises(BadLog, match="--data-root"):
        _follow(tmp_path, _restored_without_a_mark(entry(1), 5))
    _follow(tmp_path, _restored_without_a_mark(entry(4), 5))


def test_a_worker_follows_one_that_has_left_all_its_commits_behind(tmp_path: Path) -> None:
    save_mark(tmp_path, log_of(4))
    _follow(tmp_path, _restored_without_a_mark(entry(40), 50), of_store=False)


@pytest.mark.parametrize(
    "other",
    [take_fence(LogState("test"), 1, 15.0), replace(log_of(7), origin=_OTHER_UPLOAD.attempt)],
)
@pytest.mark.parametrize("has_a_copy", [True, False])
def test_a_store_whose_mark_is_damaged_follows_only_its_own_log(
    tmp_path: Path, other: LogState, has_a_copy: bool
) -> None:
    save_mark(tmp_path, log_of(4), is_damaged=True)
    if not has_a_copy:
        (tmp_path / "seen-copy").unlink()
    with pytest.raises(BadLog):
        _follow(tmp_path, other)
    _follow(tmp_path, log_of(9))
    _follow(tmp_path, replace(log_of(9), epoch=5))
    assert not HighWaterMark("test", tmp_path, of_store=True).caught_up


def test_an_idle_store_notes_an_origin_that_its_folder_lacks(tmp_path: Path) -> None:
    (tmp_path / "seen").write_bytes(messages.seal(log_of(4)))
    asyncio.run(HighWaterMark("test", tmp_path, of_store=True).scrub())
    for name in "seen", "seen-copy":
        (tmp_path / name).unlink()
    assert HighWaterMark("test", tmp_path, of_store=True).seen.origin == entry(1).attempt
