"""Requests that SGLang must not be sent: it would die of them, or answer them wrongly."""

import math
import re
from typing import Annotated, Any

import msgspec

from weightrelay.client.request_fields import check_are_heeded
from weightrelay.engines.sglang.settings import MEDIA_CACHE, SANITIZE, Settings
from weightrelay.errors import Rejected
from weightrelay.integrations.sglang.wire import RESUMED, TELLS_STEPS
from weightrelay.integrations.streams import check_sizes
from weightrelay.worker.engine import Json

# Each would let tokens depend on other weights, or on what another version left behind.
_FORBIDDEN = ("lora_path", "session_id", "session_params", "bootstrap_host", "bootstrap_room")
# A pattern may backtrack for ever, and it aborts every request that a `rid` is a prefix of.
_HARMFUL = ("stop_regex", "rid")
_GRAMMARS = ("regex", "ebnf", "json_schema")
# Its other ways to speculate change the logits where `sampling` has no hook.
_HOOKED_ALGORITHMS = (None, "EAGLE", "EAGLE3", "NEXTN", "STANDALONE", "NGRAM", "FROZEN_KV_MTP")
# These only parse text. Others also go by ids or by the request, or bring a grammar of their own.
PLAIN_CALL_PARSERS = (
    *("deepseekv3", "deepseekv31", "glm", "glm45", "hermes", "llama3", "mistral", "pythonic"),
    *("qwen", "qwen25", "qwen3_coder"),
)
_PATTERN = re.compile(rb'"pattern":"|"patternProperties":\{')  # in a JSON schema
# SGLang indexes the vocabulary by these unchecked, and dies of one that is too large.
_INDEXES = ("prompt", "input_ids", "stop_token_ids", "logprobs", "top_logprobs")

_Count = Annotated[int, msgspec.Meta(ge=-1, le=1 << 30)]


class _Numbers(msgspec.Struct):
    """SGLang would take these as strings too, and puts them unchecked into tensors of 32 bits."""

    prompt: str | list[Any] | None = None
    custom_params: dict[str, Any] | None = None
    echo: bool | None = None
    input_ids: list[int] | None = None
    stop_token_ids: list[int] | None = None
    logprobs: bool | int | None = None
    top_logprobs: int | None = None
    top_k: _Count | None = None
    max_tokens: _Count | None = None
    max_completion_tokens: _Count | None = None
    min_tokens: _Count | None = None
    routed_experts_start_len: _Count | None = None
    n: Annotated[int, msgspec.Meta(ge=1, le=4096)] | None = None
    # One beyond FP32 would make the probabilities NaN.
    temperature: Annotated[float, msgspec.Meta(le=1e4)] | None = None
    logit_bias: dict[str, Annotated[float, msgspec.Meta(ge=-1e4, le=1e4)]] | None = None
    repetition_penalty: Annotated[float, msgspec.Meta(ge=1e-3)] | None = None


def check_request(body: Json, settings: Settings, vocabulary_size: float, sees: bool) -> None:
    """`sees` is whether SGLang has loaded all of the model's encoders, if it has any."""
    if used := [option for option in _FORBIDDEN if body.get(option) is not None]:
        raise Rejected(f"with {used[0]} a reply could not be tagged: leave it out")
    if used := [option for option in _HARMFUL if body.get(option) is not None]:
        raise Rejected(f"with {used[0]} a request could stop everyone's: leave it out")
    if body.get("custom_logit_processor") is not None:
        raise Rejected("SGLang would run custom_logit_processor as code: leave it out")
    if isinstance(own := body.get("custom_params"), dict) and own.keys() & {RESUMED, TELLS_STEPS}:
        raise Rejected("those custom_params are the worker's own: leave them out")
    if body.get("prompt_embeds") is not None:
        raise Rejected("SGLang would ignore prompt_embeds: give text or token ids")
    if has_media(body) and not sees:
        raise Rejected("SGLang has not loaded all of this model's encoders: send only text")
    # It keeps the embeddings of images, and neither a flush nor a load drops them.
    if has_media(body) and settings.variable(MEDIA_CACHE) != "0":
        raise Rejected(
            "SGLang could answer from an older version's embedding of an image: send only"
            f" text, or start it with {MEDIA_CACHE}=0"
        )
    check_are_heeded(body, "SGLang")
    check_sizes(body)
    _check_numbers(body, vocabulary_size)
    _check_seed(body, settings)
    _check_counts_every_token(body, settings)
    if not settings.is_on(SANITIZE) and _may_bar_every_token(body, vocabulary_size):
        raise Rejected(
            "a grammar, a constrained tool, or min_tokens may leave no token to pick, and"
            f" SGLang would die: start it with {SANITIZE}=1"
        )


def heeds_seeds(settings: Settings) -> bool:
    return settings.get("speculative_algorithm") in _HOOKED_ALGORITHMS


def _check_seed(body: Json, settings: Settings) -> None:
    given = [it for it in ("seed", "sampling_seed") if body.get(it) is not None]
    if given and body.get("temperature") != 0 and not heeds_seeds(settings):
        raise Rejected(
            f"with {settings.get('speculative_algorithm')}, SGLang would ignore {given[0]}: leave"
            " it out, or start SGLang with another --speculative-algorithm"
        )


def _check_counts_every_token(body: Json, settings: Settings) -> None:
    """Refuses the options that count a reply's tokens, if the server speculates.

    It then counts one token for each step, and applies that count to all of the step's tokens.
    """
    used = [it for it in ("presence_penalty", "frequency_penalty", "min_tokens") if body.get(it)]
    used += ["repetition_penalty"] if body.get("repetition_penalty") not in (None, 1) else []
    if used and settings.get("speculative_algorithm"):
        raise Rejected(
            f"an SGLang that speculates would miscount the tokens for {used[0]}: leave it out, or"
            " start SGLang without --speculative-algorithm"
        )


def check_gives_own_logprobs(body: Json, settings: Settings) -> None:
    algorithm = settings.get("speculative_algorithm")
    if algorithm not in _HOOKED_ALGORITHMS and _changes_logits(body, settings):
        raise Rejected(
            f"with {algorithm}, SGLang's logprobs come after biases and grammars: leave those out,"
            " or start it with another --speculative-algorithm"
        )


def _changes_logits(body: Json, settings: Settings) -> bool:
    is_plain = body.get("response_format") in (None, {"type": "text"})
    return bool(
        any(map(body.get, (*_GRAMMARS, "logit_bias")))
        or not is_plain
        or _may_bar_every_token(body, math.inf)
        or (callable_tools(body) and _constrains_all_tools(settings))
        or settings.get("enable_strict_thinking")
    )


def _constrains_all_tools(settings: Settings) -> bool:
    is_strict = settings.variable("SGLANG_TOOL_STRICT_LEVEL") not in ("", "0")
    return is_strict or settings.get("tool_call_parser") not in (None, *PLAIN_CALL_PARSERS)


def callable_tools(body: Json) -> list[Any]:
    """A message may bring tools too."""
    if body.get("tool_choice") == "none":
        return []
    messages = body.get("messages")
    parts = [body, *messages] if isinstance(messages, list) else [body]
    lists = [it.get("tools") for it in parts if isinstance(it, dict)]
    return [tool for tools in lists if isinstance(tools, list) for tool in tools]


def _may_bar_every_token(body: Json, vocabulary_size: float) -> bool:
    """Only running a client's grammar would tell whether it has a dead end. SGLang's own grammars
    have one at their last token, if `min_tokens` bars that."""
    tools, form = callable_tools(body), body.get("response_format") or {}
    kind = form.get("type") if isinstance(form, dict) else None
    if any(map(body.get, _GRAMMARS)) or kind not in (None, "text", "json_object"):
        return True
    if tools and (body.get("tool_choice") not in (None, "auto") or any(map(_has_grammar, tools))):
        return True
    bars_most = len(body.get("stop_token_ids") or ()) > vocabulary_size / 2
    return bool(body.get("min_tokens") and (tools or kind == "json_object" or bars_most))


def _has_grammar(tool: object) -> bool:
    """Some servers make a grammar even of a tool that is not strict, its patterns included."""
    function = tool.get("function") if isinstance(tool, dict) else None
    is_strict = isinstance(function, dict) and bool(function.get("strict"))
    return is_strict or bool(_PATTERN.search(msgspec.json.encode(tool)))


def has_media(body: Json) -> bool:
    try:
        contents = [message.get("content") for message in body.get("messages", ())]
        parts = [part for each in contents if not isinstance(each, str) for part in each or ()]
        return any(part["type"] not in ("text", "thinking") for part in parts)
    except (AttributeError, KeyError, TypeError):
        raise Rejected("give messages as a list, each with a text or a list of parts") from None


def _check_numbers(body: Json, vocabulary_size: float) -> None:
    try:
        numbers = msgspec.convert(body, _Numbers)
        if isinstance(prompt := numbers.prompt, list) and not all(
            isinstance(it, str) for it in prompt
        ):
            is_nested = isinstance(prompt[0], list)
            msgspec.convert(prompt, list[list[int]] if is_nested else list[int])
    except msgspec.ValidationError as error:
        raise Rejected(f"check the request's numbers: {error}") from None
    for option in _INDEXES:
        if not _is_below(body.get(option), vocabulary_size):
            raise Rejected(f"this model has {vocabulary_size} tokens: check {option}")


def _is_below(ids: object, limit: float) -> bool:
    if isinstance(ids, list):
        return all(_is_below(each, limit) for each in ids)
    return not isinstance(ids, int | float) or 0 <= ids < limit
