"""Runs in vLLM's API server, and keeps bytes that are no character in a reply's text.

With byte fallback, an invalid byte turns the whole run of bytes before it into U+FFFD, though some
of those have been given out as a character. vLLM's stream of text then starts again, and loses the
tokens that it was holding back, and the next space. Its /derender, which gives a cut rollout its
text, goes on behind what has been given out. So does this stream.
"""

from typing import Any


class _Stream:
    """In all else as the `DecodeStream` of `tokenizers`."""

    def __init__(self, prompt: list[int], skips_special: bool) -> None:
        self._ids, self._skips_special = list(prompt), skips_special
        self._given_count = len(prompt)  # of those, whose text has been given out
        self._given: str | None = None  # that text

    def step(self, tokenizer: Any, token: int) -> str | None:
        if self._given is None:
            self._given = tokenizer.decode(self._ids, self._skips_special)
        text: str = tokenizer.decode([*self._ids, token], self._skips_special)
        self._ids.append(token)
        if len(text) <= len(self._given) or text.endswith("\ufffd"):
            return None
        new = text[len(self._given) :]
        del self._ids[: self._given_count]
        self._given_count, self._given = len(self._ids), None
        return new


def keep_invalid_bytes() -> None:
    from vllm.v1.engine import detokenizer

    class Keeping(detokenizer.FastIncrementalDetokenizer):  # type: ignore[misc]
        def __init__(self, tokenizer: Any, request: Any) -> None:
            super().__init__(tokenizer, request)
            if "ByteFallback" in repr(self.tokenizer.decoder):
                self.stream = _Stream(request.prompt_token_ids or [], self.skip_special_tokens)

    detokenizer.FastIncrementalDetokenizer = Keeping
