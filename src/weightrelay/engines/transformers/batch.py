"""The choices that are generated together, one for each row of a cache that is padded on the left.

A forward pass on a CPU is mostly the reading of the weights, so more rows cost little more. But a
row must get what it would get alone, so rows that would change each other take separate passes.
"""

import math
from collections.abc import Callable, Hashable
from typing import Any

import torch
from torch.nn.functional import pad
from transformers import DynamicCache

from weightrelay.engines.transformers.choices import Choice, Prompt, Step, Token
from weightrelay.engines.transformers.sampling import reported, sample
from weightrelay.errors import BadConfig

_SCORED_AT_ONCE = 512  # tokens of a prompt. The logits of a long one would take gigabytes.

Made = list[tuple[Choice, Step]]


def can_pad(model: Any) -> bool:
    """Tries a batch. A model that ignores `position_ids` would count the padding as tokens, and
    one that doesn't count them from 0, such as RoBERTa, would be misled by ours.
    Raises BadConfig if it doesn't keep its past in the cache."""

    def logits_at(position: int) -> torch.Tensor:
        _forward(model, torch.tensor([[0, 1]] * 2), cache := DynamicCache())
        if {layer.get_seq_length() for layer in cache.layers} != {2}:
            kind = model.config.model_type
            raise BadConfig(
                f"{kind} keeps its past otherwise than as keys and values: use another engine"
            )
        ids, positions = torch.tensor([[2]] * 2), torch.tensor([[position]] * 2)
        mask = torch.tensor([[1, 1, 1], [0, 1, 1]])
        return _forward(model, ids, cache, position_ids=positions, attention_mask=mask)

    def unpadded(**given: torch.Tensor) -> torch.Tensor:
        _forward(model, torch.tensor([[0, 1]] * 2), cache := DynamicCache())
        return _forward(model, torch.tensor([[2], [3]]), cache, **given)

    with torch.inference_mode():
        ignores = torch.allclose(logits_at(2), logits_at(3), rtol=0, atol=0, equal_nan=True)
        ours = unpadded(position_ids=torch.tensor([[2]] * 2))
        if not torch.allclose(ours, unpadded(), rtol=0, atol=0, equal_nan=True):
            return False
    # Llama 4 heeds them in some layers. The others scale their queries by the cache's width.
    return not (ignores or getattr(model.config.get_text_config(), "attn_temperature_tuning", 0))


class Batch:
    def __init__(self, model: Any, *, pads: bool) -> None:
        self._model, self._pads = model, pads
        self._short_tokens = _long_rope_tokens(model.config.get_text_config())
        self._groups: dict[Hashable, _Group] = {}

    def __len__(self) -> int:
        return sum(map(len, self._groups.values()))

    def join(self, prompt: Prompt) -> Made:
        if prompt.reply.asked.echo:
            echo = prompt.choices[0].echo_of(self._score(prompt))
            for choice in prompt.choices:
                choice.begin_with(echo)
        return self._join(prompt.ids, prompt.choices)

    def unfinished(self) -> list[Prompt]:
        """What another batch must read, to go on with each choice that is still running."""
        rows = [row for group in self._groups.values() for row in group.take(lambda _: True)]
        return [Prompt(row.reply, row.prompt_ids + row.ids, [row]) for row in rows]

    def advance(self) -> Made:
        """Makes one more token for every choice that is still running."""

        def turns_long(row: Choice) -> bool:
            return _cached_tokens(row) == self._short_tokens

        turning = [row for group in self._groups.values() for row in group.take(turns_long)]
        self._groups = {kind: group for kind, group in self._groups.items() if len(group)}
        made = [it for group in self._groups.values() for it in group.advance()]
        for row in turning:  # Its keys were made with the short frequencies.
            made += self._join(row.prompt_ids + row.ids, [row])
        return made

    def _score(self, prompt: Prompt) -> list[tuple[Token, list[Token]]]:
        """Give the logprobs of a prompt's tokens but the first, if the request asks for any."""
        ids, count, cache = prompt.ids, prompt.reply.asked.top_count, DynamicCache()
        # LongRoPE chooses its frequencies by the length so far, so it must read all in one pass.
        size = len(ids) if len(ids) > self._short_tokens else _SCORED_AT_ONCE
        scored = []
        with torch.inference_mode():
            for at in range(0, len(ids), size) if count is not None else ():
                some = torch.tensor([ids[at : at + size]])
                logits = self._model(some, past_key_values=cache, use_cache=True).logits[0]
                rows = zip(logits, ids[at + 1 :], strict=False)
                scored += [reported(row.float().log_softmax(-1), it, count) for row, it in rows]
        return scored

    def _join(self, ids: list[int], choices: list[Choice]) -> Made:
        kind = len(ids) > self._short_tokens if self._pads else object()
        return self._groups.setdefault(kind, _Group(self._model, self._pads)).join(ids, choices)


class _Group:
    """Rows that share each forward pass."""

    def __init__(self, model: Any, pads: bool) -> None:
        self._model, self._pads = model, pads
        self._rows: list[Choice] = []
        self._cache: Any = None  # It has all of each row's tokens but the last.

    def __len__(self) -> int:
        return len(self._rows)

    def join(self, ids: list[int], choices: list[Choice]) -> Made:
        """Reads the prompt once, however many choices it has, and makes each one's first token."""
        with torch.inference_mode():
            cache, count = DynamicCache(), len(choices)
            logits = _forward(self._model, torch.tensor([ids]), cache)
            cache.batch_repeat_interleave(count)
            if self._rows:
                for ours, theirs in zip(self._cache.layers, cache.layers, strict=True):
                    theirs.keys = _stack(ours.keys, theirs.keys)
                    theirs.values = _stack(ours.values, theirs.values)
            self._rows, self._cache = self._rows + choices, cache
            return _extend(choices, logits.expand(count, -1))

    def advance(self) -> Made:
        """Makes one more token for every row."""
        with torch.inference_mode():
            positions = torch.tensor([[_cached_tokens(row)] for row in self._rows])
            width = self._cache.get_seq_length()
            padding = {"attention_mask": (torch.arange(width + 1) >= width - positions).long()}
            if self._pads:
                padding["position_ids"] = positions
            ids = torch.tensor([row.ids[-1:] for row in self._rows])
            return _extend(self._rows, _forward(self._model, ids, self._cache, **padding))

    def take(self, leaves: Callable[[Choice], bool]) -> list[Choice]:
        """Removes the rows that leave, and those that have ended. Returns the former."""
        left = [row for row in self._rows if row.is_running and leaves(row)]
        with torch.inference_mode():
            self._keep(
                [at for at, row in enumerate(self._rows) if row.is_running and row not in left]
            )
        return left

    def _keep(self, kept: list[int]) -> None:
        if len(kept) == len(self._rows):
            return
        self._rows = [self._rows[at] for at in kept]
        width = max(map(_cached_tokens, self._rows), default=0)
        for layer in self._cache.layers:
            layer.keys, layer.values = layer.keys[kept, :, -width:], layer.values[kept, :, -width:]


def _forward(model: Any, ids: torch.Tensor, cache: Any, **padding: torch.Tensor) -> torch.Tensor:
    output = model(ids, past_key_values=cache, use_cache=True, logits_to_keep=1, **padding)
    return output.logits[:, -1].float()


def _long_rope_tokens(config: Any) -> float:
    """Beyond this length, LongRoPE turns to other frequencies, for every row of the pass."""
    rope = getattr(config, "rope_parameters", None) or {}
    kinds = [it for it in (rope, *rope.values()) if isinstance(it, dict)]  # maybe by type of layer
    long = (it for it in kinds if it.get("rope_type") == "longrope")
    return float(min((it["original_max_position_embeddings"] for it in long), default=math.inf))


def _cached_tokens(row: Choice) -> int:
    return len(row.prompt_ids) + len(row.ids) - 1


def _extend(choices: list[Choice], logits: torch.Tensor) -> Made:
    return [(c, c.add(*sample(row, c))) for c, row in zip(choices, logits, strict=True)]


def _stack(*caches: torch.Tensor) -> torch.Tensor:
    """Each is rows, by heads, by tokens, by features."""
    width = max(cache.shape[2] for cache in caches)
    return torch.cat([pad(cache, (0, 0, width - cache.shape[2], 0)) for cache in caches])
