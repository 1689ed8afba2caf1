"""Accepts an engine's settings from a list of those that are known to be safe.

An engine has hundreds of settings, and each release adds more. Some move the weights, round them or
keep copies of them, and the engine then gives wrong answers under the right tag. A list of such
settings would always lag behind the engine, so each integration lists the safe ones instead. Any
other setting must be at its default, unless the operator names it in `trusted_settings`.

A setting is an argument (`enable_eplb`), a field of an argument (`kernel_config.moe_backend`) or an
environment variable (`VLLM_USE_DEEP_GEMM`). An integration refuses the settings that it knows to be
wrong by itself, with the reason, so `trusted_settings` never overrides those.
"""

import json
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

from weightrelay.errors import BadConfig


def changed_settings(values: Mapping[str, Any], defaults: Mapping[str, Any]) -> Iterator[str]:
    """Yields the names of the settings that are not at their defaults.

    Where both are mappings, it yields the fields that differ, as `setting.field`. A setting that
    has no default counts as changed unless it is None.
    """
    for name, value in values.items():
        default = defaults.get(name)
        if isinstance(value, Mapping) and isinstance(default, Mapping):
            yield from (f"{name}.{field}" for field in changed_settings(value, default))
        elif value != default:
            yield name


def unlisted(names: Iterable[str], listed: Collection[str]) -> list[str]:
    """Returns the names that the list doesn't cover. A listed setting covers all of its fields."""
    known = {_plain(name) for name in listed}

    def is_covered(name: str) -> bool:
        parts = _plain(name).split(".")
        return any(".".join(parts[: end + 1]) in known for end in range(len(parts)))

    return sorted({name for name in names if not is_covered(name)})


def check_trusted(engine: str, unknown: Iterable[str], trusted: Collection[str]) -> None:
    """Raises BadConfig unless the operator trusts each setting that isn't known to be safe."""
    if names := [_spelled(name) for name in unlisted(unknown, trusted)]:
        raise BadConfig(
            f"{engine} was started with {', '.join(names)}, which weightrelay doesn't know to be"
            " safe. Leave that out. If you are sure that it neither moves, rounds nor copies the"
            f" weights, add trusted_settings = {json.dumps([*trusted, *names])} to [engine.options]"
        )


def _plain(name: str) -> str:
    return name.lstrip("-").replace("-", "_")


def _spelled(name: str) -> str:
    """Spells an argument as the command line does, and leaves a variable's name as it is."""
    argument, dot, fields = _plain(name).partition(".")
    return name if argument.isupper() else f"--{argument.replace('_', '-')}{dot}{fields}"
