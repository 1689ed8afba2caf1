"""Runs in SGLang's schedulers, and makes a load either exact or a failure that the worker hears of.

By itself SGLang loads the policy's tensors into its draft model too, dies of any error in a load,
and quantizes some FP8 weights again with other scales, without saying so.
"""

import contextlib
import logging
from collections.abc import Callable
from contextvars import ContextVar
from functools import partial
from typing import Any

import msgspec

from weightrelay.integrations.sglang import repacking
from weightrelay.integrations.sglang.patching import Patching, of_all_ranks
from weightrelay.integrations.sglang.wire import WOULD_ROUND, Manifest, with_refusal

_log = logging.getLogger(__name__)

# For each kind of rounding in the current load, how the user can avoid it.
_roundings: set[str] = set()

# The update that the scheduler is handling. SGLang passes on only its path and its format.
_request: ContextVar[Any] = ContextVar("request", default=None)

_POWERS_OF_TWO = (
    'DeepGEMM on this GPU takes only scales that are powers of two: publish with quantize="fp8_'
    'block_ue8m0", or start SGLang with SGLANG_ENABLE_JIT_DEEPGEMM=0'
)
_JOINED = (
    "it gives the matrices that it joins one scale between them: publish a scale for each row or"
    " block, or the same scale for each of those matrices"
)
_LATENT = "it keeps kv_b_proj with only one scale: publish that matrix unquantized"


def _only_the_policy(select: Callable[..., Any], updater: Any, selector: str = "all") -> Any:
    """Leaves a draft model's own weights alone. They change only how fast tokens are made."""
    return select(updater, "target" if selector == "all" else selector)


def _handle(handle: Callable[..., Any], manager: Any, request: Any) -> Any:
    before = _request.set(request)
    try:
        return handle(manager, request)
    finally:
        _request.reset(before)


def _carry_out(load: Callable[..., tuple[bool, str]], updater: Any) -> tuple[bool, str]:
    """Takes a patch or a step of the trial if the request has one, and otherwise loads in full."""
    if (request := _request.get()) is None:
        return load()
    patching: Patching = updater.get_model_runner().weightrelay_patching
    manifest = msgspec.convert(request.manifest or {}, Manifest)
    order, label, refusal = manifest.order, request.weight_version, ""
    if order and (order.patch or order.trial):
        refusal = patching.carry_out(order, manifest, request.model_path, label)
        if refusal or order.trial:
            _roundings.clear()  # It has rounded made-up weights, or is about to load again.
        if not refusal:
            return True, "Patched."
    patching.forget()
    if order and not order.reads_buffer:
        return False, with_refusal("Not patched.", refusal)
    skipped = set(manifest.skipped)
    is_done, message = load(weight_name_filter=lambda name: name not in skipped)
    if is_done and order:
        patching.note_full_load(order, label)
    return is_done, with_refusal(message, refusal) if is_done else message


def _update(update: Callable[..., Any], updater: Any, *given: Any, **named: Any) -> Any:
    """Returns whether all ranks have loaded exactly. SGLang would report only its first rank."""
    from sglang.srt.model_loader.utils import set_default_torch_dtype

    _roundings.clear()
    try:
        is_done, message = _carry_out(partial(update, updater, *given, **named), updater)
    except Exception as error:
        _log.exception("A load has failed")
        is_done, message = False, f"{type(error).__name__}: {error}"
    if not is_done:
        with contextlib.suppress(Exception), set_default_torch_dtype(updater.model_config.dtype):
            repacking.repack_the_rest(updater.get_model())
    elif _roundings:
        is_done, message = False, f"{WOULD_ROUND}, since {min(_roundings)}"
    return min(of_all_ranks((is_done, message)))


def _with_powers_of_two(quantize: Callable[..., Any], *given: Any, **named: Any) -> Any:
    """Notes whether DeepGEMM's scales change any value. Published powers of two never do."""
    from sglang.srt.layers.quantization.fp8_utils import block_quant_dequant

    weight, scales = quantize(*given, **named)
    values = given[0] if given else named["weight_dequant"]
    if not block_quant_dequant(weight, scales, [128, 128], values.dtype).equal(values):
        _roundings.add(_POWERS_OF_TWO)
    return weight, scales


def _with_largest_scale(
    quantize: Callable[..., Any], weight: Any, weight_scale: Any, logical_widths: list[int]
) -> Any:
    # A matrix that the checkpoint has joined already leaves the other scales at a negative default.
    if len(weight_scale[weight_scale > 0].unique()) > 1:
        _roundings.add(_JOINED)
    return quantize(weight, weight_scale, logical_widths)


def _experts_with_largest_scale(repack: Callable[..., None], method: Any, layer: Any) -> None:
    scales = getattr(layer, "w13_weight_scale", None)
    if scales is not None and scales.shape[1:] == (2,) and (scales[:, 0] != scales[:, 1]).any():
        _roundings.add(_JOINED)
    repack(method, layer)


def _with_one_scale(quantize: Callable[..., Any], *given: Any, **named: Any) -> Any:
    _roundings.add(_LATENT)
    return quantize(*given, **named)


_KINDS = "layers.quantization"
HOOKS: dict[str, Callable[..., Any]] = {
    "managers.scheduler_components.weight_updater.SchedulerWeightUpdaterManager"
    "._select_runners": _only_the_policy,
    "managers.scheduler_components.weight_updater.SchedulerWeightUpdaterManager"
    ".update_weights_from_disk": _handle,
    "model_executor.model_runner_components.weight_updater.WeightUpdater"
    ".update_weights_from_disk": _update,
    # Its checksums then cover the stored bytes. It can't dequantize every repacked tensor.
    "utils.weight_checker_comparator.select_comparable_weight": lambda *_: None,
    f"{_KINDS}.fp8_utils.quant_weight_ue8m0": _with_powers_of_two,
    f"{_KINDS}.fp8_utils.block_quant_to_tensor_quant": _with_one_scale,
    f"{_KINDS}.fp8_utils.channel_quant_to_tensor_quant": _with_one_scale,
    f"{_KINDS}.utils.requantize_with_max_scale": _with_largest_scale,
    f"{_KINDS}.fp8.Fp8MoEMethod.process_weights_after_loading": _experts_with_largest_scale,
    f"{_KINDS}.compressed_tensors.schemes.compressed_tensors_w8a8_fp8_moe"
    ".CompressedTensorsW8A8Fp8MoE.process_weights_after_loading": _experts_with_largest_scale,
}
