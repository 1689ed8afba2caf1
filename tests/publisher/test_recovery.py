"""A publisher that fetches its base while the stores compact the chain."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

import pytest

from weightrelay.errors import Missing
from weightrelay.publisher import recovery


def route_from(*keyframes: int) -> object:
    """Each read of the log names the next of these keyframes. Only version 15 is still kept."""

    async def find_route(_supply: object, origin: int, _head: object) -> int:
        if origin != 15:
            raise Missing(f"version {origin} is no longer kept")
        return origin

    stores = Mock(quorum_read=AsyncMock(side_effect=[Mock(keyframes=(it,)) for it in keyframes]))
    with (
        patch.object(recovery, "find_route", find_route),
        patch.object(recovery, "newest_keyframe", lambda state, _: state.keyframes[-1]),
    ):
        return asyncio.run(recovery.Recovery(stores, Mock(), 1, 1)._route_from_keyframe(Mock()))


def test_a_chain_that_is_released_while_it_is_read_gives_way_to_the_newer_one() -> None:
    assert route_from(1, 4, 15) == 15


def test_a_chain_that_the_log_still_names_is_missing() -> None:
    with pytest.raises(Missing, match="version 4"):
        route_from(1, 4, 4)
