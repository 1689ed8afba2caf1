"""Collects a rollout's top logprobs and routed experts from the replies that made it."""

import base64
import io
from typing import Any

_Json = dict[str, Any]


def wants_top_logprobs(body: _Json) -> bool:
    return bool(body.get("top_logprobs" if "messages" in body else "logprobs"))


class Details:
    """A reply goes on from some number of tokens, and replaces whatever was known after those."""

    def __init__(self, asked: _Json) -> None:
        self._wants_tops = wants_top_logprobs(asked)
        names = "routed_experts_prompt_start", "routed_experts_start_len"  # vLLM's and SGLang's
        self._skipped_rows = max(asked.get(it, 0) for it in names)
        self._tops: list[dict[str, float]] = []
        self._experts: Any = None

    def add(self, reply: _Json, prompt_length: int, earlier_count: int) -> None:
        choice = reply["choices"][0]
        if self._wants_tops:
            self._tops[earlier_count:] = _tops_in(choice.get("logprobs") or {})
        known_rows = self._row_count(prompt_length + earlier_count)
        rows = _experts_in(reply, known_rows + len(choice.get("token_ids") or ()))
        if self._experts is not None:
            self._experts = self._experts[:known_rows]
        if rows is not None and self._experts is not None:
            import numpy as np

            # The earlier tokens keep the experts that they were sampled with.
            rows = np.concatenate([self._experts, rows[len(self._experts) :]])
        self._experts = self._experts if rows is None else rows

    def of(self, prompt_length: int, token_count: int) -> _Json:
        """Return the fields of a `Rollout`. One is left empty unless it covers every token."""
        tops, row_count = self._tops[:token_count], self._row_count(prompt_length + token_count)
        has_experts = self._experts is not None and len(self._experts) >= row_count
        return {
            "top_logprobs": tops if len(tops) == token_count else [],
            "routed_experts": self._experts[:row_count] if has_experts else None,
        }

    def _row_count(self, token_count: int) -> int:
        """The last token has not been through the model."""
        return max(token_count - 1 - self._skipped_rows, 0)


def _tops_in(logprobs: _Json) -> list[dict[str, float]]:
    if content := logprobs.get("content"):
        return [{it["token"]: it["logprob"] for it in row["top_logprobs"]} for row in content]
    return list(logprobs.get("top_logprobs") or ())


def _experts_in(reply: _Json, row_count: int) -> Any:
    """vLLM sends a NumPy file. SGLang sends bare numbers, which don't say how many layers there
    are, so each of its rows has all layers' experts end to end."""
    shaped = reply["choices"][0].get("routed_experts")
    flat = (reply.get("sglext") or {}).get("routed_experts") or ""
    if not (shaped or flat):
        return None
    import numpy as np  # Most clients never need it.

    if shaped:
        return np.load(io.BytesIO(base64.b64decode(shaped)), allow_pickle=False)
    numbers = np.frombuffer(base64.b64decode(flat), np.int32)
    return numbers.reshape(row_count, -1) if row_count and not len(numbers) % row_count else None
