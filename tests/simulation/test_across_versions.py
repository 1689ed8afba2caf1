"""The real gateway, loader, buffers and stand-in on virtual time, with rollouts across versions."""

import asyncio
import json
import random
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from dataclasses import replace
from itertools import islice
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import pytest

from tests.faults.reference import text_of
from tests.simulation.loop import Loop
from tests.simulation.world import World
from weightrelay.client.progress import LINES
from weightrelay.config import EngineSettings, Settings
from weightrelay.errors import Rejected, Stale, Unavailable
from weightrelay.net.refusals import refusal
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.engine import Json, Load
from weightrelay.worker.passing import Call, Kind
from weightrelay.worker.serving import gateway
from weightrelay.worker.serving.asked import parse, take_resumed
from weightrelay.worker.serving.dispatcher import Dispatcher
from weightrelay.worker.serving.replies import Passed, Progressing
from weightrelay.worker.standin import generate
from weightrelay.worker.standin_engine import StandinEngine
from weightrelay.worker.timeline import Timeline

LAYOUT, OTHER_LAYOUT = (Layout([Tensor(name, DTYPES["U8"], (8,))]) for name in "ab")
DRAIN_S, WAIT_S, LOAD_S = Settings().drain_s, EngineSettings("").wait_s, 2.0
LONG: Json = {"max_tokens": 200, "token_interval_s": 0.5}
ACROSS = LONG | {"across_versions": True}


def weights_of(version: int) -> memoryview:
    return memoryview(random.Random(version).randbytes(1 << 16))


class Engine(StandinEngine):
    def __init__(self, maps_buffer: bool) -> None:
        super().__init__(Mock())
        self.maps_buffer = maps_buffer
        self.faults: list[str] = []  # for its next loads

    async def load(self, load: Load) -> None:
        fault = self.faults.pop() if self.faults else None
        await asyncio.sleep(100 if fault == "hangs" else LOAD_S)
        if fault == "fails":
            raise Unavailable("out of memory")
        if fault == "fails late":  # as when another host's copy turns out to have been damaged
            await super().load(replace(load, data=weights_of(0)))
            await asyncio.sleep(LOAD_S)
            raise Unavailable("its copy was damaged")
        await super().load(replace(load, data=weights_of(load.version)))


class Worker:
    def __init__(self, folder: Path, maps_buffer: bool) -> None:
        self.world, self.engine = World(seed=1), Engine(maps_buffer)
        self.world.outside.rate = 1.0
        self.buffers = Buffers(folder, Settings())
        self._watcher = Mock(version=0, timeline=Timeline())
        alone = Mock(hosts=[Mock()], lack=lambda: None, until_lost=lambda _: asyncio.Future())
        self.admission = Mock(replica=alone, confirm=AsyncMock(), newest_pinned=0, is_closed=False)
        settings = EngineSettings("standin")
        self.dispatcher = Dispatcher(
            [self.engine], settings, DRAIN_S, self.admission, self._watcher, self.buffers
        )
        [self.loader] = self.dispatcher.loaders
        self.gateway = gateway.Gateway([self.engine], self.dispatcher, settings)

    def play(self, story: Callable[[], Awaitable[None]]) -> None:
        async def tell() -> None:
            await self.publish()
            await asyncio.sleep(60)
            await story()

        loop = Loop(self.world, self.world.outside)
        loading, telling = loop.create_task(self.loader.run()), loop.create_task(tell())
        with patch("time.clock_gettime", lambda _: loop.time()):
            while not (telling.done() or loading.done() or self.world.now_s > 5000):
                self.world.run(10)
            for task in asyncio.all_tasks(loop):
                task.cancel()
            self.world.run(1)
        asyncio._set_running_loop(None)
        loop.close()
        assert self.world.violation is None
        assert loading.cancelled() or loading.result()
        telling.result()

    async def publish(self, layout: Layout = LAYOUT) -> None:
        self._watcher.version = version = self.buffers.version + 1
        self._watcher.timeline.mark(version, "hear")
        await self.buffers.drain_standby()
        await self.buffers.claim_standby(layout)
        manifest = Mock(version=version, hash=f"h{version}", labels={}, layout=layout)
        manifest.chunk_hashes, manifest.attempt.fence = b"", version // 3
        self.buffers.stage(manifest, 0)
        self.buffers.swap()
        self._watcher.timeline.mark(version, "build")

    async def ask(self, **options: Any) -> Json:
        """Gives the choice, with its tag and its time, once each of its tokens is found right."""
        began_s, oldest = self.world.now_s, self.loader.version
        sent = json.dumps({"prompt": "hi", "return_token_ids": True} | options).encode()
        reply: Any
        reply, failure = await self.gateway._answer(
            MagicMock(headers={}, get={}.get), "completions", *parse(sent), None
        )
        if failure:
            raise failure
        whole = json.loads(reply.response.body)
        [choice], made = whole["choices"], list[int]()
        ids = choice["token_ids"]
        assert ("weights_spans" in choice) == options.get("across_versions", False)
        assert ("weights_spans" in choice) != ("weights_version" in whole)
        tag = {name: whole.get(f"weights_{name}") for name in ("version", "hash", "run")}
        spans = choice.get("weights_spans", [tag | {"start": 0, "end": len(ids)}])
        for span in spans:
            at = span["version"]
            assert (span["start"], span["hash"], span["run"]) == (len(made), f"h{at}", at // 3)
            made += islice(generate(weights_of(at), "hi" + text_of(made)), span["end"] - len(made))
        assert ids == made
        versions = [span["version"] for span in spans]
        assert [oldest, *versions] == sorted([oldest, *versions])
        assert choice["finish_reason"] == "abort" or len(ids) == options["max_tokens"]
        return {**choice, "versions": versions, "took_s": self.world.now_s - began_s}

    async def begin(self, **options: Any) -> asyncio.Task[Json]:
        asking = asyncio.create_task(self.ask(**options))
        await asyncio.sleep(5)
        return asking


@pytest.fixture(params=[False, True], ids=["a copy", "mapped"])
def worker(request: pytest.FixtureRequest, tmp_path: Path) -> Worker:
    return Worker(tmp_path, request.param)


def story(test: Callable[[Worker], Awaitable[None]]) -> Callable[[Worker], None]:
    return lambda worker: worker.play(lambda: test(worker))


def end_of(choice: Json) -> tuple[str, list[int]]:
    return choice["finish_reason"], choice["versions"]


@story
async def test_a_rollout_goes_on_and_loses_only_the_time_of_the_loads(worker: Worker) -> None:
    rolling = await worker.begin(**ACROSS)
    for version in range(2, 5):
        await worker.publish()
        newest = await worker.ask(max_tokens=1, min_weights_version=version)
        assert newest["took_s"] < LOAD_S + 0.25
        await asyncio.sleep(20)
    assert end_of(await rolling) == ("length", [1, 2, 3, 4])
    assert (await rolling)["took_s"] < 100 + 3 * (LOAD_S + 0.25)


@story
async def test_a_drain_holds_up_only_the_requests_that_it_might_cut(worker: Worker) -> None:
    draining = await worker.begin(**LONG)
    await worker.publish()
    await asyncio.sleep(1)
    short, newer, long, across = await asyncio.gather(
        worker.ask(max_tokens=8),
        worker.ask(max_tokens=8, min_weights_version=2),
        worker.ask(**LONG),
        worker.ask(**ACROSS),
    )
    assert end_of(short) == ("length", [1]) and short["took_s"] < 0.1
    assert end_of(newer) == end_of(long) == ("length", [2])
    assert end_of(across) == ("length", [1, 2])
    assert end_of(await draining) == ("abort", [1])


@story
async def test_a_request_that_only_seemed_short_is_cut_as_a_long_one_is(worker: Worker) -> None:
    draining = await worker.begin(**LONG)
    await worker.publish()
    await asyncio.sleep(1)
    with patch.object(worker.engine, "generate", wraps=worker.engine.generate) as draws:
        slow = await worker.ask(max_tokens=8, token_interval_s=2)
    assert (*end_of(slow), len(slow["token_ids"]), draws.call_count) == ("abort", [1], 4, 1)
    assert (await draining)["took_s"] == pytest.approx(5 + DRAIN_S, abs=0.25)


@story
async def test_a_request_that_has_no_partial_reply_waits_for_the_swap(worker: Worker) -> None:
    async def pass_on(call: Call) -> AsyncGenerator[Json, None]:
        yield {}

    async def version_from(kind: Kind) -> object:
        with patch.object(gateway, "read", AsyncMock(return_value=b'{"max_tokens": 1}')):
            reply = await worker.gateway._call("/own", kind, MagicMock(headers={}, get={}.get))
        return reply.headers["X-Weights-Version"]

    draining = await worker.begin(**LONG)
    await worker.publish()
    await asyncio.sleep(1)
    vars(worker.engine).update(pass_on=pass_on)
    beam = asyncio.create_task(worker.ask(max_tokens=1, use_beam_search=True))
    with patch.object(Passed, "end", AsyncMock()):
        assert [await version_from(it) for it in ("generating", "uncuttable")] == ["1", "2"]
    assert end_of(await beam) == ("length", [2])
    await draining


@story
async def test_tokens_that_a_swap_has_lost_are_not_to_be_drawn_again(worker: Worker) -> None:
    """A failure of the engine is no swap, and a client may try again after it."""

    async def fall_silent(_: object) -> AsyncGenerator[Json, None]:
        yield await asyncio.Future()

    async def headers_after(event: Callable[[], Awaitable[object]]) -> Mapping[str, str]:
        asking = await worker.begin(max_tokens=8)
        await event()
        with pytest.raises(Unavailable) as failure:
            await asking
        await asyncio.sleep(60)
        return refusal(Mock(path="/v1/completions"), 503, failure.value).headers

    with patch.object(worker.engine, "generate", fall_silent):
        assert (await headers_after(worker.publish))["X-Should-Retry"] == "false"
        with patch.object(worker.engine, "holds", AsyncMock(return_value=False)):
            assert "X-Should-Retry" not in await headers_after(AsyncMock())


@story
async def test_a_client_that_can_go_on_gets_the_first_tokens_of_such_a_one(worker: Worker) -> None:
    draining = await worker.begin(**LONG)
    await worker.publish()
    await asyncio.sleep(1)
    sent = b'{"prompt": "hi", "max_tokens": 8, "token_interval_s": 2, "return_token_ids": true}'
    reply: Any
    with patch.object(Progressing, "_flush", AsyncMock()):
        http = MagicMock(headers={"Accept": LINES}, get={}.get)
        reply, _ = await worker.gateway._answer(http, "completions", *parse(sent), None)
    [choice] = (whole := json.loads(reply._body))["choices"]
    assert (choice["finish_reason"], whole["weights_version"]) == ("abort", 1)
    assert choice["token_ids"]
    await draining


@story
async def test_a_resumed_reply_has_tags_only_for_its_new_tokens(worker: Worker) -> None:
    asked = {"prompt": "hi", "max_tokens": 7, "token_interval_s": 2, "across_versions": True}
    body, read = parse(json.dumps(asked | {"token_ids": [*b"abc"]}).encode())
    resumed = take_resumed("completions", body, read)
    answering: Any = worker.gateway._answer(
        MagicMock(headers={}, get={}.get), "completions", body, read, None, resumed
    )
    answering = asyncio.create_task(answering)
    await asyncio.sleep(3)
    await worker.publish()
    [choice] = json.loads((await answering)[0].response.body)["choices"]
    spans = [(it["version"], it["start"], it["end"]) for it in choice["weights_spans"]]
    assert spans == [(1, 0, 1), (2, 1, 4)]
    assert choice["token_ids"][0] == next(generate(weights_of(1), "hiabc"))
    assert choice["text"] == "abc" + text_of(choice["token_ids"])


def test_a_request_that_only_seemed_short_keeps_its_first_tokens(worker: Worker) -> None:
    versions: list[int] = []

    async def ask_in_a_drain() -> None:
        draining = await worker.begin(**LONG)
        await worker.publish()
        await asyncio.sleep(1)
        slow, _ = await asyncio.gather(worker.ask(max_tokens=8, token_interval_s=2), draining)
        versions.extend(slow["versions"])

    worker.play(ask_in_a_drain)
    assert versions[0] == 1


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="T40: a swap waits 8 s at most")
def test_every_cut_reply_comes_though_making_them_all_takes_long(worker: Worker) -> None:
    make, one_at_a_time = worker.engine.generate, asyncio.Lock()

    async def make_slowly(request: Any) -> Any:
        async for answer in make(request):
            async with one_at_a_time:
                await asyncio.sleep(1)
            yield answer

    async def cut_twelve() -> None:
        asking = [asyncio.create_task(worker.ask(**LONG)) for _ in range(12)]
        await asyncio.sleep(5)
        await worker.publish()
        await asyncio.gather(*asking, return_exceptions=True)
        assert all(end_of(it.result()) == ("abort", [1]) for it in asking)

    with patch.object(worker.engine, "generate", make_slowly):
        worker.play(cut_twelve)


@story
async def test_one_that_outlasts_its_estimate_gets_the_whole_drain(worker: Worker) -> None:
    draining = await worker.begin(max_tokens=600, token_interval_s=0.01)
    await worker.publish()
    await asyncio.sleep(0.5)
    asking = asyncio.gather(
        worker.ask(max_tokens=8, token_interval_s=2),
        worker.ask(max_tokens=8, token_interval_s=0.09),
        worker.ask(max_tokens=1, min_weights_version=2),
    )
    await asyncio.sleep(3)
    later = await worker.ask(max_tokens=8)
    assert end_of(later) == ("length", [1]) and later["took_s"] < 0.1
    slow, short, newer = await asking
    assert end_of(await draining) == end_of(short) == ("length", [1])
    assert end_of(slow) == ("abort", [1])
    assert slow["took_s"] == pytest.approx(DRAIN_S - 0.5, abs=0.25)
    assert newer["took_s"] < DRAIN_S + LOAD_S


@story
async def test_the_swap_waits_no_longer_than_such_a_request_takes(worker: Worker) -> None:
    draining = await worker.begin(max_tokens=600, token_interval_s=0.01)
    await worker.publish()
    await asyncio.sleep(0.5)
    slow, newer = await asyncio.gather(
        worker.ask(max_tokens=8, token_interval_s=0.5),
        worker.ask(max_tokens=1, min_weights_version=2),
    )
    assert end_of(await draining) == end_of(slow) == ("length", [1])
    assert newer["took_s"] < slow["took_s"] + LOAD_S + 0.25


@story
async def test_short_requests_do_not_keep_a_drain_going(worker: Worker) -> None:
    draining = await worker.begin(max_tokens=600, token_interval_s=0.01)
    await worker.publish()
    shorts = []
    while worker.loader.version == 1:
        shorts.append(asyncio.create_task(worker.ask(max_tokens=8, token_interval_s=0.05)))
        await asyncio.sleep(0.1)
    assert end_of(await draining) == ("length", [1])
    assert 0.1 * len(await asyncio.gather(*shorts)) < 1 + 0.4 + LOAD_S + 0.5


@story
async def test_a_drain_admits_nothing_older_than_a_reader_has_had(worker: Worker) -> None:
    draining = await worker.begin(**LONG)
    await worker.publish()
    await asyncio.sleep(1)
    worker.admission.newest_pinned = 2
    for choice in await asyncio.gather(worker.ask(max_tokens=1), worker.ask(**ACROSS)):
        assert end_of(choice) == ("length", [2])
    await draining


@story
async def test_a_load_that_fails_or_hangs_returns_the_tokens_so_far(worker: Worker) -> None:
    for version, (fault, paused_s) in enumerate([("fails", LOAD_S), ("hangs", WAIT_S)], 1):
        rolling, worker.engine.faults = await worker.begin(**ACROSS), [fault]
        await worker.publish()
        assert end_of(await rolling) == ("abort", [version])
        assert (await rolling)["took_s"] == pytest.approx(5 + paused_s, abs=0.5)
        await asyncio.sleep(200)


@story
async def test_no_token_is_tagged_with_a_load_that_did_not_count(worker: Worker) -> None:
    """One ends while the load is still in doubt, and the other only after it has failed."""
    worker.engine.faults = ["fails late"]
    both = [await worker.begin(**ACROSS), await worker.begin(**ACROSS | {"max_tokens": 12})]
    await worker.publish()
    for rolling in both:
        with pytest.raises(Unavailable, match="a load that failed"):
            await rolling


@story
async def test_another_layout_drains_and_cuts_it_like_any_other(worker: Worker) -> None:
    rolling = await worker.begin(**ACROSS)
    await worker.publish(OTHER_LAYOUT)
    assert end_of(await rolling) == ("abort", [1])
    assert (await rolling)["took_s"] >= 5 + DRAIN_S


@story
async def test_so_does_one_that_comes_during_a_drain(worker: Worker) -> None:
    draining, rolling = await worker.begin(**LONG), await worker.begin(**ACROSS)
    await worker.publish()
    await asyncio.sleep(1)
    await worker.publish(OTHER_LAYOUT)
    assert end_of(await rolling) == end_of(await draining) == ("abort", [1])


@story
async def test_rot_in_an_earlier_spans_weights_voids_only_its_rollouts(worker: Worker) -> None:
    old, first = await worker.begin(**ACROSS), worker.buffers.active
    await worker.publish()
    new = await worker.begin(**ACROSS, min_weights_version=2)
    assert first is not None
    worker.buffers.condemn(first, None)
    with pytest.raises(Stale, match="damaged"):
        await asyncio.wait_for(old, 1)
    assert end_of(await new) == ("length", [2])


@story
async def test_a_stop_waits_for_a_paused_rollout_and_then_cuts_it(worker: Worker) -> None:
    rolling = await worker.begin(**ACROSS)
    await worker.publish()
    await asyncio.sleep(LOAD_S / 2)
    worker.admission.is_closed = True
    await worker.dispatcher.drain(20)
    assert end_of(await asyncio.wait_for(rolling, 1)) == ("abort", [1, 2])


@story
async def test_an_engine_that_cannot_pause_refuses(worker: Worker) -> None:
    worker.gateway = gateway.Gateway([Mock(spec=[])], worker.dispatcher, EngineSettings("sglang"))
    with pytest.raises(Rejected, match="'sglang' can't pause a request: leave out across_versions"):
        await worker.ask(**ACROSS)


@pytest.mark.parametrize("seed", range(4))
def test_every_span_is_right_whatever_fails(worker: Worker, seed: int) -> None:
    rng, ends = random.Random(seed), list[tuple[str, list[int]]]()

    async def keep_asking() -> None:
        while worker.world.now_s < 900:
            await asyncio.sleep(rng.expovariate(0.5))
            options = {"max_tokens": rng.choice([1, 8, 100]), "across_versions": rng.random() < 0.7}
            try:
                ends.append(end_of(await worker.ask(**options, token_interval_s=rng.random())))
            except (Stale, Unavailable):
                assert seed, "nothing has failed"
            assert seed or ends[-1][0] == "length" or not options["across_versions"]

    async def keep_publishing() -> None:
        layout = LAYOUT
        while worker.world.now_s < 900:
            await asyncio.sleep(rng.choice([1, 5, 30]) * rng.random())
            if seed and rng.random() < 0.15:
                worker.engine.faults = [rng.choice(["fails", "fails late", "hangs"])]
            if seed and rng.random() < 0.1:
                layout = rng.choice([LAYOUT, OTHER_LAYOUT])
            await worker.publish(layout)

    async def confirm(*_: object) -> None:
        await asyncio.sleep(rng.random() ** 8)

    async def tell() -> None:
        await asyncio.gather(keep_publishing(), *(keep_asking() for _ in range(4)))

    worker.admission.confirm = confirm
    worker.play(tell)
    assert any(reason == "length" and len(versions) > 2 for reason, versions in ends)


def test_an_engine_that_stalls_in_a_load_gets_no_more_requests(tmp_path: Path) -> None:
    async def stall_in_a_load() -> None:
        worker.engine.faults.append("hangs")
        await worker.publish()
        await asyncio.sleep(15)
        is_stalled.return_value = True
        with pytest.raises(Stale, match="no progress"):
            await worker.ask(max_tokens=1)

    with patch.object(Engine, "is_stalled", is_stalled := Mock(return_value=False), create=True):
        (worker := Worker(tmp_path, maps_buffer=False)).play(stall_in_a_load)
