"""A restore may drop the version that a worker is waiting for."""

import asyncio
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.protocol.test_log import entry, log_of
from weightrelay.errors import Unavailable
from weightrelay.runtime.waiting import Notifier
from weightrelay.worker.building.builder import Builder


def test_the_wait_for_the_head_s_manifest_ends_though_it_began_after_the_restore() -> None:
    state = log_of(2)

    async def wait() -> None:
        watcher = Mock(state=state, changes=Notifier())
        builder = Mock(_watcher=watcher, _due_state=state, _due_before=lambda _: None)
        builder._buffers = Mock(standby_pins=[], manifest=Mock(entry=entry(1)))
        builder._until_earlier_is_due = lambda *_: asyncio.Event().wait()
        builder._fail_on_restore = partial(Builder._fail_on_restore, builder)

        async def fetch_after_a_restore(_: object) -> None:
            watcher.state = replace(state, epoch=state.epoch + 1)
            watcher.changes.announce()
            await asyncio.Event().wait()

        builder._swarm.manifest = fetch_after_a_restore
        await asyncio.wait_for(Builder._until_buildable(builder), 20)

    with pytest.raises(Unavailable, match="restored"):
        asyncio.run(wait())
