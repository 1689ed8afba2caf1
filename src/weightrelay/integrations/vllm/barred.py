"""Tells where a request's options have left vLLM no token to pick.

Its sampler then picks one all the same, and the model's own logprobs don't show that.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

_PICKED_FROM_NONE = 0


class Barred:
    def __init__(self, sampling: Any) -> None:
        """Takes `SamplingParams` that have the ids of their end tokens and bad words."""
        self._allowed = set(sampling.allowed_token_ids or ())
        self._ends, self._min_tokens = sampling.all_stop_token_ids, sampling.min_tokens
        self._last_tokens = defaultdict[tuple[int, ...], set[int]](set)  # by a bad word's others
        for *start, last in sampling.bad_words_token_ids or ():
            self._last_tokens[tuple(start)].add(last)
        self._lengths = set(map(len, self._last_tokens))
        self._made = defaultdict[int, list[int]](list)  # by choice

    def leaves_none_after(self, made: Sequence[int]) -> bool:
        barred = self._bad_after(made) | (self._ends if len(made) < self._min_tokens else set())
        return bool(self._allowed) and self._allowed <= barred

    def admits(self, choice: int, tokens: Sequence[int], are_new: bool) -> bool:
        """Takes a choice's next tokens, or all that it has so far."""
        made = self._made[choice]
        for token in tokens if are_new else tokens[len(made) :]:
            # A grammar may have barred the others.
            is_bad = token == _PICKED_FROM_NONE and token in self._bad_after(made)
            if is_bad or (
                self._allowed and (token not in self._allowed or self.leaves_none_after(made))
            ):
                return False
            made.append(token)
        return True

    def _bad_after(self, made: Sequence[int]) -> set[int]:
        starts = (tuple(made[len(made) - it :]) for it in self._lengths if it <= len(made))
        return {token for it in starts for token in self._last_tokens.get(it, ())}
