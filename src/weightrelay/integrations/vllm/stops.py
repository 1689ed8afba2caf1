"""Tells the worker which text vLLM is holding back, because it may begin a stop string.

vLLM sends a token's id at once, but keeps the last characters to itself until the choice ends. A
tool parser holds back more. If a swap cut the request, that text would be lost. So the gate spells
the ids too, and adds to each chunk what has not been sent. The stopping is left to vLLM, and so a
reply that isn't cut is vLLM's own.
"""

from collections.abc import Callable

import msgspec

from weightrelay.worker.engine import WITHHELD, Json

STOPS_HEADER = "x-weightrelay-stops"

_TEXTS = ("reasoning", "reasoning_content", "content", "text")  # in the order in which they come
_LEAD_TOKENS = 5  # Some tokenizers spell a token by what comes before it.
_PARTIAL = "\ufffd"  # The rest of this character is in a later token.


class Stops(msgspec.Struct, frozen=True):
    """What the gate needs to know of a request."""

    lag: int  # how many characters vLLM holds back
    skips_special: bool
    wants_ids: bool
    first_field: str  # where its text begins


def announce_stops(body: Json, first_field: str) -> tuple[Json, dict[str, str]]:
    """In the worker. Gives the body to send, and the header that goes with it."""
    stop, wants_ids = body.get("stop"), bool(body.get("return_token_ids"))
    texts = [it for it in (stop if isinstance(stop, list) else [stop]) if isinstance(it, str)]
    lag = 0 if body.get("include_stop_str_in_output") else max([1, *map(len, texts)]) - 1
    has_tools = bool(body.get("tools")) and body.get("tool_choice") != "none"
    if not body["stream"] or not (lag or (has_tools and wants_ids)):
        return body, {}
    # A tool parser turns the skipping off.
    skips_special = body.get("skip_special_tokens") is not False and not has_tools
    stops = Stops(lag, skips_special, wants_ids, first_field)
    # With ids, vLLM would echo no text of the prompt.
    body = body if body.get("echo") else body | {"return_token_ids": True}
    return body, {STOPS_HEADER: msgspec.json.encode(stops).decode()}


class _Choice(msgspec.Struct):
    field: str
    spelled: list[int]  # the last tokens, from the start of a character
    unspelled: list[int] = []
    tail: str = ""  # the last `lag` characters
    unsent: str | None = ""  # None once a parser has taken something out of the text


class Withheld:
    """In the gate, for one reply."""

    def __init__(self, header: bytes, decode: Callable[..., str]) -> None:
        self._stops = msgspec.json.decode(header, type=Stops)
        self._decode = decode
        self._prompt_ids: list[int] = []
        self._choices: dict[int, _Choice] = {}

    def add_to(self, event: bytes) -> bytes:
        if not event.startswith(b"data: {"):
            return event
        chunk = msgspec.json.decode(event.removeprefix(b"data: "))
        for part in (chunk, *chunk.get("choices", ())):
            self._prompt_ids = part.get("prompt_token_ids") or self._prompt_ids
            if part is not chunk and not part.get("finish_reason"):
                self._add_to_choice(part)
            if not self._stops.wants_ids:
                part.update({key: None for key in ("token_ids", "prompt_token_ids") if key in part})
        return b"data: %b\n\n" % msgspec.json.encode(chunk)

    def _add_to_choice(self, part: Json) -> None:
        new = _Choice(self._stops.first_field, self._prompt_ids[-_LEAD_TOKENS:])
        choice, made = self._choices.setdefault(part["index"], new), part.get("delta", part)
        for token in part.get("token_ids") or ():
            self._spell(choice, token)
        choice.field = next((it for it in reversed(_TEXTS) if made.get(it)), choice.field)
        if made.get("tool_calls"):  # A call that is cut is of no use.
            choice.field = ""
        sent = "".join(made.get(field) or "" for field in _TEXTS)
        if choice.unsent is not None:
            is_in_step = choice.unsent.startswith(sent) and not made.get("tool_calls")
            choice.unsent = choice.unsent[len(sent) :] if is_in_step else None
        withheld = choice.tail if choice.unsent is None else choice.unsent
        if choice.field and withheld:
            part[WITHHELD] = {choice.field: withheld}

    def _spell(self, choice: _Choice, token: int) -> None:
        choice.unspelled.append(token)
        before, after = (
            self._decode(ids, skip_special_tokens=self._stops.skips_special)
            for ids in (choice.spelled, choice.spelled + choice.unspelled)
        )
        if len(after) > len(before) and not after.endswith(_PARTIAL):
            text, lag = after[len(before) :], self._stops.lag
            choice.tail = (choice.tail + text)[-lag:] if lag else ""
            choice.unsent = None if choice.unsent is None else choice.unsent + text
            choice.spelled, choice.unspelled = choice.unspelled, []
        elif after == before and not after.endswith(_PARTIAL):  # It was skipped.
            choice.unspelled = []
