"""Finds settings with which vLLM's replies might not be those of the version in their tag.

`unsound_setting` finds those that are known to be harmful. It looks at what vLLM has made of its
arguments, since each can be given in several ways. `unknown_arguments` and `unknown_variables` find
those that are not known to be safe, which a worker accepts only on the operator's word.
"""

import dataclasses
import os
from typing import Any

from weightrelay.integrations.rotary_lengths import long_rope_length, unsteady_context
from weightrelay.integrations.safe_settings import changed_settings, unlisted
from weightrelay.integrations.vllm.known_settings import SAFE_ARGUMENTS, SAFE_VALUES, SAFE_VARIABLES

# A request's `max_tokens` only ends it, and with these values the others change nothing.
_NEUTRAL = {"temperature": [1], "top_p": [1], "top_k": [0, -1], "repetition_penalty": [1]}


def unknown_arguments(arguments: Any) -> list[str]:
    """Takes vLLM's parsed command line, which includes what its `--config` file says."""
    from vllm.entrypoints.launchers.cli_args import make_arg_parser
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    parser = make_arg_parser(FlexibleArgumentParser())
    # Some arguments are absent from the result unless they are given.
    parsed = dict.fromkeys(it.dest for it in parser._actions) | vars(parser.parse_args([]))
    defaults = {name: _with_fields(it) for name, it in parsed.items()}
    given = {name: _with_fields(getattr(arguments, name, it)) for name, it in parsed.items()}
    defaults["speculative_config"] = {} if given["speculative_config"] else None

    def has_safe_value(name: str) -> bool:
        argument, _, field = name.partition(".")
        value = given[argument][field] if field else given[argument]
        return value in SAFE_VALUES[name]

    changed = unlisted(changed_settings(given, defaults), SAFE_ARGUMENTS)
    return [name for name in changed if not (name in SAFE_VALUES and has_safe_value(name))]


def unknown_variables() -> list[str]:
    """Looks at this process's variables that vLLM reads. Others may begin with VLLM_ too, such as
    those that Kubernetes sets for a service of that name."""
    from vllm.envs import environment_variables as readers

    def is_at_default(name: str) -> bool:
        value, text = readers[name](), os.environ.pop(name)
        try:
            return bool(value == readers[name]())
        finally:
            os.environ[name] = text

    given = (name for name in readers if name.startswith("VLLM_") and name in os.environ)
    return [name for name in unlisted(given, SAFE_VARIABLES) if not is_at_default(name)]


def _with_fields(value: Any) -> Any:
    if not dataclasses.is_dataclass(value):
        return value
    return {it.name: getattr(value, it.name) for it in dataclasses.fields(value)}


def unsound_setting(config: Any) -> str | None:
    """Takes a `VllmConfig`, and says what to leave out, if anything."""
    model = config.model_config
    if config.parallel_config.enable_eplb:
        return (
            "it would move experts, and a load would put them back in their first places: leave"
            " out --enable-eplb and --enable-elastic-ep"
        )
    if (rounding := _rounding(model)) is not None:
        return f"vLLM would quantize the weights: {rounding}"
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


def _rounding(model: Any) -> str | None:
    from vllm import envs

    if model.quantization and model.model_arch_config.quantization_config is None:
        return "leave out --quantization, or publish them quantized"
    online = model.quantization_config  # It may also say only how inputs are quantized.
    kinds = [online.linear, online.moe] if online else []
    if (online and online.targets) or any(it and it.weight for it in kinds):
        return "leave out --quantization and --quantization-config"
    rounds_latents = envs.VLLM_ROCM_USE_AITER_FP8BMM or envs.VLLM_ROCM_USE_AITER_FP4BMM
    if model.use_mla and envs.VLLM_ROCM_USE_AITER and rounds_latents:
        return "set VLLM_ROCM_USE_AITER_FP8BMM=0 and VLLM_ROCM_USE_AITER_FP4BMM=0"
    return None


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
