"""What a new publisher makes of a head whose manifest it can't get."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay.errors import Missing, Unavailable
from weightrelay.publisher.previous import Files, Options, Previous
from weightrelay.weights.layout import Layout


@pytest.mark.parametrize("error", [Unavailable, Missing])
def test_files_that_are_to_be_kept_are_never_left_out(error: type[Exception]) -> None:
    async def files(keep_files: bool) -> Files:
        previous = Previous(Mock(manifest=AsyncMock(side_effect=error("no manifest"))), 0)
        options = Options(keyframe=True, new_layout=True, keep_files=keep_files)
        await previous.check(Mock(version=3), Layout([]), options)
        return await previous.files_for(Layout([]), options)

    assert asyncio.run(files(keep_files=False)) == {}
    with pytest.raises(error, match="the files of version 3"):
        asyncio.run(files(keep_files=True))
