"""The vLLM engine, against the real server. Each class starts its own, so they run side by side."""

import asyncio
import base64
import contextlib
import copy
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, ClassVar

import pytest
from msgspec import structs
from safetensors.torch import load_file, save_file

from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.adapters import PROMPT, error_across, logprobs_of
from tests.engines.contract import HI, MODEL, Contract, Driver, Subject, choices, ids, text_of
from tests.waiting import wait_until
from weightrelay.engines.vllm import engine as vllm_engine
from weightrelay.engines.vllm.engine import VllmEngine
from weightrelay.engines.vllm.self_check import Findings, may_see, mismatch, probe
from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.worker.engine import Json, Load, Setup
from weightrelay.worker.passing import Call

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
        grammars=({"structured_outputs": {"regex": "abc[d-f]gh"}},),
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


def call(driver: Driver, load: Load, path: str, **body: object) -> Any:
    async def collect() -> list[Any]:
        engine = driver.engine
        assert isinstance(engine, VllmEngine)
        return [it async for it in engine.pass_on(Call(load.token, path, body, asyncio.Event()))]

    return driver.run(collect())[0]


def assert_grammar_changes_no_logprob(driver: Driver) -> None:
    """Beside a request that has none."""
    load, model = driver.load(driver.subject.versions[0]), models.tiny_model(1).float()
    asked: Json = {"prompt": PROMPT, "logprobs": 3, "return_tokens_as_token_ids": True}

    async def ask_both() -> list[list[Json]]:
        grammars = {"regex": "[ab]{20}"}, None
        requests = (driver.request(load, structured_outputs=it, **asked) for it in grammars)
        return await asyncio.gather(*map(driver.collect, requests))

    replies = driver.run(ask_both())
    assert set(text_of(replies[0])) <= set("ab")
    for made, told in map(answer_of, replies):
        assert told == pytest.approx(logprobs_of(model, made).tolist(), abs=1e-3)
    bound, free = (choices(it)[0]["logprobs"]["top_logprobs"][0] for it in replies)
    assert {it: bound.get(it) for it in free} == pytest.approx(free, abs=1e-3)


class TestContract(Contract):
    @pytest.fixture(scope="class")
    @classmethod
    def subject(cls, tmp_path_factory: pytest.TempPathFactory) -> Subject:
        return subject_in(
            tmp_path_factory.mktemp("vllm"), kit.options("--dtype", "float32", "--enforce-eager")
        )

    def test_each_span_of_each_choice_has_its_versions_logprobs(self, driver: Driver) -> None:
        truths = (models.tiny_model(seed).float() for seed in (1, 2))
        versions = dict(zip(driver.subject.versions, truths, strict=True))
        several = {"prompt": [PROMPT, PROMPT], "n": 2, "frequency_penalty": 0.5}
        assert error_across(driver, versions, several, several | {"stream": True, "seed": 1}) < 1e-3

    def test_a_paused_request_keeps_its_tokens_if_the_load_fails(self, driver: Driver) -> None:
        held = driver.load(driver.subject.versions[0])
        assert driver.subject.incomplete is not None
        unfit = replace(driver.offer(driver.subject.incomplete), follows=held.token)
        request = replace(driver.request(held, max_tokens=1700, stream=True), across_versions=True)

        async def run() -> list[Json]:
            first = await anext(chunks := driver.engine.generate(request))
            with pytest.raises(BadWeights):
                await driver.engine.load(unfit)
            request.cut.set()
            return [first, *[it async for it in chunks]]

        last = choices(chunks := driver.run(run()))[-1]
        assert last["finish_reason"] == "abort"
        assert last["weights_spans"] == [{"token": held.token, "start": 0, "end": len(ids(chunks))}]

    @pytest.mark.parametrize("name", ["model.layers.0.mlp.down_proj.weight", "lm_head.weight"])
    def test_logits_that_are_no_numbers_give_no_token(self, driver: Driver, name: str) -> None:
        version = driver.subject.versions[0]
        driver.load(version)
        load = driver.load(edited(version, lambda it: it[name][0].fill_(math.nan)))
        options: list[Json] = [{}, {"stream": True}, {"logprobs": 1}, {"temperature": 1, "n": 2}]
        for more in options:
            with pytest.raises(Unavailable, match="not numbers"):
                driver.ask(load, **more)
        others: dict[str, Json] = {
            "/generate": {"token_ids": [5], "sampling_params": {"max_tokens": 2}},
            "/v1/responses": {"input": "hi", "max_output_tokens": 2},
            "/v1/messages": {"messages": HI, "max_tokens": 2},
            "/v1/chat/completions/batch": {"messages": [HI], "max_tokens": 2},
        }
        for path, body in others.items():
            with pytest.raises(Unavailable, match="not numbers"):
                call(driver, load, path, **body)
        driver.assert_serves(driver.load(version), version)

    def test_only_users_options_reach_its_core(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        generate = partial(call, driver, load, "/generate", token_ids=[5])
        inner = {"max_tokens": 2, "min_tokens": 2, "_bad_words_token_ids": [[1 << 20]]}
        assert len(generate(sampling_params=inner)["choices"][0]["token_ids"]) == 2
        with pytest.raises(Rejected, match="temprature"):
            generate(sampling_params={"max_tokens": 2, "temprature": 0})
        driver.assert_serves(load, version)

    def test_a_request_that_trips_it_does_not_fail_the_next(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])

        async def run() -> None:
            for _ in range(100):
                with pytest.raises(Unavailable, match="no attribute"):
                    await driver.collect(driver.request(load, prompt="a", structured_outputs=-1))

        driver.run(run())

    def test_a_prompts_first_token_has_no_logprobs(self, driver: Driver) -> None:
        [choice] = choices(driver.ask(driver.load(driver.subject.versions[0]), prompt_logprobs=1))
        assert choice["prompt_logprobs"][0] is None and choice["logprobs"] is None

    def test_rendering_and_decoding_are_bounded(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        wide: Json = {"prompt": ["a"] * 100, "allowed_token_ids": [299] * 50_000}
        with pytest.raises(Rejected, match="fewer prompts"):
            call(driver, load, "/v1/completions/render", **wide)
        derender = partial(call, driver, load, "/v1/completions/derender")
        long = {"choices": [{"index": 0, "token_ids": [64] * 2000}] * 200}
        with pytest.raises(Rejected, match="choices of one reply"):
            derender(generate_responses=[long])
        replies = [{"choices": [{"index": 0, "token_ids": [it]}]} for it in (64, 65)]
        said = derender(generate_responses=replies, prompt_tokens=[3, 4])
        assert [(it["index"], it["text"]) for it in said["choices"]] == [(0, "a"), (1, "b")]
        assert (said["usage"]["prompt_tokens"], said["usage"]["total_tokens"]) == (7, 9)

    def test_logprobs_under_a_grammar_are_the_models_own(self, driver: Driver) -> None:
        assert_grammar_changes_no_logprob(driver)

    def test_options_that_bar_every_token_give_none(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        cases: list[Json] = [
            {"allowed_token_ids": [0], "stop_token_ids": [0], "min_tokens": 2},
            {"allowed_token_ids": [0, 64], "bad_words": ["!", "a"]},
            {"allowed_token_ids": [64], "bad_words": ["aaa"]},
            {"allowed_token_ids": [0], "bad_words": ["!!!"]},
            {"structured_outputs": {"regex": "!{8}"}, "bad_words": ["!!!"]},
        ]
        for case in cases:
            for stream in False, True:
                with pytest.raises(Rejected, match="none of allowed_token_ids"):
                    driver.ask(load, stream=stream, **case)
        sound: Json = {"allowed_token_ids": [0, 64], "bad_words": ["!!", "aa"], "temperature": 1}
        for stream in False, True:
            reply = driver.ask(load, stream=stream, n=4, seed=1, **sound)
            assert all(ids(reply, it) in ([0, 64] * 4, [64, 0] * 4) for it in range(4))

    def test_prompt_logprobs_are_bounded(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        ask = partial(driver.ask, load, "completions", max_tokens=1, temperature=1)
        for more in {"prompt_logprobs": 20}, {"echo": True, "logprobs": 20}:
            assert ask(prompt="a" * 20, n=2, **more)
            with pytest.raises(Rejected, match="logprobs of prompts"):
                ask(prompt="a" * 2000, n=32, **more)
        assert ask(echo=True, logprobs=0, max_tokens=0)

    def test_a_long_decoding_holds_up_no_rollout(self, driver: Driver) -> None:
        """Each of these bytes begins a character, so vLLM decodes all of them again for each."""
        load, engine = driver.load(driver.subject.versions[0]), driver.engine
        assert isinstance(engine, VllmEngine)
        driver.ask(load, prompt="hi")
        long = [{"index": at, "token_ids": [160] * 2000} for at in range(32)]
        body = {"generate_responses": [{"choices": long}]}

        async def count_rollouts() -> int:
            asked = Call(load.token, "/v1/completions/derender", body, asyncio.Event())
            decoding, count = asyncio.ensure_future(anext(engine.pass_on(asked))), 0
            while count < 4 and not decoding.done():
                await driver.collect(driver.request(load, prompt="hi", max_tokens=1))
                count += 1
            await decoding
            return count

        assert driver.run(count_rollouts()) == 4

    @pytest.mark.parametrize(
        "more", [{"top_logprobs": 5}, {}, {"top_logprobs": 2, "return_tokens_as_token_ids": True}]
    )
    def test_a_long_chats_logprobs_are_as_vllm_writes_a_short_ones(
        self, driver: Driver, more: Json
    ) -> None:
        load = driver.load(driver.subject.versions[0])
        ask = partial(driver.ask, load, "chat/completions", messages=HI, logprobs=True, **more)
        own, ours = (choices(ask(max_tokens=it))[0]["logprobs"]["content"] for it in (7, 40))
        assert len(ours) == 40 and ours[:7] == own

    def test_a_grammars_dead_end_does_not_pass_for_a_cut(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        asked: Json = {"structured_outputs": {"regex": "no"}, "ignore_eos": False, "prompt": "hi"}
        assert choices(driver.ask(load, **asked))[-1]["finish_reason"] == "stop"
        for more in {}, {"stream": True}, {"prompt_logprobs": 0}:
            with pytest.raises(Rejected, match="grammar leaves no token"):
                driver.ask(load, bad_words=["o"], **asked | more)
        driver.assert_serves(load, version)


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
    arguments = ("--enforce-eager", "--kv-cache-memory-bytes", "4M")
    needed = (*LikeAFreshServer.needed, "model.layers.0.self_attn.v_proj.bias")

    def test_a_diverged_version_leaves_nothing_in_the_cache(
        self, driver: Driver, fresh: dict[Path, Answer]
    ) -> None:
        version, name = driver.subject.versions[0], "model.layers.0.mlp.down_proj.weight"
        load = driver.load(edited(version, lambda it: it[name][0].fill_(math.nan)))
        # Together they fill every block of the cache.
        for first in range(4):
            with contextlib.suppress(Unavailable):
                driver.ask(load, prompt=[first] * 2040, max_tokens=1)
        assert answer(driver, driver.load(version)) == fresh[version]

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
        server = kit.processes_under(os.getpid())
        assert answer(driver, driver.load(path.parent)) == fresh[version]
        assert kit.processes_under(os.getpid()) == server, "its files say the same as before"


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
        del options["environment"]["GLOO_SOCKET_IFNAME"]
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

    def test_it_listens_on_no_port_and_keeps_no_deleted_buffer_mapped(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        processes = kit.processes_under(os.getpid())
        assert not [c for c in processes["api"].net_connections() if c.status == "LISTEN"]
        assert str(load.path) in maps_of(processes["rank"])
        load.path.unlink()
        wait_until(lambda: str(load.path) not in maps_of(processes["rank"]), "it to be unmapped")

    def test_its_ranks_listen_only_on_loopback(self, driver: Driver) -> None:
        driver.load(driver.subject.versions[0])
        processes = kit.processes_under(os.getpid())
        sockets = [it for process in processes.values() for it in process.net_connections()]
        assert {it.laddr.ip for it in sockets if it.status == "LISTEN"} == {"127.0.0.1"}
        # On many hosts their own name resolves to loopback anyway.
        assert processes["api"].environ()["GLOO_SOCKET_IFNAME"] == "lo"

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
        with pytest.raises(BadWeights, match=f"{K_PROJ} has another shape"):
            driver.load(misshapen)
        with pytest.raises(BadWeights, match=r"fails at model\.layers\.1\.mlp\.more"):
            driver.load(edited(second, lambda t: t.update({"model.layers.1.mlp.more": -t[K_PROJ]})))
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
        for version, words in (stray, "v_head"), (misshapen, "another shape"), (mute, "tokenizer"):
            with pytest.raises((BadWeights, BadConfig), match=words):
                driver.run(engine.check(driver.offer(version)))
        driver.assert_serves(held, first)
        with pytest.raises(BadWeights, match="v_head"):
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
            patch.setattr(own["_server"], "is_for", lambda *_: True)  # or new options replace it
            patch.setattr(vllm_engine, "_LEAST_LOAD_STEP_S", 0, raising=False)
            driver.run(asyncio.wait_for(driver.engine.load(load), 60))
        driver.assert_serves(driver.load(version), version)


def test_a_rollout_whose_image_was_cached_goes_on_across_versions(tmp_path: Path) -> None:
    version = models.save_seeing_model(tmp_path / "seeing")
    image = base64.b64encode(b"P6 64 64 255\n" + b"red" * 64 * 64).decode()
    url = f"data:image/x-portable-pixmap;base64,{image}"
    parts = [{"type": "image_url", "image_url": {"url": url}}, {"type": "text", "text": "a" * 200}]
    chat: Json = {"route": "chat/completions", "messages": [{"role": "user", "content": parts}]}
    options = kit.options("--enforce-eager", "--enable-prompt-tokens-details", sabotage=tmp_path)
    with driving(subject_in(tmp_path, options), tmp_path) as driver:
        driver.ask(first := driver.load(version), **chat)
        # vLLM may preempt any request, which must then bring its image.
        assert not driver.ask(first, **chat)[0]["usage"]["prompt_tokens_details"]["cached_tokens"]
        second = replace(driver.offer(version), follows=first.token)
        long = driver.request(first, max_tokens=1700, stream=True, **chat)

        async def run() -> list[Json]:
            chunks = driver.engine.generate(replace(long, across_versions=True))
            await anext(chunks)
            await driver.engine.load(second)
            await driver.collect(driver.request(second, **chat))
            long.cut.set()
            return [it async for it in chunks]

        spans = choices(driver.run(run()))[-1]["weights_spans"]
        assert [it["token"] for it in spans] == [first.token, second.token]
        for stream in False, True:  # as if the load had come just after the request was rendered
            (tmp_path / "lose_media").touch()
            assert len(ids(driver.ask(second, stream=stream, **chat))) == 8
            assert not (tmp_path / "lose_media").exists()
        made = ids(driver.ask(second, **chat))
        assert ids(driver.resume(driver.request(second, **chat), made[:3])) == made[3:]
        assert_a_rendered_image_is_the_chats(driver, version, chat["messages"])
        assert_the_self_check_sees_an_image_encoder(driver, version)


def assert_the_self_check_sees_an_image_encoder(driver: Driver, version: Path) -> None:
    def answer_of(folder: Path) -> Any:
        token, engine = driver.load(folder).token, driver.engine
        assert isinstance(engine, VllmEngine) and engine._server
        return Findings(driver.run(probe(engine._server, token, may_see(None))))

    name = "model.vision_model.post_layernorm.weight"
    stale = models.edited(version, version.with_name("stale"), lambda it: it[name].div_(2))
    fresh, sound, wrong = map(answer_of, (version, version, stale))
    assert not mismatch(sound, fresh) and not mismatch(Findings(wrong.answer[:2]), fresh)
    assert mismatch(wrong, fresh)


def assert_a_rendered_image_is_the_chats(driver: Driver, version: Path, messages: object) -> None:
    """Only some of this model's placeholder tokens take an embedding."""
    asked: Json = {"messages": messages, "max_tokens": 8, "temperature": 0, "ignore_eos": True}
    expected = ids(driver.ask(driver.load(version), "chat/completions", **asked))
    ask = partial(call, driver, driver.load(version))
    rendered = ask("/v1/chat/completions/render", **asked)
    edited = copy.deepcopy(rendered)
    edited["features"]["mm_placeholders"]["image"][0]["length"] += 3
    with pytest.raises(Rejected, match="as a worker's /render gave it"):
        ask("/generate", **edited)
    assert ask("/generate", **rendered)["choices"][0]["token_ids"] == expected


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
        "int8 by transformers": None,
        "apertus": True,  # In FP32, its activation is too.
        **dict.fromkeys(["ministral3", "llama4_text"], True),  # They scale later queries.
        **dict.fromkeys(["cohere2", "qwen2_moe"], True),  # Their windows are the trainer's.
        "samples differ": True,  # between two servers that were started alike
        "draft": True,  # Neither the dummy start nor a load replaces its weights.
        "slightly stale": ["model.norm.decayed.decay", "model.norm.mean"],
        "rot in buffers": ["convolution", "rotary table 0"],
        "rot": [
            "down_proj.base_layer's packed weight",
            "down_proj.lora_b_stacked.0 (of this load)",
        ],
        # These have defaults, which neither the dummy start nor an earlier version may replace.
        **dict.fromkeys(["fp8 cache", "with its scales", "and without again"], True),
        **dict.fromkeys(["constants", "one given", "and not again"], True),
        "no bias": "vLLM's reload leaves model.norm.e_score_correction_bias at its random start",
        "no table": "vLLM's reload leaves table at its random start",
        "both": "",
        "without sinks": "model.layers.1.self_attn.sinks is missing,"
        " model.layers.1.attn.sinks is missing, or a part of it",
        "with a copy": "vLLM's reload leaves copy at its random start",
        # After a start on real weights, a copy shows, and no constant passes for one.
        **{case: ["copy"] for case in ("unmoved", "unmoved in MLA")},
        "untested with a plugin's layer": True,
        "writing": True,  # Its loader must not get a mapping that lasts.
        # A plain Qwen2 is not among these.
        "untested": ["Qwen2MoeForCausalLM", "_Writing", "compressed-tensors Qwen2ForCausalLM"],
    }
