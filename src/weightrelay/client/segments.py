"""Finishes a rollout that swaps cut short, as segments that each have their own version.

    client = openai.AsyncOpenAI(base_url=f"{worker_url}/v1", api_key=key)
    rollout = await segments.chat(client, model="policy", messages=messages, max_tokens=8000)

It goes on by token ids if the engine gives them, since text may be tokenized differently the second
time. Otherwise it goes on by text. Waiting out refusals is left to the client's `max_retries`.
"""

from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from openai import AsyncOpenAI

_Json = dict[str, Any]

_UNFINISHED = "abort"
_TEXT_PARTS = ("text", "input_text", "output_text")
# They shape a chat's prompt, which its token ids already hold.
_TEMPLATE_OPTIONS = frozenset(
    {"messages", "tools", "tool_choice", "parallel_tool_calls", "documents", "chat_template"}
    | {"chat_template_kwargs", "add_generation_prompt", "continue_final_message"}
    | {"input_ids", "json_schema"}  # SGLang's. Its chats ignore the second, and completions don't.
)
# The prompt's ids are already truncated, and again it would be the rollout's own tokens that go.
_TRUNCATION = ("truncate_prompt_tokens", "truncation_side")


@dataclass(frozen=True)
class Segment:
    """What one version made."""

    version: int
    hash: str
    text: str
    token_ids: list[int]  # empty if the engine gives none
    logprobs: list[float]  # of those tokens, if asked for
    reasoning: str = ""  # what the engine's reasoning parser keeps out of `text`


@dataclass(frozen=True)
class Rollout:
    segments: list[Segment]
    prompt_token_ids: list[int]
    finish_reason: str  # still "abort" if `max_segments` were not enough, or it could not go on

    @property
    def text(self) -> str:
        return "".join(segment.text for segment in self.segments)

    @property
    def reasoning(self) -> str:
        return "".join(segment.reasoning for segment in self.segments)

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
    client: "AsyncOpenAI",
    *,
    messages: list[Any],
    max_tokens: int,
    reasoning_end: str = "</think>",
    **options: Any,
) -> Rollout:
    """`options` are as for `complete`. If the engine has a reasoning parser, `reasoning_end` is
    what that parser takes for the end of the reasoning."""
    rollout = await _roll_out(client, max_tokens, messages=messages, **options)
    return _part_reasoning(rollout, reasoning_end)


def _part_reasoning(rollout: Rollout, end: str) -> Rollout:
    """Only the first segment is parsed by the engine. If it was cut before its answer had begun,
    the others begin with the rest of its reasoning."""
    if len(rollout.segments) < 2 or rollout.segments[0].text:
        return rollout
    first, *rest = rollout.segments
    before, found, after = first.reasoning.partition(end)
    if found:  # in the text that was held back for a stop string, which no parser has seen
        return replace(rollout, segments=[replace(first, reasoning=before, text=after), *rest])
    reasoning, found, _ = rollout.text.partition(end)
    if not (found or rollout.reasoning):
        return rollout
    segments, offset = [first], 0
    for segment in rest:
        edge, text = len(reasoning) - offset, segment.text
        before, after = text[: max(0, edge)], text[max(0, edge + len(found)) :]
        segments.append(replace(segment, reasoning=before, text=after))
        offset += len(text)
    # It may have an answer after all, behind an end that is spelled otherwise.
    is_unsure = not found and rollout.finish_reason == "stop"
    return Rollout(
        segments, rollout.prompt_token_ids, _UNFINISHED if is_unsure else rollout.finish_reason
    )


async def _roll_out(
    client: "AsyncOpenAI", max_tokens: int, max_segments: int = 100, **first: Any
) -> Rollout:
    first = {"return_token_ids": True} | (first.pop("extra_body", None) or {}) | first
    if first.get("stream") or first.get("echo") or (first.get("n") or 1) != 1:
        raise ValueError("segments are of one choice, neither streamed nor echoed: call once each")
    if first.get("prompt_embeds"):
        raise ValueError("a prompt of embeddings can't be continued: give text or token ids")
    if "messages" in first:  # An engine prefers it, and would grant it anew to each segment.
        max_tokens = first.pop("max_completion_tokens", None) or max_tokens
    rollout, body = Rollout([], [], _UNFINISHED), first
    for _ in range(max_segments):
        route = "/chat/completions" if "messages" in body else "/completions"
        body = body | {"max_tokens": max_tokens}
        if "messages" in body and _has_ids(rollout):
            reply: Any = await _ask_by_text(client, body, rollout)
            if reply is None:
                break
        else:
            reply = await client.post(route, body=body, cast_to=object)
        choice, segment = reply["choices"][0], _segment(reply)
        max_tokens -= (count := _token_count(reply, segment))
        if first.get("min_tokens"):
            first = first | {"min_tokens": max(0, first["min_tokens"] - count)}
        is_spent = choice["finish_reason"] == _UNFINISHED and max_tokens <= 0
        rollout = Rollout(
            rollout.segments
            + ([segment] if segment.text or segment.reasoning or segment.token_ids else []),
            rollout.prompt_token_ids or _prompt_ids(reply),
            "length" if is_spent else choice["finish_reason"],
        )
        if rollout.finish_reason != _UNFINISHED or not _can_continue(first, rollout):
            break
        # SGLang gives a chat the model's own settings, and a completion none.
        defaults = reply.get("sampling_defaults") or {}
        first = first | {name: it for name, it in defaults.items() if first.get(name) is None}
        body = _continuation(first, rollout) | {"min_weights_version": segment.version}
    return rollout


async def _ask_by_text(client: "AsyncOpenAI", body: _Json, rollout: Rollout) -> _Json | None:
    """The reply, unless the engine made other tokens of the text than those of the rollout."""
    try:
        reply: Any = await client.post("/chat/completions", body=body, cast_to=object)
    except Exception as error:
        if getattr(error, "status_code", None) == 400:  # Its template can't go on from that text.
            return None
        raise
    is_same = _prompt_ids(reply) == rollout.prompt_token_ids + rollout.token_ids
    segment = _segment(reply)
    is_empty = reply["choices"][0]["finish_reason"] == _UNFINISHED and not (
        segment.token_ids or segment.text or segment.reasoning
    )
    return reply if is_same or is_empty else None


def _prompt_ids(reply: _Json) -> list[int]:
    return reply.get("prompt_token_ids") or reply["choices"][0].get("prompt_token_ids") or []


def _has_ids(rollout: Rollout) -> bool:
    return bool(rollout.prompt_token_ids and rollout.token_ids)


def _segment(reply: _Json) -> Segment:
    choice = reply["choices"][0]
    text = choice["message"]["content"] if "message" in choice else choice["text"]
    given = choice.get("logprobs") or {}
    logprobs = given.get("token_logprobs") or [t["logprob"] for t in given.get("content") or []]
    token_ids = choice.get("token_ids") or []
    message = choice.get("message") or {}
    reasoning = message.get("reasoning") or message.get("reasoning_content") or ""
    tag = reply["weights_version"], reply["weights_hash"]
    return Segment(*tag, text or "", token_ids, logprobs, reasoning)


def _token_count(reply: _Json, segment: Segment) -> int:
    """If nothing says, words are a fair lower bound."""
    said = (reply.get("usage") or {}).get("completion_tokens")
    return len(segment.token_ids) or said or len(segment.logprobs) or len(segment.text.split())


def _can_continue(first: _Json, rollout: Rollout) -> bool:
    """Text can't be added to a prompt of token ids, and ids hold only the place of an image."""
    if _has_ids(rollout):
        return not has_media(first) or _can_send_media_again(first, rollout)
    if not rollout.segments:
        return True
    if rollout.reasoning or first.get("include_reasoning") is False:  # The text lacks it.
        return False
    if first.get("tools") and rollout.logprobs:  # Some may be of a call, which the text lacks.
        return False
    if first.get("truncate_prompt_tokens") is not None or first.get("input_ids"):
        return False  # The engine would cut or ignore the text.
    return not isinstance(first.get("prompt"), list)


def _can_send_media_again(first: _Json, rollout: Rollout) -> bool:
    """An address may give another image the second time, and no token id would show it. A parser
    would take the rest of the reasoning, or of a call, for the start of a reply."""
    lists = [it["content"] for it in first["messages"] if isinstance(it.get("content"), list)]
    media = [part for parts in lists for part in parts if _is_media(part)]
    return "://" not in str(media) and not (rollout.reasoning or first.get("tools"))


def has_media(body: _Json) -> bool:
    """Whether a chat has a part that isn't text, such as an image."""
    messages = body.get("messages")
    return isinstance(messages, list) and any(
        _is_media(part)
        for message in messages
        if isinstance(message, dict) and isinstance(message.get("content"), list)
        for part in message["content"]
    )


def _is_media(part: object) -> bool:
    return isinstance(part, dict) and (
        part.get("text") is None or part.get("type", "text") not in _TEXT_PARTS
    )


def _continuation(first: _Json, rollout: Rollout) -> _Json:
    if not rollout.segments:
        return first
    body = dict(first)
    if body.get("seed") is not None:  # The same draws again would not be a fair sample.
        body["seed"] = hash((body["seed"], len(rollout.segments))) % (1 << 31)
    if _has_ids(rollout) and not has_media(first):
        body = {key: value for key, value in body.items() if key not in _TRUNCATION}
        return _as_completion(body) | {"prompt": rollout.prompt_token_ids + rollout.token_ids}
    if "messages" not in body:
        return body | {"prompt": body["prompt"] + rollout.text}
    *messages, last = body["messages"]
    if body.get("continue_final_message"):
        messages += [last | {"content": _extended(last.get("content"), rollout.text)}]
    else:
        messages += [last, {"role": "assistant", "content": rollout.text}]
    resumed = {"continue_final_message": True, "add_generation_prompt": False}
    return body | resumed | {"messages": messages}


def _extended(content: str | list[_Json] | None, text: str) -> str | list[_Json]:
    """The text joins the last part, since an engine would put a line break before a new one."""
    if not content or isinstance(content, str):
        return f"{content or ''}{text}"
    *parts, last = content
    if "text" not in last:
        return [*content, {"type": "text", "text": text}]
    return [*parts, last | {"text": last["text"] + text}]


def _as_completion(body: _Json) -> _Json:
    if "messages" not in body:
        return body
    body = {key: value for key, value in body.items() if key not in _TEMPLATE_OPTIONS}
    wanted, alternatives = body.pop("logprobs", None), body.pop("top_logprobs", None)
    return body | ({"logprobs": alternatives or 0} if wanted else {})
