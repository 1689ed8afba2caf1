"""Fails a reply in which SGLang had no token to pick, by a grammar or by logits that are NaN.

SGLang then draws one evenly from the whole vocabulary, and says nothing if that ends the choice.
The logprobs tell: even the likeliest token is no likelier than the rest. So every request asks for
them, and the client gets only those that it asked for.
"""

import math
from collections.abc import Iterator
from itertools import zip_longest

from weightrelay.errors import Rejected
from weightrelay.worker.engine import Json, Route

_ROUNDING = 1e-5  # of a logprob in FP32
_BF16_BITS = 8  # of precision. With --rl-on-policy-target, logprobs have no more.


class NoTokenToPick(Rejected):
    def __init__(self) -> None:
        super().__init__("SGLang: Grammar has left no token to pick, or the model's logits are NaN")


def with_likeliest(route: Route, body: Json) -> Json:
    if _wants_likeliest(route, body):
        return body
    return body | (
        {"logprobs": 1} if route == "completions" else {"logprobs": True, "top_logprobs": 1}
    )


def check_draws(choice: Json, count: int, vocabulary_size: float) -> None:
    """Of its last `count` tokens. Those before are an echo's."""
    rows = list(_rows(choice))
    if len(rows) < count:
        raise Rejected("SGLang gave no logprobs, which alone tell a sound reply from a random one")
    if any(_is_even(*row, vocabulary_size) for row in rows[len(rows) - count :]):
        raise NoTokenToPick


def check_step(step: Json, vocabulary_size: float) -> None:
    """Of a request's `progress`."""
    for own, tops in zip_longest(step["logprobs"], step["tops"]):
        if _is_even(own, [it for it in tops or () if it is not None], vocabulary_size):
            raise NoTokenToPick


def drop_unasked(choice: Json, count: int, route: Route, body: Json) -> None:
    if _wants_likeliest(route, body):
        return
    given, unasked = choice.get("logprobs") or {}, "top_logprobs"
    if route == "completions" and body.get("logprobs") == 0:
        # It scores an echo's prompt only for a request that wants the likeliest tokens.
        own = {name: it[len(it) - count :] for name, it in given.items()}
        choice["logprobs"] = own | {"top_logprobs": []}
    elif body.get("logprobs"):
        for entry in given.get("content") or ():
            entry["top_logprobs"] = []
    else:
        choice["logprobs"], unasked = None, "logprobs"
    if told := choice.get("meta_info"):
        choice["meta_info"] = {name: it for name, it in told.items() if unasked not in name}


def _wants_likeliest(route: Route, body: Json) -> bool:
    return bool(body.get("logprobs") and (route == "completions" or body.get("top_logprobs")))


def _is_even(own: float | None, tops: list[float], vocabulary_size: float) -> bool:
    """In BF16 many a sound token has that logprob, so there only the likeliest one's counts."""
    if own is None:  # as JSON spells NaN
        return True
    if math.isinf(even := -math.log(vocabulary_size)):  # config.json doesn't tell the size.
        return False
    fraction, exponent = math.frexp(even)
    rounded = math.ldexp(round(math.ldexp(fraction, _BF16_BITS)), exponent - _BF16_BITS)
    is_exactly = abs(own - even) < _ROUNDING and max(tops, default=own) < even + _ROUNDING
    return is_exactly or own == rounded == max(tops, default=None)


def _rows(choice: Json) -> Iterator[tuple[float | None, list[float]]]:
    """Of each token, its own and the likeliest ones'."""
    given = choice.get("logprobs") or {}
    for entry in given.get("content") or ():
        tops = (it["logprob"] for it in entry.get("top_logprobs") or ())
        yield entry["logprob"], [it for it in tops if it is not None]
    for own, row in zip_longest(given.get("token_logprobs") or (), given.get("top_logprobs") or ()):
        yield own, [it for it in (row or {}).values() if it is not None]
