"""Finishes a choice that ended by itself in the very step that SGLang aborted.

An abort gives each choice one more step, in which SGLang doesn't look for its end. A client would
go on from such a choice, past its end token or stop string.
"""

from collections.abc import Collection

from weightrelay.errors import Unavailable
from weightrelay.integrations.sglang.server import Server
from weightrelay.integrations.stop_strings import first_stop
from weightrelay.worker.engine import UNFINISHED, Json


async def heed_endings(
    server: Server, choices: list[Json], body: Json, ends: Collection[int | str]
) -> None:
    """`ends` has the model's end tokens, by id or by text. Each choice has its `token_ids`."""
    cut = [it for it in choices if it["finish_reason"] == UNFINISHED and it["token_ids"]]
    if not cut:
        return
    ends = {*(() if body.get("ignore_eos") else ends), *(body.get("stop_token_ids") or ())}
    too_few = max(0, body.get("min_tokens") or 0)
    made = [it["token_ids"] for it in cut]
    parts = [part for ids in made for part in (ids, ids[:too_few], ids[-1:])]
    texts = await server.texts_of(parts, skips_special=False)
    for choice, said, early, last in zip(cut, texts[::3], texts[1::3], texts[2::3], strict=True):
        _heed(choice, body, ends, said, early, last)


def _heed(
    choice: Json, body: Json, ends: Collection[int | str], said: str, early: str, last: str
) -> None:
    ids, stops = choice["token_ids"], body.get("stop") or ()
    most = body.get("max_completion_tokens") or body.get("max_tokens") or len(ids) + 1
    # A step of speculative decoding has several tokens.
    if len(ids) > most or any(it in ends for it in ids[:-1]):
        raise Unavailable("SGLang went past the end of a reply as it was cut: ask again")
    if found := first_stop(said, early, [stops] if isinstance(stops, str) else stops):
        start, stop = found
        _stop(choice, body, stop, stop, said[start + len(stop) :])
    elif ids[-1] in ends or last in ends:
        _stop(choice, body, ids[-1], last, "")
    elif len(ids) == most:
        choice["finish_reason"] = "length"


def _stop(choice: Json, body: Json, matched: int | str, spelled: str, after: str) -> None:
    message = choice.get("message") or {}
    if message.get("tool_calls"):
        choice["finish_reason"] = "tool_calls"
    elif body.get("tool_choice") in (None, "auto", "none"):
        choice.update(finish_reason="stop", matched_stop=matched)
    else:  # That token's text has kept the forced call from being parsed.
        raise Unavailable("SGLang went past the end of a call as it was cut: ask again")
    places = ((choice, "text"), (message, "content"), (message, "reasoning_content"))
    for holder, field in places:
        if text := holder.get(field):
            holder[field] = text.removesuffix(
                after if body.get("no_stop_trim") else spelled + after
            )
            return
