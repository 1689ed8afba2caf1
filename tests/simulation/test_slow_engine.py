"""The real loader and buffers on virtual time, with a slow engine and rollouts that never end."""

import asyncio
import contextlib
import math
import random
from collections.abc import AsyncGenerator, Callable, Coroutine, Sequence
from functools import partial
from itertools import accumulate
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import AsyncMock, Mock, patch

import pytest

from tests.simulation.loop import Loop
from tests.simulation.world import World
from weightrelay.config import EngineSettings, Settings
from weightrelay.errors import Stale, Unavailable
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.engine import Json, Load, Request
from weightrelay.worker.serving.deadlines import _DUE_S, Deadlines
from weightrelay.worker.serving.dispatcher import Dispatcher
from weightrelay.worker.serving.gateway import Gateway
from weightrelay.worker.serving.replies import Whole
from weightrelay.worker.single_buffer import SingleBuffer
from weightrelay.worker.timeline import Timeline

_LAYOUT = Layout([Tensor("w", DTYPES["U8"], (8,))])
_SETTINGS = Settings()


class _Worker:
    """It is its own engine, builder and watcher of the head."""

    buffers_kind = Buffers
    read = Mock(lease_s=_SETTINGS.lease_s)

    def __init__(self, folder: Path, load_s: float, build_s: float, maps_buffer: bool) -> None:
        self.world, self.timeline = World(seed=1), Timeline()
        self.world.outside.rate = 1.0
        self.load_s, self.build_s, self.maps_buffer = load_s, build_s, maps_buffer
        self.version = 0
        self.arrives_s: dict[int, float] = {}  # for a version whose pieces are slow to come
        self.published_s: dict[int, float] = {}
        self.built_s: dict[int, float] = {}
        self.served_s: dict[int, float] = {}
        self.cut_s: dict[int, float] = {}
        self._buffers = self.buffers_kind(folder, _SETTINGS)
        alone = Mock(hosts=[Mock()], lack=lambda: None, until_lost=lambda _: asyncio.Future())
        admission = Mock(replica=alone, confirm=AsyncMock(), newest_pinned=0, is_closed=False)
        me, settings = cast(Any, self), EngineSettings("unused")
        self._dispatcher = Dispatcher(
            self._engines(), settings, _SETTINGS.drain_s, admission, me, self._buffers
        )
        self._loader = self._dispatcher.loaders[0]

    def _engines(self) -> list[Any]:
        return [self]

    def _loops(self) -> list[Callable[[], Coroutine[Any, Any, None]]]:
        return [self._loader.run, self._build, self._ask]

    def longest_wait_s(self, publishes_s: list[float]) -> float:
        """For a version after the first."""
        world, loop = self.world, Loop(self.world, self.world.outside)
        for at_s in (0, *publishes_s):
            loop.call_later(at_s, self._publish)
        for work in self._loops():
            loop.create_task(work())
        with patch("time.clock_gettime", lambda _: loop.time()):
            world.run(publishes_s[-1] + 60)
            for task in asyncio.all_tasks(loop):
                task.cancel()
            world.run(1)
        asyncio._set_running_loop(None)
        loop.close()
        assert world.violation is None
        # With one buffer, a load may hold up the next build, and that wait counts as draining.
        replaced_s = self.published_s if self._buffers.is_single else self.built_s
        for version, cut_s in self.cut_s.items():
            assert cut_s >= _first_from(replaced_s, version + 1) + _SETTINGS.drain_s - 0.01
        later = list(self.published_s.items())[1:]
        return max(_first_from(self.served_s, version) - at_s for version, at_s in later)

    async def load(self, load: Load) -> None:
        await asyncio.sleep(self.load_s)
        self.served_s[load.version] = self.world.now_s

    async def holds(self, token: str) -> bool:
        return True

    def _publish(self) -> None:
        self.version += 1
        self.published_s[self.version] = self.world.now_s
        self.timeline.mark(self.version, "hear")
        self._buffers.changes.announce()

    async def _build(self) -> None:
        buffers = self._buffers
        while await buffers.changes.until(lambda: self.version > buffers.version):
            began_s = self.world.now_s
            await buffers.drain_standby()
            if self.world.now_s > began_s:
                self.timeline.mark(self.version, "drain")
            await buffers.claim_standby(_LAYOUT)
            version = self.version
            await asyncio.sleep(
                max(self.build_s, self.arrives_s.get(version, 0) - self.world.now_s)
            )
            manifest = Mock(version=version, hash="", labels={}, layout=_LAYOUT, chunk_hashes=b"")
            buffers.stage(manifest, 0)
            buffers.swap()
            self.timeline.mark(version, "build")
            self.built_s[version] = self.world.now_s

    async def _ask(self) -> None:
        while True:
            cut = asyncio.Event()
            try:
                with await self._dispatcher.admit() as turn:
                    turn.on_cut = cut.set
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(cut.wait(), self._rollout_s())
                        self.cut_s[turn.load.version] = self.world.now_s
            except Stale:
                await asyncio.sleep(1)

    def _rollout_s(self) -> float | None:
        return None


class _SingleWorker(_Worker):
    buffers_kind = SingleBuffer


class _Host(_SingleWorker):
    """It has an engine for each of `loads_s`, and serves a version once the first has loaded it.
    With `rollouts_end`, the engines' drains end at different times."""

    def __init__(
        self, folder: Path, loads_s: Sequence[float], build_s: float, rollouts_end: bool
    ) -> None:
        self._loads_s, self._rollouts_end, self._rng = loads_s, rollouts_end, random.Random(1)
        super().__init__(folder, 0, build_s, maps_buffer=False)
        self.changes = self._buffers.changes

    def _engines(self) -> list[Any]:
        return [
            SimpleNamespace(maps_buffer=False, holds=self.holds, load=partial(self._load_in, it))
            for it in self._loads_s
        ]

    def _loops(self) -> list[Callable[[], Coroutine[Any, Any, None]]]:
        loaders = self._dispatcher.loaders
        return [*(it.run for it in loaders), self._build, self._share, *[self._ask] * len(loaders)]

    async def _load_in(self, load_s: float, load: Load) -> None:
        await asyncio.sleep(load_s)
        await load.until_written()
        self.served_s.setdefault(load.version, self.world.now_s)

    async def _share(self) -> None:
        while True:
            await self._dispatcher.sharing.look()

    def _rollout_s(self) -> float | None:
        return self._rng.uniform(1, 20) if self._rollouts_end else None


class _BusyWorker(_Worker):
    """Behind the real gateway. After a cut, its engine is at work on each reply for so long."""

    def __init__(self, folder: Path, load_s: float, replies_s: list[float]) -> None:
        super().__init__(folder, load_s, build_s=1, maps_buffer=False)
        self._replies_s = replies_s
        self._gateway = Gateway([cast(Any, self)], self._dispatcher, Mock())
        self.failures: dict[float, list[object]] = {it: [] for it in replies_s}

    def worked_s(self) -> float:
        return self.world.now_s

    async def _ask(self) -> None:
        await asyncio.gather(*map(self._keep_asking, self._replies_s))

    async def _keep_asking(self, reply_s: float) -> None:
        async def generate(request: Request) -> AsyncGenerator[Json, None]:
            await request.cut.wait()
            await asyncio.sleep(reply_s)
            yield {"choices": []}

        while True:
            request = Request("", "completions", {})
            try:
                with await self._dispatcher.admit() as turn:
                    reply = Mock(spec=Whole, is_complete=False)
                    failure = await self._gateway._pass_on(turn, request, generate(request), reply)
                    self.failures[reply_s].append(failure)
            except Stale:
                await asyncio.sleep(1)


def _first_from(times_s: dict[int, float], version: int) -> float:
    return min((at_s for it, at_s in times_s.items() if it >= version), default=math.inf)


def _random_publishes_s() -> list[float]:
    rng = random.Random(1)
    gaps_s = [60, *(5 + rng.choice((3, 12, 30)) * rng.random() for _ in range(300))]
    return list(accumulate(gaps_s))


@pytest.mark.parametrize("maps_buffer", [False, True])
@pytest.mark.parametrize(("load_s", "build_s"), [(14.8, 0.1), (13, 1), (9, 3), (7, 4), (1, 4)])
def test_the_30_seconds_hold_while_a_load_and_two_builds_take_15(
    tmp_path: Path, load_s: float, build_s: float, maps_buffer: bool
) -> None:
    worker = _Worker(tmp_path, load_s, build_s, maps_buffer)
    assert worker.longest_wait_s(_random_publishes_s()) <= 30


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="T23: a load holds one of two buffers")
@pytest.mark.parametrize(
    ("load_s", "build_s", "maps_buffer"), [(5, 5, True), (1, 11, False), (14, 1, True)]
)
def test_the_30_seconds_hold_with_slow_builds_and_a_quick_trainer(
    tmp_path: Path, load_s: float, build_s: float, maps_buffer: bool
) -> None:
    worker = _Worker(tmp_path, load_s, build_s, maps_buffer)
    if (waited_s := worker.longest_wait_s(_random_publishes_s())) > 30:
        raise TimeoutError(f"a version waited {waited_s:.0f} s")


@pytest.mark.parametrize(
    ("load_s", "build_s"), [(0.25, 11), (9, 3), (7, 4), (1, 4), (13, 1), (14.8, 0.1)]
)
def test_the_30_seconds_hold_with_one_buffer(tmp_path: Path, load_s: float, build_s: float) -> None:
    worker = _SingleWorker(tmp_path, load_s, build_s, maps_buffer=False)
    if (waited_s := worker.longest_wait_s(_random_publishes_s())) > 30:
        raise TimeoutError(f"a version waited {waited_s:.0f} s")


@pytest.mark.parametrize("loads_s", [(9, 9, 9), (9, 9, 200)], ids=["all sound", "one hangs"])
def test_the_30_seconds_hold_with_several_engines_while_a_load_and_a_build_take_12(
    tmp_path: Path, loads_s: Sequence[float]
) -> None:
    host = _Host(tmp_path, loads_s, build_s=3, rollouts_end=True)
    assert host.longest_wait_s(_random_publishes_s()[:60]) <= 30


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="T23: a load holds the only buffer")
@pytest.mark.parametrize("case", ["several engines", "dense deltas"])
def test_the_30_seconds_hold_with_one_buffer_as_with_two(tmp_path: Path, case: str) -> None:
    if case == "several engines":
        worker: _Worker = _Host(tmp_path, [14.8] * 3, build_s=0.1, rollouts_end=False)
    else:
        worker = _SingleWorker(tmp_path, load_s=14.8, build_s=0.1, maps_buffer=False)
        vars(worker._buffers).update(is_head_sparse=lambda: False)
    if (waited_s := worker.longest_wait_s(_random_publishes_s()[:60])) > 30:
        raise TimeoutError(f"a version waited {waited_s:.0f} s")


@pytest.mark.parametrize(
    ("load_s", "is_sparse", "expects_patch", "loaded"),
    [
        (13, True, False, [1, 3]),
        (1, True, False, [1, 2, 3]),
        (13, False, False, [1, 2, 3]),
        (13, True, True, [1, 2, 3]),
    ],
)
def test_only_a_slow_full_load_skips_to_a_sparse_version_that_came_during_its_drain(
    tmp_path: Path, load_s: float, is_sparse: bool, expects_patch: bool, loaded: list[int]
) -> None:
    worker = _SingleWorker(tmp_path, load_s, build_s=1, maps_buffer=False)
    vars(worker._buffers).update(is_head_sparse=lambda: is_sparse)
    vars(worker._loader.patching).update(expects_patch=lambda _: expects_patch)
    worker.longest_wait_s([60, 66])
    assert list(worker.served_s) == loaded


@pytest.mark.parametrize("is_unfit", [False, True])
def test_the_engine_serves_on_if_the_version_that_it_skips_to_is_unfit_or_slow(
    tmp_path: Path, is_unfit: bool
) -> None:
    class Checking(_SingleWorker):
        async def check(self, load: Load) -> None:
            if is_unfit and load.version == 3:
                raise Unavailable("it is unfit")

        async def _ask(self) -> None:
            await asyncio.sleep(50)
            with await self._dispatcher.admit() as turn:
                turn.on_cut = (cut := asyncio.Event()).set
                await cut.wait()
            with await self._dispatcher.admit() as turn:
                admitted.append((turn.load.version, self.world.now_s))

    admitted: list[tuple[int, float]] = []
    worker = Checking(tmp_path, load_s=13, build_s=1, maps_buffer=False)
    worker.arrives_s[3] = 0 if is_unfit else 100
    worker.longest_wait_s([60, 66, 150])
    [(version, at_s)] = admitted
    assert version == 1 and at_s < 80
    assert list(worker.served_s) == ([1, 4] if is_unfit else [1, 3, 4])


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="T45: it waits for the first wave")
def test_the_30_seconds_hold_in_the_second_wave_of_restarts(tmp_path: Path) -> None:
    class Restarting(_Worker):
        def would_restart(self) -> bool:
            return True

    async def is_first_wave_back(_: int) -> bool:
        return worker.world.now_s >= 60 + worker.load_s

    worker = Restarting(tmp_path, load_s=18, build_s=0.1, maps_buffer=False)
    vars(worker._loader._replica).update(may_restart=is_first_wave_back)
    if (waited_s := worker.longest_wait_s([60])) > 30:
        raise TimeoutError(f"it waited {waited_s:.0f} s")


@pytest.mark.xfail(strict=True, raises=Stale, reason="T45: the next version takes its buffer")
def test_readers_keep_the_engines_version_while_it_waits_for_its_wave(tmp_path: Path) -> None:
    class Waiting(_Worker):
        def would_restart(self) -> bool:
            return True

        async def _ask(self) -> None:
            await asyncio.sleep(80)
            offered.append(self._buffers.fallback)

    offered: list[object] = []
    worker = Waiting(tmp_path, load_s=18, build_s=0.1, maps_buffer=False)
    vars(worker._loader._replica).update(may_restart=AsyncMock(return_value=False))
    worker.longest_wait_s([60, 72])
    assert list(worker.served_s) == [1]
    if offered == [None]:
        raise Stale("a pin would be refused")


@pytest.mark.parametrize("load_s", [0.5, 5, 10])
def test_the_30_seconds_hold_however_long_the_replies_of_a_cut_take(
    tmp_path: Path, load_s: float
) -> None:
    worker = _BusyWorker(tmp_path, load_s, [2.9, 1000])
    assert worker.longest_wait_s(_random_publishes_s()[:60]) <= 30
    assert set(worker.failures[2.9]) == {None}
    assert {type(it) for it in worker.failures[1000]} == {Unavailable}


@pytest.mark.parametrize("start_s", [0, 40])
def test_slow_replies_are_waited_for_while_there_is_time(tmp_path: Path, start_s: float) -> None:
    class Starting(_BusyWorker):
        async def load(self, load: Load) -> None:
            await asyncio.sleep(start_s if load.version == 1 else 0)
            await super().load(load)

    worker = Starting(tmp_path, 5, [7.5, 8.5])
    assert worker.longest_wait_s([60]) <= 30
    assert worker.failures[7.5] == [None]
    assert "in time after a cut" in str(*worker.failures[8.5])


def test_a_version_that_is_due_does_not_wait_for_a_later_one_that_is_slow_to_come(
    tmp_path: Path,
) -> None:
    worker = _Worker(tmp_path, load_s=12, build_s=0.1, maps_buffer=False)
    worker.arrives_s[4] = 100
    worker.longest_wait_s([60, 71, 83])
    assert worker.served_s[3] <= 71 + 30


@pytest.mark.parametrize(
    ("ages_s", "spare_s"), [((12, 10), 5), ((20, 10), 7), ((20, 19), math.inf)]
)
def test_it_hurries_for_the_oldest_version_that_can_still_be_in_time(
    ages_s: tuple[float, float], spare_s: float
) -> None:
    timeline = Mock(since_s=lambda version, _: ages_s[version - 1])
    deadlines = Deadlines(_SETTINGS.drain_s, Mock(timeline=timeline), Mock())
    deadlines.load_s = _DUE_S - 17
    assert deadlines._time_to_spare_s(2) == pytest.approx(spare_s)


def test_a_drain_is_whole_if_no_shorter_one_would_keep_the_30_seconds(tmp_path: Path) -> None:
    worker = _Worker(tmp_path, load_s=20, build_s=0.1, maps_buffer=False)
    worker.longest_wait_s([60, 71])
    assert worker.cut_s[2] >= worker.served_s[2] + _SETTINGS.drain_s


def test_a_drain_is_whole_if_there_is_time(tmp_path: Path) -> None:
    worker = _Worker(tmp_path, load_s=1, build_s=0.1, maps_buffer=False)
    worker.longest_wait_s([60, 70.5])
    assert worker.cut_s[2] >= worker.served_s[2] + _SETTINGS.drain_s - worker.load_s


@pytest.mark.parametrize("frozen_s", [61, 69.9])
def test_an_engine_that_freezes_during_a_drain_is_reported_within_16_seconds(
    tmp_path: Path, frozen_s: float
) -> None:
    """The drain ends long before the engine's answer is overdue."""

    class Freezing(_Worker):
        async def load(self, load: Load) -> None:
            if load.version > 1:
                troubles.append((self.world.now_s, self._loader.traffic.failure))
            await self.holds("")
            await super().load(load)

        async def holds(self, token: str) -> bool:
            await asyncio.sleep(1000 if self.world.now_s >= frozen_s else 0)
            return True

    troubles: list[tuple[float, str | None]] = []
    Freezing(tmp_path, load_s=1, build_s=0.1, maps_buffer=False).longest_wait_s([60])
    [(at_s, trouble)] = troubles
    assert at_s <= frozen_s + 16.01 and "does not answer" in str(trouble)
