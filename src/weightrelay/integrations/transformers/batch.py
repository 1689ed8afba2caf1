"""The choices that are generated together, one for each row of a cache that is padded on the left.

A forward pass on a CPU is mostly the reading of the weights, so more rows cost little more.
"""

from typing import Any

import torch
from torch.nn.functional import pad
from transformers import DynamicCache

from weightrelay.integrations.transformers.choices import Choice, Prompt
from weightrelay.integrations.transformers.sampling import sample
from weightrelay.worker.engine import Json

Made = list[tuple[Choice, Json]]


class Batch:
    def __init__(self, model: Any) -> None:
        self._model = model
        self._rows: list[Choice] = []
        self._cache: Any = None  # It has all of each row's tokens but the last.

    def __len__(self) -> int:
        return len(self._rows)

    def join(self, prompt: Prompt) -> Made:
        """Reads the prompt once, however many choices it has, and makes each one's first token."""
        with torch.inference_mode():
            cache, count = DynamicCache(), len(prompt.choices)
            logits = self._forward(torch.tensor([prompt.ids]), cache)
            cache.batch_repeat_interleave(count)
            if self._rows:
                for ours, theirs in zip(self._cache.layers, cache.layers, strict=True):
                    theirs.keys = _stack(ours.keys, theirs.keys)
                    theirs.values = _stack(ours.values, theirs.values)
            self._rows, self._cache = self._rows + prompt.choices, cache
            return _extend(prompt.choices, logits.expand(count, -1))

    def advance(self) -> Made:
        """Makes one more token for every choice that is still running."""
        with torch.inference_mode():
            self._drop_ended()
            if not self._rows:
                return []
            positions = torch.tensor([[_cached_tokens(row)] for row in self._rows])
            width = self._cache.get_seq_length()
            logits = self._forward(
                torch.tensor([row.ids[-1:] for row in self._rows]),
                self._cache,
                position_ids=positions,
                attention_mask=(torch.arange(width + 1) >= width - positions).long(),
            )
            return _extend(self._rows, logits)

    def _forward(self, ids: torch.Tensor, cache: Any, **padding: torch.Tensor) -> torch.Tensor:
        output = self._model(
            ids, past_key_values=cache, use_cache=True, logits_to_keep=1, **padding
        )
        return output.logits[:, -1].float()

    def _drop_ended(self) -> None:
        kept = [at for at, row in enumerate(self._rows) if row.is_running]
        if len(kept) == len(self._rows):
            return
        self._rows = [self._rows[at] for at in kept]
        width = max(map(_cached_tokens, self._rows), default=0)
        for layer in self._cache.layers:
            layer.keys, layer.values = layer.keys[kept, :, -width:], layer.values[kept, :, -width:]


def _cached_tokens(row: Choice) -> int:
    return len(row.prompt_ids) + len(row.ids) - 1


def _extend(choices: list[Choice], logits: torch.Tensor) -> Made:
    return [(c, c.add(*sample(row, c))) for c, row in zip(choices, logits, strict=True)]


def _stack(*caches: torch.Tensor) -> torch.Tensor:
    """Each is rows, by heads, by tokens, by features."""
    width = max(cache.shape[2] for cache in caches)
    return torch.cat([pad(cache, (0, 0, width - cache.shape[2], 0)) for cache in caches])
