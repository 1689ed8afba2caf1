"""Settings of a config.json that SGLang's model ignores, and the trainer's computes with.

No tensor shows these, so `probe` can't find them. They are those of SGLang 0.5.23.
"""

from weightrelay.errors import BadConfig
from weightrelay.integrations.rotary_lengths import unsteady_context
from weightrelay.worker.engine import Json

# The models that it runs with no sliding window, or one that is a token too wide, and the window
# that transformers has by default.
_WINDOWLESS = dict.fromkeys(
    ("mistral", "ministral", "cohere2", "cohere2_moe"), 4096
) | dict.fromkeys(("ministral3", "mixtral", "phi3", "phimoe", "starcoder2"))


def check_computes_as_configured(config: Json, context_length: int) -> None:
    text = config.get("text_config") or config
    if (window := _ignored_window(text)) and window < context_length:
        raise BadConfig(
            "SGLang doesn't keep to this model's sliding_window, and would give other logits after"
            f" {window} tokens: start it with --context-length {window}, or use another engine"
        )
    if why := unsteady_context(config, context_length, "--context-length"):
        raise BadConfig(f"SGLang could give wrong answers, since {why}")


def _ignored_window(text: Json) -> int | None:
    kind = text.get("model_type", "")
    if kind.startswith("qwen") and text.get("use_sliding_window"):
        has_one = "sliding_attention" in (text.get("layer_types") or ["sliding_attention"])
        return text.get("sliding_window", 4096) if has_one else None
    return text.get("sliding_window", _WINDOWLESS[kind]) if kind in _WINDOWLESS else None
