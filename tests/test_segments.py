"""What is asked next. tests/cluster/test_gateway.py has it on a real cluster."""

import asyncio
import itertools
import re
from collections.abc import Iterable
from typing import Any
from unittest.mock import Mock

import pytest
from openai.types.chat import ChatCompletionMessage

from weightrelay import segments
from weightrelay.worker.engine import Json

ASKED = [{"role": "user", "content": "hi"}]
PROMPT, END = [1, 2], 256
TOOLS = [{"type": "function", "function": {"name": "f"}}]


class RefusalError(Exception):
    status_code = 400


class Worker:
    """Its model says `script`, a byte to a token, and then ends. A swap comes after each number of
    tokens in `cuts`. As vLLM does, it refuses to look for a stop string after half a character."""

    def __init__(self, script: bytes, cuts: Iterable[int] = (), refuses: str = "nothing") -> None:
        self._script, self._cuts, self._refuses = [*script, END], list(cuts), refuses
        self._version = 1
        self.asked: list[tuple[str, Json]] = []

    def chat(self: Any, **options: Any) -> segments.Rollout:
        asked: Json = {"messages": ASKED, "max_tokens": 99}
        return asyncio.run(segments.chat(self, **asked | options))

    def complete(self: Any, **options: Any) -> segments.Rollout:
        asked: Json = {"prompt": "hi", "max_tokens": 99}
        return asyncio.run(segments.complete(self, **asked | options))

    def continuations(self) -> list[Json]:
        return [body for route, body in self.asked[1:] if route == "/completions"]

    async def post(self, route: str, body: Json, cast_to: object) -> Json:
        self.asked.append((route, body))
        assert body.get("min_weights_version", 0) <= self._version
        if re.fullmatch(self._refuses, route):
            raise RefusalError
        tag = {"weights_version": self._version, "weights_hash": "", "weights_files_hash": "files"}
        tag |= {"weights_step": 10 + self._version, "weights_run": 7}
        if route.endswith("/decode"):
            return tag | {"choices": [said(body, text_of(body["token_ids"]))]}
        return tag | {"choices": [self._generate(body)]}

    def _generate(self, body: Json) -> Json:
        at = len(body["prompt"]) - len(PROMPT) if isinstance(body.get("prompt"), list) else 0
        at += len(resumed := body.get("token_ids", []))
        stop, ids, text, reason = body.get("stop"), list[int](), "", None
        stops = [stop] if isinstance(stop, str) else stop or []
        if stop and not resumed and text_of(self._script[:at]).endswith("\ufffd"):
            raise RefusalError
        while reason is None:
            if self._cuts[:1] == [at + len(ids)]:
                self._cuts, self._version, reason = self._cuts[1:], self._version + 1, "abort"
                break
            ids.append(self._script[at + len(ids)])
            text = text_of(resumed + ids)
            found = sorted(
                (it for it in stops if it in text), key=lambda it: text.index(it) + len(it)
            )
            if ids[-1] == END or found:
                text, reason = text.partition(found[0] if found else "\0")[0], "stop"
            elif len(resumed + ids) == body["max_tokens"]:
                reason = "length"
        choice = said(body, text if body.get("return_text", True) else "")
        is_call = reason == "stop" and choice.get("message", {}).get("tool_calls")
        choice |= {"finish_reason": "tool_calls" if is_call else reason}
        choice |= {"logprobs": {"token_logprobs": [-float(it) for it in ids]}}
        if body["return_token_ids"]:
            choice |= {"token_ids": ids, "prompt_token_ids": PROMPT}
        return choice


def text_of(ids: list[int]) -> str:
    return bytes(it for it in ids if it != END).decode(errors="replace")


def said(body: Json, text: str) -> Json:
    """A chat's reasoning is `(so)`, and its calls are `<name>`."""
    if "messages" not in body:
        return {"text": text}
    reasoning, _, text = text[1:].partition(")") if text.startswith("(") else ("", "", text)
    calls = [{"function": {"name": name}} for name in re.findall("<(.*?)>", text)]
    content = re.sub("<.*?>", "", text)
    return {"message": {"content": content, "reasoning": reasoning, "tool_calls": calls}}


def outcome(rollout: segments.Rollout) -> tuple[object, ...]:
    made = rollout.token_ids, rollout.logprobs, rollout.finish_reason
    return rollout.text, rollout.reasoning, rollout.tool_calls, *made


@pytest.mark.parametrize(
    ("script", "options"),
    [
        ("a\u20ac\U0001f600\ufffdb", {}),
        ("a\u20acb", {"max_tokens": 3}),
        ("ab\u20acSTOPcd", {"stop": "STOP"}),
        ("a\u20ac\u20acb", {"stop": "\u20ac\u20ac"}),
        ("a\u20ac\u20ac", {"stop": "never", "max_tokens": 6}),
        ("a STOPb", {"stop": ["STOP", " STOP"]}),
        ("a STOPb", {"stop": [" STOP", "STOP"]}),
        ("(hm)yes", {}),
        ("(hmSTOP)yes", {"stop": "STOP"}),
        ("(hm)so<f><g>", {"tools": TOOLS}),
    ],
    ids=ascii,
)
@pytest.mark.parametrize("how", ["chat", "complete"])
def test_wherever_two_cuts_fall_the_rollout_is_the_same(
    script: str, options: Json, how: str
) -> None:
    whole = getattr(Worker(script.encode()), how)(**options)
    assert whole.finish_reason != "abort"
    for cuts in itertools.combinations_with_replacement(range(len(whole.token_ids)), 2):
        cut = getattr(Worker(script.encode(), cuts), how)(**options)
        assert outcome(cut) == outcome(whole), cuts
        lengths = [end - start for start, end in itertools.pairwise([0, *cuts, len(cut.token_ids)])]
        assert [(it.version, len(it.token_ids)) for it in cut.segments] == [
            (version, length) for version, length in enumerate(lengths, 1) if length
        ]


def test_a_rollout_has_its_tool_calls() -> None:
    rollout = Worker(b"so<f>").chat(tools=TOOLS)
    assert (rollout.text, rollout.finish_reason) == ("so", "tool_calls")
    assert rollout.tool_calls == [{"function": {"name": "f"}}]


def test_a_chat_goes_on_with_an_earlier_replys_message_in_it() -> None:
    messages = [*ASKED, ChatCompletionMessage(role="assistant", content="so"), *ASKED]
    assert Worker(b"abc", cuts=[1]).chat(messages=messages).text == "abc"


def test_each_segment_has_its_own_tag_and_its_share_of_the_text() -> None:
    rollout = Worker("ab\u20accd".encode(), cuts=[3, 6]).complete()
    assert [(it.step, it.run, it.text) for it in rollout.segments] == [
        (11, 7, "ab"),
        (12, 7, "\u20acc"),
        (13, 7, "d"),
    ]


def test_a_chat_goes_on_as_a_completion_of_its_token_ids() -> None:
    shaping = {"truncate_prompt_tokens": 5, "tools": TOOLS, "chat_template_kwargs": {}}
    idle = {"frequency_penalty": 0.0, "repetition_penalty": 1, "n": 1, "response_format": None}
    (worker := Worker(b"abc", cuts=[1])).chat(logprobs=True, seed=1, top_k=3, **shaping, **idle)
    [body] = worker.continuations()
    assert body.pop("seed") != 1
    assert body == {
        **{"prompt": [*PROMPT, *b"a"], "max_tokens": 98, "top_k": 3, "logprobs": 0},
        **{"frequency_penalty": 0, "repetition_penalty": 1},  # A server may have its own.
        **{"return_token_ids": True, "return_text": False, "across_versions": True},
        **{"min_weights_version": 1, "weights_files_hash": "files"},
    }


@pytest.mark.parametrize(
    "options",
    [
        {"response_format": {"type": "json_object"}},
        {"structured_outputs": {"regex": "abc"}},
        {"tools": TOOLS, "tool_choice": "required"},
        {"tools": TOOLS, "parallel_tool_calls": False},
        {"presence_penalty": 0.1},
        {"bad_words": ["ab"]},
        {"stop": "c", "min_tokens": 2},
        {"stop": ["never", "\ufffd"]},
        {"an_option_of_next_year": True},
        {"messages": [{"role": "user", "content": [{"type": "image_url", "text": None}]}]},
        {"messages": [{"role": "user", "content": [{"image_url": {"url": "data:"}}]}]},
    ],
    ids=lambda it: str(it)[-40:],
)
def test_what_token_ids_do_not_hold_is_resumed_or_ends_at_its_first_cut(options: Json) -> None:
    rollout = (worker := Worker(b"abde", cuts=[0, 1, 1, 3])).chat(seed=1, **options)
    assert outcome(rollout) == outcome(Worker(b"abde").chat(**options))
    assert [(it.version, it.text) for it in rollout.segments] == [(2, "a"), (4, "bd"), (5, "e")]
    route, body = worker.asked[-1]
    assert (route, body["token_ids"]) == ("/chat/completions/resume", [*b"abd"])
    assert body.items() >= options.items() and body["seed"] != 1
    assert not worker.continuations()
    rollout = (worker := Worker(b"abc", cuts=[0, 1], refuses=".*/resume")).chat(**options)
    assert (rollout.text, rollout.finish_reason, len(worker.asked)) == ("a", "abort", 3)


def test_a_rollout_without_token_ids_ends_at_its_first_cut() -> None:
    rollout = (worker := Worker(b"abc", cuts=[0, 1])).chat(return_token_ids=False)
    assert (rollout.text, rollout.finish_reason, len(worker.asked)) == ("a", "abort", 2)


def test_a_repetition_penalty_is_carried() -> None:
    (worker := Worker(b"abc", cuts=[1])).chat(extra_body={"repetition_penalty": 1.1})
    assert [it["repetition_penalty"] for it in worker.continuations()] == [1.1]


def test_a_rollout_that_never_gets_past_its_resumed_tokens_ends() -> None:
    rollout = (worker := Worker(b"abc", cuts=[1] * 50)).chat(presence_penalty=1)
    assert (rollout.text, rollout.finish_reason, len(worker.asked)) == ("a", "abort", 4)


@pytest.mark.parametrize("route", ["/chat/completions/decode", "/completions"])
def test_a_rollout_keeps_what_it_has_if_the_worker_refuses_to_go_on(route: str) -> None:
    assert Worker(b"abc", cuts=[1], refuses=route).chat().text == "abc"
    rollout = Worker(b"abc", cuts=[1], refuses=f"{route}|.*/resume").chat()
    assert (rollout.text, rollout.token_ids, rollout.finish_reason) == ("a", [*b"a"], "abort")


def test_a_stop_string_that_a_parser_takes_for_markup_is_not_guessed_at() -> None:
    worker = Worker(b"a<f>b", cuts=[3], refuses=".*/resume")
    assert worker.chat(tools=TOOLS, stop="f>").finish_reason == "abort"


def test_stop_strings_on_which_engines_differ_are_not_guessed_at() -> None:
    """The first listed and the first to end are not the same, and one token completes both."""

    class WithLongToken(Worker):
        async def post(self, route: str, body: Json, cast_to: object) -> Json:
            reply = await super().post(route, body, cast_to)
            [choice] = reply["choices"]
            return reply | {"choices": [choice | {"text": choice["text"].replace("W", "word")}]}

    for stop, outcome in (["word", "or"], ("a", "abort")), (["or", "word"], ("aw", "stop")):
        rollout = WithLongToken(b"aWb", cuts=[1], refuses=".*/resume").complete(stop=stop)
        assert (rollout.text, rollout.finish_reason) == outcome


def test_an_engine_that_cannot_pause_is_asked_again_without_that() -> None:
    class Unpausing(Worker):
        async def post(self, route: str, body: Json, cast_to: object) -> Json:
            if body.get("across_versions"):
                raise RefusalError("leave out across_versions")
            return await super().post(route, body, cast_to)

    assert [it.text for it in Unpausing(b"abc", cuts=[1]).chat().segments] == ["a", "bc"]


class Pausing(Worker):
    """Each of its tokens comes from another version."""

    async def post(self, route: str, body: Json, cast_to: object) -> Json:
        reply = await super().post(route, body, cast_to)
        return {name: reply[name] for name in ("choices", "weights_files_hash")}

    def _generate(self, body: Json) -> Json:
        assert body["across_versions"]
        first, choice = self._version, super()._generate(body)
        self._version += (count := len(choice["token_ids"]))
        tag = {"hash": "", "step": None, "run": 7}
        spans = [tag | {"version": first + at, "start": at, "end": at + 1} for at in range(count)]
        return choice | {"weights_spans": spans}


@pytest.mark.parametrize(
    "asked",
    [
        {"messages": [{"role": "user", "content": [{"type": "image_url", "image_url": {}}]}]},
        {"response_format": {"type": "json_object"}},
        {"frequency_penalty": 0.5},
    ],
    ids=["an image", "a grammar", "a penalty"],
)
def test_each_span_of_a_paused_rollout_is_a_segment(asked: Json) -> None:
    rollout = Pausing(script := "a\xe9b".encode()).chat(**asked)
    assert rollout.finish_reason == "stop"
    assert [it.text for it in rollout.segments] == ["a", "", "\xe9", "b", ""]
    assert [(it.version, it.token_ids, it.logprobs) for it in rollout.segments] == [
        (version, [token], [-token]) for version, token in enumerate([*script, END], 1)
    ]


def test_a_rollout_may_be_both_paused_and_cut() -> None:
    made = [(it.version, it.text) for it in Pausing(b"abcd", cuts=[2]).chat().segments]
    assert made == [(1, "a"), (2, "b"), (4, "c"), (5, "d"), (6, "")]


def test_a_reply_with_no_token_and_so_no_version_adds_no_segment() -> None:
    made = [(it.version, it.text) for it in Pausing(b"ab", cuts=[0, 1, 1]).chat().segments]
    assert made == [(2, "a"), (5, "b"), (6, "")]


def test_a_text_that_no_token_ids_could_divide_is_of_one_version() -> None:
    (worker := Worker(b"abc")).chat(return_token_ids=False)
    assert [body.get("across_versions") for _, body in worker.asked] == [None]


def test_a_paused_rollout_is_kept_if_its_text_cannot_be_divided() -> None:
    rollout = Pausing(b"ab", refuses="/chat/completions/decode").chat()
    assert ([it.text for it in rollout.segments], rollout.finish_reason) == (["", "", "ab"], "stop")


def test_it_goes_on_for_a_bounded_time() -> None:
    for cuts, text in ([1, 2, 3], "abc"), ([0, 0, 0], ""), ([1, 1, 1], "a"):
        rollout = Worker(b"abcd", cuts).chat(max_segments=3)
        assert (rollout.text, rollout.finish_reason) == (text, "abort")


def test_limits_on_the_length_are_of_the_whole_rollout() -> None:
    rollout = (worker := Worker(b"abcdefgh", [2, 4])).chat(max_completion_tokens=6, min_tokens=3)
    assert (rollout.text, rollout.finish_reason) == ("abcdef", "length")
    assert [(it["min_tokens"], it["max_tokens"]) for it in worker.continuations()] == [
        (1, 4),
        (0, 2),
    ]
    assert not any("max_completion_tokens" in body for _, body in worker.asked)


def test_a_rollout_cut_at_its_last_token_is_finished() -> None:
    class Late(Worker):
        def _generate(self, body: Json) -> Json:
            return super()._generate(body) | {"finish_reason": "abort"}

    assert Late(b"abc").chat(max_tokens=2).finish_reason == "length"


def test_reasoning_is_left_out_here_since_an_engine_would_drop_the_ids_with_it() -> None:
    rollout = (worker := Worker(b"(so)a", cuts=[2])).chat(include_reasoning=False)
    assert (rollout.text, rollout.reasoning, rollout.token_ids) == ("a", "", [*b"(so)a", END])
    assert not any("include_reasoning" in body for _, body in worker.asked)


def test_headers_take_effect_as_in_openai_s_own_calls() -> None:
    client = Mock(with_options=Mock(return_value=(worker := Worker(b"a"))))
    Worker.complete(client, extra_headers={"X-Weights-Version": "1", "X-Trace": "7"}, timeout=3)
    client.with_options.assert_called_once_with(default_headers={"X-Trace": "7"}, timeout=3)
    [(_, body)] = worker.asked
    assert body["weights_version"] == 1
    assert not body.keys() & {"extra_headers", "timeout", "across_versions"}
