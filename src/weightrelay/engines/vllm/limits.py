"""Keeps one call to vLLM's own routes from killing it, holding it up, or filling the worker."""

from collections.abc import Iterator
from typing import Any

import aiohttp
import msgspec

from weightrelay.errors import Rejected
from weightrelay.worker.engine import Json, Request

# `sampling_params` is vLLM's inner class, which goes to its core as it is. These are for users.
_SAMPLING = frozenset(
    {
        *("n", "seed", "temperature", "top_p", "top_k", "min_p", "logit_bias", "watermarking"),
        *("presence_penalty", "frequency_penalty", "repetition_penalty", "repetition_detection"),
        *("max_tokens", "min_tokens", "stop", "stop_token_ids", "ignore_eos", "extra_args"),
        *("allowed_token_ids", "bad_words", "structured_outputs", "thinking_token_budget"),
        *("logprobs", "prompt_logprobs", "prompt_logprob_token_ids", "prompt_logprob_start"),
        *("logprob_token_ids", "routed_experts_prompt_start", "trace_decode_token_ids"),
        *("detokenize", "skip_special_tokens", "spaces_between_special_tokens"),
        *("include_stop_str_in_output", "stream_interval", "skip_reading_prefix_cache"),
    }
)
# /render gives these out, and those that begin with "_". vLLM works them out again.
_INNER = ("skip_clone", "output_kind", "output_text_buffer_length", "flat_logprobs")
_RENDERED_OPTIONS_BYTES = 16 << 20
_MOST_DECODED_TOKENS = 1 << 18  # at one go
_REPLY_BYTES, _MOST_REPLY_VALUES = 256 << 20, 8 << 20


class _Choice(msgspec.Struct):
    token_ids: list[Any] | None = None


class _Generated(msgspec.Struct):
    choices: list[_Choice] = []


class _Derendering(msgspec.Struct):
    generate_responses: list[_Generated] = []
    generate_response: _Generated | None = None
    generate_chunk: _Generated | None = None


def for_core(sampling: Json) -> Json:
    given = {name: it for name, it in sampling.items() if name not in _INNER and name[:1] != "_"}
    if unknown := sorted(given.keys() - _SAMPLING):
        raise Rejected(f"sampling_params has no option {unknown[0][:80]!r}: leave it out")
    # /render leaves it false. If `prompt_logprobs` is then added, those of a cached prefix are
    # unwritten memory, which may kill the server. Unless it is set, vLLM decides rightly.
    skips = given.get("skip_reading_prefix_cache") is True
    return given | {"skip_reading_prefix_cache": skips or None}


def check_rendering(body: Json) -> None:
    """vLLM repeats a completion's options for each of its prompts."""
    options = {name: it for name, it in body.items() if name not in ("prompt", "prompt_embeds")}
    count = Request("", "completions", body).prompt_count
    if count * len(msgspec.json.encode(options)) > _RENDERED_OPTIONS_BYTES:
        raise Rejected(
            f"the options of all prompts together may take {_RENDERED_OPTIONS_BYTES >> 20} MiB:"
            " send fewer prompts at once"
        )


def prompt_logprob_count(body: Json) -> int:
    """For each token of a completion's prompts. vLLM repeats them for every choice."""
    count, choices = body.get("prompt_logprobs"), body.get("n") or 1
    if count is None and body.get("echo"):
        count = body.get("logprobs")
    try:
        return 0 if count is None else int(choices) * (abs(int(count)) + 1)
    except (TypeError, ValueError):
        raise Rejected("give n, logprobs and prompt_logprobs as numbers") from None


def derenderings(body: Json) -> Iterator[Json]:
    """One for each reply. vLLM decodes on the thread that also tokenizes everyone's prompts, and
    goes on when its client has gone."""
    try:
        asked = msgspec.convert(body, _Derendering)
    except msgspec.ValidationError as error:
        raise Rejected(f"fix the request: {error}") from None
    replies = asked.generate_responses
    for reply in filter(None, (*replies, asked.generate_response, asked.generate_chunk)):
        if sum(len(it.token_ids or ()) for it in reply.choices) > _MOST_DECODED_TOKENS:
            raise Rejected(f"the choices of one reply may have {_MOST_DECODED_TOKENS:,} tokens")
    if len(replies) < 2 or body.get("stream"):
        yield body
        return
    names = ("generate_responses", "prompt_tokens", "prompt_token_ids")
    lists = {name: body[name] for name in names if body.get(name) is not None}
    for name, given in lists.items():
        if not isinstance(given, list) or len(given) != len(replies):
            raise Rejected(f"give {name} one entry for each of generate_responses")
    for at in range(len(replies)):
        yield body | {name: [it[at]] for name, it in lists.items()}


def joined(completions: list[Json]) -> Json:
    """The replies to `derenderings`, as one."""
    first, *others = completions
    for other in others:
        for choice in other["choices"]:
            first["choices"].append(choice | {"index": len(first["choices"])})
        for name in ("prompt_tokens", "completion_tokens", "total_tokens"):
            first["usage"][name] += other["usage"][name]
    return first


async def read_limited(reply: aiohttp.ClientResponse) -> Any:
    """Parsing stops the worker's event loop, and takes many times the reply's size."""
    data, values = bytearray(), 0
    async for block in reply.content.iter_any():
        data += block
        values += block.count(b",")
        if len(data) > _REPLY_BYTES or values > _MOST_REPLY_VALUES:
            raise Rejected(
                f"the reply may have {_REPLY_BYTES >> 20} MiB and {_MOST_REPLY_VALUES:,} values:"
                " ask for less at once"
            )
    return msgspec.json.decode(data)
