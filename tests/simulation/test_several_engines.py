"""The real dispatcher and loaders of one host on virtual time, with a version every 90 s."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest

from tests.simulation.loop import Loop
from tests.simulation.world import World
from weightrelay.config import EngineSettings, Settings
from weightrelay.errors import BadWeights, Stale
from weightrelay.runtime.retries import forever
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Load
from weightrelay.worker.serving.dispatcher import Dispatcher
from weightrelay.worker.serving.turns import Turn
from weightrelay.worker.single_buffer import SingleBuffer
from weightrelay.worker.standin_engine import StandinEngine
from weightrelay.worker.timeline import Timeline

LAYOUT = Layout([Tensor("w", DTYPES["U8"], (8,))])


class Engine(StandinEngine):
    maps_buffer = False
    load_s, start_s, answer_s, was_cancelled = 0.25, 0.0, 0.0, False
    diverged_version = 0

    async def load(self, load: Load) -> None:
        start_s, self.start_s = self.start_s, 0.0
        try:
            await asyncio.sleep(start_s)
            await load.until_written()
            await asyncio.sleep(self.load_s)
        except asyncio.CancelledError:
            self.was_cancelled = True
            raise
        if load.version == self.diverged_version:
            raise BadWeights("its logits are NaN")
        await super().load(load)

    async def holds(self, token: str) -> bool:
        await asyncio.sleep(self.answer_s)
        return await super().holds(token)


class Host:
    def __init__(self, folder: Path) -> None:
        self.world, self.engines = World(seed=1), [Engine(Mock()) for _ in range(4)]
        self.world.outside.rate = 1.0
        self.buffers = SingleBuffer(folder, Settings())
        self.watcher = Mock(version=0, timeline=Timeline(), changes=Notifier(), read=None)
        alone = Mock(hosts=[Mock()], lack=lambda: None, until_lost=lambda _: asyncio.Future())
        admission = Mock(replica=alone, confirm=AsyncMock(), newest_pinned=0, is_closed=False)
        settings, drain_s = EngineSettings("standin"), Settings().drain_s
        self.dispatcher = Dispatcher(
            self.engines, settings, drain_s, admission, self.watcher, self.buffers
        )

    @property
    def versions(self) -> list[int]:
        return [it.version for it in self.dispatcher.loaders]

    def play(self, story: Callable[["Host"], Awaitable[None]]) -> None:
        async def tell() -> None:
            await self.publish()
            await asyncio.sleep(90)
            await story(self)

        loop = Loop(self.world, self.world.outside)
        loops = [it.run() for it in self.dispatcher.loaders]
        tasks = [*map(loop.create_task, [*loops, forever("share", self.dispatcher.sharing.look)])]
        telling = loop.create_task(tell())
        with patch("time.clock_gettime", lambda _: loop.time()):
            while not (telling.done() or self.world.now_s > 2000):
                self.world.run(10)
            assert not any(it.done() for it in tasks)
            for task in asyncio.all_tasks(loop):
                task.cancel()
            self.world.run(1)
        asyncio._set_running_loop(None)
        loop.close()
        telling.result()

    async def publish(self) -> None:
        self.watcher.version = version = self.buffers.version + 1
        self.watcher.timeline.mark(version, "hear")
        self.watcher.changes.announce()
        await self.buffers.drain_standby()
        await self.buffers.claim_standby(LAYOUT)
        manifest = Mock(version=version, hash="", labels={}, layout=LAYOUT, chunk_hashes=b"")
        self.buffers.stage(manifest, 0)
        self.buffers.swap()

    async def admit(self, count: int) -> list[Turn]:
        return await asyncio.gather(*(self.dispatcher.admit() for _ in range(count)))

    def spread_of(self, turns: list[Turn]) -> list[int]:
        counts = Counter(it.traffic.engine for it in turns)
        return [counts[it] for it in self.engines]


def story(test: Callable[[Host], Awaitable[None]]) -> Callable[[Path], None]:
    return lambda tmp_path: Host(tmp_path).play(test)


@story
async def test_the_first_engine_to_swap_takes_only_its_share(host: Host) -> None:
    for engine in host.engines[1:]:
        engine.load_s = 5
    await host.publish()
    await asyncio.sleep(0.1)
    turns = await host.admit(400)
    assert (host.spread_of(turns), {it.load.version for it in turns}) == ([100] * 4, {2})


@story
async def test_a_few_requests_wait_for_no_other_engine(host: Host) -> None:
    for engine in host.engines[1:]:
        engine.load_s = 5
    await host.publish()
    await asyncio.sleep(1)
    assert (host.spread_of(await host.admit(30)), host.versions) == ([30, 0, 0, 0], [2, 1, 1, 1])


@story
async def test_no_request_waits_long_for_an_engine_that_hangs(host: Host) -> None:
    host.engines[3].load_s, began_s = 500, host.world.now_s
    await host.publish()
    await asyncio.sleep(0.1)
    assert host.spread_of(await host.admit(600)) == [200, 200, 200, 0]
    assert host.world.now_s - began_s < 14


@story
async def test_an_engine_that_is_slow_to_answer_gets_no_new_request(host: Host) -> None:
    host.engines[0].answer_s = 1000
    await asyncio.sleep(2.5)
    assert host.spread_of(await host.admit(6)) == [0, 2, 2, 2]


@story
async def test_a_start_that_outlasts_versions_delays_none_and_is_not_cancelled(host: Host) -> None:
    starting = host.engines[0]
    starting.start_s, starting.load_s = 400, 35
    await starting.close()
    for version in range(2, 8):
        await asyncio.sleep(90)
        await asyncio.wait_for(host.publish(), 1)
        await asyncio.sleep(1)
        assert host.versions[1:] == [version] * 3
    await asyncio.sleep(36)
    assert (host.versions, starting.was_cancelled) == ([7] * 4, False)


@story
async def test_a_load_that_has_given_up_the_buffer_never_serves(host: Host) -> None:
    host.engines[0].load_s = 100
    await host.publish()
    await asyncio.sleep(90)
    await host.publish()
    await asyncio.sleep(20)
    assert host.versions == [1, 3, 3, 3]


@story
async def test_nothing_older_is_admitted_after_the_newest_engine_has_died(host: Host) -> None:
    for engine in host.engines[1:]:
        engine.load_s = 50
    await host.publish()
    await asyncio.sleep(1)
    host.engines[0].load_s = 500
    await host.engines[0].close()
    await asyncio.sleep(2)
    with pytest.raises(Stale):
        await host.admit(1)
    await asyncio.sleep(20)
    assert {it.load.version for it in await host.admit(8)} == {2}


@story
async def test_an_engine_that_is_slow_keeps_the_buffer_while_no_other_serves(host: Host) -> None:
    for engine in host.engines:
        engine.load_s = 100
    await host.publish()
    await asyncio.sleep(1)
    await host.publish()
    assert host.versions == [2] * 4


@story
async def test_an_engine_that_hangs_keeps_no_rollback_from_the_others(host: Host) -> None:
    host.engines[3].load_s = 500
    for engine in host.engines:
        engine.diverged_version = 2
    await host.publish()
    await asyncio.sleep(90)
    await asyncio.wait_for(host.publish(), 1)
    await asyncio.sleep(1)
    assert host.versions == [3, 3, 3, 1]


@story
async def test_engines_that_retry_a_bad_version_let_the_next_one_in(host: Host) -> None:
    for number, engine in enumerate(host.engines):
        engine.diverged_version, engine.load_s = 2, 27 - 2 * number
    await host.publish()
    await asyncio.sleep(75)
    await asyncio.wait_for(host.publish(), 1)
    await asyncio.sleep(55)
    assert host.versions == [3] * 4


@story
async def test_requests_wait_for_a_swap_rather_than_go_to_a_silent_engine(host: Host) -> None:
    host.engines[0].answer_s = 1000
    vars(host.engines[0]).update(check=lambda _: asyncio.sleep(1000))
    await asyncio.sleep(2.5)
    for engine in host.engines[1:]:
        engine.load_s = 5
    await host.publish()
    await asyncio.sleep(1)
    assert host.spread_of(await host.admit(12))[0] == 0


@story
async def test_engines_that_start_together_all_finish_though_the_head_moves(host: Host) -> None:
    for number, engine in enumerate(host.engines):
        engine.start_s = 300 + 20 * number
    await host.publish()
    await asyncio.sleep(1)
    host.watcher.version = 6
    await asyncio.sleep(370)
    assert host.versions == [2] * 4


@story
async def test_an_engine_that_is_still_checking_gets_no_request_for_its_older_version(
    host: Host,
) -> None:
    vars(host.engines[0]).update(check=lambda _: asyncio.sleep(8))
    await host.publish()
    await asyncio.sleep(2)
    assert host.versions == [1, 2, 2, 2]
    assert {it.load.version for it in await host.admit(8)} == {2}
