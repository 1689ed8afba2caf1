"""A cluster that moves to a bucket in which an earlier one of its name has left its versions."""

import asyncio
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.protocol.test_log import entry
from tests.store.branching import Branches
from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Missing, Unavailable
from weightrelay.log.ancestors import Ancestors
from weightrelay.log.link_files import LinkFiles
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.storage.bucket import BucketHighWaterMarks
from weightrelay.store.bucket_links import BucketLinks
from weightrelay.store.durable import DurableBucket

OURS, THEIRS = 1, 2  # the nonces of each log's attempts


def _entry(nonce: int, version: int) -> Entry:
    return replace(entry(version), attempt=Attempt(version, 1, nonce))


def _log(nonce: int, version: int, origin: int = 1, epoch: int = 0, floor: int = 0) -> LogState:
    """With an `origin` of 0, it is of the fourth format."""
    return LogState(
        "lab",
        epoch,
        revision=version,
        head=_entry(nonce, version),
        keyframes=(Keyframe(_entry(nonce, floor or version), 1, compacted=False),),
        origin=Attempt(origin, 1, nonce) if origin else None,
    )


class _Scene:
    def __init__(self, mark: LogState, state: LogState, on_record: Entry | None = None) -> None:
        self.objects: dict[str, bytes] = {}
        self.server = Mock(
            cluster_name="lab",
            put=lambda key, data, *_: self.objects.update({key: data}),
            get=self.objects.__getitem__,
            sizes_in=lambda _: [key.removeprefix("seen/") for key in self.objects],
        )
        self.marks = BucketHighWaterMarks(self.server)
        self.marks.add(mark)
        ask = AsyncMock(side_effect=lambda work, *given: work(*given))
        bucket = Mock(ask=ask, trouble=None, marks=self.marks)
        self.reader = reader = Mock(read=AsyncMock(return_value=state))
        log = Mock(committed=AsyncMock(return_value=on_record))
        self.durable = DurableBucket(bucket, Mock(), Mock(), reader, Mock(seen=state), log, Mock())

    def assert_refused(self) -> None:
        before, durable = dict(self.objects), self.durable
        take_stock = partial(durable.with_marks, Mock())
        for use in durable.read_log, take_stock, partial(durable.mark_epoch, 9, None):
            with pytest.raises(BadLog, match="another cluster"):
                asyncio.run(use())
        assert self.objects == before and durable.status()["bucket_trouble"]


@pytest.mark.parametrize(
    ("mark", "state", "on_record"),
    [
        (_log(OURS, 4), _log(OURS, 20_000, epoch=3), None),
        (_log(OURS, 4, origin=0), _log(OURS, 7, origin=6), _entry(OURS, 4)),
        (_log(OURS, 4, origin=0, floor=1), _log(OURS, 7, origin=0, epoch=3, floor=1), None),
    ],
)
def test_a_bucket_is_used_if_its_marks_are_of_this_log_whoever_signed_them(
    mark: LogState, state: LogState, on_record: Entry | None
) -> None:
    scene = _Scene(mark, state, on_record)
    assert asyncio.run(scene.durable.read_log()) == state == scene.marks.newest()
    assert scene.durable.status()["bucket_trouble"] is None


@pytest.mark.parametrize("ended_in_a_restore", [False, True])
@pytest.mark.parametrize(
    ("mark", "state", "on_record"),
    [
        (_log(THEIRS, 4), _log(OURS, 20_000), None),
        (_log(THEIRS, 4), _log(OURS, 7, epoch=3), None),
        (_log(THEIRS, 9, epoch=3), _log(OURS, 7), None),
        (_log(THEIRS, 9, origin=0), _log(OURS, 7), None),
        (_log(THEIRS, 4, origin=0), _log(OURS, 7, origin=6, epoch=3), None),
        (_log(THEIRS, 4, origin=0), _log(OURS, 7, origin=0), _entry(OURS, 4)),
    ],
)
def test_a_bucket_with_another_log_s_marks_is_left_as_it_is(
    mark: LogState, state: LogState, on_record: Entry | None, ended_in_a_restore: bool
) -> None:
    scene = _Scene(mark, state, on_record)
    if ended_in_a_restore:
        scene.marks.add_epoch(mark.epoch + 1, mark.origin)
    scene.assert_refused()


def test_a_failed_read_of_another_log_s_mark_does_not_replace_it() -> None:
    scene = _Scene(_log(THEIRS, 4), _log(OURS, 7))
    get, scene.server.get = scene.server.get, Mock(side_effect=Unavailable("no answer in time"))
    with pytest.raises(Unavailable):
        asyncio.run(scene.durable.read_log())
    scene.server.get = get
    scene.assert_refused()


def test_a_bucket_whose_mark_is_on_another_branch_is_left_as_it_is() -> None:
    branches = Branches()
    real = branches.publish(copy := branches.publish(LogState("test"), 2), 4)
    rival, later = branches.publish(copy, 30), branches.publish(real, 30)
    for state in rival, later:
        scene = _Scene(real, state)
        scene.reader.descent = Ancestors(lambda: [branches.links], AsyncMock())
        with suppress(BadLog):
            asyncio.run(scene.durable.read_log())
        assert scene.marks.newest() == (real if state is rival else later)
        assert scene.durable.is_of_this_log == (state is later)


def test_a_store_that_lags_takes_no_link_out_of_the_bucket(tmp_path: Path) -> None:
    branches, objects = Branches(), dict[str, bytes]()

    def get(key: str) -> bytes:
        if key not in objects:
            raise Missing(key)
        return objects[key]

    def listing(folder: str) -> list[str]:
        return [key.rpartition("/")[2] for key in objects if key.startswith(f"{folder}/")]

    server = Mock(put=objects.__setitem__, get=get, sizes_in=listing)
    bucket = Mock(ask=AsyncMock(side_effect=lambda work, *given: work(*given)), objects=server)
    branches.publish(LogState("test"), 20)
    links = list(branches.all_links)
    for store, held in ("a", links), ("b", links[:5]), ("a", links[:1]):
        (files := LinkFiles(tmp_path)).note(held)
        asyncio.run((in_bucket := BucketLinks(bucket, files, store)).upload({0}))
        assert set(asyncio.run(in_bucket.read(0))) == set(links)


def test_a_stray_copy_of_a_mark_is_not_waited_for_to_be_signed_again() -> None:
    scene = _Scene(_log(OURS, 4), _log(OURS, 4))
    assert scene.marks.newest() and scene.marks.seal
    [scene.objects["seen/copy"]] = scene.objects.values()
    assert scene.marks.newest() and not scene.marks.seal
