"""What every engine must do, as `weightrelay.worker.engine` words it. It needs no torch.

    class TestMine(Contract):
        @pytest.fixture(scope="class")
        @classmethod
        def subject(cls, tmp_path_factory) -> Subject: ...

One engine serves all the tests of a class, since a real one is slow to start.
"""

import asyncio
import contextlib
import mmap
import secrets
import shutil
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from weightrelay.errors import Rejected, Unavailable, WeightRelayError
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.weights.header import encode_header
from weightrelay.worker.engine import CheckingEngine, Engine, Json, Load, Request, Route
from weightrelay.worker.serving.replies import Tally

MODEL = "policy"
TOKENS = 8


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
        path.write_bytes(encode_header(layout) + data)
        with path.open("r+b") as file:
            mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
        data, undo = (
            memoryview(mapped)[-layout.size_bytes :],
            partial(mapped.madvise, mmap.MADV_DONTNEED),
        )
        small = (it for it in folder.rglob("*") if it.is_file() and it != path)
        names, hash = tuple(str(it.relative_to(folder)) for it in small), secrets.token_hex(32)
        return Load(token, self._loads, hash, path, layout, data, folder, names, undo)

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


def text_of(chunks: list[Json]) -> str:
    return "".join(choice["text"] for choice in choices(chunks))


def ids(chunks: list[Json], index: int = 0) -> list[int]:
    return [token for choice in choices(chunks, index) for token in choice.get("token_ids") or []]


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

    def test_a_request_for_another_load_gets_nothing(self, driver: Driver) -> None:
        version = driver.subject.versions[0]
        replaced, current = driver.load(version), driver.load(version)
        driver.assert_refuses(replaced)
        driver.assert_refuses(driver.offer(version))
        driver.assert_serves(current, version)

    @pytest.mark.parametrize("stream", [False, True])
    def test_a_completion_comes_as_openai_chunks(self, driver: Driver, stream: bool) -> None:
        chunks = driver.ask(driver.load(driver.subject.versions[0]), stream=stream)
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
        chunks = driver.ask(load, "chat/completions", messages=[{"role": "user", "content": "hi"}])
        assert {chunk["object"] for chunk in chunks} == {"chat.completion.chunk"}
        assert choices(chunks)[0]["delta"]["role"] == "assistant"
        assert ids(chunks) == driver.subject.expected(version, prompt_ids(chunks), TOKENS)
        so_far = prompt_ids(chunks) + ids(chunks)
        more = ids(driver.ask(load, prompt=so_far))
        assert more == driver.subject.expected(version, so_far, TOKENS)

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
        request = driver.request(driver.load(first), **driver.subject.long)
        load = driver.offer(second)

        async def stop_and_load() -> None:
            closed, cancelled = driver.engine.generate(request), driver.engine.generate(request)
            for chunks in (closed, cancelled):
                assert not (await anext(chunks))["choices"][0].get("finish_reason")
            waiting = asyncio.ensure_future(anext(cancelled))
            await asyncio.sleep(0)
            waiting.cancel()
            await asyncio.wait([waiting])
            for chunks in (closed, cancelled):
                await chunks.aclose()
            await driver.engine.load(load)

        driver.run(stop_and_load())
        driver.assert_serves(load, second)

    def test_a_cut_loses_no_text_that_might_have_begun_a_stop_string(self, driver: Driver) -> None:
        """Wherever it is cut, the reply is what it would be with no stop string."""
        load = driver.load(driver.subject.versions[0])
        whole = driver.ask(load)
        texts = {0: ""}  # by the number of tokens
        for count in range(1, len(ids(whole)) + 1):
            texts[count] = text_of(driver.ask(load, max_tokens=count)).rstrip("\ufffd")
        request = driver.request(load, stop=[text_of(whole) + "never"])
        tally, sent = Tally(request, choice_count=1), []
        for chunk in driver.run(driver.collect(request)):
            tally.note(chunk)
            sent.append(chunk)
            assert text_of([*sent, tally.ending()]).rstrip("\ufffd") == texts[len(ids(sent))]
        assert text_of(sent) == text_of(whole) != ""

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
