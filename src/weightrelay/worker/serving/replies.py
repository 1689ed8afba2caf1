"""OpenAI's streamed chunks: which choices they leave open, and the whole reply that they add up to.

Engines add fields of their own, so the joining goes by shape: lists are extended, objects merged,
generated text appended, and of anything else the last value stands.
"""

import io
import secrets
import time

import msgspec

from weightrelay.worker.engine import FINAL_MESSAGE, WITHHELD, Json, Request

UNFINISHED = "abort"  # the `finish_reason` of a choice that was cut short, as in vLLM and SGLang

_TEXTS = frozenset(["text", "content", "refusal", "reasoning", "reasoning_content", "arguments"])
_INDEXED = frozenset(["choices", "tool_calls"])
_SENT_WHOLE = frozenset(["prompt_token_ids", "prompt_logprobs"])
_ENVELOPE = ("id", "object", "created", "model")


def _text_of(value: object) -> str:
    assert isinstance(value, io.StringIO)
    return value.getvalue()


encode = msgspec.json.Encoder(enc_hook=_text_of).encode


class Tally:
    """Follows a stream, so as to end it properly wherever it stops."""

    def __init__(self, request: Request, choice_count: int) -> None:
        self._is_chat = request.route == "chat/completions"
        self._model = request.body["model"]
        self._open = set(range(choice_count))
        self._first: Json | None = None
        self._withheld: dict[int, Json] = {}  # by choice

    @property
    def has_begun(self) -> bool:
        return self._first is not None

    @property
    def is_finished(self) -> bool:
        return not self._open

    def note(self, chunk: Json) -> None:
        """Takes out of the chunk what is not for the client yet."""
        for choice in chunk["choices"]:
            self._withheld[choice["index"]] = choice.pop(WITHHELD, {})
            if choice.get("finish_reason"):
                self._open.discard(choice["index"])
        self._first = self._first or chunk

    def ending(self) -> Json:
        """A chunk that marks every open choice unfinished, and gives the rest of its text."""
        first = self._first or {
            "id": f"{'chatcmpl' if self._is_chat else 'cmpl'}-{secrets.token_hex(8)}",
            "object": "chat.completion.chunk" if self._is_chat else "text_completion",
            "created": int(time.time()),
            "model": self._model,
        }
        return {key: first.get(key) for key in _ENVELOPE} | {
            "choices": [
                {"index": index, **self._rest(index), "finish_reason": UNFINISHED}
                for index in sorted(self._open)
            ]
        }

    def _rest(self, index: int) -> Json:
        rest = self._withheld.get(index, {})
        return {"delta": {"content": ""} | rest} if self._is_chat else {"text": ""} | rest


def join(whole: Json, part: Json) -> None:
    for key, value in part.items():
        so_far = whole.get(key)
        if value is None or (value == "" and key not in _TEXTS):
            whole.setdefault(key, value)
        elif isinstance(value, str) and key in _TEXTS:
            if so_far is None:
                so_far = whole[key] = io.StringIO()  # Adding strings would take quadratic time.
            so_far.write(value)
        elif isinstance(value, dict):
            whole[key] = so_far or {}
            join(whole[key], value)
        elif isinstance(value, list) and key in _INDEXED:
            items = whole[key] = so_far or {}
            for position, item in enumerate(value):
                join(items.setdefault(item.get("index", position), {}), item)
        elif isinstance(value, list) and key not in _SENT_WHOLE:
            whole[key] = so_far or []
            whole[key] += value
        else:
            whole[key] = value


def only_logprobs(whole: Json) -> Json:
    choices = whole.get("choices", {})
    return {"choices": {index: {"logprobs": it.get("logprobs")} for index, it in choices.items()}}


def as_reply(whole: Json) -> Json:
    """What was joined, in the shape of a reply that was never streamed. Give it to `encode`."""
    choices = _listed(whole["choices"])
    for choice in choices:
        choice.setdefault("logprobs", None)
        if "delta" in choice or "message" in choice:
            message = choice.pop("delta", None) or choice.get("message") or {}
            message = choice.pop(FINAL_MESSAGE, message)
            choice["message"] = {"role": "assistant", "content": None} | message
            if "tool_calls" in message:
                choice["message"]["tool_calls"] = _listed(message["tool_calls"] or {})
    reply = whole | {"object": whole["object"].removesuffix(".chunk"), "choices": choices}
    if not reply.get("usage") and (usage := _count_usage(reply)):
        reply["usage"] = usage
    return reply


def as_chunk(part: Json) -> Json:
    """An engine may answer with one whole reply, which a client that streams could not read."""
    if part.get("object") != "chat.completion":
        return part
    choices = [dict(choice) for choice in part["choices"]]
    for choice in choices:
        choice["delta"] = choice.pop("message")
    return part | {"object": "chat.completion.chunk", "choices": choices}


def _listed(items: dict[int, Json]) -> list[Json]:
    return [items[index] for index in sorted(items)]


def _count_usage(reply: Json) -> Json | None:
    """An engine that is stopped never says it."""
    prompts = {tuple(part.get("prompt_token_ids") or ()) for part in (reply, *reply["choices"])}
    has_ids = any(choice.get("token_ids") is not None for choice in reply["choices"])
    if not (has_ids and (given := sum(map(len, prompts)))):
        return None
    made = sum(len(choice.get("token_ids") or ()) for choice in reply["choices"])
    return {"prompt_tokens": given, "completion_tokens": made, "total_tokens": given + made}
