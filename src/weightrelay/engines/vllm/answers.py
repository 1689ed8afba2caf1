"""Passes a request to vLLM, and its own answer back. What it would answer wrongly is refused."""

import contextlib
import secrets
from collections.abc import AsyncGenerator
from dataclasses import replace
from typing import Any, NoReturn

import aiohttp
import msgspec

from weightrelay.client.request_fields import check_are_heeded
from weightrelay.engines.vllm.limits import (
    check_rendering,
    prompt_logprob_count,
    read_limited,
)
from weightrelay.errors import Rejected, Unavailable
from weightrelay.integrations.progress_lines import PROGRESS_HEADER, read_steps
from weightrelay.integrations.streams import aborting, check_sizes, posting, read_chunks
from weightrelay.integrations.vllm.wire import (
    ABORT,
    ACROSS_HEADER,
    END_TOKEN,
    IS_SPLIT,
    MEDIA_LOST,
    NOTED,
    RESUMED,
    TOKEN_HEADER,
    UNSKIPPED,
)
from weightrelay.runtime.tasks import first_of
from weightrelay.worker.engine import SPANS, UNFINISHED, Json, Request

_NAME = "vLLM"
_DEFAULT_MAX_TOKENS = 16  # A rendered request may leave out an option that has its default.
_MOST_LOGPROBS = 1 << 20  # of prompts, in one reply
_GRAMMARS = ("structured_outputs", "response_format", "tools")
# All that it says when its scheduler ends one request. A server that dies has other words.
_REQUEST_FAILED = f"{_NAME}: Internal server error"
_MEDIA_LOST, _MEDIA_TRIES = f"{_NAME}: {MEDIA_LOST}", 3
_REFUSED_OPTIONS = {
    "kv_transfer_params": "it may bring in a cache of other weights",
    "ec_transfer_params": "it may bring in a cache of other weights",
    "logprob_token_ids": "vLLM then gives the other requests of its batch false top logprobs",
}


def check_options(body: Json) -> None:
    extras = body.get("vllm_xargs")  # vLLM looks for some options there too.
    for option, harm in _REFUSED_OPTIONS.items():
        if body.get(option) or (isinstance(extras, dict) and extras.get(option)):
            raise Rejected(f"leave out {option}: {harm}")
    scores_echo = "prompt" in body and body.get("echo") and body.get("logprobs") is not None
    if scores_echo and body.get("stream") and (body.get("n") or 1) > 1:
        raise Rejected("vLLM can't stream an echo's logprobs for several choices: leave out stream")
    check_are_heeded(body, "vLLM")
    check_sizes(body)


def _check_can_pause(body: Json) -> None:
    if body.get("use_beam_search"):
        raise Rejected("a beam search compares scores of one version: leave out across_versions")
    # A chat's echo has the prompt's logprobs too.
    if body.get("echo") or body.get("prompt_logprobs") is not None:
        raise Rejected(
            "no span would say which version scored the prompt: leave out across_versions, or echo"
            " and prompt_logprobs"
        )


class Exchange:
    """The calls to the server that one request needs."""

    def __init__(self, session: aiohttp.ClientSession, request: Request) -> None:
        self._session, self._request, self._body = session, request, request.body
        self._route = f"/v1/{request.route}"
        self._id = secrets.token_hex(16)
        self._headers = {TOKEN_HEADER: request.token, "X-Request-Id": self._id}
        self._spans: Json = {}  # of the choices that have ended, by index
        if request.across_versions:
            _check_can_pause(request.body)
            self._headers[ACROSS_HEADER] = "1"

    async def generate(self) -> AsyncGenerator[Json, None]:
        await self.check_prompts()
        await self._check_prompt_logprobs()
        for tries_left in reversed(range(_MEDIA_TRIES)):
            try:
                async with contextlib.aclosing(self._try()) as answers:
                    async for answer in answers:
                        yield answer
                return
            except Unavailable as error:
                if str(error) == _MEDIA_LOST and tries_left:
                    continue
                has_grammar = any(map(self._body.get, _GRAMMARS))
                if str(error) in (_REQUEST_FAILED, _MEDIA_LOST) and has_grammar:
                    raise Rejected(  # or a client would try it again and again
                        "vLLM failed this request, as it does when a grammar leaves no token to"
                        " pick: check that, bad_words, allowed_token_ids and min_tokens"
                    ) from None
                raise

    async def _try(self) -> AsyncGenerator[Json, None]:
        if self._body.get("use_beam_search"):
            search = self._call(self._route, self._body | {"stream": False, "stream_options": None})
            yield await first_of(search, self._fail_at_cut())
            return
        headers = self._headers | ({PROGRESS_HEADER: "1"} if self._request.wants_progress else {})
        body = _with_resumed(self._body, self._request.resumed_ids)
        async with (
            aborting(self._request, self._abort),
            posting(_NAME, self._session, self._route, body, headers) as reply,
        ):
            if reply.content_type == "text/event-stream":
                async for chunk in read_chunks(_NAME, reply):
                    if "choices" in self._place_spans(chunk):
                        yield chunk
                return
            async for step in read_steps(_NAME, reply):
                yield step
            whole = msgspec.json.decode(await reply.read())
        if self._request.cut.is_set():
            await self._mark_unfinished_calls(whole["choices"])
        yield self._place_spans(whole)

    async def decode(self, prompt_ids: list[int], ids: list[int]) -> Json:
        [rendered] = await self._render()
        self._check_defaults(sampling := rendered["sampling_params"])
        # vLLM's decoding would keep special tokens for any parser, though the reply would skip
        # them, and drop a space after several at the end of a prompt. So it doesn't get them.
        lead_ids, shown_ids = await self._call(UNSKIPPED, {"lists": [prompt_ids, ids]})
        if self._request.is_chat:
            self._check_like_a_completion(sampling, has_special_tokens=shown_ids != ids)
        if not sampling.get("skip_special_tokens", True):
            lead_ids, shown_ids = prompt_ids, ids
        if not shown_ids:
            return self._request.text_field("")
        made = {"prompt_token_ids": prompt_ids, "choices": [{"index": 0, "token_ids": shown_ids}]}
        given: Json
        if self._request.is_chat:
            field, given = "message", {"generate_response": made, "chat_request": self._body}
            given |= {"prompt_token_ids": lead_ids}
        else:
            field, given = "text", {"generate_responses": [made], "completion_request": self._body}
            given |= {"prompt_token_ids": [lead_ids]}
        [choice] = (await self._call(f"{self._route}/derender", given))["choices"]
        return {field: choice[field]}

    def _place_spans(self, answer: Json) -> Json:
        self._spans |= answer.pop(NOTED, {})
        for choice in answer.get("choices", ()) if self._spans else ():
            if choice.get("finish_reason") and (index := str(choice["index"])) in self._spans:
                choice[SPANS] = self._spans.pop(index)
        return answer

    async def _call(self, route: str, body: Json) -> Any:
        async with posting(_NAME, self._session, route, body, self._headers) as reply:
            return await read_limited(reply)

    async def _abort(self) -> None:
        """vLLM names a request after its id, and numbers the prompts of a completion."""
        names = [f"cmpl-{self._id}-{index}" for index in range(self._request.prompt_count)]
        await self._call(
            ABORT, {"names": [f"chatcmpl-{self._id}"] if self._request.is_chat else names}
        )

    async def _fail_at_cut(self) -> NoReturn:
        await self._request.cut.wait()
        raise Unavailable("a swap has cut this beam search, which has no tokens before its end")

    async def _mark_unfinished_calls(self, choices: list[Json]) -> None:
        """vLLM says "tool_calls" of any whole choice in which it finds a call, even if it was cut
        in the next. Without token ids, one that had just ended can't be told from that."""
        for choice in choices:
            if choice["finish_reason"] == "tool_calls" and choice.get("stop_reason") is None:
                last_ids = (choice.get("token_ids") or [])[-1:]
                if self._body.get("ignore_eos") or last_ids != [await self._call(END_TOKEN, {})]:
                    choice["finish_reason"] = UNFINISHED

    async def check_prompts(self) -> None:
        """If the text of a prompt ends with U+FFFD, as it does inside a character, vLLM begins the
        reply's text with the whole prompt, and looks for stop strings in that."""
        body = self._body
        if not (self._request.wants_text or body.get("stop")):
            return
        given = body.get("messages" if self._request.is_chat else "prompt")
        if not isinstance(given, list):
            given = [given]
        if given and isinstance(given[0], int):
            given = [given]
        is_truncated = body.get("truncate_prompt_tokens") is not None
        texts = [it for it in given if not isinstance(it, list)]
        if is_truncated or "\ufffd".encode() in msgspec.json.encode(texts):
            rendered = await self._render()
            prompts = [it["token_ids"] for it in rendered]
        else:
            prompts = [it for it in given if isinstance(it, list)]
        skips = body.get("skip_special_tokens") is not False
        if prompts and await self._call(IS_SPLIT, {"prompts": prompts, "skips": skips}):
            raise Rejected(
                "a prompt ends inside a character, or with U+FFFD, and vLLM would repeat it in the"
                " reply's text: end it otherwise, or leave out stop and ask for token ids alone,"
                " with return_text false"
            )

    async def _check_prompt_logprobs(self) -> None:
        """vLLM writes them all in one turn of its event loop, some 40,000 a second."""
        each = 0 if self._request.is_chat else prompt_logprob_count(self._body)
        if not each or each * len(msgspec.json.encode(self._body.get("prompt"))) <= _MOST_LOGPROBS:
            return
        shortest = replace(self._request, body=self._body | {"max_tokens": 1, "min_tokens": 0})
        rendered = await Exchange(self._session, shortest)._render()
        if each * sum(len(it["token_ids"]) for it in rendered) > _MOST_LOGPROBS:
            raise Rejected(
                f"a reply may have {_MOST_LOGPROBS:,} logprobs of prompts, which each choice"
                " repeats: ask for fewer choices, prompts or prompt_logprobs"
            )

    def _check_defaults(self, sampling: Json) -> None:
        """The server may add options that count a request's own tokens, and so would start again.
        A repetition penalty counts the prompt's too."""
        for name in ("frequency_penalty", "presence_penalty"):
            if sampling.get(name) and self._body.get(name) is None:
                raise Rejected(
                    f"the server's own {name} would start again after a cut: set it to 0"
                )
        asked = self._body.get("max_tokens") or 0
        if (allowed := sampling.get("max_tokens", _DEFAULT_MAX_TOKENS)) < asked:
            raise Rejected(
                f"the server's own limit would start again after a cut: ask for {allowed} tokens"
            )

    def _check_like_a_completion(self, sampling: Json, has_special_tokens: bool) -> None:
        """A parser may give a chat a grammar, as for strict tools, or keep its special tokens."""
        if sampling.get("structured_outputs"):
            raise Rejected("this chat has a grammar, which a completion of its token ids lacks")
        asked = self._body.get("skip_special_tokens") is not False
        differs = has_special_tokens and sampling.get("skip_special_tokens", True) != asked
        if differs and sampling.get("stop"):
            raise Rejected(
                "vLLM looks for this chat's stop strings in its special tokens too: set"
                " skip_special_tokens to false, so that a completion does the same"
            )

    async def _render(self) -> list[Json]:
        """Each prompt's token ids and options, as vLLM would give them to its core."""
        body = self._body | {"stream": False, "stream_options": None, "use_beam_search": False}
        if not self._request.is_chat:
            body |= {"allowed_token_ids": None, "logit_bias": None}  # Nothing here looks at them.
            check_rendering(body)
        rendered = await self._call(f"{self._route}/render", body)
        return [rendered] if self._request.is_chat else list(rendered)


def _with_resumed(body: Json, ids: tuple[int, ...]) -> Json:
    if not ids or not isinstance(extras := body.get("vllm_xargs") or {}, dict):
        return body
    return body | {"vllm_xargs": extras | {RESUMED: " ".join(map(str, ids))}}
