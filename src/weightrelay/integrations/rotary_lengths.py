"""Rotary frequencies that depend on a sequence's length.

With LongRoPE or dynamic scaling, a trainer rotates all of a sequence otherwise once it has passed
some length. An engine can't know at the first token how long a rollout will get, so the two agree
only in a context within that length, or under LongRoPE after a prompt that is beyond it.
"""

import copy

from weightrelay.worker.engine import Json


def steady_length(config: Json) -> int | None:
    """None if the frequencies are the same at every length."""
    text, name = _text(config), "original_max_position_embeddings"
    for scaling in _scalings(text):
        if _is_dynamic(scaling):
            return text.get("max_position_embeddings")
        if scaling.get("short_factor") != scaling.get("long_factor"):
            return text.get(name) or scaling.get(name) or text.get("max_position_embeddings")
    return None


def long_rope_length(config: Json) -> int | None:
    """Beyond this, LongRoPE's frequencies are the same at every length again."""
    return None if any(map(_is_dynamic, _scalings(_text(config)))) else steady_length(config)


def with_long_frequencies(config: Json) -> Json:
    """At every length."""
    config = copy.deepcopy(config)
    for scaling in _scalings(_text(config)):
        for name in {"factor", "mscale"}:
            if f"long_{name}" in scaling:
                scaling[f"short_{name}"] = scaling[f"long_{name}"]
    return config


def unsteady_context(config: Json, context_length: int, flag: str) -> str | None:
    """Says what to change, if anything. `flag` sets the engine's context."""
    if (length := steady_length(config)) is None or context_length <= length:
        return None
    return (
        f"the trainer's rotary frequencies change after {length} tokens, and an engine's can't:"
        f" give it {flag} {length}, or train with a scaling that is the same at every length"
    )


def _text(config: Json) -> Json:
    return config.get("text_config") or config


def _scalings(text: Json) -> list[Json]:
    """Each kind of layer may have its own."""
    given = text.get("rope_scaling") or text.get("rope_parameters")
    every = [given, *given.values()] if isinstance(given, dict) else []
    return [it for it in every if isinstance(it, dict)]


def _is_dynamic(scaling: Json) -> bool:
    """With `alpha`, as in Hunyuan, it is so only in name."""
    return scaling.get("rope_type", scaling.get("type")) == "dynamic" and not scaling.get("alpha")
