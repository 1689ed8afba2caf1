"""Fails a request whose grammar has left SGLang no token to pick.

SGLang then draws one evenly from the whole vocabulary, and streams it. It says so only a step
later, so each choice is passed on one chunk behind. If that token ends the choice it never says so,
and only the token's logprob tells. It draws in the same way for a model whose own logits are NaN.
"""

import contextlib
import math
from collections.abc import Callable

from weightrelay.errors import BadWeights, Rejected, Unavailable
from weightrelay.integrations.sglang_choices import Chunks
from weightrelay.worker.engine import Json, Route

_ROUNDING = 1e-5  # of a logprob in FP32


async def without_dead_ends(
    ask: Callable[[Json], Chunks], route: Route, body: Json, vocabulary_size: float | None
) -> Chunks:
    """`ask` sends a body to the server. With no vocabulary size, it asks for no more logprobs."""
    is_chat, even = route == "chat/completions", -math.log(vocabulary_size or math.inf)
    has_logprobs = bool(body.get("logprobs")) if is_chat else body.get("logprobs") is not None
    if adds_logprobs := bool(vocabulary_size) and not has_logprobs:
        body = body | ({"logprobs": True, "top_logprobs": None} if is_chat else {"logprobs": 0})
    held: dict[int, Json] = {}  # by choice
    last_logprobs: dict[int, list[float]] = {}
    try:
        async with contextlib.aclosing(ask(body)) as chunks:
            async for chunk in chunks:
                for choice in (choices := chunk["choices"]):
                    last = last_logprobs.setdefault(choice["index"], [])
                    last[:] = _logprobs(choice)[-1:] or last
                    if choice.get("finish_reason") and last and abs(last[0] - even) < _ROUNDING:
                        raise Rejected("SGLang: Grammar has left no token to pick")
                    if adds_logprobs:
                        _drop_logprobs(choice)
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


async def check_logits(ask: Callable[[Json], Chunks], vocabulary_size: float) -> None:
    """Raises if even the likeliest token after one prompt is no likelier than the rest."""
    body = {"prompt": "Hello", "max_tokens": 1, "temperature": 0, "logprobs": 0}
    found: list[float] = []
    with contextlib.suppress(Rejected, Unavailable):  # That is no fault of the version's.
        found = [x async for chunk in ask(body) for it in chunk["choices"] for x in _logprobs(it)]
    if found and abs(found[0] + math.log(vocabulary_size)) < _ROUNDING:
        raise BadWeights("its logits are NaN, and SGLang would sample at random: roll it back")


def _logprobs(choice: Json) -> list[float]:
    given = choice.get("logprobs") or {}
    found = given.get("token_logprobs") or [it["logprob"] for it in given.get("content") or ()]
    return [it for it in found if it is not None]  # An echo's first token has none.


def _drop_logprobs(choice: Json) -> None:
    choice["logprobs"] = None
    if told := choice.get("meta_info"):
        choice["meta_info"] = {name: it for name, it in told.items() if "logprobs" not in name}
