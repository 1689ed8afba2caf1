"""Finishes a choice that ended by itself in the very step that SGLang aborted.

An abort gives each choice one more step, in which SGLang doesn't look for its end. A client would
go on from such a choice, past its end token or stop string.
"""

from collections.abc import Collection

from weightrelay.engines.sglang.server import Server
from weightrelay.errors import Unavailable
from weightrelay.integrations.stop_strings import first_stop, stops_with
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
    whole = shown = await server.texts_of(parts, skips_special=False)
    if body.get("stop") and body.get("skip_special_tokens") is not False:
        shown = await server.texts_of(parts, skips_special=True)
    for at, choice in enumerate(cut):
        _heed(choice, body, ends, whole[3 * at :][:3], shown[3 * at :][:3])


def _heed(
    choice: Json, body: Json, ends: Collection[int | str], whole: list[str], shown: list[str]
) -> None:
    """`whole` has the texts of all of its tokens, of its first `min_tokens` and of its last token.
    `shown` has the same texts, without any special tokens that the reply leaves out."""
    ids, stops = choice["token_ids"], body.get("stop") or ()
    stops = [stops] if isinstance(stops, str) else stops
    (said, early, last_shown), last = shown, whole[2]
    most = body.get("max_completion_tokens") or body.get("max_tokens") or len(ids) + 1
    # A step of speculative decoding has several tokens.
    if len(ids) > most or any(it in ends for it in ids[:-1]):
        raise Unavailable("SGLang went past the end of a reply as it was cut: ask again")
    if found := first_stop(said, early, stops):
        start, stop = found
        _stop(choice, body, stop, stop, said[start + len(stop) :])
    elif not last_shown and (found := first_stop(whole[0], whole[1], stops_with([last], stops))):
        _stop(choice, body, found[1], found[1], "")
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
