"""Finds settings with which vLLM's replies would not be those of the version in their tag.

It looks at what vLLM has made of its arguments, since each can be given in several ways.
"""

from typing import Any

from weightrelay.integrations.rotary_lengths import long_rope_length, unsteady_context

# A request's `max_tokens` only ends it, and with these values the others change nothing.
_NEUTRAL = {"temperature": [1], "top_p": [1], "top_k": [0, -1], "repetition_penalty": [1]}


def unsound_setting(config: Any) -> str | None:
    """Takes a `VllmConfig`, and says what to leave out, if anything."""
    model = config.model_config
    if model.quantization and model.model_arch_config.quantization_config is None:
        return "vLLM would quantize them: leave out --quantization, or publish them quantized"
    if model.generation_config not in ("auto", "vllm"):
        return "another folder would give the end tokens: leave out --generation-config"
    if model.logprobs_mode.endswith("logits"):
        return "replies would have logits for logprobs: leave out --logprobs-mode"
    if (bias := _hidden_bias(config)) is not None:
        return f"samples would not follow their logprobs: {bias}"
    if longest_refused(config):
        return None
    return unsteady_context(model.hf_text_config.to_dict(), model.max_model_len, "--max-model-len")


def longest_refused(config: Any) -> int:
    """In a context beyond LongRoPE's original length, vLLM has the long frequencies for every
    sequence. Only after a longer prompt are those sure to be the trainer's. 0 for any other."""
    model = config.model_config
    length = long_rope_length(model.hf_text_config.to_dict())
    return length if length and length < model.max_model_len else 0


def _hidden_bias(config: Any) -> str | None:
    model = config.model_config
    if config.watermark_config:
        return "leave out --watermark-config"
    if getattr(config.speculative_config, "rejection_sample_method", None) == "synthetic":
        return "leave out the synthetic rejection_sample_method"
    if model.logprobs_mode == "processed_logprobs":  # These show all that the rest would do.
        return None
    if model.logits_processors:
        return "leave out --logits-processors"
    for name, value in model.get_diff_sampling_param().items():
        if name != "max_tokens" and value not in _NEUTRAL.get(name, [0]):
            return (
                f"it has defaults which set {name}, so give it --generation-config vllm, and no"
                " --override-generation-config"
            )
    return None
