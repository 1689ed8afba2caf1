"""Tells the worker which text vLLM is holding back, because it may begin a stop string.

vLLM sends a token's id at once, but keeps the last characters to itself until the choice ends. A
tool parser holds back more. If a swap cut the request, that text would be lost. So the gate spells
the ids too, and adds to each chunk what has not been sent. The stopping is left to vLLM, and so a
reply that isn't cut is vLLM's own.

The chunks of an echo, and of a chat that hides its reasoning, have no ids. So the gate takes them
from vLLM's engine, on their way to the code that makes the chunks.
"""

import contextlib
from collections.abc import AsyncGenerator, Callable, Sequence
from functools import partial
from itertools import chain
from typing import Any

import msgspec

from weightrelay.worker.engine import WITHHELD, Json

STOPS_HEADER = "x-weightrelay-stops"

_TEXTS = ("reasoning", "reasoning_content", "content", "text")  # in the order in which they come
_LEAD_TOKENS = 5  # Some tokenizers spell a token by what comes before it.
_PARTIAL = "\ufffd"  # The rest of this character is in a later token.
_CHARACTER_TOKENS = 4  # at most
_MOST_UNSPELLED = 256  # tokens at a prompt's end, which bounds the search for a whole character


class Stops(msgspec.Struct, frozen=True):
    """What the gate needs to know of a request."""

    lag: int  # how many characters vLLM holds back
    skips_special: bool
    wants_ids: bool
    first_field: str  # where its text begins
    echoes: bool  # A completion's first chunk then begins with its prompt.


def lag_of(body: Json) -> int:
    stop = body.get("stop")
    texts = [it for it in (stop if isinstance(stop, list) else [stop]) if isinstance(it, str)]
    return 0 if body.get("include_stop_str_in_output") else max([1, *map(len, texts)]) - 1


def announce_stops(
    body: Json, first_field: str, is_ahead: bool = False
) -> tuple[Json, dict[str, str]]:
    """In the worker. Gives the body to send, and the header that goes with it. If a replay spells
    the text ahead, only the parsers hold any back."""
    lag, wants_ids = lag_of(body), bool(body.get("return_token_ids"))
    has_tools = bool(body.get("tools")) and body.get("tool_choice") != "none"
    if not body["stream"] or not (lag or (has_tools and wants_ids)):
        return body, {}
    # A tool parser turns the skipping off.
    skips_special = body.get("skip_special_tokens") is not False and not has_tools
    echoes = first_field == "text" and bool(body.get("echo"))
    stops = Stops(0 if is_ahead else lag, skips_special, wants_ids, first_field, echoes)
    # With ids vLLM sends a chunk even for a step that has no text, but echoes no prompt.
    body = body if echoes else body | {"return_token_ids": True}
    return body, {STOPS_HEADER: msgspec.json.encode(stops).decode()}


def split_prompt(decode: Callable[[list[int]], str], ids: list[int]) -> tuple[list[int], list[int]]:
    """The few tokens that lead up to its last whole character, and all those after them."""
    first = max(0, len(ids) - _MOST_UNSPELLED)
    for end in range(len(ids), first, -1):
        # Some tokenizers spell no character of a run of bytes that begins inside one.
        for count in range(_LEAD_TOKENS, _LEAD_TOKENS + _CHARACTER_TOKENS):
            lead = ids[max(0, end - count) : end]
            # Skipped tokens have no text, and may follow half a character.
            if (text := decode(lead)) and not text.endswith(_PARTIAL):
                return lead, ids[end:]
    return [], ids[first:]


class Speller:
    """Turns one choice's tokens into text, as they come."""

    def __init__(
        self, decode: Callable[..., str], prompt_ids: list[int] | None, skips_special: bool
    ) -> None:
        self._decode = partial(decode, skip_special_tokens=skips_special)
        self._spelled, self._unspelled = split_prompt(self._decode, prompt_ids or [])

    def spell(self, token: int) -> str:
        self._unspelled.append(token)
        before, after = self._decode(self._spelled), self._decode(self._spelled + self._unspelled)
        if len(after) > len(before) and not after.endswith(_PARTIAL):
            self._spelled, self._unspelled = self._unspelled, []
            return after[len(before) :]
        if after == before and not after.endswith(_PARTIAL):  # It was skipped.
            self._unspelled = []
        return ""


class _Choice(msgspec.Struct):
    field: str
    speller: Speller
    unsent: str = ""
    steps: list[Sequence[int]] = []  # the tokens that vLLM has made, until their chunk comes
    has_begun: bool = False


class Withheld:
    """In the gate, for one reply."""

    def __init__(self, header: bytes, decode: Callable[..., str]) -> None:
        self._stops = msgspec.json.decode(header, type=Stops)
        self._decode = decode
        self._prompt_count = 0
        self._choices: dict[int, _Choice] = {}

    def follow(self, outputs: AsyncGenerator[Any, None], n: int) -> AsyncGenerator[Any, None]:
        """Takes what vLLM generates for the request's next prompt, and passes it on unchanged."""
        first_index, self._prompt_count = self._prompt_count * n, self._prompt_count + 1

        async def noting() -> AsyncGenerator[Any, None]:
            async with contextlib.aclosing(outputs):
                async for output in outputs:
                    for it in output.outputs:
                        self.note(first_index + it.index, output.prompt_token_ids, it.token_ids)
                    yield output

        return noting()

    def note(self, index: int, prompt_ids: list[int] | None, ids: Sequence[int]) -> None:
        speller = Speller(self._decode, prompt_ids, self._stops.skips_special)
        new = _Choice(self._stops.first_field, speller)
        self._choices.setdefault(index, new).steps.append(list(ids))

    def add_to(self, event: bytes) -> bytes:
        if not event.startswith(b"data: {"):
            return event
        chunk = msgspec.json.decode(event.removeprefix(b"data: "))
        for part in (chunk, *chunk.get("choices", ())):
            # A chat's role and its echo come from no step, and lack even the key.
            if "token_ids" in part and not part.get("finish_reason"):
                self._add_to_choice(part)
            if not self._stops.wants_ids:
                part.update({key: None for key in ("token_ids", "prompt_token_ids") if key in part})
        return b"data: %b\n\n" % msgspec.json.encode(chunk)

    def _add_to_choice(self, part: Json) -> None:
        choice, made = self._choices[part["index"]], part.get("delta", part)
        # A completion has a chunk for each step, and with several prompts the steps run ahead.
        # A chat's never do, and those of a hidden reasoning have no chunk.
        count = len(choice.steps) if "delta" in part else 1
        steps, choice.steps = choice.steps[:count], choice.steps[count:]
        choice.unsent += "".join(map(choice.speller.spell, chain(*steps)))
        texts = {field: made[field] for field in _TEXTS if made.get(field)}
        sent, lag = "".join(texts.values()), self._stops.lag
        # An answer's first text may look like the start of the mark that ended the reasoning.
        follows_mark = not lag and choice.field == "reasoning" and "content" in texts
        if made.get("tool_calls") or (self._stops.echoes and not choice.has_begun):
            choice.unsent = _last(choice.unsent, lag)
        elif len(steps) == 1 and choice.unsent.startswith(sent) and not follows_mark:
            choice.unsent = choice.unsent[len(sent) :]
        else:
            choice.unsent = _after(choice.unsent, next(reversed(texts.values()), ""), lag)
        choice.has_begun = True
        # A call that is cut is of no use.
        choice.field = "" if made.get("tool_calls") else next(reversed(texts), choice.field)
        if choice.field and choice.unsent:
            part[WITHHELD] = {choice.field: choice.unsent}


def _last(text: str, count: int) -> str:
    return text[max(0, len(text) - count) :]


def _after(spelled: str, sent: str, lag: int) -> str:
    """What follows `sent`, when a parser has taken out something that came before it."""
    parsed = spelled.removesuffix(_last(spelled, lag))
    if spelled.endswith(sent) and not parsed.endswith(sent):  # This parser reads the tokens.
        return ""
    at = parsed.rfind(sent)
    return spelled[len(parsed) if at < 0 else at + len(sent) :]
