"""What every engine must do, as `weightrelay.worker.engine` words it. It needs no torch.

    class TestMine(Contract):
        @pytest.fixture(scope="class")
        @classmethod
        def subject(cls, tmp_path_factory) -> Subject: ...

One engine serves all the tests of a class, since a real one is slow to start.
"""

import asyncio
import contextlib
import math
import mmap
import secrets
import shutil
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from weightrelay.errors import Rejected, Unavailable, WeightRelayError
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.runtime.tasks import cancel
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.header import encode_header
from weightrelay.worker.engine import (
    PROGRESS,
    CachingEngine,
    CheckingEngine,
    Engine,
    Json,
    Load,
    PausingEngine,
    Request,
    Route,
)
from weightrelay.worker.serving.resuming import without_resumed

MODEL = "policy"
TOKENS = 8
HI = [{"role": "user", "content": "hi"}]


@dataclass(frozen=True)
class Subject:
    """A version is a folder with `model.safetensors`, and any small files that the engine needs."""

    make: Callable[[], Engine]  # for a model called MODEL
    versions: tuple[Path, Path]  # whose answers differ
    # A version's greedy tokens after these, worked out without the engine under test.
    expected: Callable[[Path, list[int], int], list[int]]
    # Long enough to fill several blocks of a prefix cache.
    prompt: list[int] = field(default_factory=lambda: [5 + 7 * at % 90 for at in range(300)])
    # Options for a request that lasts a good while.
    long: Json = field(default_factory=lambda: {"max_tokens": 600, "ignore_eos": True})
    incomplete: Path | None = None  # a version that lacks a tensor, if the engine can tell
    kill: Callable[[Any], None] | None = None  # is given the engine, and ends its server
    has_logprobs: bool = True
    grammars: tuple[Json, ...] = ()  # options that force over four tokens, and no "A" first
    streams_at_once: bool = False  # whether it answers a stream with one whole reply


class Driver:
    """Plays the worker's part."""

    def __init__(self, subject: Subject, runner: asyncio.Runner, folder: Path) -> None:
        async def make() -> Engine:
            return subject.make()

        self.subject, self.run, self._folder = subject, runner.run, folder
        self.engine = self.run(make())
        self._loads = 0

    def offer(self, version: Path) -> Load:
        """A copy of it, laid out as a worker's buffer is."""
        self._loads += 1
        token = secrets.token_hex(16)
        folder = Path(shutil.copytree(version, self._folder / token))
        path = folder / "model.safetensors"
        with TensorFiles(version / path.name) as source:
            layout = source.layout
            data = memoryview(bytearray(layout.size_bytes))
            for chunk in layout.chunks:
                source.read(chunk, data[chunk.in_data])
        hashes = b"".join(hash_chunk(data[chunk.in_data]) for chunk in layout.chunks)
        path.write_bytes(encode_header(layout) + data)
        with path.open("r+b") as file:
            mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
        data, undo = (
            memoryview(mapped)[-layout.size_bytes :],
            partial(mapped.madvise, mmap.MADV_DONTNEED),
        )
        small = (it for it in folder.rglob("*") if it.is_file() and it != path)
        names, hash = tuple(str(it.relative_to(folder)) for it in small), secrets.token_hex(32)
        return Load(token, self._loads, hash, path, layout, data, folder, names, undo, hashes)

    def load(self, version: Path) -> Load:
        self.run(self.engine.load(load := self.offer(version)))
        return load

    def request(self, load: Load, route: Route = "completions", **options: object) -> Request:
        body = {"model": MODEL, "temperature": 0, "max_tokens": TOKENS, "ignore_eos": True}
        prompt = {"prompt": self.subject.prompt} if route == "completions" else {}
        return Request(load.token, route, body | prompt | {"return_token_ids": True} | options)

    async def collect(self, request: Request) -> list[Json]:
        return [chunk async for chunk in self.engine.generate(request)]

    def ask(self, load: Load, route: Route = "completions", **options: object) -> list[Json]:
        return self.run(self.collect(self.request(load, route, **options)))

    def resume(self, request: Request, made: list[int]) -> list[Json]:
        """Its progress, and then its reply, as the worker passes them on."""
        request = replace(request, resumed_ids=tuple(made), wants_progress=True)

        async def collect() -> list[Json]:
            answers = without_resumed(self.engine.generate(request), request.resumed_ids)
            return [it async for it in answers]

        return self.run(collect())

    def cut(self, request: Request, after_s: float) -> list[Json]:
        async def collect_and_cut() -> list[Json]:
            asyncio.get_running_loop().call_later(after_s, request.cut.set)
            return await self.collect(request)

        return self.run(collect_and_cut())

    def cut_midway(self, version: Path, route: Route, **options: object) -> list[Json]:
        """Nothing shows how far a whole request has got, so the cut is moved until it falls after
        each choice's first token and before its last."""
        early_s, late_s = 0.0, math.inf
        for _ in range(20):
            after_s = min(2 * early_s + 0.02, (early_s + late_s) / 2)
            request = self.request(self.load(version), route, **self.subject.long | options)
            answers = self.cut(request, after_s)
            indexes = range(request.prompt_count * request.body.get("n", 1))
            ends = {choices(answers, it)[-1]["finish_reason"] for it in indexes if ids(answers, it)}
            if not all(len(ids(answers, it)) > 2 for it in indexes):
                early_s = after_s
            elif ends != {"abort"}:
                late_s = after_s
            else:
                return answers
        raise AssertionError("no cut ended every choice with its tokens so far")

    def across(
        self, versions: list[Path], *asked: Json, progress: bool = False
    ) -> tuple[list[Load], list[list[Json]]]:
        """Runs these long requests through a load of each version, and then cuts them."""
        engine, loads = self.engine, [self.load(versions[0])]
        assert isinstance(engine, PausingEngine)
        for version in versions[1:]:
            loads.append(replace(self.offer(version), follows=loads[-1].token))
        long: Json = self.subject.long | {"max_tokens": 1700}
        short: Json = long | {"max_tokens": 12, "messages": HI}
        requests = [
            replace(
                self.request(loads[0], **long | it), across_versions=True, wants_progress=progress
            )
            for it in asked
        ]

        async def run_all() -> list[list[Json]]:
            running = asyncio.gather(*map(self.collect, requests))
            for load in loads:
                if load.follows:
                    await engine.pause()
                    await self.engine.load(load)
                for _ in range(2):  # Each request that is running makes a token with each of these.
                    await self.collect(self.request(load, "chat/completions", **short))
            for request in requests:
                request.cut.set()
            return await running

        return loads, self.run(run_all())

    def assert_serves(self, load: Load, version: Path) -> None:
        assert self.run(self.engine.holds(load.token))
        assert ids(self.ask(load)) == self.subject.expected(version, self.subject.prompt, TOKENS)

    def assert_refuses(self, load: Load) -> None:
        async def first_chunk() -> Json:
            async with contextlib.aclosing(self.engine.generate(self.request(load))) as chunks:
                return await anext(chunks)

        with pytest.raises(Unavailable):
            self.run(first_chunk())
        assert not self.run(self.engine.holds(load.token))


def choices(chunks: list[Json], index: int = 0) -> list[Json]:
    return [choice for chunk in chunks for choice in chunk["choices"] if choice["index"] == index]


def text_of(chunks: list[Json], index: int = 0) -> str:
    said = (it.get("message") or it.get("delta") or it for it in choices(chunks, index))
    return "".join(it.get("text") or it.get("content") or "" for it in said)


def logprobs_of(chunks: list[Json], index: int = 0) -> list[float]:
    given = [choice.get("logprobs") or {} for choice in choices(chunks, index)]
    chats = [token["logprob"] for it in given for token in it.get("content") or []]
    return chats or [logprob for it in given for logprob in it.get("token_logprobs") or []]


def ids(chunks: list[Json], index: int = 0) -> list[int]:
    return [token for choice in choices(chunks, index) for token in choice.get("token_ids") or []]


def told_ids(chunks: list[Json]) -> list[int]:
    return [token for it in chunks if PROGRESS in it for token in it[PROGRESS]["ids"]]


def prompt_ids(chunks: list[Json]) -> list[int]:
    found: list[int] = chunks[0].get("prompt_token_ids") or choices(chunks)[0]["prompt_token_ids"]
    return found


class Contract:
    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, subject: Subject, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        with asyncio.Runner() as runner:
            driver = Driver(subject, runner, tmp_path_factory.mktemp("buffers"))
            yield driver
            driver.run(driver.engine.close())

    def test_each_load_replaces_the_weights_and_the_caches(self, driver: Driver) -> None:
        subject = driver.subject
        first, second = subject.versions
        answers = [subject.expected(version, subject.prompt, TOKENS) for version in (first, second)]
        assert answers[0] != answers[1], "these versions could hide a load that does nothing"
        for version in (first, second, first):
            load = driver.load(version)
            driver.assert_serves(load, version)
            driver.assert_serves(load, version)  # now from any cache
        assert not isinstance(driver.engine, CachingEngine) or driver.engine.has_plain_cache()

    def test_a_request_for_another_load_gets_nothing(self, driver: Driver) -> None:
        version = driver.subject.versions[0]
        replaced, current = driver.load(version), driver.load(version)
        driver.assert_refuses(replaced)
        driver.assert_refuses(driver.offer(version))
        driver.assert_serves(current, version)

    @pytest.mark.parametrize("stream", [False, True])
    def test_a_completion_comes_as_it_was_asked_for(self, driver: Driver, stream: bool) -> None:
        options = {"stream": True, "stream_options": {"include_usage": True}} if stream else {}
        chunks = driver.ask(driver.load(driver.subject.versions[0]), "completions", **options)
        assert stream or len(chunks) == 1
        assert {(chunk["object"], chunk["model"]) for chunk in chunks} == {
            ("text_completion", MODEL)
        }
        assert len({chunk["id"] for chunk in chunks}) == 1
        assert all(isinstance(choice["text"], str) for choice in choices(chunks))
        *before, last = (choice.get("finish_reason") for choice in choices(chunks))
        assert (any(before), last) == (False, "length")
        assert prompt_ids(chunks) == driver.subject.prompt
        assert chunks[-1]["usage"]["completion_tokens"] == len(ids(chunks)) == TOKENS

    def test_a_chat_can_be_continued_by_its_token_ids(self, driver: Driver) -> None:
        version = driver.subject.versions[1]
        load = driver.load(version)
        chunks = driver.ask(load, "chat/completions", messages=HI)
        assert [chunk["object"] for chunk in chunks] == ["chat.completion"]
        assert choices(chunks)[0]["message"]["role"] == "assistant"
        assert ids(chunks) == driver.subject.expected(version, prompt_ids(chunks), TOKENS)
        so_far = prompt_ids(chunks) + ids(chunks)
        # As `segments` asks, since they may end inside a character.
        request = replace(driver.request(load, prompt=so_far), wants_text=False)
        more = ids(driver.run(driver.collect(request)))
        assert more == driver.subject.expected(version, so_far, TOKENS)

    def test_a_streamed_chat_says_what_a_whole_one_does(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[1])
        whole, chunks = (
            driver.ask(load, "chat/completions", messages=HI, stream=it) for it in (False, True)
        )
        assert (ids(chunks), text_of(chunks)) == (ids(whole), text_of(whole))
        if not driver.subject.streams_at_once:
            assert {chunk["object"] for chunk in chunks} == {"chat.completion.chunk"}
            assert choices(chunks)[0]["delta"]["role"] == "assistant"

    def test_several_choices_each_finish(self, driver: Driver) -> None:
        chunks = driver.ask(driver.load(driver.subject.versions[0]), n=2, temperature=1)
        for index in range(2):
            assert len(ids(chunks, index)) == TOKENS
            assert choices(chunks, index)[-1]["finish_reason"] == "length"

    def test_requests_at_once_keep_apart(self, driver: Driver) -> None:
        subject, version = driver.subject, driver.subject.versions[0]
        load, prompts = driver.load(version), [subject.prompt[at:] for at in (0, 17, 100)]

        async def ask_all() -> list[list[Json]]:
            requests = [driver.request(load, prompt=prompt) for prompt in prompts]
            return await asyncio.gather(*map(driver.collect, requests))

        for prompt, chunks in zip(prompts, driver.run(ask_all()), strict=True):
            assert ids(chunks) == subject.expected(version, prompt, TOKENS)

    def test_stopped_requests_leave_nothing_for_the_next_load(self, driver: Driver) -> None:
        first, second = driver.subject.versions
        held, load = driver.load(first), driver.offer(second)

        async def stop_and_load() -> None:
            whole, streamed = (
                driver.request(held, stream=it, **driver.subject.long) for it in (False, True)
            )
            cancelled = [asyncio.ensure_future(driver.collect(it)) for it in (whole, streamed)]
            async with contextlib.aclosing(driver.engine.generate(streamed)) as closed:
                if driver.subject.streams_at_once:
                    await driver.collect(driver.request(held))
                else:
                    assert not (await anext(closed))["choices"][0].get("finish_reason")
                assert not any(task.done() for task in cancelled)
                await cancel(cancelled)
            await driver.engine.load(load)

        driver.run(stop_and_load())
        driver.assert_serves(load, second)

    @pytest.mark.parametrize("stream", [False, True])
    @pytest.mark.parametrize("route", ["completions", "chat/completions"])
    def test_a_cut_gives_what_a_shorter_request_would(
        self, driver: Driver, route: Route, stream: bool
    ) -> None:
        """All its text might begin the stop string, and is not lost for that."""
        version = driver.subject.versions[0]
        asked: Json = {"logprobs": 0}
        if route != "completions":
            asked = {"messages": HI, "logprobs": True}
        stop = text_of(driver.ask(driver.load(version), route, max_tokens=60, **asked)) + "never"
        cut = driver.cut_midway(version, route, stream=stream, stop=[stop], n=1, **asked)
        shorter = driver.ask(driver.load(version), route, max_tokens=len(ids(cut)), **asked)
        assert (ids(cut), text_of(cut)) == (ids(shorter), text_of(shorter))
        assert logprobs_of(cut) == pytest.approx(logprobs_of(shorter), abs=1e-3)
        assert len(logprobs_of(cut)) == len(ids(cut)) * driver.subject.has_logprobs
        assert prompt_ids(cut) == prompt_ids(shorter)

    def test_each_span_of_a_request_across_versions_is_its_own_versions(
        self, driver: Driver
    ) -> None:
        if not isinstance(driver.engine, PausingEngine):
            pytest.skip("the worker refuses such a request for this engine")
        subject, (first, second) = driver.subject, driver.subject.versions
        chat = {"route": "chat/completions", "messages": HI}
        asked = [it | {"stream": stream} for it in ({}, chat) for stream in (False, True)]
        loads, replies = driver.across(versions := [first, second, first], *asked)
        for reply in replies:
            spans, made = choices(reply)[-1]["weights_spans"], ids(reply)
            assert [it["token"] for it in spans] == [it.token for it in loads]
            assert [*(it["start"] for it in spans), len(made)] == [0, *(it["end"] for it in spans)]
            for span, version in zip(spans, versions, strict=True):
                before, own = made[: span["start"]], made[span["start"] : span["end"]]
                assert own == subject.expected(version, prompt_ids(reply) + before, len(own))

    def test_progress_has_the_reply_s_own_tokens_and_versions(self, driver: Driver) -> None:
        if not isinstance(driver.engine, PausingEngine):
            pytest.skip("this engine can't pause")
        first, second = driver.subject.versions
        asked: list[Json] = [
            {"logprobs": 0},
            {"route": "chat/completions", "messages": HI, "logprobs": True},
        ]
        loads, replies = driver.across([first, second], *asked, progress=True)
        short = replace(driver.request(loads[-1], logprobs=0), wants_progress=True)
        for *steps, whole in [*replies, driver.run(driver.collect(short))]:
            told = [it[PROGRESS] for it in steps]
            tokens = [(it["token"], token) for it in told for token in it["ids"]]
            logprobs = [logprob for it in told for logprob in it["logprobs"]]
            made = ids([whole])
            only = {"token": short.token, "start": 0, "end": len(made) - 1}  # Its end is not told.
            spans = choices([whole])[-1].get("weights_spans", [only])
            true = [(it["token"], token) for it in spans for token in made[it["start"] : it["end"]]]
            assert tokens == true[: len(tokens)]
            assert tokens[-1][0] == loads[-1].token
            assert logprobs == logprobs_of([whole])[: len(tokens)]
            assert told[0]["prompt_ids"] == prompt_ids([whole])

    def test_a_reply_goes_on_from_the_tokens_that_it_resumes(self, driver: Driver) -> None:
        load, resumed = driver.load(version := driver.subject.versions[0]), [70, 71, 72]
        *steps, whole = driver.resume(driver.request(load, logprobs=0), resumed)
        right = driver.subject.expected(version, driver.subject.prompt + resumed, TOKENS - 3)
        assert ids([whole]) == right
        told = [it[PROGRESS] for it in steps]
        assert told_ids(steps) == right[: len(told_ids(steps))]
        scores = [logprob for it in told for logprob in it["logprobs"]]
        assert scores == logprobs_of([whole])[: len(told_ids(steps))]
        assert all(it["prompt_ids"] == driver.subject.prompt for it in told[:1])

    def test_a_resumed_reply_keeps_what_its_options_have_counted(self, driver: Driver) -> None:
        if not driver.subject.has_logprobs:
            pytest.skip("this engine has no logits")
        load, steered = driver.load(driver.subject.versions[0]), {"32": 60, "33": 59, "34": 55}
        for options in (
            {"frequency_penalty": 2, "logit_bias": steered},
            {"presence_penalty": 2, "logit_bias": steered},
            {"repetition_penalty": 1.5, "logit_bias": steered},
            {"min_tokens": 6, "stop_token_ids": [32], "logit_bias": steered},
            {"min_tokens": 6, "stop": "A", "logit_bias": {"32": 100}},
            *driver.subject.grammars,
        ):
            chat: Json = {"messages": HI, "logprobs": True, "ignore_eos": False} | options
            whole = driver.ask(load, "chat/completions", **chat)
            request = driver.request(load, "chat/completions", **chat)
            rest = driver.resume(request, ids(whole)[:4])[-1:]
            assert (ids(rest), text_of(rest)) == (ids(whole)[4:], text_of(whole)), options
            assert logprobs_of(rest) == pytest.approx(logprobs_of(whole)[4:], abs=0.05)
        for grammar in driver.subject.grammars:
            with pytest.raises(Rejected):
                driver.resume(driver.request(load, **grammar), [32])
        with pytest.raises(Rejected, match="can't go on"):
            driver.resume(driver.request(load), [1 << 30])

    @pytest.mark.parametrize("seed", [None, 7])
    def test_top_p_comes_after_top_k_and_before_min_p(self, driver: Driver, seed: Any) -> None:
        """As in transformers. The biases give four tokens the chances 0.4, 0.3, 0.2 and 0.1."""
        if not driver.subject.has_logprobs:
            pytest.skip("this engine has no logits")
        load, prompt = driver.load(driver.subject.versions[0]), driver.subject.prompt[:4]
        ask, bias = (
            partial(driver.ask, load, "completions", prompt=prompt, max_tokens=1),
            dict[str, float](),
        )
        for token, chance in enumerate([0.4, 0.3, 0.2, 0.1], 32):
            [own] = logprobs_of(ask(logit_bias={str(token): 100}, logprobs=0))
            bias[str(token)] = 40 + math.log(chance) - own
        for options, kept in (
            ({"top_k": 2, "top_p": 0.5}, {32}),
            ({"min_p": 0.6, "top_p": 0.5}, {32, 33}),
        ):
            reply = ask(temperature=1, n=40, seed=seed, logit_bias=bias, **options)
            assert {token for it in range(40) for token in ids(reply, it)} == kept, options

    def test_a_stop_string_counts_only_after_min_tokens(self, driver: Driver) -> None:
        if not driver.subject.has_logprobs:
            pytest.skip("this engine has no logits")
        load = driver.load(driver.subject.versions[0])
        for stop, least, kept in ("A", 0, 0), ("A", 5, 5), ("AA", 5, 4), (["AAA", "A"], 5, 3):
            reply = driver.ask(load, logit_bias={"32": 100}, stop=stop, min_tokens=least)
            assert (ids(reply), text_of(reply)) == ([32] * (least + 1), "A" * kept), stop
        reply = driver.ask(load, logit_bias={"256": 100, "32": 60}, min_tokens=2, max_tokens=3)
        assert ids(reply) == [32, 32, 256]  # It bars the end token, even under `ignore_eos`.

    def test_a_bias_comes_before_a_repetition_penalty(self, driver: Driver) -> None:
        if not driver.subject.has_logprobs:
            pytest.skip("this engine has no logits")
        load, bias = driver.load(driver.subject.versions[0]), {"32": 60, "33": 45}
        asked: Json = {"prompt": [32, 2], "repetition_penalty": 2, "max_tokens": 2}
        assert ids(driver.ask(load, logit_bias=bias, **asked)) == [33, 32]

    def test_a_cut_ends_each_of_several_choices(self, driver: Driver) -> None:
        [reply] = driver.cut_midway(driver.subject.versions[0], "completions", n=3, temperature=1)
        assert [it["finish_reason"] for it in reply["choices"]] == ["abort"] * 3
        assert reply["usage"]["completion_tokens"] == sum(len(ids([reply], it)) for it in range(3))

    def test_a_request_may_be_cut_before_the_engine_has_it(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        request = driver.request(load, "completions", **driver.subject.long | {"max_tokens": 1700})
        request.cut.set()
        assert choices(driver.run(driver.collect(request)))[-1]["finish_reason"] == "abort"

    @pytest.mark.parametrize("route", ["completions", "chat/completions"])
    def test_a_decoding_is_what_the_reply_said(self, driver: Driver, route: Route) -> None:
        load = driver.load(driver.subject.versions[0])
        asked: Json = {"max_tokens": 40} | ({"messages": HI} if route != "completions" else {})
        reply = driver.run(driver.collect(request := driver.request(load, route, **asked)))
        decoded = driver.run(driver.engine.decode(request, prompt_ids(reply), ids(reply)))
        assert ("message" in decoded) == request.is_chat
        assert text_of([{"choices": [{"index": 0} | decoded]}]) == text_of(reply) != ""
        driver.load(driver.subject.versions[0])
        with pytest.raises(Unavailable):
            driver.run(driver.engine.decode(request, prompt_ids(reply), ids(reply)))

    def test_logprobs_are_the_models_own_whatever_the_temperature(self, driver: Driver) -> None:
        if not driver.subject.has_logprobs:
            pytest.skip("this engine gives none")
        load = driver.load(driver.subject.versions[0])
        greedy = driver.ask(load, logprobs=0)
        for temperature in (0.5, 1, 2):
            sampled = driver.ask(load, logprobs=0, temperature=temperature, top_k=1)
            assert ids(sampled) == ids(greedy)
            assert logprobs_of(sampled) == pytest.approx(logprobs_of(greedy), abs=1e-3)
        assert max(logprobs_of(greedy)) < -0.01

    def test_a_bad_request_is_rejected_and_harms_nothing(self, driver: Driver) -> None:
        version = driver.subject.versions[0]
        load = driver.load(version)
        with pytest.raises(Rejected):
            driver.ask(load, max_tokens=-5)
        with pytest.raises(Rejected):
            driver.ask(load, "chat/completions", messages=7)
        driver.assert_serves(load, version)

    def test_the_buffer_is_not_written_and_a_copy_outlives_it(self, driver: Driver) -> None:
        version = driver.subject.versions[1]
        load = driver.offer(version)
        before = bytes(load.data)
        driver.run(driver.engine.load(load))
        driver.assert_serves(load, version)
        assert bytes(load.data) == before
        if not driver.engine.maps_buffer:
            load.data[:] = bytes(len(before))
            prompt = driver.subject.prompt[1:]  # which no cache has
            answer = ids(driver.ask(load, prompt=prompt))
            assert answer == driver.subject.expected(version, prompt, TOKENS)

    def test_the_next_load_repairs_a_cancelled_one(self, driver: Driver) -> None:
        first, second = driver.subject.versions
        driver.load(first)

        async def give_up(load: Load, after_s: float) -> None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(driver.engine.load(load), after_s)

        for after_s in (0.002, 0.05):
            driver.run(give_up(driver.offer(second), after_s))
            driver.assert_serves(driver.load(first), first)

    def test_a_missing_tensor_fails_the_load(self, driver: Driver) -> None:
        if driver.subject.incomplete is None:
            pytest.skip("this engine takes any tensors")
        first, second = driver.subject.versions
        driver.load(first)
        load = driver.offer(driver.subject.incomplete)
        with pytest.raises(WeightRelayError):
            driver.run(driver.engine.load(load))
        driver.assert_refuses(load)
        driver.assert_serves(driver.load(second), second)

    def test_a_check_refuses_a_missing_tensor_and_disturbs_nothing(self, driver: Driver) -> None:
        engine, (first, second) = driver.engine, driver.subject.versions
        if driver.subject.incomplete is None or not isinstance(engine, CheckingEngine):
            pytest.skip("this engine tries every version")
        load = driver.load(first)
        driver.run(engine.check(driver.offer(second)))
        with pytest.raises(WeightRelayError):
            driver.run(engine.check(driver.offer(driver.subject.incomplete)))
        assert not driver.engine.maps_buffer
        load.data[:] = bytes(len(load.data))  # The next version is built here.
        driver.assert_serves(load, first)
        driver.assert_serves(driver.load(second), second)

    def test_a_dead_server_holds_nothing_until_the_next_load(self, driver: Driver) -> None:
        if driver.subject.kill is None:
            pytest.skip("this engine has no process of its own")
        first, second = driver.subject.versions
        load = driver.load(first)
        driver.subject.kill(driver.engine)
        driver.assert_refuses(load)
        driver.assert_serves(driver.load(second), second)
