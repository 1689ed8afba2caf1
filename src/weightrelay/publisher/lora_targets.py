"""This module handles the part of a LoRA configuration that gives each layer's rank and scale.

Each process of a pipeline knows only its own layers, so their configurations are merged into one.
"""

import re
from collections import Counter
from collections.abc import Container, Iterable
from typing import Any, NamedTuple

import msgspec

from weightrelay.weights.adapter import padded


class Target(NamedTuple):
    rank: int
    alpha: float
    is_parameter: bool


def settings_of(targets: dict[str, Target]) -> dict[str, Any]:
    rank, rank_pattern = _usual_and_others({name: it.rank for name, it in targets.items()})
    alpha, alpha_pattern = _usual_and_others({name: it.alpha for name, it in targets.items()})
    return {
        "r": rank,
        "rank_pattern": rank_pattern,
        "lora_alpha": int(alpha) if alpha.is_integer() else alpha,
        "alpha_pattern": alpha_pattern,
        "target_modules": sorted(name for name, it in targets.items() if not it.is_parameter),
        "target_parameters": sorted(name for name, it in targets.items() if it.is_parameter),
    }


def encoded(config: dict[str, Any]) -> bytes:
    return padded(msgspec.json.encode(config, order="sorted"))


def joined(configs: Iterable[bytes]) -> bytes:
    """Merges the ranks' configurations. It returns b"" if they are equal or contradict each other,
    and they are then compared like any replicated tensor."""
    if len(distinct := set(filter(None, configs))) < 2:
        return b""
    whole, targets = dict[str, Any](), dict[str, Target]()
    try:
        for config in map(msgspec.json.decode, distinct):
            own = _targets_in(config)
            rest = {key: config[key] for key in config.keys() - settings_of(own).keys()}
            if any(targets.setdefault(name, it) != it for name, it in own.items()):
                return b""
            if any(whole.setdefault(key, it) != it for key, it in rest.items()):
                return b""
    except (ValueError, LookupError, TypeError, AttributeError):
        # The caller has supplied a configuration of its own.
        return b""
    return encoded(whole | settings_of(targets))


def adds_only_others_layers(whole: bytes, own: bytes, held: Container[str]) -> bool:
    """Says whether `whole` adds only layers that this rank doesn't hold. Ranks that hold the same
    layer must agree on whether it has LoRA."""
    theirs, ours = (_targets_in(msgspec.json.decode(it)) for it in (whole, own))
    return not any(it in held or f"{it}.weight" in held for it in theirs.keys() - ours.keys())


def _targets_in(config: dict[str, Any]) -> dict[str, Target]:
    return {
        name: Target(
            config["rank_pattern"].get(re.escape(name), config["r"]),
            float(config["alpha_pattern"].get(re.escape(name), config["lora_alpha"])),
            key == "target_parameters",
        )
        for key in ("target_modules", "target_parameters")
        for name in config[key]
    }


def _usual_and_others(values: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """Returns the most common value, and patterns for the rest. Names break ties, so the result
    doesn't depend on how the layers are divided among the ranks."""
    [(usual, _)] = Counter(values[name] for name in sorted(values)).most_common(1)
    return usual, {re.escape(name): it for name, it in values.items() if it != usual}
