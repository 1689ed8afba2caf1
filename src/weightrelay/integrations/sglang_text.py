"""Gives a completion that is cut the text that SGLang has held back.

While a step's text ends inside a character, SGLang sends its ids and logprobs, and its text only up
to the last space. An abort would bring the rest, but also one more token, which SGLang doesn't
check for the end of the reply. So the rest is worked out from the ids.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from weightrelay.integrations.sglang_choices import Chunks
from weightrelay.worker.engine import Json

_PART = "\ufffd"  # stands for part of a character


@dataclass
class _Choice:
    ids: list[int] = field(default_factory=list)
    texts: list[str] = field(default_factory=list)

    def rest(self, whole: str) -> str:
        """Without their prompt, the first ids may lose a space, or begin inside a character."""
        whole, sent = (it.lstrip(f" {_PART}") for it in (whole, "".join(self.texts)))
        return whole[len(sent) :].rstrip(_PART) if whole.startswith(sent) else ""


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

    async def follow(self, chunks: Chunks, is_echoed: bool) -> Chunks:
        envelope: Json = {}
        async with contextlib.aclosing(chunks):
            while chunk := await self._next(chunks):
                envelope = envelope or chunk | {"usage": None}
                lags = {it["index"]: self._note(it, is_echoed) for it in chunk["choices"]}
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

    def _note(self, choice: Json, is_echoed: bool) -> bool:
        """Returns whether its text may now lag."""
        if choice.get("finish_reason"):
            self._open.pop(choice["index"], None)
            return False
        so_far = self._open.setdefault(choice["index"], _Choice())
        echo = (choice.get("prompt_token_ids") or []) if is_echoed else []
        so_far.ids += echo + (choice.get("token_ids") or [])
        so_far.texts.append(choice["text"])
        return bool(echo or (so_far.ids and choice["text"][-1:] in ("", " ")))
