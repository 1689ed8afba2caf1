"""Fails a request that SGLang has no token to pick for, by its grammar or by logits that are NaN.

SGLang then draws one evenly from the whole vocabulary, and streams it. The logprobs tell: even the
likeliest token is no likelier than the rest. Of a grammar it also says so, but only a step later,
so such a choice is passed on one chunk behind. If that token ends the choice it never says so.
"""

import contextlib
import math
from collections.abc import Callable, Iterator
from itertools import zip_longest

from weightrelay.errors import BadWeights, Rejected, Unavailable
from weightrelay.integrations.sglang.choices import Chunks
from weightrelay.worker.engine import Json, Route

_ROUNDING = 1e-5  # of a logprob in FP32
_BF16_BITS = 8  # of precision. With --rl-on-policy-target, logprobs have no more.


async def without_even_draws(
    ask: Callable[[Json], Chunks], route: Route, vocabulary_size: float, body: Json
) -> Chunks:
    """`ask` sends a body to the server. The client gets only the logprobs that it asked for."""
    if route == "chat/completions":
        has_logprobs = bool(body.get("logprobs"))
        has_tops = has_logprobs and bool(body.get("top_logprobs"))
        more: Json = {"logprobs": True, "top_logprobs": 1}
    else:
        has_logprobs, has_tops = body.get("logprobs") is not None, bool(body.get("logprobs"))
        more = {"logprobs": 1}
    async with contextlib.aclosing(ask(body if has_tops else body | more)) as chunks:
        async for chunk in chunks:
            for choice in chunk["choices"]:
                if _has_even_draw(choice, vocabulary_size):
                    raise Rejected(
                        "SGLang: Grammar has left no token to pick, or the model's logits are NaN"
                    )
                if not has_logprobs:
                    _drop_logprobs(choice)
                elif not has_tops:
                    _drop_top_logprobs(choice)
            yield chunk


async def without_dead_ends(chunks: Chunks) -> Chunks:
    held: dict[int, Json] = {}  # by choice
    try:
        async with contextlib.aclosing(chunks):
            async for chunk in chunks:
                choices = chunk["choices"]
                for index in [it["index"] for it in choices] or list(held):
                    if index in held:
                        yield held.pop(index)
                if len(choices) == 1 and not choices[0].get("finish_reason"):
                    held[choices[0]["index"]] = chunk
                else:
                    yield chunk
    except Unavailable as error:
        raise Rejected(str(error)) if "Grammar" in str(error) else error from None
    for chunk in held.values():
        yield chunk


async def check_logits(ask: Callable[[Json], Chunks], vocabulary_size: float) -> bool:
    """Raises if they are NaN after one prompt. Returns false if the server refuses logprobs, as
    some kinds of speculative decoding do."""
    body = {"prompt": "Hello", "max_tokens": 1, "temperature": 0, "logprobs": 1}
    try:
        choices = [it async for chunk in ask(body) for it in chunk["choices"]]
    except (Rejected, Unavailable) as error:  # That is no fault of the version's.
        return "logprob" not in str(error)
    if any(_has_even_draw(it, vocabulary_size) for it in choices):
        raise BadWeights("its logits are NaN, and SGLang would sample at random: roll it back")
    return True


def _has_even_draw(choice: Json, vocabulary_size: float) -> bool:
    """In BF16 many a sound token has that logprob, so there only the likeliest one's counts."""
    if math.isinf(even := -math.log(vocabulary_size)):  # config.json doesn't tell the size.
        return False
    fraction, exponent = math.frexp(even)
    rounded = math.ldexp(round(math.ldexp(fraction, _BF16_BITS)), exponent - _BF16_BITS)
    return any(
        (abs(own - even) < _ROUNDING and max(tops, default=own) < even + _ROUNDING)
        or own == rounded == max(tops, default=None)
        for own, tops in _logprobs(choice)
    )


def _logprobs(choice: Json) -> Iterator[tuple[float, list[float]]]:
    """Of each token, its own and the likeliest ones'. An echo's prompt may have none."""
    given = choice.get("logprobs") or {}
    for entry in given.get("content") or ():
        yield entry["logprob"], [it["logprob"] for it in entry.get("top_logprobs") or ()]
    rows = zip_longest(given.get("token_logprobs") or (), given.get("top_logprobs") or ())
    for own, tops in rows:
        if own is not None:
            yield own, [it for it in (tops or {}).values() if it is not None]


def _drop_logprobs(choice: Json) -> None:
    choice["logprobs"] = None
    _drop_meta_info(choice, "logprobs")


def _drop_top_logprobs(choice: Json) -> None:
    given = choice.get("logprobs") or {}
    for part in given.get("content") or [given]:
        if "top_logprobs" in part:
            part["top_logprobs"] = []
    _drop_meta_info(choice, "top_logprobs")


def _drop_meta_info(choice: Json, word: str) -> None:
    if told := choice.get("meta_info"):
        choice["meta_info"] = {name: it for name, it in told.items() if word not in name}
