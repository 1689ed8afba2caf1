"""Gives a completion the text of its ids, where SGLang's stream holds some back or repeats it.

While a step's text ends inside a character, SGLang sends its ids and logprobs, and its text only up
to the last space. An abort would bring the rest, but also one more token, which SGLang doesn't
check for the end of the reply. So the rest is worked out from the ids.

It does send such a step's text if that has a CJK character last. If the next step ends inside a
character too, it may forget that it did, and send that text again. Only the ids tell that from a
model that repeats itself.
"""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

from weightrelay.integrations.sglang.choices import Chunks
from weightrelay.worker.engine import Json

_PART = "\ufffd"  # stands for part of a character
_TWICE = re.compile(r"([^ ]*[\u3400-\u9fff\uf900-\ufaff\U00020000-\U0002fa1f])\1")


async def without_echoes(chunks: Chunks, echoes: dict[int, str]) -> Chunks:
    """A prompt's ids may not spell it, so it can't be compared with them."""
    async with contextlib.aclosing(chunks):
        async for chunk in chunks:
            for choice in chunk["choices"]:
                choice["text"] = choice["text"].removeprefix(echoes.pop(choice["index"], ""))
            yield chunk


@dataclass
class _Choice:
    ids: list[int] = field(default_factory=list)
    texts: list[str] = field(default_factory=list)

    def rest(self, whole: str) -> str:
        """Without their prompt, the first ids may lose a space, or begin inside a character."""
        whole, sent = (it.lstrip(f" {_PART}") for it in (whole, "".join(self.texts)))
        return whole[len(sent) :].rstrip(_PART) if whole.startswith(sent) else ""

    def may_repeat(self, text: str) -> bool:
        """Whether the next text may say again what comes just before."""
        if text.isascii() or not self.ids:
            return False
        before = "".join(self.texts[-len(text) :])[-len(text) :]
        return bool(_TWICE.search(before + text))

    def without_repeats(self, text: str, whole: str) -> str:
        """The next text as it is, unless dropping repeats makes it agree with that of the ids."""
        sent = "".join(self.texts)
        said = sent + text
        whole = said[: len(said) - len(said.lstrip(f" {_PART}"))] + whole.lstrip(f" {_PART}")
        while (at := _agreed(said, whole)) < len(said):
            sizes = range(1, min(at, len(said) - at) + 1)
            twice = [it for it in sizes if said.startswith(said[at - it : at], at)]
            if at < len(sent) or not twice:
                return text
            shorter = (said[:at] + said[at + it :] for it in twice)
            said = max(shorter, key=partial(_agreed, whole))
        return said[len(sent) :]


def _agreed(one: str, other: str) -> int:
    """How many characters they begin alike with."""
    size = min(len(one), len(other))
    return next((at for at in range(size) if one[at] != other[at]), size)


class LaggingText:
    """Of one request."""

    def __init__(self, detokenize: Callable[[list[int]], Awaitable[str]]) -> None:
        self._detokenize = detokenize
        self._open: dict[int, _Choice] = {}
        self._lagging: set[int] = set()
        self._is_cut = False
        self._reading: asyncio.Timeout | None = None

    def hurry(self) -> bool:
        """Returns whether some text may lag. The stream then ends at once, with that text."""
        if self._lagging and not self._is_cut:
            self._is_cut = True
            if self._reading:
                self._reading.reschedule(0)
        return self._is_cut

    async def follow(self, chunks: Chunks) -> Chunks:
        envelope: Json = {}
        async with contextlib.aclosing(chunks):
            while chunk := await self._next(chunks):
                envelope = envelope or chunk | {"usage": None}
                lags = {it["index"]: await self._note(it) for it in chunk["choices"]}
                self._lagging.update(index for index in lags if lags[index])
                yield chunk
                # Only now is it sure that a cut won't keep the chunk from the client.
                self._lagging.difference_update(index for index in lags if not lags[index])
        for index in sorted(self._lagging):
            choice = self._open[index]
            if rest := choice.rest(await self._detokenize(choice.ids)):
                ending = {"index": index, "text": rest, "logprobs": None, "finish_reason": None}
                yield envelope | {"choices": [ending]}

    async def _next(self, chunks: Chunks) -> Json | None:
        if self._is_cut:
            return None
        try:
            async with asyncio.timeout(None) as self._reading:
                return await anext(chunks, None)
        except TimeoutError:
            return None
        finally:
            self._reading = None

    async def _note(self, choice: Json) -> bool:
        """Drops what its text repeats. Returns whether its text may now lag."""
        so_far = self._open.setdefault(choice["index"], _Choice())
        so_far.ids += choice.get("token_ids") or []
        if so_far.may_repeat(choice["text"]):
            whole = await self._detokenize(so_far.ids)
            choice["text"] = so_far.without_repeats(choice["text"], whole)
        if choice.get("finish_reason"):
            del self._open[choice["index"]]
            return False
        if choice["text"]:
            so_far.texts.append(choice["text"])
        # A busy server merges steps, and then the text may be that of an earlier one.
        has_several_steps = len(choice.get("token_ids") or []) > 1
        return has_several_steps or bool(so_far.ids and choice["text"][-1:] in ("", " "))
