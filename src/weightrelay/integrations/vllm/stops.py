"""Holds back the text that may turn out to begin a stop string, in vLLM's place.

vLLM sends a token's id at once, but keeps the last characters to itself until the choice ends. If a
swap cut the request, they would be lost. So it is asked to send everything, the stop included, and
the same characters are held back here, where each chunk can say what they are.
"""

from collections.abc import Awaitable, Callable

from weightrelay.worker.engine import WITHHELD, Json

_TEXTS = ("reasoning", "reasoning_content", "content", "text")  # in the order in which they come
_IDS = ("token_ids", "prompt_token_ids")


class StopTrimmer:
    def __init__(self, body: Json, detokenize: Callable[[list[int]], Awaitable[str]]) -> None:
        stop = body.get("stop")
        stops = [it for it in (stop if isinstance(stop, list) else [stop]) if isinstance(it, str)]
        self._is_needed = stops and body["stream"] and not body.get("include_stop_str_in_output")
        self._lag = max(map(len, stops), default=0) - 1
        self._wants_ids = body.get("return_token_ids")
        self._detokenize = detokenize
        self._held: dict[int, dict[str, str]] = {}  # by choice, and then by field
        everything = {"include_stop_str_in_output": True, "return_token_ids": True}
        self.body = body | everything if self._is_needed else body  # to send to vLLM

    async def trim(self, chunk: Json) -> Json:
        """Makes the chunk what the client would have had from vLLM."""
        if self._is_needed:
            for choice in chunk["choices"]:
                await self._trim_choice(choice)
            for part in () if self._wants_ids else (chunk, *chunk["choices"]):
                for key in _IDS:
                    part.pop(key, None)
        return chunk

    async def _trim_choice(self, choice: Json) -> None:
        made, held = choice.get("delta", choice), self._held.pop(choice["index"], {})
        fields = [field for field in _TEXTS if made.get(field) or held.get(field)]
        for field in fields:
            made[field] = held.get(field, "") + (made.get(field) or "")
        if not fields or made.get("tool_calls"):
            return
        text = made[last := fields[-1]]
        if choice.get("finish_reason"):
            is_new = len(text) > len(held.get(last, ""))
            made[last] = text.removesuffix(await self._stop_text(choice) if is_new else "")
        else:
            edge = max(0, len(text) - self._lag)
            made[last] = text[:edge]
            self._held[choice["index"]] = choice[WITHHELD] = {last: text[edge:]}

    async def _stop_text(self, choice: Json) -> str:
        if isinstance(stop := choice.get("stop_reason"), str):
            return stop
        if choice["finish_reason"] not in ("stop", "tool_calls") or not choice.get("token_ids"):
            return ""
        # A token stopped it. It is spelled after another, as it may lose a space if it comes first.
        token = choice["token_ids"][-1]
        twice, once = await self._detokenize([token] * 2), await self._detokenize([token])
        return twice.removeprefix(once)
