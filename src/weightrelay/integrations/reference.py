"""Compares an engine's logprobs with those that transformers computes from the very same weights.

An engine may ignore a setting of config.json, or heed one that transformers ignores. Every tensor
then fits, and no list can name all such settings. Rounding differs too, by an amount that depends
on the model. So transformers computes twice, in FP32 and in the weights' own dtype, and the gap
between those two says how far off an engine may be.

`reference_in` runs this module in an environment that has transformers, on the CPU.
"""

import asyncio
import json
import sys
from collections import Counter
from pathlib import Path
from statistics import median
from typing import Any

import msgspec

from weightrelay.integrations.fit import ask_python, blank_model
from weightrelay.worker.engine import Json

# For the median token. A mean would be ruled by the few that rounding sends to another expert.
_LEAST_TOLERANCE, _TIMES_ROUNDING = 0.02, 5
# transformers stacks a model's experts in a copy. All else stays in the buffer.
_MOST_COPIED_BYTES = 8 << 30
_TIMEOUT_S = 300  # half of the time that a load has by default


class Reference(msgspec.Struct, frozen=True):
    """The logprob of each token after the first."""

    exact: list[float] = []
    rounded: list[float] = []
    unknown: str | None = None  # why transformers can't tell

    def departure(self, logprobs: list[float]) -> str | None:
        """Says how far these are off, if rounding doesn't explain it."""
        if self.unknown:
            return None
        gap, rounding = (
            median(abs(one - other) for one, other in zip(it, self.exact, strict=True))
            for it in (logprobs, self.rounded)
        )
        if gap <= max(_LEAST_TOLERANCE, _TIMES_ROUNDING * rounding):
            return None
        return f"its logprobs are off by {gap:.3f}, where rounding explains {rounding:.3f}"


async def reference_in(
    python: str, environment: dict[str, str], config: Json, path: Path, tokens: list[int]
) -> Reference:
    try:
        given = config, str(path), tokens
        async with asyncio.timeout(_TIMEOUT_S):
            printed = await ask_python(python, ["-m", __name__], given, environment)
        return msgspec.json.decode(printed, type=Reference)
    except (ChildProcessError, msgspec.DecodeError) as error:  # It lacks the model, or overflows.
        return Reference(unknown=str(error))
    except TimeoutError:
        return Reference(unknown=f"it takes over {_TIMEOUT_S} s on this host's processors")


def reference_of(config: Json, path: str, tokens: list[int]) -> Reference:
    import torch
    from safetensors.torch import load_file

    if config.get("quantization_config") or config.get("compression_config"):
        return Reference(unknown="engines round a quantized model's activations in their own ways")
    tensors = load_file(path)  # a private mapping
    if sum(it.nbytes for name, it in tensors.items() if "experts." in name) > _MOST_COPIED_BYTES:
        return Reference(unknown="a copy of its experts would take too much memory")
    counts = Counter[Any]()
    for tensor in tensors.values():
        counts[tensor.dtype] += tensor.numel()
    blank, [(dtype, _)] = blank_model(config), counts.most_common(1)  # as an engine picks its own
    model, report = type(blank).from_pretrained(
        None,
        config=blank.config,
        state_dict=tensors,
        dtype=dtype,
        output_loading_info=True,
        attn_implementation="eager",  # The default leaves out a cap on the scores.
    )
    if report["missing_keys"]:
        return Reference(unknown=f"its model also has {min(report['missing_keys'])}")

    def logprobs() -> list[float]:
        with torch.no_grad():
            logits = model(input_ids=torch.tensor([tokens]), use_cache=False).logits[0, :-1]
        return list(logits.float().log_softmax(-1)[range(len(logits)), tokens[1:]].tolist())

    rounded = logprobs()
    _widen_in_turn(model)
    return Reference(logprobs(), rounded)


def _widen_in_turn(model: Any) -> None:
    """Has it compute in FP32, with only one of its layers in that dtype at a time."""
    from transformers.modeling_layers import GradientCheckpointingLayer

    layers = [it for it in model.modules() if isinstance(it, GradientCheckpointingLayer)]
    narrow = {it: it.data for layer in layers for it in layer.parameters()}

    def widen(layer: Any, *_: object) -> None:
        for parameter in layer.parameters():
            parameter.data = parameter.data.float()

    def put_back(layer: Any, *_: object) -> None:
        for parameter in layer.parameters():
            parameter.data = narrow[parameter]

    for layer in layers:
        layer.register_forward_pre_hook(widen)
        layer.register_forward_hook(put_back)
    for parameter in set(model.parameters()) - narrow.keys():
        parameter.data = parameter.data.float()


if __name__ == "__main__":
    print("\n" + msgspec.json.encode(reference_of(*json.load(sys.stdin))).decode(), flush=True)
