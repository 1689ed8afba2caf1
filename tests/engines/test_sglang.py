"""The SGLang engine, against the real server."""

import asyncio
import json
import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
import torch
import transformers

from tests.engines.contract import (
    MODEL,
    TOKENS,
    Contract,
    Driver,
    Subject,
    choices,
    ids,
    prompt_ids,
)
from tests.engines.models import EOS, edited, greedy, save, tiny_model
from tests.engines.sglang_server import API_KEY, Server
from tests.waiting import wait_until
from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.integrations.sglang import SglangEngine
from weightrelay.worker.engine import Json, Setup
from weightrelay.worker.serving.replies import as_reply, encode, join  # type: ignore[attr-defined]

HELLO = [{"role": "user", "content": "hello"}]
TOOLS = [{"type": "function", "function": {"name": "rm"}}]
CALL = '<tool_call>\n{"name": "rm", "arguments": {"a": "/b/c"}}\n</tool_call>'


@pytest.fixture(scope="module")
def root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Three versions. The server starts on the first, which no test expects to be served."""
    root = tmp_path_factory.mktemp("sglang")
    for seed in range(3):
        save(tiny_model(seed, tie_word_embeddings=True).float(), root / str(seed))
    (root / "key").write_text(API_KEY)
    return root


@pytest.fixture(scope="module")
def server(root: Path) -> Iterator[Server]:
    server = Server(root / "0", root / "log", "--dtype", "float32", "--tool-call-parser", "qwen25")
    server.start()
    try:
        server.wait()
        yield server
    finally:
        server.kill()


class TestSglang(Contract):
    @pytest.fixture(scope="class")
    @classmethod
    def subject(cls, root: Path, server: Server) -> Subject:
        options = {"url": server.url, "model_dir": f"{root}/0", "api_key_file": f"{root}/key"}
        name = "model.layers.1.self_attn.k_proj.weight"

        def restart(_: object) -> None:
            """The worst case: by the next request it is back, with other weights."""
            server.kill()
            server.start()
            server.wait()

        return Subject(
            lambda: SglangEngine(Setup("worker", MODEL, options, root)),
            (root / "1", root / "2"),
            greedy,
            incomplete=edited(root / "1", root / "less", lambda tensors: tensors.pop(name)),
            kill=restart,
        )

    def test_logprobs_are_a_fresh_models_after_each_swap(self, driver: Driver) -> None:
        chat = [{"role": "user", "content": "long enough to be cached. " * 12}]
        for version in driver.subject.versions:
            load = driver.load(version)
            chunks = driver.ask(load, "chat/completions", messages=chat, logprobs=True)
            prompt, made = prompt_ids(chunks), ids(chunks)
            fresh = transformers.AutoModelForCausalLM.from_pretrained(version)
            rows = fresh(torch.tensor([prompt + made])).logits[0, len(prompt) - 1 : -1]
            expected = rows.log_softmax(-1)[range(len(made)), made].tolist()
            found = [t["logprob"] for c in choices(chunks) for t in c["logprobs"]["content"]]
            assert found == pytest.approx(expected, abs=1e-3)

    def test_a_chat_is_the_same_with_token_ids_and_without(self, driver: Driver) -> None:
        load, answers = driver.load(driver.subject.versions[0]), []
        for wanted in (True, False):
            asked = {"messages": HELLO, "logprobs": True, "top_logprobs": 1}
            chunks = driver.ask(load, "chat/completions", return_token_ids=wanted, **asked)
            text = "".join(choice["delta"].get("content") or "" for choice in choices(chunks))
            tokens = [t for c in choices(chunks) for t in (c["logprobs"] or {}).get("content", ())]
            tops = [round(token["top_logprobs"][0]["logprob"], 2) for token in tokens]
            answers.append((text, tops, chunks[-1]["usage"]["prompt_tokens"]))
        (text, tops, count), (own_text, own_tops, own_count) = answers
        assert (text, len(tops), count) == (own_text, TOKENS, own_count)
        # Its own chat stream drops the logprobs of a token that is only part of a character.
        assert own_tops and own_tops == [top for top in tops if top in own_tops]

    @pytest.mark.parametrize("max_tokens", [20, None], ids=["by ids", "whole"])
    def test_a_chat_has_every_logprob(
        self, driver: Driver, server: Server, max_tokens: int | None
    ) -> None:
        asked = {"messages": HELLO, "logprobs": True, "max_tokens": max_tokens, "min_tokens": 5}
        asked |= {"logit_bias": {str(EOS): 100, "64": 50}, "temperature": 0, "ignore_eos": False}
        load = driver.load(driver.subject.versions[0])
        chunks = driver.ask(load, "chat/completions", return_token_ids=False, **asked)
        own = server.post("/v1/chat/completions", asked)["choices"][0]["logprobs"]["content"]
        found = [t for c in choices(chunks) for t in (c["logprobs"] or {}).get("content", ())]
        assert len(own) == 6 and not ids(chunks)
        assert [t["logprob"] for t in found] == pytest.approx([t["logprob"] for t in own], abs=1e-3)

    def test_asking_for_logprobs_changes_neither_a_chat_s_text_nor_its_bytes(
        self, driver: Driver, server: Server
    ) -> None:
        load = driver.load(driver.subject.versions[0])
        for token in ("160", "64"):  # the first byte of a character, and a letter
            asked = {"messages": HELLO, "logprobs": True, "top_logprobs": 1, "max_tokens": 1}
            asked |= {"logit_bias": {token: 100}, "temperature": 0, "echo": True}
            [ours] = choices(driver.ask(load, "chat/completions", **asked))
            [own] = server.post("/v1/chat/completions", asked)["choices"]
            assert ours["delta"]["content"] == own["message"]["content"]
            [entry], [own_entry] = (it["logprobs"]["content"] for it in (ours, own))
            assert (entry["token"], entry["bytes"]) == (own_entry["token"], own_entry["bytes"])
            assert entry["top_logprobs"][0]["bytes"] in (
                None,
                own_entry["top_logprobs"][0]["bytes"],
            )

    @pytest.mark.parametrize("max_tokens", [5, None], ids=["by ids", "whole"])
    def test_a_chat_gets_what_sglang_would_not_stream(
        self, driver: Driver, server: Server, max_tokens: int | None
    ) -> None:
        load = driver.load(driver.subject.versions[0])
        asked = {"messages": HELLO, "max_tokens": max_tokens, "logit_bias": {str(EOS): 100}}
        asked |= {"ignore_eos": False, "return_token_ids": False}
        for field in ("prompt_token_ids", "meta_info"):
            wanted = asked | {f"return_{field}": True}
            [own] = server.post("/v1/chat/completions", wanted)["choices"]
            ours = choices(driver.ask(load, "chat/completions", **wanted))[0]
            assert list(ours[field]) == list(own[field])
        with pytest.raises(Rejected, match="return_meta_info"):
            driver.ask(load, "chat/completions", messages=HELLO, return_meta_info=True)

    def test_a_chat_with_logprobs_can_go_on_by_text(self, driver: Driver) -> None:
        asked = {"messages": [*HELLO, {"role": "assistant", "content": "a"}], "logprobs": True}
        asked |= {"continue_final_message": True, "add_generation_prompt": False}
        load = driver.load(driver.subject.versions[0])
        chunks = driver.ask(load, "chat/completions", return_token_ids=False, **asked)
        assert chunks[-1]["usage"]["prompt_tokens"] == len("user: hello\nassistant:a")

    def test_a_cut_leaves_a_choice_finished_that_has_met_its_stop_string(
        self, driver: Driver
    ) -> None:
        """Each choice is of A and B, and most of them soon have a B."""
        load = driver.load(driver.subject.versions[0])
        asked = {"messages": HELLO, "n": 8, "stop": "B", "temperature": 1, "max_tokens": 200}
        asked |= {"logit_bias": {"32": 100, "33": 97}, "return_output_ids_in_sglext": True}
        chunks = driver.ask(load, "chat/completions", return_token_ids=False, **asked)
        parts = [choice for chunk in chunks for choice in chunk["choices"]]
        first_end = next(at for at, it in enumerate(parts) if it.get("finish_reason"))
        assert any(it["delta"].get("content") for it in parts[first_end:])
        made, usage = chunks[-2]["sglext"]["output_ids"], chunks[-1]["usage"]
        for index in range(8):
            said = "".join(it["delta"].get("content") or "" for it in choices(chunks, index))
            assert said == "A" * made[index].count(32)
        assert usage["completion_tokens"] == sum(map(len, made))
        assert usage["prompt_tokens"] == len("user: hello\nassistant:")
        assert len({chunk["id"] for chunk in chunks}) == 1

    def test_a_cut_chat_has_the_text_of_its_tokens_though_it_may_begin_a_stop_string(
        self, driver: Driver
    ) -> None:
        load = driver.load(driver.subject.versions[0])
        asked = {"messages": HELLO, "stop": "AAAC", "temperature": 1, "max_tokens": 60}
        chunks = driver.ask(load, "chat/completions", logit_bias={"32": 99, "33": 99}, **asked)
        for part in choices(chunks):
            assert part["delta"]["content"] == bytes(33 + it for it in part["token_ids"]).decode()

    @pytest.mark.parametrize(
        ("said", "more", "calls"),
        [
            (CALL, {}, 1),
            (CALL.replace('"/b/c"', "/b/c"), {}, 0),
            (CALL, {"max_tokens": CALL.index("/c")}, 0),
            (CALL, {"stop": "/c"}, 0),
            ("a <", {}, 0),
            ("a <", {"tools": None, "messages": [{"role": "system", "tools": TOOLS}, *HELLO]}, 0),
        ],
        ids=["sound", "not JSON", "too long", "stopped", "held back", "a message's tools"],
    )
    def test_a_chat_has_the_calls_and_the_text_of_sglangs_whole_reply(
        self, driver: Driver, server: Server, said: str, more: Json, calls: int
    ) -> None:
        def gist(reply: Json) -> tuple[str, str, list[Json]]:
            message = (choice := reply["choices"][0])["message"]
            made = [it["function"] for it in message.get("tool_calls") or ()]
            return choice["finish_reason"], message["content"], made

        asked: Json = {"messages": HELLO, "tools": TOOLS, "ebnf": f"root ::= {json.dumps(said)}"}
        asked |= {"temperature": 0, "max_tokens": 99, "ignore_eos": False}
        asked |= {"return_token_ids": False} | more
        load, joined = driver.load(driver.subject.versions[0]), dict[str, object]()
        for chunk in driver.ask(load, "chat/completions", **asked):
            join(joined, chunk)
        own = gist(server.post("/v1/chat/completions", asked))
        assert gist(json.loads(encode(as_reply(joined)))) == own and len(own[2]) == calls

    def test_a_whole_chat_that_is_hurried_has_its_tokens_so_far(
        self, driver: Driver, server: Server
    ) -> None:
        load, engine = driver.load(version := driver.subject.versions[0]), driver.engine
        assert isinstance(engine, SglangEngine)
        asked: Json = {"messages": HELLO, "tools": TOOLS, "return_token_ids": False, "n": 2}
        asked |= {"max_tokens": 2000, "logit_bias": {"32": 100}, "logprobs": True}
        request = driver.request(load, "chat/completions", **asked)

        async def cut() -> list[Json]:
            reply = asyncio.create_task(driver.collect(request))
            await asyncio.to_thread(wait_until, lambda: server.running() == 2, "both to run")
            assert engine.hurry(request) and not engine.hurry(driver.request(load))
            return await reply

        [reply] = driver.run(cut())
        for choice in reply["choices"]:
            assert choice["finish_reason"] == "abort"
            assert choice["message"]["content"] == "A" * len(choice["logprobs"]["content"]) != ""
        driver.assert_serves(driver.load(version), version)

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

    def test_a_version_that_has_dropped_a_file_fails(self, driver: Driver, tmp_path: Path) -> None:
        bare = shutil.copytree(driver.subject.versions[0], tmp_path / "bare")
        (bare / "generation_config.json").unlink()
        with pytest.raises(BadConfig, match="generation_config"):
            driver.load(bare)

    def test_what_sglang_would_round_fails_the_load(self, driver: Driver, tmp_path: Path) -> None:
        version, norm = driver.subject.versions[0], {"model.norm.weight": torch.ones(256).double()}
        driver.load(edited(version, tmp_path / "exact", lambda tensors: tensors.update(norm)))
        norm["model.norm.weight"][-1] += 1e-12
        with pytest.raises(BadWeights, match=r"may round model\.norm\.weight to float32"):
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

    def test_a_grammar_that_leaves_no_token_fails_only_its_own_request(
        self, driver: Driver
    ) -> None:
        load = driver.load(version := driver.subject.versions[0])
        dead_ends: list[Json] = [{"regex": "a", "min_tokens": 5}, {"ebnf": 'root ::= "a" []'}]
        dead_ends += [dead_ends[0] | {"n": 3, "temperature": 1}]
        # The random token ends these, and SGLang then says nothing.
        dead_ends += [dead_ends[1] | it for it in ({"max_tokens": 2}, {"stop": "!"})]
        dead_ends += [{"regex": "a", "min_tokens": 2, "max_tokens": 2, "temperature": 0.7}]

        async def read(options: Json, chunks: list[Json]) -> None:
            async for chunk in driver.engine.generate(driver.request(load, **options)):
                chunks.append(chunk)

        for options in dead_ends:
            chunks: list[Json] = []
            with pytest.raises(Rejected, match="Grammar"):  # Anything else passes for a cut.
                driver.run(read(options, chunks))
            assert all(len(ids(chunks, it)) <= 1 for it in range(3))  # the "a", and no more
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
        version, name = driver.subject.versions[0], "model.embed_tokens.weight"
        load = driver.load(
            edited(version, tmp_path / "nan", lambda it: it[name][290].fill_(torch.nan))
        )
        with pytest.raises(Rejected):
            driver.ask(load, prompt=[290])
        chat = {"messages": [{"role": "user", "content": "<290>"}], "return_token_ids": False}
        for more in ({}, {"temperature": 1, "n": 2}, {"tools": TOOLS}):
            with pytest.raises(Rejected, match="NaN"):
                driver.ask(load, "chat/completions", **chat | more)

    def test_a_client_gets_only_the_logprobs_and_ids_that_it_asked_for(
        self, driver: Driver
    ) -> None:
        load = driver.load(driver.subject.versions[0])
        assert not any(it["logprobs"] for it in choices(driver.ask(load)))
        for it in choices(driver.ask(load, logprobs=0, return_token_ids=False)):
            assert it["logprobs"]["token_logprobs"] and not it["logprobs"]["top_logprobs"]
            assert not it.keys() & {"token_ids", "prompt_token_ids"}

    @pytest.mark.parametrize("way", ["stream", "return_token_ids", "return_meta_info"])
    def test_a_chat_s_dead_end_is_its_own_fault(
        self, driver: Driver, server: Server, way: str
    ) -> None:
        asked: Json = {"messages": HELLO, "return_token_ids": False, way: True, "regex": "a"}
        ask = partial(driver.ask, driver.load(driver.subject.versions[0]), "chat/completions")
        for count in (2, 8):
            with pytest.raises(Rejected, match="Grammar"):
                ask(**asked, min_tokens=count, max_tokens=count)
        parts = choices(ask(**asked))
        said = [(it.get("delta") or it["message"]).get("content") for it in parts]
        assert "".join(filter(None, said)) == "a"
        assert not any(it["logprobs"] for it in parts)
        if way == "return_meta_info":
            [own] = server.post("/v1/chat/completions", asked)["choices"]
            assert list(parts[0]["meta_info"]) == list(own["meta_info"])

    @pytest.mark.parametrize("option", ["logprobs", "return_token_ids", "return_prompt_token_ids"])
    def test_a_chat_that_is_run_as_a_completion_can_be_streamed(
        self, driver: Driver, option: str
    ) -> None:
        def reply(**more: object) -> Json:
            whole: Json = {}
            for chunk in driver.ask(load, "chat/completions", **asked | more):
                assert chunk["object"] == "chat.completion.chunk"
                join(whole, chunk)
            found = json.loads(encode(as_reply(whole)), parse_float=lambda it: round(float(it)))
            return {name: found[name] for name in ("choices", "usage")}

        load = driver.load(driver.subject.versions[0])
        asked: Json = {"messages": HELLO, "return_token_ids": False, "n": 2, option: True}
        assert reply(stream=True, stream_options={"include_usage": True}) == reply()

    def test_an_image_needs_a_server_that_keeps_no_embeddings(
        self, driver: Driver, server: Server
    ) -> None:
        version, image = driver.subject.versions[0], {"type": "image_url", "image_url": {"url": ""}}
        asked = {"messages": [{"role": "user", "content": [image]}]}
        with pytest.raises(Rejected, match="older version's embedding"):
            driver.ask(driver.load(version), "chat/completions", return_token_ids=False, **asked)
        server.kill()
        server.start(SGLANG_VLM_CACHE_SIZE_MB="0")
        server.wait()
        # That check now passes, and the next is met: a completion of its tokens would lose it.
        with pytest.raises(Rejected, match="only text"):
            driver.ask(driver.load(version), "chat/completions", **asked)

    def test_an_adapter_cannot_be_slipped_in(self, driver: Driver) -> None:
        with pytest.raises(Rejected, match="lora_path"):
            driver.ask(driver.load(driver.subject.versions[0]), lora_path="other")

    def test_a_replaced_folder_needs_a_restart(
        self, driver: Driver, root: Path, server: Server, tmp_path: Path
    ) -> None:
        old = driver.subject.versions[0]
        new = save(tiny_model(1, tie_word_embeddings=True, rms_norm_eps=0.5).float(), tmp_path)
        held = driver.load(old)
        try:
            shutil.copy2(new / "config.json", root / "0")
            assert isinstance(driver.engine, SglangEngine)
            with pytest.raises(BadConfig, match="restart SGLang"):
                driver.run(driver.engine.check(driver.offer(new)))
            driver.assert_serves(held, old)
            with pytest.raises(BadConfig, match="restart SGLang"):
                driver.load(new)
            server.forget_loads()
            with pytest.raises(BadConfig, match="restart SGLang"):
                driver.load(new)
        finally:
            shutil.copy2(old / "config.json", root / "0")
            server.kill()
            server.start()
            server.wait()
        driver.assert_serves(driver.load(old), old)


def test_what_only_a_chat_gets_from_the_server_is_not_lost_with_token_ids(tmp_path: Path) -> None:
    """A built-in template's stop string, and the settings in generation_config.json."""
    (model := tiny_model(1).float()).generation_config.update(do_sample=True, top_k=1)
    path = (folder := save(model, tmp_path / "model")) / "tokenizer.json"
    path.write_text(path.read_text().replace("<299>", "<|im_end|>"))
    (tmp_path / "key").write_text(API_KEY)
    server = Server(folder, tmp_path / "log", "--dtype", "float32", "--chat-template", "chatml")
    options = {"url": server.url, "model_dir": str(folder), "api_key_file": f"{tmp_path}/key"}
    setup = Setup("worker", MODEL, options, tmp_path)
    with ExitStack() as stack:
        server.start(SGLANG_SANITIZE_NAN_LOGITS="0")
        stack.callback(server.kill)
        server.wait()
        subject = Subject(lambda: SglangEngine(setup), (folder, folder), greedy)
        driver = Driver(subject, stack.enter_context(asyncio.Runner()), tmp_path)
        stack.callback(lambda: driver.run(driver.engine.close()))
        ask = partial(driver.ask, driver.load(folder), "chat/completions", messages=HELLO)
        ending: Json = {"ignore_eos": False, "logit_bias": {"299": 100}}
        chunks = ask(return_token_ids=False, logprobs=True, **ending)
        assert choices(chunks)[-1]["finish_reason"] == "stop"
        with pytest.raises(Rejected, match="built-in template"):
            ask(**ending)
        assert ask()[0]["sampling_defaults"]["top_k"] == 1
        with pytest.raises(Rejected, match="SGLANG_SANITIZE_NAN_LOGITS"):
            ask(return_token_ids=False, regex="a", min_tokens=5)
        schema = {"properties": {"a": {"type": "string", "pattern": "a"}}}
        tool = {"type": "function", "function": {"name": "f", "parameters": schema}}
        with pytest.raises(Rejected, match="SGLANG_SANITIZE_NAN_LOGITS"):
            ask(return_token_ids=False, tools=[tool])


def test_a_chat_with_a_grammar_reasons_first_or_is_refused(tmp_path: Path) -> None:
    path = (folder := save(tiny_model(1).float(), tmp_path / "model")) / "tokenizer.json"
    path.write_text(path.read_text().replace("<298>", "<think>").replace("<299>", "</think>"))
    (tmp_path / "key").write_text(API_KEY)
    server = Server(folder, tmp_path / "log", "--dtype=float32", "--reasoning-parser=deepseek-r1")
    options = {"url": server.url, "model_dir": str(folder), "api_key_file": f"{tmp_path}/key"}
    setup = Setup("worker", MODEL, options, tmp_path)
    with ExitStack() as stack:
        server.start()
        stack.callback(server.kill)
        server.wait()
        subject = Subject(lambda: SglangEngine(setup), (folder, folder), greedy)
        driver = Driver(subject, stack.enter_context(asyncio.Runner()), tmp_path)
        stack.callback(lambda: driver.run(driver.engine.close()))
        ask = partial(driver.ask, driver.load(folder), "chat/completions", messages=HELLO)
        assert len(ids(ask())) == TOKENS
        for grammar in {"regex": "no"}, {"ebnf": 'root ::= "no"'}:
            with pytest.raises(Rejected, match="after the reasoning"):
                ask(**grammar)
            asked = grammar | {"logit_bias": {"299": 100}, "return_token_ids": False}
            chunks = ask(**asked)
            assert "".join(it["delta"].get("content") or "" for it in choices(chunks)) == "no"
            assert chunks[-1]["usage"]["completion_tokens"] > len("no") + 1  # It has reasoned.


class TestEndings:
    """The server has no parser, and token 299 is "ab" and the first byte of a character."""

    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        root = tmp_path_factory.mktemp("endings")
        path = (folder := save(tiny_model(1).float(), root / "model")) / "tokenizer.json"
        path.write_text(path.read_text().replace("<299>", "abâ"))
        (root / "key").write_text(API_KEY)
        server = Server(folder, root / "log", "--dtype=float32")
        options = {"url": server.url, "model_dir": str(folder), "api_key_file": f"{root}/key"}
        setup = Setup("worker", MODEL, options, root)
        with ExitStack() as stack:
            server.start()
            stack.callback(server.kill)
            server.wait()
            subject = Subject(lambda: SglangEngine(setup), (folder, folder), greedy)
            driver = Driver(subject, stack.enter_context(asyncio.Runner()), root)
            stack.callback(lambda: driver.run(driver.engine.close()))
            yield driver

    @pytest.mark.parametrize(
        "asked",
        [
            {"prompt": "hi", "logprobs": 0},
            {"prompt": "hi", "logprobs": 0, "echo": True},
            {"prompt": "<|endoftext|>hi", "logprobs": 0, "echo": True},
            {"prompt": "hi", "logprobs": 0, "return_token_ids": False},
            {"messages": HELLO, "logprobs": True},
            {"messages": HELLO, "logprobs": True, "return_token_ids": False},
        ],
    )
    def test_a_cut_has_the_text_of_all_its_tokens(self, driver: Driver, asked: Json) -> None:
        load, engine = driver.load(driver.subject.versions[0]), driver.engine
        assert isinstance(engine, SglangEngine)
        asked = asked | {"logit_bias": {"299": 100}, "max_tokens": 2000}
        is_chat = "messages" in asked
        request = driver.request(load, "chat/completions" if is_chat else "completions", **asked)

        async def cut() -> Json:
            whole: Json = {}
            async for chunk in engine.generate(request):
                join(whole, chunk)
                assert engine.hurry(request)
            return dict(json.loads(encode(as_reply(whole))))

        [choice] = driver.run(cut())["choices"]
        text = choice["message"]["content"] if is_chat else choice["text"]
        count = len(choice["logprobs"]["content" if is_chat else "tokens"])
        assert text == (asked["prompt"] if asked.get("echo") else "") + "\ufffd".join(
            ["ab"] * count
        )

    @pytest.mark.parametrize("max_tokens", [8, None], ids=["by ids", "whole"])
    def test_a_dead_end_fails_a_chat_whose_last_token_has_no_text(
        self, driver: Driver, max_tokens: int | None
    ) -> None:
        """Of equal logits SGLang picks the first, which is "!"."""
        ask = partial(driver.ask, driver.load(driver.subject.versions[0]), "chat/completions")
        asked: Json = {"messages": HELLO, "return_token_ids": False, "stream": True}
        asked |= {"stop": "!", "max_tokens": max_tokens, "ignore_eos": False}
        with pytest.raises(Rejected, match="no token to pick"):
            ask(**asked, ebnf='root ::= "a" []')
        parts = choices(ask(**asked, ebnf='root ::= "a"'))
        assert "".join((it.get("delta") or it["message"])["content"] for it in parts) == "a"
        assert not any(it["logprobs"] or it.get("token_ids") for it in parts)


def test_long_steps_repeat_nothing_in_a_whole_reply(tmp_path: Path) -> None:
    folder = save(tiny_model(1).float(), tmp_path / "model")
    (tmp_path / "key").write_text(API_KEY)
    arguments = ("--dtype=float32", "--stream-interval=4", "--tool-call-parser=qwen25")
    server = Server(folder, tmp_path / "log", *arguments)
    options = {"url": server.url, "model_dir": str(folder), "api_key_file": f"{tmp_path}/key"}
    setup = Setup("worker", MODEL, options, tmp_path)
    said = "中文。中文\uff0c中文。中文\uff0c好的"
    asked: Json = {"ebnf": f'root ::= "{said}"', "max_tokens": 99, "ignore_eos": False}
    asked |= {"return_token_ids": False}
    with ExitStack() as stack:
        server.start()
        stack.callback(server.kill)
        server.wait()
        subject = Subject(lambda: SglangEngine(setup), (folder, folder), greedy)
        driver = Driver(subject, stack.enter_context(asyncio.Runner()), tmp_path)
        stack.callback(lambda: driver.run(driver.engine.close()))
        load = driver.load(folder)
        assert "".join(it["text"] for it in choices(driver.ask(load, **asked))) == said
        parts = choices(driver.ask(load, "chat/completions", messages=HELLO, **asked))
        assert "".join(it["delta"].get("content") or "" for it in parts) == said
        [empty] = choices(
            driver.ask(load, "chat/completions", messages=HELLO, **asked | {"max_tokens": 0})
        )
        assert empty["finish_reason"] == "length"
