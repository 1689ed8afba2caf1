"""Chooses the check's limits from what makes a sound trainer and engine round differently.

The limits come from sound pairs of real models and engines, by benchmarks/logprobs.
journal/logprob-check.md has those figures.
"""

import re
from dataclasses import dataclass
from typing import Any, Self


@dataclass(frozen=True)
class Limits:
    mean: float  # of the absolute differences of the logprobs
    slope: float  # of the differences against the logprobs
    small_sample: float = 0.0  # The slope of n tokens may exceed its limit by this / sqrt(n).
    factor: float = 1.0  # multiplies both limits, and their allowances


DENSE = Limits(mean=0.12, slope=0.02, small_sample=0.12)
EXPERTS = Limits(mean=0.18, slope=0.04)
QUANTIZED_CACHE = Limits(mean=0.27, slope=0.04)
QUANTIZED_WEIGHTS = Limits(mean=0.27, slope=0.04, factor=1.5)

_EXPERTS = re.compile(r"expert|moe|router", re.IGNORECASE)
_EIGHT_BITS = re.compile(r"float8|fp8|transformer_engine|bitsandbytes", re.IGNORECASE)


@dataclass(frozen=True)
class Rounding:
    """These are the properties of a model that make a sound pair differ by more."""

    has_experts: bool = False
    is_quantized: bool = False  # on either side

    @classmethod
    def of(cls, model: Any) -> Self:
        """Read them from the names of a torch module's parts, and of their classes."""
        kinds = {type(it) for it in model.modules()}
        names = [name for name, _ in model.named_parameters()] + [it.__name__ for it in kinds]
        return cls(
            has_experts=any(map(_EXPERTS.search, names)),
            is_quantized=any(_EIGHT_BITS.search(f"{it.__module__}.{it.__name__}") for it in kinds),
        )

    def limits(self, *, has_plain_cache: bool) -> Limits:
        if self.is_quantized:
            return QUANTIZED_WEIGHTS
        if not has_plain_cache:
            return QUANTIZED_CACHE
        return EXPERTS if self.has_experts else DENSE
