"""Finishes a rollout that outlasts a version, as segments that each have their own version.

    client = openai.AsyncOpenAI(base_url=f"{worker_url}/v1", api_key=key)
    rollout = await segments.chat(client, model="policy", messages=messages, max_tokens=8000)

It asks for `across_versions`, so that a swap only pauses the rollout, and each span is a segment.
A rollout is still cut if its engine can't pause, a load fails, or its worker stops.

Only token ids can be joined: a character, a stop string or a tool call may lie across a cut. So a
cut rollout goes on as a completion of its ids, and gets its text from one decoding of them all.
Where that would not be the rollout that was asked for, as under a grammar, the engine resumes the
request itself, which may take longer. If it can't, the rollout ends with `abort`.
Waiting out refusals is left to the client's `max_retries`.
"""

import contextlib
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from itertools import accumulate
from typing import TYPE_CHECKING, Any

from weightrelay.client.bounds import check_reply, fields_in
from weightrelay.client.details import Details, wants_top_logprobs

if TYPE_CHECKING:
    from openai import AsyncOpenAI

_Json = dict[str, Any]

MADE_BY = "weightrelay_workers"  # `Workers` adds this field to a reply, with the worker's address.

_UNFINISHED = "abort"
_ACROSS = "across_versions"
_CEILINGS = frozenset({"weights_version", "max_weights_version"})
_MOST_CUTS = 100
_MOST_FRUITLESS_CUTS = 3  # in a row. An engine may need longer to resume than a version lasts.
# A completion of its ids goes on with a rollout only if each of its options is in one of these
# three. A grammar or a penalty that depends on the reply so far would start again.
# These shape the prompt, which its token ids already hold.
_PROMPT_OPTIONS = frozenset(
    {"prompt", "messages", "tools", "documents", "chat_template", "chat_template_kwargs"}
    | {"add_generation_prompt", "continue_final_message", "add_special_tokens", "reasoning_effort"}
    | {"truncate_prompt_tokens", "truncation_side"}
)
# These treat every token alike, or are adjusted for what came before.
_CARRIED_OPTIONS = frozenset(
    {"model", "temperature", "top_p", "top_k", "min_p", "seed", "logit_bias", "allowed_token_ids"}
    | {"min_tokens", "stop", "stop_token_ids", "ignore_eos", "skip_special_tokens"}
    | {"repetition_penalty"}  # It counts the prompt's tokens too.
    | {"logprobs", "top_logprobs", "return_token_ids", "return_tokens_as_token_ids"}
    | {"return_routed_experts", "routed_experts_start_len", "routed_experts_prompt_start"}
    | {"min_weights_version", "user", "priority", "cache_salt", "token_interval_s", _ACROSS}
    | _CEILINGS
)
# These do nothing, with one of these values. Penalties are carried, to override a server's own.
_NO_PENALTIES = {"frequency_penalty": 0, "presence_penalty": 0, "repetition_penalty": 1}
_IDLE_VALUES: dict[str, list[object]] = {
    **{name: [value] for name, value in _NO_PENALTIES.items()},
    "n": [1],
    **{name: [False] for name in ("stream", "echo", "include_stop_str_in_output")},
    **{name: [True] for name in ("parallel_tool_calls", "include_reasoning")},
    "response_format": [{"type": "text"}],
    "tool_choice": ["auto", "none"],
}


@dataclass(frozen=True)
class Segment:
    """What one version made."""

    version: int
    hash: str
    text: str  # its share of the rollout's text
    token_ids: list[int]  # empty if the engine gives none
    logprobs: list[float]  # of those tokens, if asked for
    step: int | None = None
    run: int | None = None
    # The addresses of the workers that made it, if it came from `Workers`.
    workers: tuple[str, ...] = field(default=(), compare=False)


@dataclass(frozen=True)
class Rollout:
    segments: list[Segment]
    prompt_token_ids: list[int]
    finish_reason: str  # still "abort" if `max_segments` were not enough, or it could not go on
    reasoning: str = ""  # what the engine's reasoning parser keeps out of `text`
    tool_calls: list[_Json] = field(default_factory=list)  # as OpenAI's API has them
    has_media: bool = False  # Its prompt has an image or a sound, which its token ids don't hold.
    # The request's fields that shaped such a prompt, with which the logprob check asks again.
    media_prompt: _Json = field(default_factory=dict, compare=False, repr=False)
    # If they were asked for, each token has its likeliest alternatives, as the engine spells them.
    top_logprobs: list[dict[str, float]] = field(default_factory=list, compare=False, repr=False)
    # An array with a row for each token of the prompt and the reply but the last, or None.
    routed_experts: Any = field(default=None, compare=False, repr=False)

    @property
    def text(self) -> str:
        return "".join(segment.text for segment in self.segments)

    @property
    def token_ids(self) -> list[int]:
        return [token for segment in self.segments for token in segment.token_ids]

    @property
    def logprobs(self) -> list[float]:
        return [logprob for segment in self.segments for logprob in segment.logprobs]


async def complete(
    client: "AsyncOpenAI", *, prompt: str | list[int], max_tokens: int, **options: Any
) -> Rollout:
    """`options` are the request's other fields, the engine's own too, and `max_segments`."""
    return await _roll_out(client, max_tokens, prompt=prompt, **options)


async def chat(
    client: "AsyncOpenAI", *, messages: list[Any], max_tokens: int, **options: Any
) -> Rollout:
    """`options` are as for `complete`."""
    rollout = await _roll_out(client, max_tokens, messages=messages, **options)
    if not _has_media(messages):
        return rollout
    asked = (options.get("extra_body") or {}) | options | {"messages": list(messages)}
    shaping = asked.keys() & {*_PROMPT_OPTIONS, "model", "mm_processor_kwargs", "media_io_kwargs"}
    return replace(rollout, has_media=True, media_prompt={name: asked[name] for name in shaping})


async def _roll_out(
    client: "AsyncOpenAI", max_tokens: int, max_segments: int | None = None, **asked: Any
) -> Rollout:
    asked = {"return_token_ids": True} | (asked.pop("extra_body", None) or {}) | asked
    asked = {name: value for name, value in asked.items() if value is not None}
    client = _with_client_options(client, asked)
    asked = fields_in(asked.get("model", "")) | asked
    if not asked.get("include_reasoning", True):  # vLLM would leave out every id and logprob too.
        del asked["include_reasoning"]
        return replace(
            await _roll_out(client, max_tokens, max_segments, extra_body=asked), reasoning=""
        )
    # An engine would not count segments, and only token ids can divide a text among spans.
    if max_segments is None and asked.get("return_token_ids") and not asked.keys() & _CEILINGS:
        asked.setdefault(_ACROSS, True)
    if asked.get("stream") or asked.get("echo") or asked.get("n", 1) != 1:
        raise ValueError("segments are of one choice, neither streamed nor echoed: call once each")
    if "messages" in asked:  # An engine prefers it, and would grant it anew to each segment.
        max_tokens = asked.pop("max_completion_tokens", None) or max_tokens
    asked.pop("max_tokens", None)
    tries_left = max_segments or _MOST_CUTS
    while True:  # A request that is cut before its first token is simply made again.
        body = asked | {"max_tokens": max_tokens}
        try:
            reply: Any = await client.post(_route(asked), body=body, cast_to=object)
        except Exception as error:
            if _is_refusal(error) and _ACROSS in str(error) and _give_up_pausing(asked):
                continue
            raise
        check_reply(body, reply)
        tries_left -= 1
        if len(reply["choices"]) != 1:
            raise ValueError("segments are of one prompt: call once for each")
        rollout = _as_rollout(reply, max_tokens)
        is_over = rollout.finish_reason != _UNFINISHED or not tries_left
        if is_over or rollout.segments:
            break
    if not (rollout.prompt_token_ids and rollout.token_ids):
        return rollout
    continuation = _Continuation(client, asked, max_tokens, reply.get("weights_files_hash"))
    continuation.details.add(reply, prompt_length := len(rollout.prompt_token_ids), 0)
    if not is_over and _can_go_on(asked):
        with contextlib.suppress(_CannotGoOnError):
            rollout = await continuation.decode(rollout)
            while rollout.finish_reason == _UNFINISHED and tries_left:
                rollout = await continuation.decode(await continuation.extend(rollout))
                tries_left -= 1
    with contextlib.suppress(_CannotGoOnError):
        while rollout.finish_reason == _UNFINISHED and tries_left:
            rollout = await continuation.resume(rollout)
            tries_left -= 1
    rollout = replace(rollout, **continuation.details.of(prompt_length, len(rollout.token_ids)))
    return await continuation.divide_text(rollout) if asked.get(_ACROSS) else rollout


def is_optional(route: str, body: _Json) -> bool:
    """Whether a request only divides a whole rollout's text. It then does without a reply."""
    return route.endswith("/decode") and body["max_tokens"] == 1


def can_use_progress(route: str, body: _Json) -> bool:
    """Whether the rollout could go on from a part of this request's reply, which has no top
    logprobs."""
    is_plain = not (route.endswith("/decode") or wants_top_logprobs(body))
    return is_plain and bool(body.get("return_token_ids"))


def _with_client_options(client: "AsyncOpenAI", asked: _Json) -> "AsyncOpenAI":
    """Takes out of `asked` what OpenAI's `create` keeps out of the body. A header that names a
    version becomes its field, since it bears on how the rollout goes on."""
    headers = dict(asked.pop("extra_headers", {}))
    for header in list(headers):
        name = header.lower().removeprefix("x-").replace("-", "_")
        if name in {*_CEILINGS, "min_weights_version"} - asked.keys():
            asked[name] = int(headers.pop(header))
    given = {"default_headers": headers, "default_query": asked.pop("extra_query", None)}
    given["timeout"] = asked.pop("timeout", None)
    options = {name: value for name, value in given.items() if value}
    return client.with_options(**options) if options else client


def _give_up_pausing(asked: _Json) -> bool:
    """Not if the caller has asked both for that and for a last version, which is a mistake."""
    return not asked.keys() & _CEILINGS and bool(asked.pop(_ACROSS, False))


def _is_refusal(error: Exception, route: str = "") -> bool:
    statuses = (400, 404) if route.endswith("/resume") else (400,)  # An older worker lacks that.
    return getattr(error, "status_code", None) in statuses


def _route(asked: _Json) -> str:
    return "/chat/completions" if "messages" in asked else "/completions"


def _as_rollout(reply: _Json, max_tokens: int) -> Rollout:
    """The engine's own reply, as it is."""
    choice, (*earlier, last) = reply["choices"][0], _as_segments(reply)
    text, reasoning, calls = _said(choice)
    prompt_ids = reply.get("prompt_token_ids") or choice.get("prompt_token_ids") or []
    is_empty = not (text or reasoning or calls or last.token_ids)
    segments = [] if is_empty else [*earlier, replace(last, text=text)]
    return Rollout(segments, prompt_ids, _finish_reason(choice, max_tokens), reasoning, calls)


def _as_segments(reply: _Json) -> list[Segment]:
    """At least one, and none with text."""
    choice = reply["choices"][0]
    given = choice.get("logprobs") or {}
    logprobs = given.get("token_logprobs") or [t["logprob"] for t in given.get("content") or []]
    ids = choice.get("token_ids") or []
    whole = {name: reply.get(f"weights_{name}") for name in ("version", "hash", "step", "run")}
    segments = []
    for span in choice.get("weights_spans") or [whole]:
        own = slice(span.get("start"), span.get("end"))
        made = "", ids[own], logprobs[own]
        origin = span["step"], span["run"], tuple(reply.get(MADE_BY, ()))
        segments.append(Segment(span["version"], span["hash"], *made, *origin))
    return segments


def _said(choice: _Json) -> tuple[str, str, list[_Json]]:
    """Its text, its reasoning and its tool calls."""
    message = choice.get("message") or {"content": choice["text"]}
    reasoning = message.get("reasoning") or message.get("reasoning_content") or ""
    return message.get("content") or "", reasoning, message.get("tool_calls") or []


def _finish_reason(choice: _Json, tokens_left: int) -> str:
    is_spent = len(choice.get("token_ids") or ()) >= tokens_left
    reason: str = choice["finish_reason"]
    return "length" if reason == _UNFINISHED and is_spent else reason


def _can_go_on(asked: _Json) -> bool:
    others = asked.keys() - _PROMPT_OPTIONS - _CARRIED_OPTIONS
    return (
        all(asked[name] in _IDLE_VALUES.get(name, ()) for name in others)
        # Token ids hold only the place of an image or a sound.
        and not _has_media(asked.get("messages", ()))
        # A decoding doesn't show which stop strings came too early to count.
        and not (asked.get("stop") and asked.get("min_tokens"))
        # Nor whether this was a character, or only the first bytes of one.
        and not any("\ufffd" in stop for stop in _stops_of(asked))
    )


def _has_media(messages: Iterable[Any]) -> bool:
    # A message may be the object of an earlier reply.
    lists = [it for message in map(dict, messages) if (it := message.get("content"))]
    parts = [part for it in lists if not isinstance(it, str) for part in it]
    return not all(isinstance(part, str) or part.get("type") == "text" for part in parts)


def _stops_of(asked: _Json) -> list[str]:
    stop = asked.get("stop") or []
    return [it for it in ([stop] if isinstance(stop, str) else stop) if it]


class _CannotGoOnError(Exception):
    """The rollout stays as it last was, unfinished."""


class _Continuation:
    """The requests that follow a rollout's first reply."""

    def __init__(
        self, client: "AsyncOpenAI", asked: _Json, max_tokens: int, files_hash: str | None
    ) -> None:
        self._client, self._asked, self._max_tokens = client, asked, max_tokens
        self._files_hash, self._stops = files_hash, _stops_of(asked)
        self.details = Details(asked)
        carried = asked.keys() & {*_CARRIED_OPTIONS, *_NO_PENALTIES}
        self._options = {name: asked[name] for name in carried}
        if "messages" in asked:
            wanted, top = (self._options.pop(it, None) for it in ("logprobs", "top_logprobs"))
            self._options |= {"logprobs": top or 0} if wanted else {}

    async def extend(self, rollout: Rollout) -> Rollout:
        """Adds token ids, and no text, until the next cut or the end."""
        while True:
            tokens_left = self._max_tokens - len(rollout.token_ids)
            try:
                return await self._ask(rollout, tokens_left, self._options)
            except _CannotGoOnError:
                if not self._stops:
                    raise
            # An engine may be unable to look for stop strings after half a character. Any that
            # these single tokens complete is found in the decoding.
            rollout = await self._ask(rollout, 1, self._options | {"stop": None})
            if rollout.finish_reason != "length" or tokens_left == 1:
                return rollout
            rollout = replace(rollout, finish_reason=_UNFINISHED)

    async def resume(self, rollout: Rollout) -> Rollout:
        """Adds token ids, and has the engine's own text of them all."""
        made = rollout.token_ids
        body = _reseeded(self._asked, made) | {"token_ids": made, "max_tokens": self._max_tokens}
        for _ in range(_MOST_FRUITLESS_CUTS):
            reply = await self._post(rollout, f"{_route(body)}/resume", body)
            if (choice := reply["choices"][0]).get("token_ids"):
                text, reasoning, calls = _said(choice)
                count = len(made) + len(choice["token_ids"])
                segments = _share_out(_joined(rollout.segments, reply), count, text)
                reason = _finish_reason(choice, self._max_tokens - len(made))
                return Rollout(segments, rollout.prompt_token_ids, reason, reasoning, calls)
        raise _CannotGoOnError

    async def decode(self, rollout: Rollout) -> Rollout:
        """Gives it the text of its ids, and ends it at its first stop string."""
        ids, reason = rollout.token_ids, rollout.finish_reason
        count, surplus = await self._find_stop(rollout)
        if surplus:
            ids, reason = ids[:count], "stop"
        # Otherwise it has stopped at an end token, which has no text.
        spelled = ids[:-1] if reason == "stop" and not surplus else ids
        text, reasoning, calls = await self._spell(rollout, spelled, self._asked)
        if surplus:
            if calls or not (text or reasoning).endswith(surplus):
                raise _CannotGoOnError  # A parser has taken the stop string for its own markup.
            if text:
                text = text.removesuffix(surplus)
            else:
                reasoning = reasoning.removesuffix(surplus)
        segments = _share_out(rollout.segments, len(ids), text)
        reason = "tool_calls" if calls and reason == "stop" else reason
        return Rollout(segments, rollout.prompt_token_ids, reason, reasoning, calls)

    async def divide_text(self, rollout: Rollout) -> Rollout:
        """The text of each reply is with its last span. This gives the others their shares."""
        segments, text = rollout.segments, rollout.text
        wanted = self._asked.keys() & {*_PROMPT_OPTIONS, *_CEILINGS, "model", "skip_special_tokens"}
        # Nothing goes on from this decoding, so it leaves out what a server would refuse for that.
        options = {name: self._asked[name] for name in wanted} | _NO_PENALTIES | {"max_tokens": 1}
        ends = list(accumulate(len(it.text) for it in segments))
        for at, count in enumerate(accumulate(len(it.token_ids) for it in segments)):
            if not segments[at].text and ends[at] < len(text):
                with contextlib.suppress(Exception):  # The rollout is whole, and must not be lost.
                    so_far, _, _ = await self._spell(rollout, rollout.token_ids[:count], options)
                    ends[at] = len(_common_start(so_far, text))
        edges = [0, *accumulate(ends, max)]
        shared = [
            replace(it, text=text[edges[at] : edges[at + 1]]) for at, it in enumerate(segments)
        ]
        return replace(rollout, segments=shared)

    async def _ask(self, rollout: Rollout, count: int, options: _Json) -> Rollout:
        made = rollout.token_ids
        body = _reseeded(options, made)
        body |= {"prompt": rollout.prompt_token_ids + made, "max_tokens": count}
        if "min_tokens" in body:
            body["min_tokens"] = max(0, body["min_tokens"] - len(made))
        reply = await self._post(rollout, "/completions", body | {"return_text": False})
        reason = _finish_reason(reply["choices"][0], count)
        return replace(rollout, segments=_joined(rollout.segments, reply), finish_reason=reason)

    async def _find_stop(self, rollout: Rollout) -> tuple[int, str]:
        """The fewest tokens whose text has a stop string, and that text from the string on."""

        async def text_if_stopped(count: int) -> str:
            text, _, _ = await self._spell(rollout, rollout.token_ids[:count], self._options)
            return text if any(stop in text for stop in self._stops) else ""

        too_few, enough = 0, len(rollout.token_ids)
        text = await text_if_stopped(enough) if self._stops else ""
        if not text:
            return enough, ""
        while too_few + 1 < enough:
            middle = (too_few + enough) // 2
            if shorter := await text_if_stopped(middle):
                enough, text = middle, shorter
            else:
                too_few = middle
        # One token may complete several. Engines take the first listed, or the first to end.
        listed = [stop for stop in self._stops if stop in text]
        first_to_end = min(listed, key=lambda stop: text.index(stop) + len(stop))
        if text.index(listed[0]) != text.index(first_to_end):
            raise _CannotGoOnError
        return enough, text[text.index(first_to_end) :]

    async def _spell(
        self, rollout: Rollout, ids: list[int], options: _Json
    ) -> tuple[str, str, list[_Json]]:
        given = {"prompt_token_ids": rollout.prompt_token_ids, "token_ids": ids}
        body = {"max_tokens": self._max_tokens} | options | given
        return _said((await self._post(rollout, f"{_route(options)}/decode", body))["choices"][0])

    async def _post(self, rollout: Rollout, route: str, body: _Json) -> _Json:
        """Never to an older version, nor to one whose tokenizer may be another."""
        version = rollout.segments[-1].version
        body = body | {"min_weights_version": version, "weights_files_hash": self._files_hash}
        try:
            reply: Any = await self._client.post(route, body=body, cast_to=object)
        except Exception as error:
            if _is_refusal(error, route):
                raise _CannotGoOnError from None
            raise
        if not route.endswith("/decode"):  # That draws no tokens.
            check_reply(body, reply)
            self.details.add(reply, len(rollout.prompt_token_ids), len(rollout.token_ids))
        return dict(reply)


def _reseeded(options: _Json, made: list[int]) -> _Json:
    """The same draws again would not be a fair sample."""
    seed = options.get("seed")
    return options | ({} if seed is None else {"seed": hash((seed, len(made))) % (1 << 31)})


def _joined(earlier: list[Segment], reply: _Json) -> list[Segment]:
    segments = list(earlier)
    for new in _as_segments(reply):
        if new.version == (last := segments[-1]).version:
            ids, logprobs = last.token_ids + new.token_ids, last.logprobs + new.logprobs
            workers = tuple(dict.fromkeys(last.workers + new.workers))
            segments[-1] = replace(last, token_ids=ids, logprobs=logprobs, workers=workers)
        elif new.token_ids:
            segments.append(new)
    return segments


def _common_start(one: str, other: str) -> str:
    while not other.startswith(one):
        one = one[:-1]
    return one


def _share_out(segments: list[Segment], token_count: int, text: str) -> list[Segment]:
    """Keeps so many tokens. Each segment keeps as much of its text as is still there, and the last
    gets the rest."""
    shared = []
    for segment in segments:
        ids, logprobs = segment.token_ids[:token_count], segment.logprobs[:token_count]
        token_count -= len(ids)
        own = _common_start(segment.text, text) if token_count else text
        text = text.removeprefix(own)
        if ids:
            shared.append(replace(segment, text=own, token_ids=ids, logprobs=logprobs))
    return shared
