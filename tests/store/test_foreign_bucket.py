"""A cluster that moves to a bucket in which an earlier one of its name has left its versions."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.protocol.test_log import entry, log_of
from weightrelay.errors import BadLog
from weightrelay.protocol.manifest import Entry
from weightrelay.store.durable import DurableBucket


@pytest.mark.parametrize(
    ("on_record", "is_signed", "is_own"),
    [
        (entry(4), False, True),  # by a key that has been retired
        (replace(entry(4), hash="other"), True, False),
        (None, True, True),
        (None, False, False),
    ],
)
def test_a_bucket_is_used_only_if_its_marks_are_of_this_log(
    on_record: Entry | None, is_signed: bool, is_own: bool
) -> None:
    bucket = Mock(ask=AsyncMock(side_effect=lambda work, *given: work(*given)), trouble=None)
    bucket.marks.newest.return_value = log_of(4)
    bucket.marks.newest_signed.return_value = log_of(4) if is_signed else None
    reader = Mock(read=AsyncMock(return_value=log_of(7)))
    log = Mock(committed=AsyncMock(return_value=on_record))
    durable = DurableBucket(bucket, Mock(), Mock(), reader, Mock(), log, Mock())
    if is_own:
        assert asyncio.run(durable.read_log()) == log_of(7)
    else:
        for use in durable.read_log, partial(durable.mark_epoch, 1):
            with pytest.raises(BadLog, match="another cluster"):
                asyncio.run(use())
    assert bucket.marks.add.called == is_own == (durable.status()["bucket_trouble"] is None)
