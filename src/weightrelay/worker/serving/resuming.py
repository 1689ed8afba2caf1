"""This module serves `/resume`, whose reply continues from the tokens of an earlier reply.

A completion of those tokens would lose a grammar's state, a penalty's counts and an image. So the
engine gets the whole request again, and treats the tokens as its own output. Its text then covers
all the tokens. But the tag is true only of the new tokens, so only their ids and logprobs are sent.
"""

import contextlib
from collections.abc import AsyncGenerator

from weightrelay.errors import Rejected
from weightrelay.worker.engine import PROGRESS, SPANS, UNFINISHED, Json

_LOST = "the engine can't go on from these token_ids: start the rollout again"


async def without_resumed(
    answers: AsyncGenerator[Json, None], resumed: tuple[int, ...]
) -> AsyncGenerator[Json, None]:
    awaited, prompt_ids = resumed, list[int]()  # `awaited` has yet to appear in the progress.
    async with contextlib.aclosing(answers):
        async for answer in answers:
            if not (made := answer.get(PROGRESS)):
                [choice] = answer["choices"]
                yield answer | {"choices": [_only_new(choice, resumed)]}
                continue
            _check_agree(made["ids"], awaited)
            count, awaited = len(awaited), awaited[len(made["ids"]) :]
            prompt_ids = prompt_ids or made["prompt_ids"]
            if ids := made["ids"][count:]:
                made.update(ids=ids, logprobs=made["logprobs"][count:], prompt_ids=prompt_ids)
                yield answer


def _check_agree(made: list[int], resumed: tuple[int, ...]) -> None:
    if any(one != other for one, other in zip(made, resumed, strict=False)):
        raise Rejected(_LOST)


def _only_new(choice: Json, resumed: tuple[int, ...]) -> Json:
    ids, count = choice.get("token_ids") or [], len(resumed)
    _check_agree(ids, resumed)
    if len(ids) <= count and choice["finish_reason"] != UNFINISHED:
        raise Rejected(_LOST)
    new: Json = {"token_ids": ids[count:]}
    if "response_token_ids" in choice:  # This is SGLang's own name for them.
        new["response_token_ids"] = ids[count:]
    if given := choice.get("logprobs"):
        new["logprobs"] = {name: it and it[count:] for name, it in given.items()}
    if SPANS in choice:
        new[SPANS] = [
            it | {"start": max(0, it["start"] - count), "end": it["end"] - count}
            for it in choice[SPANS]
            if it["end"] > count
        ]
    return choice | new
