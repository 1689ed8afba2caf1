"""Runs the trainer's forward pass on a few sequences, and leaves the trainer as it was."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from weightrelay.errors import BadConfig
from weightrelay.trainers.logprobs.samples import Floats, Sample

Forward = Callable[..., Any]

_ROWS_AT_ONCE = 512  # of logits. An FP32 copy of a long sequence's would take gigabytes.
_DRAWS = frozenset(
    [getattr(torch, it) for it in ("rand", "randn", "randint", "randperm", "normal")]
    + [getattr(torch, it) for it in ("rand_like", "randn_like", "randint_like")]
    + [getattr(torch.Tensor, it) for it in ("bernoulli_", "exponential_", "normal_", "uniform_")]
    + [getattr(of, it) for of in (torch, torch.Tensor) for it in ("bernoulli", "multinomial")]
)


def score(model: Any, forward: Forward, samples: Sequence[Sample]) -> list[Floats | None]:
    """Give the logprobs of each sample's tokens but the first. A pipeline's earlier stages, whose
    forward pass returns nothing, get None."""
    device = _device_of(model)
    with _as_for_inference(model), _RewindingDraws(device):
        return [_score_one(forward, it, device) for it in samples]


def _score_one(forward: Forward, sample: Sample, device: Any) -> Floats | None:
    ids = torch.tensor(sample.ids, dtype=torch.long, device=device)[None]
    inputs = {
        name: it.to(device) if isinstance(it, torch.Tensor) else it
        for name, it in sample.inputs.items()
    }
    for name in inputs.keys() & {"token_type_ids", "mm_token_type_ids"}:  # The reply is text.
        inputs[name] = torch.nn.functional.pad(
            inputs[name], (0, ids.shape[1] - inputs[name].shape[1])
        )
    return _logprobs(forward(ids, **inputs), ids)


def _device_of(model: Any) -> Any:
    """FSDP may offload the weights to the CPU, and still compute on a GPU."""
    device = next(model.parameters()).device
    is_sharded = any(
        hasattr(it, "reshard") or hasattr(it, "compute_device") for it in model.modules()
    )
    if device.type == "cpu" and is_sharded and torch.cuda.is_initialized():
        return torch.device("cuda", torch.cuda.current_device())
    return device


@contextlib.contextmanager
def _as_for_inference(model: Any) -> Iterator[None]:
    """Turn off dropout, gradients and whatever else counts only in training. The flags are set
    directly, since an override of `eval` may do more, such as merging an adapter."""
    modes = {module: module.training for module in model.modules()}
    try:
        for module in modes:
            module.training = False
        with torch.no_grad():
            yield
    finally:
        for module, is_training in modes.items():
            module.training = is_training
            # FSDP2 keeps gathered weights for a backward pass, and would use them after a step.
            if hasattr(module, "reshard"):
                module.reshard()
        torch.clear_autocast_cache()  # No gradient would flow through the casts that were cached.


class _RewindingDraws(TorchFunctionMode):  # type: ignore[misc]
    """Rewinds torch's generators after each random draw of this thread. Rewinding them once, after
    the whole pass, would make other threads draw the same numbers twice."""

    def __init__(self, device: Any) -> None:
        super().__init__()
        self._device = device

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if torch.compiler.is_compiling() or function not in _DRAWS:
            return function(*args, **(kwargs or {}))
        devices = [] if self._device.type == "cpu" else [self._device]
        with torch.random.fork_rng(devices, device_type=self._device.type):
            return function(*args, **(kwargs or {}))


def _logprobs(output: Any, ids: Any) -> Floats | None:
    if output is None:
        return None
    if isinstance(output, dict):
        output = output.get("logits")
    output = output[0] if isinstance(output, tuple) else getattr(output, "logits", output)
    if hasattr(output, "full_tensor"):  # Tensor parallelism may leave the vocabulary sharded.
        output = output.full_tensor()
    shape, length = tuple(getattr(output, "shape", ())), ids.shape[1]
    if len(shape) == 3 and shape[:2] == (1, length):
        wanted = ids[0, 1:, None].to(output.device).split(_ROWS_AT_ONCE)
        blocks = zip(output[0, :-1].split(_ROWS_AT_ONCE), wanted, strict=True)
        output = torch.cat([it.float().log_softmax(-1).gather(1, of) for it, of in blocks])
    elif shape != (1, length - 1):
        raise BadConfig(
            f"for token ids of shape (1, {length}), the forward pass gave the shape {shape}: give"
            f" LogprobCheck a forward= that returns logits of (1, {length}, vocabulary), or the"
            f" logprobs of all tokens but the first, of (1, {length - 1})"
        )
    found: Floats = output.flatten().float().cpu().numpy()
    return found
