"""What real vLLM's replies say through a real worker, whole, streamed, and across swaps."""

import asyncio
import itertools
import json
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import openai
import pytest
import torch
import transformers

import weightrelay
from tests.cluster.kit import metric, openai_options
from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL, text_of
from tests.waiting import wait_until
from weightrelay import segments
from weightrelay.config import EngineSettings, Settings
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.local.launcher import LocalCluster
from weightrelay.worker.engine import Json

WORKER = "us-worker-1"
ADMITTED = 'weightrelay_rollouts_total{outcome="admitted"}'
WORDS = [f"w{number};" for number in range(1200)]
CALLS = [f'<tool_call>\n{{"name": "f", "arguments": {{"x": {x}}}}}\n</tool_call>' for x in (1, 2)]
TOOLS: list[Json] = [
    {"type": "function", "function": {"name": "f", "parameters": {"type": "object"}}}
]
CHAT: Json = {"messages": [{"role": "user", "content": "hi"}]}
# A chat's prompt ends with a colon. The first call comes early, so that a cut falls after it.
SCRIPT = [":", "<think>", "hm,", "</think>", CALLS[0], *WORDS, CALLS[1], "<|endoftext|>"]
EURO = "\N{EURO SIGN}"


def save_reciter(folder: Path) -> Any:
    """A model that goes on with SCRIPT from any of its tokens, and says EURO for ever after one."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(
        models.save(models.tiny_model(1, "llama"), folder)
    )
    tokenizer.add_tokens(SCRIPT[1:-1])
    model = models.tiny_model(1, "llama", vocab_size=len(tokenizer), num_hidden_layers=1).float()
    for name, parameter in model.named_parameters():
        parameter.data.fill_(float("norm" in name))
    seeded = torch.Generator().manual_seed(0)
    embedding = model.model.embed_tokens.weight.data.normal_(generator=seeded)
    for ids in tokenizer.convert_tokens_to_ids(SCRIPT), tokenizer.encode(EURO * 2)[:4]:
        for token, following in itertools.pairwise(ids):
            model.lm_head.weight.data[following] += embedding[token]
    tokenizer.save_pretrained(folder)
    model.save_pretrained(folder)
    return tokenizer


class Lab:
    def __init__(self, local: LocalCluster, publisher: weightrelay.Publisher, folder: Path) -> None:
        self._local, self._publisher, self._folder = local, publisher, folder
        self.tokenizer = save_reciter(folder)

    def publish(self) -> int:
        """The same weights each time, so a swap should change nothing."""
        with TensorFiles(self._folder) as weights:
            return self._publisher.publish(weights, files=self._folder).number

    def run(self, *calls: Callable[[Any], Awaitable[Any]], swapping: bool = False) -> list[Any]:
        # Found beforehand, since the rollouts would run on during the search.
        core = kit.processes_under(self._local.pid(WORKER))["core"]
        admitted = partial(metric, self._local, WORKER, ADMITTED)
        with_these = admitted() + len(calls)

        async def run_all() -> list[Any]:
            options = openai_options(self._local, WORKER, is_async=True)
            async with openai.AsyncOpenAI(**options, max_retries=0) as client:
                running = asyncio.gather(*(call(client) for call in calls))
                if swapping:
                    await asyncio.to_thread(wait_until, lambda: admitted() >= with_these)
                    await _wait_for_steps(client)
                    await asyncio.to_thread(self._swap_in_a_long_step, core)
                return await running

        return asyncio.run(run_all())

    def _swap_in_a_long_step(self, core: Any) -> None:
        core.suspend()
        try:
            loading = f"the engine is loading version {self.publish()}"
            wait_until(lambda: self._local.status(WORKER)["delay"] == loading, loading)
        finally:
            core.resume()

    def post(self, route: str, **body: object) -> Json:
        body = {"temperature": 0} | body
        [reply] = self.run(lambda client: client.post(route, body=body, cast_to=object))
        return dict(reply)


async def _wait_for_steps(client: Any) -> None:
    """Every request that was admitted before it makes a token with each of this one's."""
    body = {"prompt": EURO, "max_tokens": 100, "temperature": 0}
    await client.post("/completions", body=body, cast_to=object)


def rollout(**asked: Any) -> Callable[[Any], Awaitable[segments.Rollout]]:
    call: Any = segments.chat if "messages" in asked else segments.complete
    asked = {"model": MODEL, "temperature": 0, "max_tokens": 1500, "across_versions": False} | asked
    return lambda client: call(client, **asked)


def outcome(it: segments.Rollout) -> tuple[object, ...]:
    calls = [call["function"] for call in it.tool_calls]
    return it.text, it.reasoning, calls, it.token_ids, len(it.logprobs), it.finish_reason


class TestReplies:
    @pytest.fixture(scope="class")
    @classmethod
    def lab(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
        folder = tmp_path_factory.mktemp("replies")
        parsers = ("--tool-call-parser", "hermes", "--reasoning-parser", "qwen3")
        limit = ("--override-generation-config", '{"max_new_tokens": 1600}')
        options = kit.options("--enforce-eager", "--enable-auto-tool-choice", *parsers, *limit)
        engine, quick = EngineSettings("vllm", options=options), Settings(drain_s=0.01)
        with (
            LocalCluster(folder / "cluster", 1, 1, quick, relays=1, engine=engine) as local,
            weightrelay.Publisher(local.config_path) as publisher,
        ):
            lab = Lab(local, publisher, folder / "model")
            local.wait_for_version(lab.publish(), timeout_s=kit.START_TIMEOUT_S)
            yield lab

    def test_swaps_change_nothing_in_a_rollout(self, lab: Lab) -> None:
        calls = [
            rollout(**CHAT, tools=TOOLS, logprobs=True),
            rollout(**CHAT, stop="".join(WORDS[3:1000])[:-1]),  # so long that a cut falls in it
            rollout(prompt=WORDS[0], stop=["never", "".join(WORDS[3:1000])], logprobs=0),
            *(rollout(prompt=EURO, max_tokens=900 + it, stop="never") for it in range(3)),
            rollout(prompt=EURO, stop=EURO * 300),
            rollout(prompt=WORDS[0], stop=[WORDS[999], WORDS[998] + WORDS[999]]),
        ]
        wholes, cuts = lab.run(*calls), lab.run(*calls, swapping=True)
        assert [json.loads(it["function"]["arguments"])["x"] for it in wholes[0].tool_calls] == [
            1,
            2,
        ]
        assert (wholes[0].reasoning, wholes[0].finish_reason) == ("hm,", "tool_calls")
        for whole, cut in zip(wholes, cuts, strict=True):
            assert len(whole.segments) == 1 < len(cut.segments)
            assert outcome(cut) == outcome(whole)

    def test_a_rollout_with_a_grammar_a_penalty_or_a_servers_limit_is_resumed_after_its_cut(
        self, lab: Lab
    ) -> None:
        grammar = {"regex": "x{1400}"}
        calls = [
            rollout(prompt="</think>", structured_outputs=grammar),  # No grammar binds reasoning.
            rollout(prompt=EURO, frequency_penalty=0.001),
            rollout(prompt=EURO, max_tokens=1700),
        ]
        wholes, cuts = lab.run(*calls), lab.run(*calls, swapping=True)
        assert wholes[0].text == "x" * 1400
        for whole, cut in zip(wholes, cuts, strict=True):
            assert len(whole.segments) == 1 < len(cut.segments)
            assert outcome(cut) == outcome(whole)

    def test_a_pause_keeps_stop_strings_grammars_penalties_and_tool_calls(self, lab: Lab) -> None:
        paused = partial(rollout, across_versions=None)  # as `segments` asks by itself
        euro_or_end = [*lab.tokenizer.encode(EURO), models.EOS]
        calls = [
            paused(**CHAT, tools=TOOLS, logprobs=True),
            paused(prompt=WORDS[0], stop="".join(WORDS[3:1000])),
            paused(**CHAT, structured_outputs={"regex": "x{1400}"}),  # after its reasoning
            paused(prompt=EURO, frequency_penalty=0.8, allowed_token_ids=euro_or_end),
        ]
        wholes, swapped = lab.run(*calls), lab.run(*calls, swapping=True)
        assert wholes[-1].finish_reason == "stop"  # once the penalty has added up
        for whole, it in zip(wholes, swapped, strict=True):
            assert len(it.segments) == 2 and it.finish_reason != "abort"
            assert outcome(it) == outcome(whole)
        first = swapped[2].segments[0]
        assert first.text == "x" * (len(first.token_ids) - SCRIPT.index("</think>"))

    def test_a_chat_that_a_completion_would_not_continue_is_not_decoded(self, lab: Lab) -> None:
        strict = [{"type": "function", "function": TOOLS[0]["function"] | {"strict": True}}]
        given = CHAT | {"prompt_token_ids": [1], "token_ids": [2]}
        lab.post("/chat/completions/decode", **given, tools=TOOLS)
        with pytest.raises(openai.BadRequestError, match="has a grammar"):
            lab.post("/chat/completions/decode", **given, tools=strict)
        with pytest.raises(openai.BadRequestError, match="special tokens too"):
            lab.post("/chat/completions/decode", **given | {"token_ids": [models.EOS, 2]}, stop="a")

    def test_a_cut_after_a_first_tool_call_is_marked_unfinished(self, lab: Lab) -> None:
        def ask(**more: object) -> Callable[[Any], Awaitable[Json]]:
            body = CHAT | {"tools": TOOLS, "temperature": 0, "n": 1} | more
            return lambda client: client.post("/chat/completions", body=body, cast_to=object)

        for reply in lab.run(ask(), ask(return_token_ids=True), swapping=True):
            [choice] = reply["choices"]
            assert (choice["finish_reason"], len(choice["message"]["tool_calls"])) == ("abort", 1)

    def test_a_cut_keeps_an_echo_and_the_prompts_logprobs(self, lab: Lab) -> None:
        body = {"prompt": WORDS[:2], "n": 2, "echo": True, "logprobs": 0, "prompt_logprobs": 0}
        body |= {"max_tokens": 1500, "temperature": 0.01, "stop": "".join(WORDS[1:1100])}
        [reply] = lab.run(
            lambda client: client.post("/completions", body=body, cast_to=object), swapping=True
        )
        assert [it["finish_reason"] for it in reply["choices"]] == ["abort"] * 4
        for index, choice in enumerate(reply["choices"]):
            count = len(choice["logprobs"]["tokens"])
            assert count > 1 and choice["text"] == "".join(WORDS[index // 2 :][:count])
            assert choice["prompt_logprobs"] == [None]

    def test_a_beam_search_does_not_hold_up_a_swap(self, lab: Lab) -> None:
        body = {"prompt": EURO, "use_beam_search": True, "n": 2, "ignore_eos": True}
        assert lab.post("/completions", **body, max_tokens=3)["choices"][0]["text"] == EURO
        body["max_tokens"] = 1500
        with pytest.raises(openai.InternalServerError, match="cut this beam search"):
            lab.run(lambda it: it.post("/completions", body=body, cast_to=object), swapping=True)

    def test_a_prompt_that_vllm_would_repeat_is_refused(self, lab: Lab) -> None:
        *half, last = lab.tokenizer.encode("STOP " + EURO)
        ends_with_it = {"role": "assistant", "content": "STOP \ufffd"}
        continued = {"continue_final_message": True, "add_generation_prompt": False}
        cases: list[Json] = [
            {"prompt": half},
            {"prompt": [[5], half], "echo": True},
            {"prompt": half + [models.EOS] * 300},
            {"prompt": half, "stop": "STOP", "return_text": False},
            {"prompt": "STOP \ufffd"},
            {"prompt": "a" + EURO, "truncate_prompt_tokens": 2, "truncation_side": "right"},
            {"messages": [ends_with_it], **continued},
        ]
        for case in cases:
            with pytest.raises(openai.BadRequestError, match="ends inside a character"):
                lab.post("/chat/completions" if "messages" in case else "/completions", **case)
        ids_alone = {"return_text": False, "return_token_ids": True, "max_tokens": 1}
        [choice] = lab.post("/completions", prompt=half, **ids_alone)["choices"]
        assert (choice["text"], choice["token_ids"]) == ("", [last])

    def test_a_sound_prompt_is_not_refused(self, lab: Lab) -> None:
        [word] = lab.tokenizer.encode(WORDS[0])
        for prompt in "\ufffd" + WORDS[0], [*[models.EOS] * 300, word], [[word], [word]]:
            assert text_of([lab.post("/completions", prompt=prompt, max_tokens=1)]) == WORDS[1]
        assert lab.post("/completions", prompt=[word] + [models.EOS] * 300)["choices"]

    @pytest.mark.parametrize(
        "prompt", [[1 << 40], [-1], [10**6], [1, "a"], [["a"]], [], [[]], 7, None], ids=str
    )
    def test_a_malformed_prompt_is_the_clients_fault(self, lab: Lab, prompt: object) -> None:
        with pytest.raises(openai.BadRequestError):
            lab.post("/completions", prompt=prompt)
