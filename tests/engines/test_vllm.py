"""The vLLM engine, against the real server. Each class starts its own, so they run side by side."""

import asyncio
import contextlib
import copy
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncGenerator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any, ClassVar

import pytest
import transformers
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec import structs
from safetensors.torch import load_file, save_file
from tokenizers import Tokenizer

from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL, Contract, Driver, Subject, choices, ids
from tests.waiting import wait_until
from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.integrations.vllm import engine as vllm_engine
from weightrelay.integrations.vllm.engine import VllmEngine
from weightrelay.integrations.vllm.split import generate_whole_characters
from weightrelay.worker.engine import Json, Load, Route, Setup
from weightrelay.worker.serving.replies import Tally, as_reply, encode, join

K_PROJ = "model.layers.1.self_attn.k_proj.weight"
EMBEDDING = "model.embed_tokens.weight"
# Longer than two blocks of the prefix cache, which on a CPU have 128 tokens each.
LONG_PROMPT = [5 + 7 * at % 290 for at in range(300)]
QUESTION: Json = {
    "temperature": 0,
    "max_tokens": 16,
    "ignore_eos": True,
    "return_token_ids": True,
    "logprobs": 5,
}

Answer = tuple[list[int], list[float]]


def edited(version: Path, edit: Callable[[dict[str, Any]], object]) -> Path:
    folder = version.with_name(os.urandom(4).hex())
    tensors = load_file(shutil.copytree(version, folder) / "model.safetensors")
    edit(tensors := {name: tensor.clone() for name, tensor in tensors.items()})
    save_file(tensors, folder / "model.safetensors")
    return folder


def without(version: Path, name: str) -> Path:
    return edited(version, lambda tensors: tensors.pop(name))


def subject_in(folder: Path, options: Json, **model: Any) -> Subject:
    first, second = (
        models.save(models.tiny_model(seed, **model), folder / str(seed)) for seed in (1, 2)
    )
    return Subject(
        lambda: VllmEngine(Setup("worker", MODEL, options, folder / "data")),
        (first, second),
        models.greedy,
        incomplete=without(second, K_PROJ),
        kill=lambda _: kill("api"),
    )


@contextlib.contextmanager
def driving(subject: Subject, folder: Path) -> Iterator[Driver]:
    with asyncio.Runner() as runner:
        driver = Driver(subject, runner, folder)
        try:
            yield driver
        finally:
            driver.run(driver.engine.close())


def kill(part: str) -> None:
    process = kit.processes_under(os.getpid())[part]
    process.kill()
    wait_until(lambda: kit.is_gone(process))


def maps_of(process: Any) -> str:
    return Path(f"/proc/{process.pid}/maps").read_text()


def answer_of(chunks: list[Json]) -> Answer:
    parts = [choice["logprobs"]["token_logprobs"] for choice in choices(chunks)]
    return ids(chunks), [logprob for part in parts for logprob in part]


def answer(driver: Driver, load: Load, prompt: list[int] = LONG_PROMPT) -> Answer:
    return answer_of(driver.ask(load, prompt=prompt, **QUESTION))


class TestContract(Contract):
    @pytest.fixture(scope="class")
    @classmethod
    def subject(cls, tmp_path_factory: pytest.TempPathFactory) -> Subject:
        return subject_in(
            tmp_path_factory.mktemp("vllm"), kit.options("--dtype", "float32", "--enforce-eager")
        )

    @pytest.mark.parametrize("route", ["completions", "chat/completions"])
    def test_a_reply_stops_where_vllms_own_does(self, driver: Driver, route: Route) -> None:
        """With `prompt_logprobs` it isn't streamed, and so vLLM trims it."""

        def reply(**options: object) -> tuple[str, object]:
            whole: Json = {}
            for chunk in driver.ask(load, route, **asked | options):
                join(whole, chunk)
            [choice] = json.loads(encode(as_reply(whole)))["choices"]
            return choice.get("message", choice)[field], choice.get("token_ids")

        load, field = (
            driver.load(driver.subject.versions[0]),
            "text" if route == "completions" else "content",
        )
        asked: Json = {"max_tokens": 30, "temperature": 2, "seed": 1}
        asked |= {"allowed_token_ids": list(range(32, 58))}  # capital letters
        if route != "completions":
            asked["messages"] = [{"role": "user", "content": "hi"}]
        text, tokens = reply()
        assert isinstance(tokens, list)
        ends = {"ignore_eos": False, "allowed_token_ids": [32, models.EOS], "min_tokens": 3}
        cases: list[Json] = [
            {"stop": ["never", text[10:14]]},
            {"stop": text[10:14], "return_token_ids": False},
            {"stop": text[10:14], "include_stop_str_in_output": True},
            {"stop": text[-3:] + "never"},
            {"stop": "never", "stop_token_ids": [tokens[9]], "return_token_ids": False},
            {"stop": "never", **ends},
            {"stop": "never", "skip_special_tokens": False, **ends},
            {"stop": "AB", "stop_token_ids": [33], "allowed_token_ids": [32, 33], "min_tokens": 5},
        ]
        if route == "completions":
            cases.append({"stop": "never", "prompt": "hi", "echo": True, "return_token_ids": False})
        for case in cases:
            assert reply(**case) == reply(**case, prompt_logprobs=0), case

    @pytest.mark.parametrize("route", ["completions", "chat/completions"])
    def test_an_echo_has_the_prompt_logprobs_of_vllms_own(
        self, driver: Driver, route: Route
    ) -> None:
        def rows(**options: object) -> list[Any]:
            whole: Json = {}
            for chunk in driver.ask(load, route, echo=True, n=2, temperature=1, **asked | options):
                join(whole, chunk)
            reply = json.loads(encode(as_reply(whole)), parse_float=lambda it: round(float(it)))
            return [it.get("prompt_logprobs") for it in (reply, *reply["choices"])]

        load = driver.load(driver.subject.versions[0])
        asked: Json = {"prompt": ["hi there", "ho"], "logprobs": 0, "stop": "never"}
        if route != "completions":
            asked = {"messages": [{"role": "user", "content": "hi"}], "logprobs": True}
        assert any(own := rows(prompt_logprobs=0))
        assert rows() == own

    @pytest.mark.parametrize("more", [{}, {"n": 2}, {"prompt_logprobs": 0}], ids=str)
    def test_a_prompt_that_ends_inside_a_character_is_not_repeated(
        self, driver: Driver, more: Json
    ) -> None:
        def replies(cut_after: int | None = None, **options: Any) -> set[tuple[str, int, str]]:
            request = driver.request(load, **asked | more | options)
            whole, tally = dict[str, Any](), Tally(request, more.get("n", 1))
            for chunk in driver.run(driver.collect(request))[:cut_after]:
                tally.note(chunk)
                join(whole, chunk)
            join(whole, tally.ending())
            made = json.loads(encode(as_reply(whole)))["choices"]
            assert all(len(it["logprobs"]["tokens"]) == len(it["token_ids"]) for it in made)
            return {(it["text"], len(it["token_ids"]), it["finish_reason"]) for it in made}

        load = driver.load(version := driver.subject.versions[0])
        encoded = Tokenizer.from_file(str(version / "tokenizer.json")).encode
        *prompt, last = encoded("STOP 天").ids
        made = [last, *encoded("abcd").ids]
        asked: Json = {"prompt": prompt, "max_tokens": 5, "logprobs": 0, "temperature": 1}
        # Each token is the likeliest until it has been said.
        asked["logit_bias"] = {str(it): 100 - 18 * at for at, it in enumerate(made)}
        asked["repetition_penalty"] = 100
        assert replies() == replies(stop="STOP") == {("天abcd", 5, "length")}
        assert replies(stop="bc") == {("天a", 4, "stop")}
        assert replies(stop="天") == {("", 1, "stop")}
        assert replies(stop_token_ids=[made[2]]) == {("天a", 3, "stop")}
        as_text: Json = {"prompt": "STOP \ufffd", "allowed_token_ids": made[1:], "max_tokens": 4}
        assert replies(None, **as_text) == {("abcd", 4, "length")}
        [special] = encoded("<|endoftext|>").ids
        halved: Json = {"prompt": prompt + [special] * 9, "stop": "STOP"}
        assert replies(None, **halved) == {("天abcd", 5, "length")}
        for stop, rest in ([], "天abcd"), (["天"], ""):
            echo = driver.request(
                load, "completions", **asked | more | {"echo": True, "stop": stop}
            )
            echo.body.pop("return_token_ids", None)
            chunks = driver.run(driver.collect(echo))
            said = [it["text"] for chunk in chunks for it in chunk["choices"] if not it["index"]]
            assert "".join(said) == "STOP \ufffd" + rest
        if not more:
            [(text, count, _)] = replies(cut_after=1, stop="never said")
            assert text == "天abcd"[:count]

    def test_a_grammars_dead_end_does_not_pass_for_a_cut(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        asked: Json = {"structured_outputs": {"regex": "no"}, "ignore_eos": False, "prompt": "hi"}
        assert choices(driver.ask(load, **asked))[-1]["finish_reason"] == "stop"
        for more in {}, {"stream": True}, {"prompt_logprobs": 0}:
            with pytest.raises(Rejected, match="grammar leaves no token"):
                driver.ask(load, bad_words=["o"], **asked | more)
        driver.assert_serves(load, version)


class TestCutsWithoutTokenIds:
    """vLLM counts the tokens in each chunk, and a seed gives the same ones again."""

    THINK, END = 298, 299

    @pytest.fixture(scope="class")
    @classmethod
    def served(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Driver, Load]]:
        folder = tmp_path_factory.mktemp("vllm")
        options = kit.options("--dtype=float32", "--enforce-eager", "--reasoning-parser", "qwen3")
        subject = subject_in(folder, options)
        path = subject.versions[0] / "tokenizer.json"
        marked = path.read_text().replace(f"<{cls.THINK}>", "<think>")
        path.write_text(marked.replace(f"<{cls.END}>", "</think>"))
        with driving(subject, folder) as driver:
            yield driver, driver.load(subject.versions[0])

    def cuts(
        self, served: tuple[Driver, Load], route: Route, count: int, **asked: object
    ) -> Iterator[tuple[int, int, Json]]:
        """For each chunk: its choice, that one's number of tokens, and what a cut makes of it."""
        (driver, load), whole = served, dict[str, Any]()
        counted = {"include_usage": True, "continuous_usage_stats": True}
        request = driver.request(
            load, route, stop="never", return_token_ids=False, stream_options=counted, **asked
        )
        tally = Tally(request, count)
        for chunk in driver.run(driver.collect(request)):
            tally.note(chunk)
            join(whole, chunk)
            for index in (choice["index"] for choice in chunk["choices"]):
                join(cut := copy.deepcopy(whole), tally.ending())
                choice = json.loads(encode(as_reply(cut)))["choices"][index]
                yield index, chunk["usage"]["completion_tokens"], choice

    def test_an_echo_has_all_its_text(self, served: tuple[Driver, Load]) -> None:
        asked: Json = {"prompt": ["hi", "ho", "A"], "n": 2, "echo": True, "max_tokens": 20}
        asked |= {"temperature": 2, "seed": 1, "allowed_token_ids": list(range(32, 58))}
        cuts = list(self.cuts(served, "completions", 6, **asked))
        wholes = {index: choice["text"] for index, _, choice in cuts}
        for index, count, choice in cuts:
            prompt = asked["prompt"][index // 2]
            assert choice["text"] == prompt + wholes[index][len(prompt) :][:count]
            assert len(choice["text"]) == len(prompt) + count and not choice["token_ids"]

    def test_an_answer_has_all_its_text_and_none_of_its_hidden_reasoning(
        self, served: tuple[Driver, Load]
    ) -> None:
        asked: Json = {"messages": [{"role": "user", "content": "hi"}], "max_tokens": 60}
        asked |= {"temperature": 2, "allowed_token_ids": [*range(32, 58), self.END]}
        for asked["seed"] in range(100):  # until there is some reasoning, and a long enough answer
            made = ids(served[0].ask(served[1], "chat/completions", **asked))
            marks = [
                at for at, token in enumerate([*made, self.END, self.END]) if token == self.END
            ]
            if (begin := marks[0] + 1) > 3 and (end := marks[1]) > begin + 12:
                break
        answer = bytes(33 + token for token in made[begin:end]).decode()
        cuts = self.cuts(served, "chat/completions", 1, include_reasoning=False, **asked)
        said = {count: choice["message"] for _, count, choice in cuts if count <= end}
        assert len(said) > 1
        for count, message in said.items():
            assert message["content"] == answer[: max(0, count - begin)]
            assert not message.get("reasoning")


class TestReasoning:
    """This parser goes by the ids, and cuts the text."""

    END = 299
    ASKED: ClassVar[Json] = {
        "messages": [{"role": "user", "content": "hi"}],
        **{"max_tokens": 30, "temperature": 2, "seed": 1, "n": 6, "logit_bias": {"299": 1}},
        "allowed_token_ids": [27, 32, 33, 34, 35, 36, END],  # <, and A to E
    }

    @pytest.fixture(scope="class")
    @classmethod
    def served(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Driver, Load]]:
        folder = tmp_path_factory.mktemp("vllm")
        parsing = ("--structured-outputs-config", '{"reasoning_parser": "deepseek_r1"}')
        steps = ("--max-num-batched-tokens", "256")  # fewer than LONG_PROMPT has
        options = kit.options("--dtype=float32", "--enforce-eager", *parsing, *steps)
        subject = subject_in(folder, options)
        path = subject.versions[0] / "tokenizer.json"
        path.write_text(path.read_text().replace("<298>", "<think>").replace("<299>", "</think>"))
        with driving(subject, folder) as driver:
            yield driver, driver.load(subject.versions[0])

    @pytest.mark.parametrize("stop", [None, "\nObservation:", "AB", "</think>"])
    def test_a_stop_string_moves_no_reasoning_into_the_answer_wherever_a_cut_falls(
        self, served: tuple[Driver, Load], stop: str | None
    ) -> None:
        def parts(choice: Json) -> tuple[str, str]:
            return choice["message"].get("reasoning") or "", choice["message"]["content"] or ""

        (driver, load), whole = served, dict[str, Any]()
        request = driver.request(load, "chat/completions", stop=stop, **self.ASKED)
        [own] = driver.ask(load, "chat/completions", stop=stop, prompt_logprobs=0, **self.ASKED)
        *chunks, last = driver.run(driver.collect(request))
        assert (last["choices"], last["usage"]) == (own["choices"], own["usage"])
        tally = Tally(request, 6)
        for chunk in chunks if stop else ():
            tally.note(chunk)
            join(whole, chunk)
            join(cut := copy.deepcopy(whole), tally.ending())
            for choice in json.loads(encode(as_reply(cut)))["choices"]:
                if choice["finish_reason"] != "abort":
                    assert parts(choice) == parts(own["choices"][choice["index"]])
                    continue
                made = choice.get("token_ids") or ()
                text = "".join("</think>" if it == self.END else chr(33 + it) for it in made)
                reasoning, mark, answer = text.partition("</think>")
                # Until an answer begins, the mark tells `segments` that the reasoning is over.
                assert (
                    parts(choice)
                    in [(reasoning, answer), (reasoning + mark, "")][: 2 - bool(answer)]
                )

    def test_a_seeded_prompt_may_be_read_in_two_steps(self, served: tuple[Driver, Load]) -> None:
        """The second time it is read in one, after the prefix cache."""
        asked: Json = {"prompt": LONG_PROMPT, "temperature": 1, "seed": 1}
        first, second = (ids(served[0].ask(served[1], **asked)) for _ in range(2))
        assert first and first == second


class TestToolCalls:
    WORDS = ("Sure.", "<tool_call>", '{"name": "f", "arguments": ', "{}}", "oops}", "</tool_call>")
    TOOLS = ({"type": "function", "function": {"name": "f"}},)

    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        folder = tmp_path_factory.mktemp("vllm")
        parsing = ("--enable-auto-tool-choice", "--tool-call-parser", "hermes")
        options = kit.options("--enforce-eager", "--max-num-batched-tokens", "2048", *parsing)
        path = models.save_seeing_model(folder / "seeing") / "tokenizer.json"
        for at, word in enumerate(cls.WORDS):
            path.write_text(path.read_text().replace(f'"<{290 + at}>"', json.dumps(word)))
        subject = replace(subject_in(folder, options), versions=(path.parent, path.parent))
        with driving(subject, folder) as driver:
            yield driver

    def test_a_malformed_call_is_left_as_text_as_in_vllms_whole_reply(self, driver: Driver) -> None:
        asked: Json = {"messages": [{"role": "user", "content": "hi"}], "ignore_eos": False}
        asked |= {"tools": self.TOOLS, "logprobs": True}
        asked |= {"repetition_penalty": 100}  # Each token is the likeliest until it has been said.
        load = driver.load(driver.subject.versions[0])
        for said, end in ([0, 1, 2, 4, 5], "stop"), ([0, 1, 2, 3, 5], "tool_calls"):
            made = [*(290 + it for it in said), models.EOS]
            asked["logit_bias"] = {str(it): 100 - 12 * at for at, it in enumerate(made)}
            *chunks, last = driver.ask(load, "chat/completions", **asked)
            [choice], text = last["choices"], "".join(self.WORDS[it] for it in said)
            assert (choice["finish_reason"], choice["token_ids"]) == (end, ids(chunks))
            assert choice["message"]["content"] == (text if end == "stop" else "Sure.")
            spelled = [it["logprobs"]["content"] for it in choices(chunks) if it.get("logprobs")]
            assert sum(map(len, spelled)) == last["usage"]["completion_tokens"] == 6
            assert choice["logprobs"] is None  # All at once, they could silence the server.
        assert not driver.ask(load, "chat/completions", stream=True, **asked)[-1]["choices"]

    def test_an_image_is_fetched_once(self, driver: Driver) -> None:
        pictures = [web.Response(body=b"P6 64 64 255\n" + bytes(3 * 64 * 64))]

        async def once(_: web.BaseRequest) -> web.Response:
            return pictures.pop() if pictures else web.Response(status=403)

        async def ask(load: Load) -> list[Json]:
            async with RawTestServer(once) as server:
                image = {"type": "image_url", "image_url": {"url": str(server.make_url("/"))}}
                asked = {"messages": [{"role": "user", "content": [image]}], "tools": self.TOOLS}
                request = driver.request(load, "chat/completions", n=2, temperature=1, **asked)
                return await driver.collect(request)

        *chunks, last = driver.run(ask(driver.load(driver.subject.versions[0])))
        assert [it["finish_reason"] for it in last["choices"]] == ["length"] * 2
        assert last["choices"][0]["token_ids"] == ids(chunks)
        assert not pictures


class LikeAFreshServer:
    """In 16 bits, and to the last digit."""

    model: ClassVar[Json]
    arguments: ClassVar[tuple[str, ...]] = ("--enforce-eager",)
    needed: ClassVar[tuple[str, ...]] = (K_PROJ, EMBEDDING, "model.norm.weight")

    @pytest.fixture(scope="class")
    @classmethod
    def folder(cls, tmp_path_factory: pytest.TempPathFactory) -> Path:
        return tmp_path_factory.mktemp("vllm")

    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, folder: Path) -> Iterator[Driver]:
        subject = subject_in(folder, kit.options(*cls.arguments, sabotage=folder), **cls.model)
        with driving(subject, folder) as driver:
            yield driver

    @pytest.fixture(scope="class")
    @classmethod
    def fresh(cls, driver: Driver) -> dict[Path, Answer]:
        def ask(version: Path) -> Answer:
            with kit.fresh_server(version, cls.arguments) as client:
                reply = client.post("/v1/completions", json=QUESTION | {"prompt": LONG_PROMPT})
                return answer_of([reply.raise_for_status().json()])

        versions = driver.subject.versions
        with ThreadPoolExecutor() as pool:
            answers = pool.map(ask, versions)
            driver.load(versions[0])  # So all three servers start at once.
            return dict(zip(versions, answers, strict=True))

    def test_after_each_swap_tokens_and_logprobs_are_a_fresh_servers(
        self, driver: Driver, fresh: dict[Path, Answer]
    ) -> None:
        first, second = driver.subject.versions
        assert fresh[first][0] != fresh[second][0]
        for version in (first, second, first, first, second):
            assert answer(driver, driver.load(version)) == fresh[version]

    def test_they_would_not_be_without_the_cache_reset(
        self, driver: Driver, fresh: dict[Path, Answer], folder: Path
    ) -> None:
        first, second = driver.subject.versions
        short = LONG_PROMPT[:4]
        right_for_short = answer(driver, driver.load(second), short)
        load = driver.load(first)
        answer(driver, load)
        answer(driver, load, short)
        (folder / "keep_cache").touch()
        try:
            load = driver.load(second)
        finally:
            (folder / "keep_cache").unlink()
        assert answer(driver, load) not in fresh.values()
        assert answer(driver, load, short) == right_for_short, "a short prompt hides it"

    def test_a_missing_tensor_is_an_error_that_the_next_load_repairs(
        self, driver: Driver, fresh: dict[Path, Answer]
    ) -> None:
        first, second = driver.subject.versions
        for name in self.needed:
            held, load = driver.load(first), driver.offer(without(second, name))
            with pytest.raises(BadWeights, match="missing"):
                driver.run(driver.engine.load(load))
            driver.assert_refuses(held)
            driver.assert_refuses(load)
            assert answer(driver, driver.load(second)) == fresh[second]


class TestTied(LikeAFreshServer):
    model: ClassVar[Json] = {"tie_word_embeddings": True}
    needed = (*LikeAFreshServer.needed, "model.layers.0.self_attn.v_proj.bias")

    def test_a_head_of_its_own_must_equal_the_embedding(
        self, driver: Driver, fresh: dict[Path, Answer]
    ) -> None:
        version = driver.subject.versions[0]
        with pytest.raises(BadWeights, match=r"lm_head\.weight differs"):
            driver.load(edited(version, lambda t: t.update({"lm_head.weight": -t[EMBEDDING]})))
        same = edited(version, lambda t: t.update({"lm_head.weight": t[EMBEDDING].clone()}))
        assert answer(driver, driver.load(same)) == fresh[version]

    def test_a_wider_tensor_is_not_rounded(self, driver: Driver, fresh: dict[Path, Answer]) -> None:
        version = driver.subject.versions[0]
        for name in K_PROJ, "model.norm.weight":
            wider = edited(version, lambda t: t.update({name: t[name].float() + 1e-6}))  # noqa: B023
            with pytest.raises(BadWeights, match=f"{name} would be rounded"):
                driver.load(wider)
        same_values = edited(version, lambda t: t.update({K_PROJ: t[K_PROJ].float()}))
        assert answer(driver, driver.load(same_values)) == fresh[version]

    def test_it_computes_in_the_weights_dtype_whatever_the_configuration_says(
        self, driver: Driver, fresh: dict[Path, Answer]
    ) -> None:
        version = driver.subject.versions[0]
        path = edited(version, lambda _: None) / "config.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"dtype": "float16"}))
        assert answer(driver, driver.load(path.parent)) == fresh[version]


class TestTensorParallel(LikeAFreshServer):
    model: ClassVar[Json] = {"tie_word_embeddings": True}
    arguments = ("--enforce-eager", "--tensor-parallel-size", "2")

    def test_a_killed_server_leaves_no_shared_memory(self, driver: Driver) -> None:
        """Only vLLM's CPU build has such files."""
        first = driver.subject.versions[0]
        driver.load(first)
        processes = kit.processes_under(os.getpid())
        files = set(map(Path, re.findall(r"/dev/shm/\S+cpushm\S*", maps_of(processes["rank"]))))
        os.killpg(processes["api"].pid, signal.SIGKILL)
        wait_until(lambda: all(map(kit.is_gone, processes.values())), "the server to die")
        driver.load(first)
        left = list(filter(Path.exists, files))
        for file in left:
            file.unlink()
        assert not left


class TestUntiedExperts(LikeAFreshServer):
    model: ClassVar[Json] = {
        "kind": "qwen3_moe",
        "tie_word_embeddings": False,
        "num_experts": 4,
        "num_experts_per_tok": 2,
        "moe_intermediate_size": 128,
    }
    needed = ("lm_head.weight", "model.layers.1.mlp.experts.2.up_proj.weight")


class TestCompiled(LikeAFreshServer):
    model: ClassVar[Json] = {"tie_word_embeddings": True}
    arguments = ()


class TestFailures:
    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        folder = tmp_path_factory.mktemp("vllm")
        options = kit.options("--dtype", "float32", "--enforce-eager")
        options["environment"] = options["environment"] | {"PYTHONPROFILEIMPORTTIME": "1"}
        with driving(subject_in(folder, options), folder) as driver:
            yield driver

    def test_a_start_outlasts_the_loads_that_gave_up_on_it(self, driver: Driver) -> None:
        version = driver.subject.versions[0]
        servers = set()
        for _ in range(3):
            with pytest.raises(TimeoutError):
                driver.run(asyncio.wait_for(driver.engine.load(driver.offer(version)), 0.5))
            servers.add(kit.processes_under(os.getpid())["api"])
        driver.assert_serves(driver.load(version), version)
        assert servers == {kit.processes_under(os.getpid())["api"]}

    def test_a_start_imports_vllm_only_twice(self, driver: Driver) -> None:
        """One after the other, which is nearly all the time that a start takes."""
        driver.load(version := driver.subject.versions[0])
        log = (version.parent / "data/vllm/server.log").read_text()
        imports, starts = re.findall(r"\| +vllm\.envs\n", log), log.count("startup complete")
        assert 0 < len(imports) <= 2 * starts

    def test_it_listens_on_no_port_and_keeps_no_buffer_mapped(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        processes = kit.processes_under(os.getpid())
        assert not [c for c in processes["api"].net_connections() if c.status == "LISTEN"]
        assert str(load.path) not in maps_of(processes["rank"])

    def test_prompt_logprobs_come_in_one_whole_reply(self, driver: Driver) -> None:
        [reply] = driver.ask(driver.load(driver.subject.versions[0]), prompt_logprobs=1)
        assert len(reply["choices"][0]["prompt_logprobs"]) == len(driver.subject.prompt)

    def test_a_request_cannot_bring_a_cache_of_its_own(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        with pytest.raises(Rejected, match="kv_transfer_params"):
            driver.ask(load, kv_transfer_params={"do_remote_prefill": True})

    def test_a_request_cannot_silence_it_with_long_options(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        with pytest.raises(Rejected, match="KiB of options"):
            driver.ask(load, bad_words=["a b " * (1 << 17)])

    def test_a_load_that_timed_out_cannot_finish_late(self, driver: Driver) -> None:
        first, second = driver.subject.versions
        held, late = driver.load(first), driver.offer(second)
        processes = kit.processes_under(os.getpid())
        queues = set(re.findall(r"/dev/shm/psm_\w+", maps_of(processes["rank"])))
        processes["rank"].suspend()
        with pytest.raises(TimeoutError):
            driver.run(asyncio.wait_for(driver.engine.load(late), 3))
        # Without another call to the engine, nothing is left that could read the buffer.
        wait_until(lambda: all(map(kit.is_gone, processes.values())), "the server to die")
        assert queues
        wait_until(lambda: not any(map(os.path.exists, queues)), "its shared memory to be removed")
        driver.assert_refuses(held)
        driver.assert_refuses(late)
        driver.assert_serves(driver.load(first), first)

    def test_a_load_that_breaks_off_halfway_is_repaired_by_the_next(self, driver: Driver) -> None:
        first, second = driver.subject.versions
        held = driver.load(first)
        misshapen = edited(second, lambda t: t.update({K_PROJ: t[K_PROJ][:, :8].contiguous()}))
        with pytest.raises(Unavailable, match="failed to load"):
            driver.load(misshapen)
        driver.assert_refuses(held)
        driver.assert_serves(driver.load(second), second)

    def test_the_check_refuses_what_would_kill_the_server(self, driver: Driver) -> None:
        first, engine = driver.subject.versions[0], driver.engine
        assert isinstance(engine, VllmEngine)
        held = driver.load(first)
        stray = edited(first, lambda t: t.update({"v_head.weight": t[K_PROJ].clone()}))
        misshapen = edited(first, lambda t: t.update({K_PROJ: t[K_PROJ][:, :8].contiguous()}))
        mute = edited(first, lambda _: None)
        (mute / "tokenizer.json").unlink()
        for version, words in (stray, "adds v_head"), (misshapen, "reshapes"), (mute, "tokenizer"):
            with pytest.raises((BadWeights, BadConfig), match=words):
                driver.run(engine.check(driver.offer(version)))
        driver.assert_serves(held, first)
        with pytest.raises(Unavailable, match="failed to load"):
            driver.load(stray)

    def test_the_check_tries_a_new_configuration(self, driver: Driver) -> None:
        first, engine = driver.subject.versions[0], driver.engine
        assert isinstance(engine, VllmEngine)
        held, path = driver.load(first), edited(first, lambda _: None) / "config.json"
        config = json.loads(path.read_text())
        path.write_text(json.dumps(config | {"intermediate_size": 1024}))
        with pytest.raises(BadWeights, match=r"mlp.* has another shape"):
            driver.run(engine.check(driver.offer(path.parent)))
        deeper = models.save(models.tiny_model(1, num_hidden_layers=3), path.parent)
        driver.run(engine.check(driver.offer(deeper)))
        driver.assert_serves(held, first)

    def test_a_new_configuration_gets_a_new_server(self, driver: Driver, tmp_path: Path) -> None:
        before = shutil.copytree(driver.subject.versions[0], tmp_path / "before")
        # The shapes are the same, so the old server would take it.
        version = models.save(models.tiny_model(1, rms_norm_eps=0.5), tmp_path / "after")
        for folder in (before, version):  # The warm-up must not take this default.
            (folder / "generation_config.json").write_text('{"temperature": 0.0}')
        driver.load(before)
        prompt = driver.subject.prompt
        assert models.greedy(version, prompt, 8) != models.greedy(
            driver.subject.versions[0], prompt, 8
        )
        driver.assert_serves(driver.load(version), version)


class TestTrials:
    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        folder = tmp_path_factory.mktemp("vllm")
        options = kit.options("--dtype", "float32", "--enforce-eager", "--tensor-parallel-size=2")
        with driving(subject_in(folder, options), folder) as driver:
            yield driver

    @pytest.mark.parametrize(
        ("name", "change", "words"),
        [
            ("config.json", {"quantization_config": {"quant_method": "unheard_of"}}, "unheard_of"),
            ("config.json", {"hidden_act": "gelu"}, "activation"),
            ("tokenizer.json", {"model": 7}, "can't start"),
        ],
        ids=["its settings", "its model", "its tokenizer"],
    )
    def test_the_check_refuses_settings_that_only_vllm_fails_on(
        self, driver: Driver, name: str, change: Json, words: str
    ) -> None:
        first, engine = driver.subject.versions[0], driver.engine
        assert isinstance(engine, VllmEngine)
        held, path = driver.load(first), edited(first, lambda _: None) / name
        path.write_text(json.dumps(json.loads(path.read_text()) | change))
        with pytest.raises(BadConfig, match=words):
            driver.run(engine.check(driver.offer(path.parent)))
        driver.assert_serves(held, first)

    def test_a_model_that_reads_a_tensor_as_it_is_built_is_not_refused(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        engine = driver.engine
        assert isinstance(engine, VllmEngine)
        driver.load(driver.subject.versions[0])
        version = models.save(models.tiny_model(2, "apertus", pad_token_id=0), tmp_path)
        driver.run(engine.check(driver.offer(version)))


@pytest.mark.parametrize("part", ["core", "rank"])
def test_a_server_that_hangs_behind_its_api_is_replaced(tmp_path: Path, part: str) -> None:
    options = kit.options("--dtype", "float32", "--enforce-eager") | {"step_timeout_s": 3}
    subject = subject_in(tmp_path, options)
    with driving(subject, tmp_path) as driver:
        load = driver.load(version := subject.versions[0])
        kit.processes_under(os.getpid())[part].suspend()
        with pytest.raises(TimeoutError):
            driver.run(asyncio.wait_for(driver.collect(driver.request(load)), 3))
        wait_until(lambda: not driver.run(driver.engine.holds(load.token)), "it to be given up")
        driver.assert_serves(driver.load(version), version)


def test_a_server_that_freezes_in_a_load_is_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    options = kit.options("--dtype", "float32", "--enforce-eager") | {"step_timeout_s": 600}
    subject = subject_in(tmp_path, options)
    with driving(subject, tmp_path) as driver:
        driver.load(version := subject.versions[0])
        load = driver.offer(version)
        before_ns = load.path.parent.stat().st_mtime_ns
        driver.run(driver.engine.load(load))
        assert load.path.parent.stat().st_mtime_ns != before_ns  # as a slow load shows progress
        kit.processes_under(os.getpid())["core"].suspend()
        with monkeypatch.context() as patch, pytest.raises(Unavailable, match="load made no"):
            # Only the worker's own limit is short, so the server's watch of its core can't help.
            own = vars(driver.engine)
            patch.setitem(own, "_options", structs.replace(own["_options"], step_timeout_s=3))
            patch.setattr(vllm_engine, "_LEAST_LOAD_STEP_S", 0, raising=False)
            driver.run(asyncio.wait_for(driver.engine.load(load), 60))
        driver.assert_serves(driver.load(version), version)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W22")
def test_a_version_that_lacks_a_small_trained_buffer_is_refused(tmp_path: Path) -> None:
    experts = {"n_routed_experts": 8, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    model = models.tiny_model(1, "glm4_moe", n_group=1, topk_group=1, **experts)
    whole, bias = models.save(model, tmp_path / "whole"), "mlp.gate.e_score_correction_bias"
    less = models.edited(whole, tmp_path / "less", lambda it: it.pop(f"model.layers.1.{bias}"))
    subject = subject_in(tmp_path, kit.options("--enforce-eager", "--model-impl", "transformers"))
    with driving(subject, tmp_path) as driver, pytest.raises(BadConfig, match="e_score"):
        driver.load(less)


def text_of_one_token(tokenizer: Any, prompt: Json, token: int) -> str:
    """What the gate makes of it, with vLLM's detokenizer and no model."""
    from vllm import SamplingParams
    from vllm.v1.engine.detokenizer import IncrementalDetokenizer

    async def generate(sampling: Any) -> AsyncGenerator[Any, None]:
        request = SimpleNamespace(request_id="", sampling_params=sampling, **prompt)
        (own := IncrementalDetokenizer.from_new_request(tokenizer, request)).update([token], False)
        made = {"text": own.output_text, "token_ids": [token], "logprobs": None}
        yield SimpleNamespace(outputs=[SimpleNamespace(index=0, finish_reason="length", **made)])

    async def whole() -> str:
        outputs = generate_whole_characters(generate, tokenizer, prompt, SamplingParams())
        return "".join([it.outputs[0].text async for it in outputs])

    return asyncio.run(whole())


def test_a_prompt_with_an_invalid_byte_in_its_last_run_of_bytes_is_not_repeated() -> None:
    vocabulary = {f"<0x{byte:02X}>": byte for byte in range(256)}
    vocabulary |= {"</s>": 256, "<s>": 257, "<unk>": 258, "a": 259, "b": 260}
    tokenizer = transformers.LlamaTokenizer(vocab=vocabulary, merges=[])
    prompt = {"prompt_token_ids": [259, 0xE5, *"天気天気".encode()]}
    assert text_of_one_token(tokenizer, prompt, 260) == "b"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W24")
def test_an_echo_repeats_no_character_that_shares_a_token_with_a_split_one() -> None:
    tokenizer = transformers.GPT2Tokenizer(vocab={"a": 0, "b\xe5\xa4": 1, "\xa9": 2}, merges=[])
    echo = tokenizer.decode([0, 1])
    text = text_of_one_token(tokenizer, {"prompt_token_ids": [0, 1], "prompt": echo}, 2)
    assert echo.rstrip("\ufffd") + text == "ab天"


def test_a_version_without_files_says_what_to_do(tmp_path: Path) -> None:
    subject = subject_in(tmp_path, kit.options())
    (subject.versions[0] / "config.json").unlink()
    with driving(subject, tmp_path) as driver, pytest.raises(BadConfig, match="publish with files"):
        driver.load(subject.versions[0])


@pytest.mark.parametrize("arguments", [("--dtype", "float16"), ("--dtype=half",)])
def test_a_dtype_that_would_round_is_refused(tmp_path: Path, arguments: tuple[str, ...]) -> None:
    subject = subject_in(tmp_path, kit.options(*arguments))
    with driving(subject, tmp_path) as driver, pytest.raises(BadConfig, match="would round"):
        driver.load(subject.versions[0])


def test_a_first_version_without_a_tokenizer_is_refused(tmp_path: Path) -> None:
    subject = subject_in(tmp_path, kit.options())
    (subject.versions[0] / "tokenizer.json").unlink()
    with driving(subject, tmp_path) as driver, pytest.raises(BadConfig, match="no tokenizer"):
        driver.load(subject.versions[0])


def test_a_server_that_cannot_start_says_why(tmp_path: Path) -> None:
    subject = subject_in(tmp_path, kit.options("--no-such-option"))
    with driving(subject, tmp_path) as driver, pytest.raises(Unavailable, match="no-such-option"):
        driver.load(subject.versions[0])


def test_odd_layers_are_reloaded_like_a_fresh_models_or_refused(tmp_path: Path) -> None:
    in_process = {"VLLM_ENABLE_V1_MULTIPROCESSING": "0", "TORCHDYNAMO_DISABLE": "1"}
    command = [sys.executable, "-m", "tests.engines.vllm_reloads", str(tmp_path)]
    subprocess.run(command, env=os.environ | kit.ENVIRONMENT | in_process, check=True)
    assert json.loads((tmp_path / "findings.json").read_text()) == {
        "falcon_h1": True,  # It computes from a copy of its convolutions.
        "phi": True,  # Its head's bias is made as it is loaded.
        "gpt_oss": True,  # It writes its experts and sinks without their loaders.
        "deepseek_v3": True,  # Its router and its experts share a parameter.
        "int8": True,  # Its kernels point at their scales.
        # These have defaults, which neither the dummy start nor an earlier version may replace.
        **dict.fromkeys(["fp8 cache", "with its scales", "and without again"], True),
        **dict.fromkeys(["constants", "one given", "and not again"], True),
        "no bias": "vLLM's reload leaves model.norm.e_score_correction_bias at its random start",
        "no table": "vLLM's reload leaves table at its random start",
        "both": "",
        "without sinks": "model.layers.1.attn.sinks is missing, or a part of it",
        "with a copy": "vLLM's reload leaves copy at its random start",
    }
