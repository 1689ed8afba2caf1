"""The SGLang engine, against the real server. A start is slow, so a class shares one."""

import asyncio
import contextlib
import copy
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import Mock, patch
from urllib.error import HTTPError

import openai
import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file

import weightrelay
from tests.cluster.kit import http, openai_options
from tests.engines import sglang_server
from tests.engines.contract import (
    MODEL,
    TOKENS,
    Contract,
    Driver,
    Subject,
    choices,
    ids,
    logprobs_of,
    prompt_ids,
    text_of,
    told_ids,
)
from tests.engines.models import EOS, edited, greedy, save, tiny_model
from tests.engines.rot import assert_one_flip_is_found, assert_rot_is_found
from tests.engines.sglang_patches import TakesPatches, assert_patches_give_a_fresh_server, state_of
from tests.engines.sglang_server import API_KEY, Server
from tests.waiting import wait_until
from weightrelay import segments
from weightrelay.config import EngineSettings, Settings
from weightrelay.engines.patches import PATCHED
from weightrelay.engines.sglang.engine import SglangEngine
from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.integrations.sglang import draws
from weightrelay.integrations.sglang.wire import CHANGED_KEY
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.adapter import CONFIG_TENSOR, padded
from weightrelay.worker.engine import PROGRESS, CheckingEngine, Json, Load, Setup
from weightrelay.worker.passing import Call

HELLO = [{"role": "user", "content": "hello"}]
TOOLS = [{"type": "function", "function": {"name": "rm"}}]
CALL = '<tool_call>\n{"name": "rm", "arguments": {"a": "/b/c"}}\n</tool_call>'
LORA = ("--enable-lora", "--max-lora-rank=8", "--lora-target-modules=all")
# for a model that a CPU can only load
NO_TOKEN = {"SGLANG_ENABLE_HEALTH_ENDPOINT_GENERATION": "0", "WEIGHTRELAY_PATCH_RESERVE": "0"}


@contextlib.contextmanager
def started(folder: Path, *arguments: str, **environment: str) -> Iterator[Server]:
    server = Server(folder, folder.with_name("log"), *arguments)
    server.start(**environment)
    try:
        server.wait()
        yield server
    finally:
        server.kill()


def options_for(server: Server, folder: Path) -> Json:
    (key := folder.with_name("key")).write_text(API_KEY)
    return {"url": server.url, "model_dir": str(folder), "api_key_file": str(key)}


def engine_for(server: Server, folder: Path, **more: object) -> SglangEngine:
    return SglangEngine(Setup("worker", MODEL, options_for(server, folder) | more, folder.parent))


@contextlib.contextmanager
def _driving(server: Server, folder: Path, makes_tokens: bool = True) -> Iterator[Driver]:
    with asyncio.Runner() as runner:
        make = partial(engine_for, server, folder, self_check=makes_tokens)
        subject = Subject(make, (folder, folder), greedy)
        driver = Driver(subject, runner, folder.parent)
        try:
            yield driver
        finally:
            driver.run(driver.engine.close())


@contextlib.contextmanager
def driving(folder: Path, *arguments: str, **environment: str) -> Iterator[Driver]:
    with (
        started(folder, *arguments, **environment) as server,
        _driving(server, folder, NO_TOKEN.keys().isdisjoint(environment)) as driver,
    ):
        yield driver


@contextlib.contextmanager
def driving_after_patches(folder: Path, *arguments: str) -> Iterator[Driver]:
    """The fresh server is first tested on patches, since a start is slow."""
    with started(folder, *arguments) as server, _driving(server, folder) as driver:
        assert_patches_give_a_fresh_server(driver, server, folder)
        yield driver


def check(driver: Driver, version: Path) -> None:
    assert isinstance(driver.engine, CheckingEngine)
    driver.run(driver.engine.check(driver.offer(version)))


def saying(said: str) -> Json:
    return {"ebnf": f"root ::= {json.dumps(said, ensure_ascii=False)}", "ignore_eos": False}


def gist(message: Json) -> tuple[str | None, str, list[Json]]:
    calls = [it["function"] for it in message.get("tool_calls") or ()]
    return message.get("reasoning_content"), message["content"], calls


def decoding(driver: Driver, load: Load, reply: list[Json], **asked: object) -> Json:
    """Of a chat's tokens but its last, which ends it."""
    request = driver.request(load, "chat/completions", **asked)
    said = driver.run(driver.engine.decode(request, prompt_ids(reply), ids(reply)[:-1]))
    return dict(said["message"])


def adapted(base: Path, folder: Path, seed: int = 0, **options: Any) -> tuple[Any, Path]:
    """The live PEFT model, and its version."""
    torch.manual_seed(seed)
    config = peft.LoraConfig(**{"r": 4, "lora_alpha": 12, "init_lora_weights": False} | options)
    model = peft.get_peft_model(transformers.AutoModelForCausalLM.from_pretrained(base), config)
    model.save_pretrained(saved := folder / "saved", save_embedding_layers=False)
    settings = bytearray(padded((saved / "adapter_config.json").read_bytes()))
    own = load_file(saved / "adapter_model.safetensors")
    own[CONFIG_TENSOR] = torch.frombuffer(settings, dtype=torch.uint8)
    return model.eval(), edited(base, folder / "version", lambda it: it.update(own))


def logprobs_by(model: Any, prompt: list[int], made: list[int]) -> list[float]:
    rows = model(torch.tensor([prompt + made])).logits[0, len(prompt) - 1 : -1]
    return list(rows.log_softmax(-1)[range(len(made)), made].tolist())


def assert_has_logprobs_of(model: Any, driver: Driver, load: Load) -> None:
    chat = [{"role": "user", "content": "long enough to be cached. " * 12}]
    reply = driver.ask(load, "chat/completions", messages=chat, logprobs=True, temperature=0.6)
    expected = logprobs_by(model, prompt_ids(reply), ids(reply))
    assert logprobs_of(reply) == pytest.approx(expected, abs=1e-3)


@pytest.fixture(scope="module")
def root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Three versions. The server starts on the first, which no test expects to be served.
    Token 299 is "中" and the first byte of a character, and their files ask for the likeliest."""
    root = tmp_path_factory.mktemp("sglang")
    for seed in range(3):
        model = tiny_model(seed, "qwen3", tie_word_embeddings=True).float()
        model.generation_config.update(do_sample=True, top_k=1)
        path = save(model, root / str(seed)) / "tokenizer.json"
        path.write_text(path.read_text().replace("<299>", "\xe4\xb8\u0143\xe2"))
    return root


class TestSglang(Contract, TakesPatches):
    @pytest.fixture(scope="class")
    @classmethod
    def server(cls, root: Path) -> Iterator[Server]:
        arguments = ("--dtype=float32", "--tool-call-parser=qwen25", "--stream-interval=4")
        with started(root / "0", *arguments, *LORA, "--lora-backend=torch_native") as server:
            yield server

    @pytest.fixture(scope="class")
    @classmethod
    def subject(cls, root: Path, server: Server) -> Subject:
        name = "model.layers.1.self_attn.k_proj.weight"

        def restart(_: object) -> None:
            """The worst case: by the next request it is back, with other weights."""
            server.kill()
            server.start()
            server.wait()

        return Subject(
            partial(engine_for, server, root / "0"),
            (root / "1", root / "2"),
            greedy,
            incomplete=edited(root / "1", root / "less", lambda tensors: tensors.pop(name)),
            kill=restart,
            streams_at_once=True,
            grammars=({"regex": "abc[d-f]gh"},),
        )

    def test_logprobs_are_a_fresh_models_after_each_swap(self, driver: Driver) -> None:
        for version in driver.subject.versions:
            fresh = transformers.AutoModelForCausalLM.from_pretrained(version)
            assert_has_logprobs_of(fresh, driver, driver.load(version))

    def test_each_span_of_a_request_across_versions_has_its_own_logprobs(
        self, driver: Driver
    ) -> None:
        versions = [*driver.subject.versions]
        models = [transformers.AutoModelForCausalLM.from_pretrained(it) for it in versions]
        chat: Json = {"route": "chat/completions", "messages": HELLO, "logprobs": True}
        asked: list[Json] = [{"logprobs": 2, "temperature": 1}, chat | {"frequency_penalty": 1}]
        _, replies = driver.across(versions, *asked)
        for reply in replies:
            made, scores = ids(reply), logprobs_of(reply)
            for span, model in zip(choices(reply)[0]["weights_spans"], models, strict=True):
                own = slice(span["start"], span["end"])
                right = logprobs_by(model, prompt_ids(reply) + made[: own.start], made[own])
                assert scores[own] == pytest.approx(right, abs=1e-3)

    def test_its_own_generate_is_that_versions_and_is_checked(self, driver: Driver) -> None:
        load, engine = driver.load(version := driver.subject.versions[0]), driver.engine
        assert isinstance(engine, SglangEngine)

        async def call(path: str, is_cut: bool = False, **body: object) -> list[Any]:
            asked = Call(load.token, path, body, asyncio.Event())
            if is_cut:
                asked.cut.set()
            return [it async for it in engine.pass_on(asked)]

        prompt = driver.subject.prompt
        sampling = {"temperature": 0, "max_new_tokens": TOKENS, "ignore_eos": True}
        generate = partial(call, "/generate", sampling_params=sampling, input_ids=prompt)
        [reply] = driver.run(generate(return_logprob=True))
        assert reply["output_ids"] == greedy(version, prompt, TOKENS)
        assert len(reply["meta_info"]["output_token_logprobs"]) == TOKENS
        assert "output_top_logprobs" not in reply["meta_info"] and load.token not in str(reply)
        [batch] = driver.run(generate(input_ids=[prompt] * 2))
        [event, done] = driver.run(generate(stream=True))
        assert [it["output_ids"] for it in (*batch, event.data)] == [reply["output_ids"]] * 3
        assert done.data is None
        assert driver.run(call("/tokenize", prompt="hi"))[0]["tokens"]
        harmful: list[Json] = [{"lora_path": "x"}, {"rid": ""}, {"input_ids": [1 << 20]}]
        for more in *harmful, {"sampling_params": {"stop_regex": "a"}}:
            with pytest.raises(Rejected):
                driver.run(generate(**more))
        [cut] = driver.run(generate(True, sampling_params=sampling | {"max_new_tokens": 700}))
        ending = "abort" if len(cut["output_ids"]) < 700 else "length"
        assert cut["meta_info"]["finish_reason"]["type"] == ending

    def test_logprobs_are_the_models_own_under_every_option(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        model = transformers.AutoModelForCausalLM.from_pretrained(version)
        options: list[Json] = [
            *({f"{it}_penalty": 1.5} for it in ("presence", "frequency", "repetition")),
            {"logit_bias": {"40": 5}},
            {"logit_bias": {"299": 50}},  # the vocabulary's last token
            {"min_tokens": TOKENS, "stop_token_ids": list(range(150, 290))},
            {"regex": "[a-c]{20}"},
        ]
        for option in options:
            several = driver.ask(load, prompt=["hi", "hello"], n=2, logprobs=0, **option)
            chat = driver.ask(load, "chat/completions", messages=HELLO, logprobs=True, **option)
            for reply, index in (chat, 0), (several, 1), (several, 2):
                prompt = choices(reply, index)[0]["prompt_token_ids"]
                expected = logprobs_by(model, prompt, ids(reply, index))
                assert logprobs_of(reply, index) == pytest.approx(expected, abs=1e-3), option

        prompt, engine = driver.subject.prompt, driver.engine
        [choice] = choices(driver.ask(load, logprobs=3, logit_bias={"40": 50}))
        likeliest = model(torch.tensor([prompt])).logits[0, -1].log_softmax(-1).topk(3).values
        told = list(choice["logprobs"]["top_logprobs"][0].values())
        assert told == pytest.approx(likeliest.tolist(), abs=1e-3)

        async def generate(**body: object) -> Any:
            assert isinstance(engine, SglangEngine)
            call = Call(load.token, "/generate", body, asyncio.Event())
            return [it async for it in engine.pass_on(call)]

        sampling, short = {"max_new_tokens": 4, "n": 2, "logit_bias": {"40": 5}}, prompt[:5]
        asking = generate(input_ids=[prompt, short], sampling_params=sampling, return_logprob=True)
        for own, said in zip([prompt, prompt, short, short], driver.run(asking)[0], strict=True):
            told = [it[0] for it in said["meta_info"]["output_token_logprobs"]]
            assert told == pytest.approx(logprobs_by(model, own, said["output_ids"]), abs=1e-3)

    def test_a_biased_reply_has_its_logprobs_at_a_cut_and_at_the_contexts_end(
        self, driver: Driver
    ) -> None:
        version = driver.subject.versions[0]
        model = transformers.AutoModelForCausalLM.from_pretrained(version)
        asked: Json = {"logprobs": 0, "logit_bias": {"40": 5}}
        cut = driver.cut_midway(version, "completions", **asked)
        full = driver.ask(driver.load(version), prompt=[50] * 2030, max_tokens=17, **asked)
        assert choices(full)[0]["finish_reason"] == "length"
        for reply in cut, full:
            expected = logprobs_by(model, prompt_ids(reply), ids(reply))
            assert logprobs_of(reply) == pytest.approx(expected, abs=1e-3)

    @pytest.mark.parametrize("part", ["scheduler", "detokenizer"])
    def test_a_process_that_hangs_does_not_pass_for_ready(
        self, driver: Driver, server: Server, root: Path, part: str
    ) -> None:
        async def make() -> SglangEngine:
            options = options_for(server, root / "0") | {"step_timeout_s": 3}
            return SglangEngine(Setup("worker", MODEL, options, root))

        engine, load = driver.run(make()), driver.offer(driver.subject.versions[0])
        try:
            driver.run(engine.load(load))
            with server.frozen(part):
                wait_until(lambda: not driver.run(engine.holds(load.token)), "it to be given up")
            wait_until(lambda: driver.run(engine.holds(load.token)), "it to be back")
        finally:
            driver.run(engine.close())

    def test_its_key_cannot_load_other_weights_under_a_tag(
        self, driver: Driver, server: Server
    ) -> None:
        first, second = driver.subject.versions
        load, label = driver.load(first), server.get("/model_info")["weight_version"]
        server.post(
            "/update_weights_from_disk", {"model_path": str(second), "weight_version": label}
        )
        assert not driver.run(driver.engine.holds(load.token))

    def test_nor_can_it_by_a_load_that_fails_or_by_another_route(
        self, driver: Driver, server: Server, tmp_path: Path
    ) -> None:
        first, second = driver.subject.versions
        load = driver.load(first)
        for route, body in (
            ("/weights_checker", {"action": "reset_tensors"}),
            ("/update_weights_from_disk", {"model_path": str(second)}),
            ("/pause_generation", {}),
        ):
            with pytest.raises(HTTPError, match=r"40[03]"):
                server.post(route, body)
        driver.assert_serves(load, first)
        with pytest.raises(HTTPError):
            server.post(
                "/update_weights_from_disk", {"model_path": str(tmp_path), "weight_version": "a"}
            )
        driver.assert_refuses(load)

    def test_nor_can_it_put_another_adapter_under_the_name_of_a_versions(
        self, driver: Driver, server: Server, tmp_path: Path
    ) -> None:
        base = driver.subject.versions[0]
        load = driver.load(adapted(base, tmp_path / "1", 1, target_modules="all-linear")[1])
        adapted(base, tmp_path / "2", 2, target_modules="all-linear")
        named = {"lora_name": server.get("/v1/models")["data"][1]["id"]}
        server.post("/unload_lora_adapter", named)
        server.post("/load_lora_adapter", named | {"lora_path": str(tmp_path / "2" / "saved")})
        with pytest.raises(Unavailable):
            driver.ask(load)

    def test_a_cut_reply_with_a_penalty_needs_no_pass_that_a_swap_could_outrun(
        self, driver: Driver, server: Server
    ) -> None:
        version = driver.subject.versions[0]
        driver.load(version)  # The first has the self-check.
        before = server.log().count("POST /generate")
        cut = driver.cut_midway(version, "completions", logprobs=0, repetition_penalty=1.1)
        assert len(logprobs_of(cut)) == len(ids(cut)) > 0
        assert server.log().count("POST /generate") == before > 0

    def test_one_logit_that_overflows_for_only_some_prompts_fails_those(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        def overflow(tensors: dict[str, Any]) -> None:
            """Only token 280 has a first feature, by which the logit of 290 overflows."""
            for name, tensor in tensors.items():
                if name.endswith(("o_proj.weight", "down_proj.weight")):
                    tensor[0] = 0
            embedding = tensors["model.embed_tokens.weight"]  # The head is tied.
            embedding[:, 0], embedding[280, 0], embedding[290, 0] = 0, 1e3, 3e38

        load = driver.load(edited(driver.subject.versions[0], tmp_path / "inf", overflow))
        assert ids(driver.ask(load, prompt=[279], max_tokens=1))
        for temperature in 0, 1:
            with pytest.raises(Rejected, match="NaN"):
                driver.ask(load, prompt=[280], max_tokens=1, temperature=temperature)

    def test_rot_in_its_own_copy_is_found_and_loaded_over(
        self, driver: Driver, server: Server, tmp_path: Path
    ) -> None:
        model, version = adapted(driver.subject.versions[0], tmp_path, target_modules=["q_proj"])
        assert_rot_is_found(driver, driver.load(version), server.process("scheduler").pid)
        assert_has_logprobs_of(model, driver, driver.load(version))

    def test_rot_in_its_copy_of_an_adapter_is_found_and_loaded_over(
        self, driver: Driver, server: Server, tmp_path: Path
    ) -> None:
        model, version = adapted(driver.subject.versions[0], tmp_path, 7, target_modules=["o_proj"])
        factor = model.base_model.model.model.layers[1].self_attn.o_proj.lora_B["default"].weight
        # Only a slot has the factor's rows padded to the server's largest rank.
        rows = torch.nn.functional.pad(factor.detach()[:4], (0, 4)).flatten()[:-4]
        in_slot, pid = rows.numpy().tobytes(), server.process("scheduler").pid
        assert_one_flip_is_found(driver, driver.load(version), pid, in_slot, "the slot of adapter")
        assert_has_logprobs_of(model, driver, driver.load(version))

    def test_an_empty_prompt_is_rejected_and_harms_nothing(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        for prompt in ["hello", ""], [[5], []], "":
            with pytest.raises(Rejected, match="empty"):
                driver.ask(load, prompt=prompt)
        with pytest.raises(Rejected, match="empty"):
            driver.ask(load, "chat/completions", messages=HELLO, input_ids=[])
        driver.assert_serves(load, version)

    def test_a_version_with_a_nan_in_one_logit_is_not_served(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        version, name = driver.subject.versions[0], "model.embed_tokens.weight"  # The head is tied.
        with pytest.raises(BadWeights, match="NaN"):
            driver.load(
                edited(version, tmp_path / "nan", lambda it: it[name][290].fill_(torch.nan))
            )

    def test_a_chat_does_not_sample_by_the_generation_config(self, driver: Driver) -> None:
        load, asked = driver.load(driver.subject.versions[0]), {"n": 16, "temperature": None}
        reply = driver.ask(load, "chat/completions", messages=HELLO, **asked)
        assert len({tuple(ids(reply, it)) for it in range(16)}) > 1

    @pytest.mark.parametrize(
        ("route", "asked"),
        [
            ("completions", {}),
            ("completions", {"logprobs": 0, "echo": True}),
            ("completions", {"logprobs": 2, "echo": True, "n": 2}),
            ("completions", {"echo": True, "prompt": ["a", "<|endoftext|>b"]}),
            ("chat/completions", {}),
            ("chat/completions", {"logprobs": True, "logit_bias": {"160": 100}}),
            ("chat/completions", {"logprobs": True, "top_logprobs": 2, "n": 2}),
            ("chat/completions", {"logprobs": True, "logit_bias": {str(EOS): 100}}),
            ("chat/completions", {"return_prompt_token_ids": True, "max_tokens": 0}),
            ("chat/completions", {"tools": TOOLS, "max_tokens": 99} | saying(CALL[:-20])),
            ("chat/completions", {"tools": TOOLS, "max_tokens": 99} | saying("a <")),
        ],
    )
    def test_a_reply_is_sglangs_own(
        self, driver: Driver, server: Server, route: Any, asked: Json
    ) -> None:
        def rounded(reply: Json) -> object:
            kept = json.dumps([reply["choices"], reply["usage"]["completion_tokens"]])
            return json.loads(kept, parse_float=lambda it: pytest.approx(float(it), abs=1e-3))

        given = {"prompt": "hi"} if route == "completions" else {"messages": HELLO}
        asked = given | {"return_token_ids": False, "ignore_eos": False} | asked
        request = driver.request(driver.load(driver.subject.versions[0]), route, **asked)
        [ours], own = driver.run(driver.collect(request)), server.post(f"/v1/{route}", request.body)
        if "logit_bias" in asked:  # SGLang's own logprobs are from after that.
            model = transformers.AutoModelForCausalLM.from_pretrained(driver.subject.versions[0])
            made = list(map(int, asked["logit_bias"])) * own["usage"]["completion_tokens"]
            right = logprobs_by(model, server.post("/v1/tokenize", given)["tokens"], made)
            for entry, logprob in zip(own["choices"][0]["logprobs"]["content"], right, strict=True):
                entry["logprob"] = logprob
        assert [ours["choices"], ours["usage"]["completion_tokens"]] == rounded(own)
        assert "metadata" not in ours

    @pytest.mark.parametrize("stream", [False, True])
    @pytest.mark.parametrize("route", ["completions", "chat/completions"])
    def test_a_long_text_of_split_characters_is_said_once(
        self, driver: Driver, route: Any, stream: bool
    ) -> None:
        """By default SGLang would decode after 50 and 100 tokens, and repeat the first 49."""
        said = "a" * 46 + "中€" + "b" * 47 + "€。😀"
        asked = saying(said) | {"max_tokens": 200, "stream": stream, "return_token_ids": False}
        asked |= {"logit_bias": {"299": -100}} | (
            {} if route == "completions" else {"messages": HELLO}
        )
        assert text_of(driver.ask(driver.load(driver.subject.versions[0]), route, **asked)) == said

    def test_a_reply_lacks_all_of_a_stop_string_with_a_split_character(
        self, driver: Driver
    ) -> None:
        asked: Json = saying("a中€b") | {"stop": "中€", "max_tokens": 20}
        assert text_of(driver.ask(driver.load(driver.subject.versions[0]), **asked)) == "a"

    def test_a_prompt_that_ends_inside_a_character_gets_only_ids(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        with pytest.raises(Rejected, match="inside a character"):
            driver.ask(load, prompt=[64, 299])
        request = replace(driver.request(load, prompt=[64, 299]), wants_text=False)
        assert len(ids(driver.run(driver.collect(request)))) == TOKENS
        with pytest.raises(Rejected, match="inside a character"):
            driver.run(driver.collect(replace(request, body=request.body | {"stop": "a"})))

    def test_a_decoding_has_the_chats_call(self, driver: Driver) -> None:
        load, asked = driver.load(driver.subject.versions[0]), {"messages": HELLO, "tools": TOOLS}
        reply = driver.ask(load, "chat/completions", **asked | saying(f"so{CALL}"), max_tokens=99)
        own = gist(choices(reply)[0]["message"])
        assert gist(decoding(driver, load, reply, **asked)) == own and len(own[2]) == 1

    def test_a_cut_reaches_requests_that_run_and_that_wait(
        self, driver: Driver, server: Server
    ) -> None:
        load = driver.load(version := driver.subject.versions[0])
        asked: Json = {"messages": HELLO, "tools": TOOLS, "n": 2, "logprobs": True}
        asked |= {"max_tokens": 1900, "logit_bias": {"32": 100}}
        requests = [driver.request(load, "chat/completions", **asked) for _ in range(12)]

        async def cut() -> list[list[Json]]:
            replies = asyncio.gather(*map(driver.collect, requests))
            await asyncio.to_thread(wait_until, lambda: server.running() >= 2, "some to run")
            for request in requests:
                request.cut.set()
            return await replies

        made = [(reply, index) for reply in driver.run(cut()) for index in range(2)]
        for it in made:
            assert choices(*it)[0]["finish_reason"] == "abort"
            assert text_of(*it) == "A" * len(ids(*it)) == "A" * len(logprobs_of(*it))
        assert any(ids(*it) for it in made)
        driver.assert_serves(driver.load(version), version)

    @pytest.mark.parametrize(
        "options",
        [
            {"target_modules": "all-linear"},
            {"target_modules": ["q_proj", "v_proj"], "use_rslora": True},
            {"target_modules": ["k_proj", "up_proj"], "layers_to_transform": [1]},
            {"target_modules": "all-linear", "rank_pattern": {"q_proj": 2, "up_proj": 8}},
            {"target_modules": "all-linear", "alpha_pattern": {"v_proj": 3}},
        ],
        ids=["all", "rsLoRA", "parts of groups", "several ranks", "several alphas"],
    )
    def test_an_adapter_has_the_live_models_logprobs(
        self, driver: Driver, tmp_path: Path, options: Json
    ) -> None:
        for seed, base in enumerate(driver.subject.versions):
            model, version = adapted(base, tmp_path / str(seed), seed, **options)
            assert_has_logprobs_of(model, driver, load := driver.load(version))
            assert ids(driver.ask(load)) != greedy(base, driver.subject.prompt, TOKENS)
        driver.assert_serves(driver.load(base), base)

    def test_a_step_of_lora_loads_only_the_adapter(
        self, driver: Driver, server: Server, tmp_path: Path
    ) -> None:
        base, targets = driver.subject.versions[0], ["q_proj", "down_proj"]
        first = driver.load(adapted(base, tmp_path / "1", 1, target_modules=targets)[1])
        model, version = adapted(base, tmp_path / "2", 2, target_modules=targets)
        base_from, second = server.get("/model_info")["model_path"], driver.load(version)
        assert server.get("/model_info")["model_path"] == base_from
        assert_has_logprobs_of(model, driver, second)
        driver.assert_refuses(first)
        assert len(server.get("/v1/models")["data"]) == 2  # the base, and one adapter

    @pytest.mark.parametrize(
        ("options", "why"),
        [
            ({"r": 16}, "--max-lora-rank 16"),
            ({"rank_pattern": {"q_proj": 12}}, "--max-lora-rank 12"),
            ({"target_modules": ["lm_head"]}, "not lm_head.*merge_lora"),
            ({"use_dora": True}, "plain LoRA"),
        ],
    )
    def test_an_adapter_that_sglang_would_change_is_skipped(
        self, driver: Driver, tmp_path: Path, options: Json, why: str
    ) -> None:
        held = driver.load(base := driver.subject.versions[0])
        _, version = adapted(
            base, tmp_path, 0, **{"target_modules": ["q_proj", "v_proj"]} | options
        )
        with pytest.raises((BadConfig, BadWeights), match=why):
            check(driver, version)
        driver.assert_serves(held, base)

    def test_rollouts_cross_a_lora_trainers_steps_through_a_worker(
        self, root: Path, server: Server, tmp_path: Path
    ) -> None:
        model, _ = adapted(root / "1", tmp_path, target_modules="all-linear")
        tokenizer = transformers.AutoTokenizer.from_pretrained(root / "1")
        policies: dict[int, Any] = {}
        engine = EngineSettings("sglang", options=options_for(server, root / "0"))
        asked: Json = {"model": MODEL, "messages": HELLO, "logprobs": True, "ignore_eos": True}

        def step() -> None:
            for name, parameter in model.named_parameters():
                if "lora_B" in name:
                    parameter.data += 0.01 * torch.randn_like(parameter)
            number = publisher.publish(model, files=root / "1").number
            policies[number] = copy.deepcopy(model)
            local.wait_for_version(number, timeout_s=120)

        async def roll_out() -> list[segments.Rollout]:
            options = openai_options(local, "us-worker-1", is_async=True)
            async with openai.AsyncOpenAI(**options, max_retries=10) as client:
                chats = (segments.chat(client, max_tokens=600, **asked) for _ in range(4))
                running = asyncio.gather(*chats)
                for _ in range(2):
                    await asyncio.to_thread(wait_until, lambda: server.running() == 4, "all to run")
                    await asyncio.to_thread(step)
                return await running

        settings = Settings(cutoff_s=6.0, drain_s=0.1)
        with (
            LocalCluster(tmp_path / "cluster", 1, 1, settings, relays=1, engine=engine) as local,
            weightrelay.Publisher(local.config_path) as publisher,
        ):
            step()
            rollouts = asyncio.run(roll_out())
        for rollout in rollouts:
            assert (rollout.finish_reason, len(rollout.token_ids)) == ("length", 600)
            assert len(rollout.segments) > 1
            assert rollout.text == tokenizer.decode(rollout.token_ids, skip_special_tokens=True)
            before = rollout.prompt_token_ids
            for it in rollout.segments:
                expected = logprobs_by(policies[it.version], before, it.token_ids)
                assert it.logprobs == pytest.approx(expected, abs=1e-3)
                before = before + it.token_ids

    def test_rollouts_go_on_across_a_workers_patches(
        self, root: Path, server: Server, tmp_path: Path
    ) -> None:
        model = transformers.AutoModelForCausalLM.from_pretrained(root / "1")
        policies: dict[int, Any] = {}
        engine = EngineSettings("sglang", options=options_for(server, root / "0"))
        asked: Json = {"model": MODEL, "messages": HELLO, "logprobs": True, "ignore_eos": True}

        def publish() -> str:
            with torch.no_grad():
                for it in model.parameters():
                    it += 0.02 * torch.randn_like(it) * (torch.rand_like(it) < 0.02)
            number = publisher.publish(model, files=root / "1").number
            policies[number] = copy.deepcopy(model)
            local.wait_for_version(number, timeout_s=120)
            body = {"prompt": "a", "max_tokens": 1, "min_weights_version": number}
            assert (
                http(local, "us-worker-1", "/v1/completions", json.dumps(body).encode()).status
                == 200
            )
            return str(local.status("us-worker-1")["last_load"])

        async def roll_out() -> list[segments.Rollout]:
            options = openai_options(local, "us-worker-1", is_async=True)
            loop = asyncio.get_running_loop()
            publishing = loop.run_in_executor(None, lambda: {publish() for _ in range(4)})
            async with openai.AsyncOpenAI(**options, max_retries=10) as client:
                made = []
                while not publishing.done():
                    made.append(await segments.chat(client, max_tokens=300, **asked))
            assert await publishing == {PATCHED}
            return made

        with (
            LocalCluster(tmp_path / "cluster", 1, 1, relays=1, engine=engine) as local,
            weightrelay.Publisher(local.config_path) as publisher,
        ):
            publish()
            rollouts = asyncio.run(roll_out())
            patched = state_of(server)
        assert any(len(it.segments) > 1 for it in rollouts)
        for rollout in rollouts:
            before = rollout.prompt_token_ids
            for it in rollout.segments:
                expected = logprobs_by(policies[it.version], before, it.token_ids)
                assert it.logprobs == pytest.approx(expected, abs=1e-3)
                before = before + it.token_ids
        last = {"model_path": str(save(model, tmp_path / "last")), "weight_version": "a"}
        server.post("/update_weights_from_disk", last)
        assert state_of(server) == patched

    def test_what_sglang_would_ignore_fails_the_load(self, driver: Driver, tmp_path: Path) -> None:
        version = driver.subject.versions[0]
        head = {"lm_head.weight": torch.zeros(300, 256)}
        with pytest.raises(BadWeights, match="lm_head"):
            driver.load(edited(version, tmp_path / "untied", lambda tensors: tensors.update(head)))
        changed = shutil.copytree(version, tmp_path / "changed")
        (changed / "chat_template.jinja").write_text("{{ messages[0].content }}")
        with pytest.raises(BadConfig, match="chat_template"):
            driver.load(changed)

    def test_a_tied_head_may_be_there_twice(self, driver: Driver, tmp_path: Path) -> None:
        def add_head(tensors: Json) -> None:
            tensors["lm_head.weight"] = tensors["model.embed_tokens.weight"].clone()

        version = driver.subject.versions[1]
        driver.assert_serves(driver.load(edited(version, tmp_path / "twice", add_head)), version)

    def test_a_spare_tensor_that_the_loader_would_die_of_is_left_out(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        version = driver.subject.versions[0]
        spare = {"model.mtp.0.mlp.up_proj.weight": torch.ones(512, 256)}
        more = edited(version, tmp_path / "more", lambda tensors: tensors.update(spare))
        driver.assert_serves(driver.load(more), version)

    def test_a_version_that_has_dropped_a_file_fails(self, driver: Driver, tmp_path: Path) -> None:
        bare = shutil.copytree(driver.subject.versions[0], tmp_path / "bare")
        (bare / "generation_config.json").unlink()
        with pytest.raises(BadConfig, match="generation_config"):
            driver.load(bare)

    def test_what_sglang_would_round_fails_the_load(self, driver: Driver, tmp_path: Path) -> None:
        version, norm = driver.subject.versions[0], {"model.norm.weight": torch.ones(256).double()}
        driver.load(edited(version, tmp_path / "exact", lambda tensors: tensors.update(norm)))
        norm["model.norm.weight"][-1] += 1e-12
        with pytest.raises(BadWeights, match=r"would round model\.norm\.weight to float32"):
            driver.load(edited(version, tmp_path / "one", lambda tensors: tensors.update(norm)))
        wider = edited(version, tmp_path / "all", lambda t: t.update({n: t[n].double() for n in t}))
        with pytest.raises(BadConfig, match="would round float64 weights to float32"):
            driver.load(wider)

    def test_an_update_that_sglang_refuses_holds_nothing(self, driver: Driver) -> None:
        first, second = driver.subject.versions
        held, broken = driver.load(first), driver.offer(second)
        broken.path.unlink()
        with pytest.raises(Unavailable, match="did not load"):
            driver.run(driver.engine.load(broken))
        for load in (held, broken):
            driver.assert_refuses(load)
        driver.assert_serves(driver.load(second), second)

    def test_a_token_beyond_the_vocabulary_cannot_kill_it(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        wrong: list[Json] = [{"prompt": [300]}, {"prompt": [[1], [-1]]}, {"logprobs": 500}]
        for options in (*wrong, {"stop_token_ids": [999], "min_tokens": 2}):
            with pytest.raises(Rejected, match="300 tokens"):
                driver.ask(load, **options)
        driver.assert_serves(load, version)

    def test_numbers_that_are_huge_or_in_quotes_cannot_kill_it(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        wrong: list[Json] = [{"prompt": [1, "999"]}, {"prompt": [["999"]]}, {"logprobs": "500"}]
        wrong += [
            {"stop_token_ids": ["999"], "min_tokens": 2},
            {"top_k": 1 << 40, "temperature": 1},
        ]
        wrong += [{"logit_bias": {"1": 1e39}, "temperature": 1}, {"stop_regex": "(.*)*x"}]
        wrong += [{"temperature": 1e39, "min_tokens": 2}]
        for options in [*wrong, {"rid": "a"}]:
            with pytest.raises(Rejected):
                driver.ask(load, **options)
        assert ids(driver.ask(load, prompt=["1", "999"]), 1)
        driver.assert_serves(load, version)

    @pytest.mark.parametrize("route", ["completions", "chat/completions"])
    def test_a_grammar_that_leaves_no_token_fails_only_its_own_request(
        self, driver: Driver, route: Any
    ) -> None:
        load = driver.load(version := driver.subject.versions[0])
        dead_ends: list[Json] = [{"regex": "a", "min_tokens": 5}, {"ebnf": 'root ::= "a" []'}]
        dead_ends += [dead_ends[0] | {"n": 3, "temperature": 1}]
        # The random token ends these, and SGLang then says nothing.
        dead_ends += [dead_ends[1] | it for it in ({"max_tokens": 2}, {"stop": "!"})]
        dead_ends += [{"regex": "a", "min_tokens": 2, "max_tokens": 2, "temperature": 0.7}]
        given = {} if route == "completions" else {"messages": HELLO}
        for options in dead_ends:
            with pytest.raises(Rejected, match="Grammar"):
                driver.ask(load, route, **given | options)
        driver.assert_serves(load, version)

    def test_a_version_whose_logits_are_nan_is_not_sampled_at_random(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        version, name = driver.subject.versions[0], "model.layers.0.mlp.down_proj.weight"
        diverged = edited(version, tmp_path / "nan", lambda it: it[name][0].fill_(torch.nan))
        load = driver.offer(diverged)
        with pytest.raises(BadWeights, match="NaN"):
            driver.run(driver.engine.load(load))
        driver.assert_refuses(load)
        driver.assert_serves(driver.load(version), version)

    def test_a_prompt_whose_logits_are_nan_is_not_sampled_at_random(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        def overflow_at_290(tensors: dict[str, Any]) -> None:
            tensors["model.embed_tokens.weight"][:, 0] = 0
            tensors["model.embed_tokens.weight"][290, 0] = 1
            tensors["model.layers.0.input_layernorm.weight"][0] = 3e38

        load = driver.load(edited(driver.subject.versions[0], tmp_path / "nan", overflow_at_290))
        with pytest.raises(Rejected):
            driver.ask(load, prompt=[290])
        chat = {"messages": [{"role": "user", "content": "<290>"}], "return_token_ids": False}
        for more in (
            {},
            {"temperature": 1, "n": 2},
            {"tools": TOOLS},
            {"stop": "!", "stream": True},
        ):
            with pytest.raises(Rejected, match="NaN"):
                driver.ask(load, "chat/completions", **chat | more)

    def test_a_chat_s_meta_info_has_only_what_it_asked_for(
        self, driver: Driver, server: Server
    ) -> None:
        load = driver.load(driver.subject.versions[0])
        asked: Json = {"messages": HELLO, "return_token_ids": False, "return_meta_info": True}
        request = driver.request(load, "chat/completions", **asked)
        [ours] = choices(driver.run(driver.collect(request)))
        [own] = server.post("/v1/chat/completions", request.body)["choices"]
        assert list(ours["meta_info"]) == list(own["meta_info"])

    def test_a_colon_in_the_models_name_names_no_adapter(self, driver: Driver) -> None:
        load = driver.load(version := driver.subject.versions[0])
        reply = driver.ask(load, model="qwen3:8b")
        assert ids(reply) == greedy(version, driver.subject.prompt, TOKENS)
        assert reply[0]["model"] == "qwen3:8b"

    def test_an_adapter_cannot_be_slipped_in(self, driver: Driver) -> None:
        with pytest.raises(Rejected, match="lora_path"):
            driver.ask(driver.load(driver.subject.versions[0]), lora_path="other")

    def test_a_replaced_folder_needs_a_restart(
        self, driver: Driver, root: Path, server: Server, tmp_path: Path
    ) -> None:
        old = driver.subject.versions[0]
        config = json.loads((old / "config.json").read_text()) | {"rms_norm_eps": 0.5}
        new = shutil.copytree(old, tmp_path / "new")
        (new / "config.json").write_text(json.dumps(config))
        held, label = driver.load(old), server.get("/model_info")["weight_version"]
        try:
            shutil.copy2(new / "config.json", root / "0")
            with pytest.raises(BadConfig, match="restart SGLang"):
                check(driver, new)
            driver.assert_serves(held, old)
            with pytest.raises(BadConfig, match="restart SGLang"):
                driver.load(new)
            server.forget_loads()
            with pytest.raises(BadConfig, match="restart SGLang"):
                driver.load(new)
        finally:
            shutil.copy2(old / "config.json", root / "0")
            server.post("/update_weight_version", {"new_version": label})
        driver.assert_serves(driver.load(old), old)

    def test_its_draws_follow_from_its_load_and_not_from_its_start(self, driver: Driver) -> None:
        def sample(load: Load) -> list[int]:
            driver.run(driver.engine.load(load))
            return ids(driver.ask(load, temperature=1))

        one, other = (
            replace(driver.offer(driver.subject.versions[0]), token=it * 32) for it in "ab"
        )
        sample(other)  # A first load makes draws of its own.
        assert sample(one) == sample(one) != sample(other)

    def test_a_repetition_penalty_counts_the_prompt_as_a_trainers_does(
        self, driver: Driver
    ) -> None:
        load, prompt = driver.load(version := driver.subject.versions[0]), list(range(200))
        right = transformers.AutoModelForCausalLM.from_pretrained(version).generate(
            torch.tensor([prompt]), do_sample=False, repetition_penalty=2.0, max_new_tokens=12
        )
        made = driver.ask(
            load, prompt=prompt, repetition_penalty=2, max_tokens=12, ignore_eos=False
        )
        assert ids(made) == right[0, len(prompt) :].tolist()

    def test_ignore_eos_leaves_a_requests_own_stop_tokens(self, driver: Driver) -> None:
        made = ids(driver.ask(load := driver.load(driver.subject.versions[0])))
        stopped = driver.ask(load, ignore_eos=True, stop_token_ids=[made[2]])
        assert ids(stopped) == made[: made.index(made[2]) + 1]

    def test_no_stop_trim_keeps_the_stop_string_that_counted(self, driver: Driver) -> None:
        asked: Json = {"logit_bias": {"32": 100}, "stop": "AA", "min_tokens": 5}
        load = driver.load(driver.subject.versions[0])
        for name in "no_stop_trim", "include_stop_str_in_output":
            assert text_of(driver.ask(load, "completions", **asked | {name: True})) == "A" * 6

    def test_a_stop_string_inside_a_skipped_token_ends_nothing(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])
        assert len(ids(driver.ask(load, logit_bias={str(EOS): 100}, stop="text"))) == TOKENS

    @pytest.mark.parametrize(
        "asked", [{"stop": "<|endoftext|>"}, {"stop": "text", "skip_special_tokens": False}]
    )
    def test_a_whole_special_token_or_a_shown_one_ends_a_reply(
        self, driver: Driver, asked: Json
    ) -> None:
        load = driver.load(driver.subject.versions[0])
        assert ids(driver.ask(load, logit_bias={str(EOS): 100}, **asked)) == [EOS]

    def test_the_settings_that_it_was_given_are_told(self, server: Server) -> None:
        [state] = server.get("/server_info")["internal_states"]
        changed = {*state[CHANGED_KEY]}
        assert changed >= {"api_key", "stream_interval", "SGLANG_SANITIZE_NAN_LOGITS"}
        assert changed.isdisjoint({"page_size", "tokenizer_path", "SGLANG_RUN_ID"})  # its own picks

    def test_a_request_that_waits_for_memory_keeps_its_tokens_at_a_cut(
        self, driver: Driver
    ) -> None:
        """A resumed one waits as a retracted one does. The cache has no room for all of these."""
        load = driver.load(driver.subject.versions[0])
        requests = [
            replace(driver.request(load, prompt=[at], max_tokens=2000), resumed_ids=(at,) * 1900)
            for at in range(1, 13)
        ]

        async def cut_all() -> list[list[Json]]:
            for request in requests:
                request.cut.set()
            return await asyncio.gather(*map(driver.collect, requests))

        for request, reply in zip(requests, driver.run(cut_all()), strict=True):
            assert tuple(ids(reply)[:1900]) == request.resumed_ids

    @pytest.mark.parametrize("route", ["completions", "chat/completions"])
    def test_its_tokens_go_ahead_of_a_reply_and_leave_that_as_it_was(
        self, driver: Driver, route: Any
    ) -> None:
        """Its text has parts of characters, which SGLang would repeat if it decoded in steps."""
        load = driver.load(driver.subject.versions[0])
        asked: Json = {"messages": HELLO, "logprobs": True} if "chat" in route else {"logprobs": 0}
        request = driver.request(load, route, logit_bias={"299": 100}, **asked)
        *steps, whole = driver.run(driver.collect(replace(request, wants_progress=True)))
        [plain], told = driver.run(driver.collect(request)), [it[PROGRESS] for it in steps]
        assert (text_of([whole]), ids([whole])) == (text_of([plain]), ids([plain]))
        assert told_ids(steps) == ids([whole])[:-1]
        assert [it for step in told for it in step["logprobs"]] == logprobs_of([whole])[:-1]
        assert (told[0]["token"], told[0]["prompt_ids"]) == (load.token, prompt_ids([whole]))

    def test_a_seed_repeats_a_rollout(self, driver: Driver) -> None:
        load = driver.load(driver.subject.versions[0])

        def draw(**options: Any) -> list[tuple[int, ...]]:
            reply = driver.ask(load, temperature=1, max_tokens=24, ignore_eos=True, **options)
            return [tuple(it["token_ids"]) for it in reply[0]["choices"]]

        three = draw(seed=7, n=3)
        assert draw(seed=7, n=3) == three and draw(seed=7) == draw(seed=7)
        assert len({*three, *draw(seed=8, n=3), *draw(n=3)}) == 9
        assert draw(seed=7, top_k=5) == draw(seed=7, top_k=5) != draw(seed=7)
        assert draw(seed=7, min_p=1) == draw(seed=7, top_p=1e-6) == draw(top_k=1)


def test_a_penalty_counts_the_newest_token_though_steps_overlap(root: Path) -> None:
    """They do by default. Each time that "A" is drawn it loses 2, until "B" takes a turn."""
    overlapping = [it for it in sglang_server._ARGUMENTS if "overlap" not in it]
    model = transformers.AutoModelForCausalLM.from_pretrained(root / "1")
    right, bias = list[int](), {"32": 60, "33": 55}
    for _ in range(TOKENS):
        logits = model(torch.tensor([[5, 33, *right]])).logits[0, -1].tolist()
        right.append(max(32, 33, key=lambda it: logits[it] + bias[str(it)] - 2 * right.count(it)))
    with (
        patch.object(sglang_server, "_ARGUMENTS", overlapping),
        driving_after_patches(root / "0", "--dtype=float32") as driver,
    ):
        asked: Json = {"prompt": [5, 33], "logit_bias": bias, "frequency_penalty": 2}
        assert ids(driver.ask(load := driver.load(root / "1"), **asked)) == right
        assert ids(driver.resume(driver.request(load, **asked), right[:2])) == right[2:]


def test_a_decoding_has_the_chats_reasoning_or_is_refused(tmp_path: Path) -> None:
    path = (folder := save(tiny_model(1).float(), tmp_path / "model")) / "tokenizer.json"
    path.write_text(path.read_text().replace("<298>", "<think>").replace("<299>", "</think>"))
    with (folder / "chat_template.jinja").open("a") as template:
        template.write("{{ opening }}")
    with driving(folder, "--dtype=float32", "--reasoning-parser=deepseek-r1") as driver:
        load = driver.load(folder)

        def ask(opening: str) -> tuple[Json, Json]:
            asked: Json = {"messages": HELLO, "chat_template_kwargs": {"opening": opening}}
            steered = {"logit_bias": {"32": 100, "299": 99}, "presence_penalty": 2}
            reply = driver.ask(load, "chat/completions", **asked | steered | saying("no"))
            return choices(reply)[0]["message"], decoding(driver, load, reply, **asked)

        own, decoded = ask("<think>\n")
        assert gist(decoded) == gist(own) == ("A", "no", [])
        with pytest.raises(Rejected, match="for reasoning"):
            ask("")


def test_a_first_version_whose_head_sglang_would_ignore_is_refused(tmp_path: Path) -> None:
    """transformers' model has that head, and so has the folder. Only SGLang's own model tells."""
    folder = save(tiny_model(1, "cohere2", tie_word_embeddings=False), tmp_path / "model")
    with driving(folder, "--dtype=bfloat16", "--skip-server-warmup", **NO_TOKEN) as driver:
        with pytest.raises(BadWeights, match=r"would ignore lm_head\.weight:"):
            driver.run(driver.engine.load(load := driver.offer(folder)))
        driver.assert_refuses(load)


def test_a_context_beyond_a_window_that_sglang_ignores_is_refused(tmp_path: Path) -> None:
    folder = save(tiny_model(1, "mistral", sliding_window=16), tmp_path / "model")
    with driving(folder, "--dtype=bfloat16", "--skip-server-warmup", **NO_TOKEN) as driver:
        with pytest.raises(BadConfig, match="--context-length 16,"):
            driver.run(driver.engine.load(load := driver.offer(folder)))
        driver.assert_refuses(load)


def test_a_model_that_ignores_a_setting_on_no_list_is_refused(tmp_path: Path) -> None:
    folder = save(tiny_model(1, "stablelm", use_parallel_residual=True), tmp_path / "model")
    with driving(folder, "--dtype=bfloat16") as driver:
        with pytest.raises(BadConfig, match="otherwise than transformers"):
            driver.run(driver.engine.load(load := driver.offer(folder)))
        driver.assert_refuses(load)


YARN = {"rope_type": "yarn", "factor": 8.0, "original_max_position_embeddings": 256}
OLMO3: Json = {
    "layer_types": ["sliding_attention", "full_attention"],
    "sliding_window": 64,
    "rope_parameters": {
        "sliding_attention": {"rope_type": "default", "rope_theta": 5e5},
        "full_attention": YARN | {"rope_theta": 1e5},
    },
}
DYNAMIC = {"rope_parameters": {"rope_type": "dynamic", "factor": 4.0, "rope_theta": 1e4}}


@pytest.mark.parametrize(
    ("kind", "config", "detokenizers"), [("olmo3", OLMO3, 1), ("llama", DYNAMIC, 2)]
)
def test_rotary_settings_that_sglang_would_mistake_are_the_trainers(
    tmp_path: Path, kind: str, config: Json, detokenizers: int
) -> None:
    folder = save(tiny_model(1, kind, **config).float(), tmp_path / "model")
    model = transformers.AutoModelForCausalLM.from_pretrained(folder)
    arguments = (
        "--dtype=float32",
        "--context-length=2048",
        f"--detokenizer-worker-num={detokenizers}",
    )
    with driving_after_patches(folder, *arguments) as driver:
        assert_has_logprobs_of(model, driver, driver.load(folder))


@pytest.mark.parametrize(
    ("given", "right"),
    [
        ({}, [0.1, 0.4, 0.2, 0.3]),
        ({"temperature": 0.5}, [1 / 30, 16 / 30, 4 / 30, 9 / 30]),
        *[(it, [0, 4 / 7, 0, 3 / 7]) for it in ({"top_k": 2}, {"top_p": 0.6}, {"min_p": 0.6})],
    ],
)
def test_one_seeds_draws_follow_the_models_chances(given: Json, right: list[float]) -> None:
    plain = {"sampling_seed": 7, "temperature": 1, "top_k": 4, "top_p": 1, "min_p": 0}
    count, told = 2000, Mock(need_min_p_sampling="min_p" in given)
    logits = torch.tensor([0.1, 0.4, 0.2, 0.3]).log().repeat(count, 1)
    with patch.object(draws, "is_deterministic", lambda: "min_p" in given):
        draws.draw_seeded(logits, [Mock(**plain | given)] * count, torch.arange(count), told)
    assert logits.exp().mean(0).tolist() == pytest.approx(right, abs=0.04)
    assert not told.need_min_p_sampling  # Deterministic inference would die of it.


def test_parts_that_no_server_here_runs_are_corrected() -> None:
    environment = os.environ | {"PYTHONPATH": f"{sys.prefix}/sglang"}
    command = [sys.executable, "-m", "tests.engines.sglang_layers"]
    found = json.loads(subprocess.check_output(command, env=environment).splitlines()[-1])
    right = {"gemma3": 0, "apertus": 0, "ministral3": 8, "window": 7, "seed None": 3, "seed 7": 3}
    assert found.pop("runners of a load") == ["target"]
    assert found.pop("stop across special tokens") == 7
    assert found.pop("variables") == ["SGLANG_FORCE_MXFP8_BLOCK_CONVERT", "SGLANG_INT4_WEIGHT"]
    assert found.pop("patterns that match no setting") == []
    assert found == pytest.approx(right | {"drafts": 0}, abs=1e-4)


def test_each_quantized_format_reloads_in_place_or_is_refused_as_rounded(tmp_path: Path) -> None:
    environment = os.environ | {"PYTHONPATH": f"{sys.prefix}/sglang", "OMP_NUM_THREADS": "1"}
    command = [sys.executable, "-m", "tests.engines.sglang_reloads", str(tmp_path)]
    found = json.loads(subprocess.check_output(command, env=environment).splitlines()[-1])
    patches = found.pop("patches")
    assert "converts most weights" in patches.pop("powers of two")
    assert "packs weights into integers" in patches.pop("gptq")
    assert "q_proj" in (reloaded := patches.pop("requantized")) and reloaded.startswith("exact")
    assert "norm" in (reloaded := patches.pop("gemma2")) and reloaded.startswith("exact")
    assert patches == dict.fromkeys(
        ["fp8 rows", "w8a8", "experts, fp8 rows", "deepseek_v3"], "exact"
    )
    for form in "blocks", "experts, blocks":
        assert 'quantize="fp8_block_ue8m0"' in found.pop(form)
    for form in "one scale", "experts, one scale":
        assert "one scale between them" in found.pop(form)
    assert found == dict.fromkeys(found, "exact")
    assert {"powers of two", "fp8 rows", "w8a8", "w4a16", "gptq", "awq"} < found.keys()


class TestRelease:
    """A mixture of experts, with a layer for drafts that its trainer drops. On a CPU it loads, but
    makes no token. The server has a built-in template, and would die of NaN."""

    BIAS = "model.layers.1.mlp.gate.e_score_correction_bias"

    @pytest.fixture(scope="class")
    @classmethod
    def trained(cls, tmp_path_factory: pytest.TempPathFactory) -> Path:
        experts = {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
        model = tiny_model(1, "glm4_moe", num_nextn_predict_layers=1, **experts)
        return save(model, tmp_path_factory.mktemp("release") / "trained")

    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, trained: Path) -> Iterator[Driver]:
        def add_draft(tensors: Json) -> None:
            last = {name: it for name, it in tensors.items() if ".layers.1." in name}
            tensors |= {name.replace(".1.", ".2.", 1): it.clone() for name, it in last.items()}
            tensors["model.layers.2.enorm.weight"] = torch.ones(256).bfloat16()

        release = edited(trained, trained.with_name("release"), add_draft)
        arguments = ("--dtype=bfloat16", "--skip-server-warmup", "--chat-template=chatml")
        environment = {"SGLANG_SANITIZE_NAN_LOGITS": "0"} | NO_TOKEN
        with driving(release, *arguments, **environment) as driver:
            yield driver

    def test_versions_load_with_spare_tensors_and_without(
        self, driver: Driver, trained: Path
    ) -> None:
        for version in (driver.subject.versions[0], trained, driver.subject.versions[0]):
            check(driver, version)
            assert driver.run(driver.engine.holds(driver.load(version).token))

    def test_only_what_the_model_keeps_in_fp32_may_have_it(
        self, driver: Driver, trained: Path, tmp_path: Path
    ) -> None:
        def with_thirds(name: str) -> Path:
            def edit(tensors: Json) -> None:
                tensors[name] = torch.full(tensors[name].shape, 1 / 3)

            return edited(trained, tmp_path / name, edit)

        held = driver.load(with_thirds(self.BIAS))
        with pytest.raises(BadWeights, match=r"would round model\.norm\.weight to bfloat16"):
            check(driver, with_thirds("model.norm.weight"))
        assert driver.run(driver.engine.holds(held.token))

    def test_a_built_in_templates_chat_does_not_go_on_by_ids(
        self, driver: Driver, trained: Path
    ) -> None:
        asked: Json = {"messages": HELLO, "ignore_eos": False}
        request = driver.request(driver.load(trained), "chat/completions", **asked)
        with pytest.raises(Rejected, match="built-in template"):
            driver.run(driver.engine.decode(request, [64], [65]))

    def test_a_server_that_would_die_of_a_dead_end_gets_no_grammar(
        self, driver: Driver, trained: Path
    ) -> None:
        with pytest.raises(Rejected, match="SGLANG_SANITIZE_NAN_LOGITS"):
            driver.ask(driver.load(trained), regex="a", min_tokens=5)
