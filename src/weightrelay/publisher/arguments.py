"""This module checks the arguments of a publish, and finds the tensors in the caller's model."""

import contextlib
import sys
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, Protocol

from weightrelay.errors import BadWeights
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.casting import casts_to_fp16
from weightrelay.publisher.previous import Files
from weightrelay.publisher.stream.pairs import Replicated, Stream
from weightrelay.publisher.tensors import Arrays, OnDisk, Tensors
from weightrelay.publisher.version import step_in


class Module(Protocol):
    def state_dict(self) -> Mapping[str, Any]: ...


Model = Module | Mapping[str, Any] | TensorFiles | Stream | Replicated


class Form(NamedTuple):
    """A form holds the arguments that decide how the weights are converted for publishing."""

    dtype: object
    merge_lora: bool
    is_quantized: bool


def recorded(labels: Mapping[str, str] | None) -> dict[str, str]:
    return {str(key): str(value) for key, value in (labels or {}).items()}


def step_label(step: Any) -> dict[str, str]:
    """Returns the step as a label. It accepts tensors and floats, in which some trainers count.

    A step that couldn't be read back from the label is refused, because it would hide a resume.
    """
    if step is None:
        return {}
    with contextlib.suppress(TypeError, ValueError, OverflowError, RuntimeError):
        label = {"step": str(int(step))}
        if step_in(label) is not None and float(step).is_integer():
            return label
    raise BadWeights(f"the step {step!r} is no whole number of up to 18 digits: give one")


def plan_tensors(
    weights: Any,
    dtype: object,
    merge_lora: bool = False,
    is_quantized: bool = False,
    ranks: int = 1,
    allows_own_code: bool = False,
) -> Callable[[], Tensors]:
    """Checks the weights, and returns a function that collects this rank's tensors.

    The checks need no other rank. Only the returned function may run torch's collectives.
    """
    if isinstance(weights, TensorFiles):
        if dtype is not None:
            raise BadWeights("files are published as they are: leave out dtype")
        tensors: Tensors = OnDisk(weights)
        return lambda: tensors
    if "torch" in sys.modules:  # If torch is not imported, these can't be torch's tensors.
        from weightrelay.publisher.torch.state import plan_state

        if own_state := plan_state(
            weights, casts_to_fp16(dtype), merge_lora, ranks, allows_own_code
        ):

            def exchange() -> Tensors:
                state = own_state()
                # A 16-bit dtype would round most of a small LoRA update out of the merged weights.
                needs_fp32 = state.has_narrow_sums and dtype is None and not is_quantized
                wanted = "float32" if needs_fp32 else dtype
                own = Arrays(state.tensors, wanted, state.uncast, state.statistics)
                own.lacking, own.elsewhere = state.lacking, state.elsewhere
                return own

            return exchange
    tensors = Arrays(weights, dtype)
    return lambda: tensors


def corrector(weights: Any, are_given: bool) -> Callable[[Files], Files] | None:
    if "transformers.modeling_utils" not in sys.modules:  # The model can't be from transformers.
        return None
    from weightrelay.publisher.torch.state import files_corrector

    return files_corrector(weights, are_given)
