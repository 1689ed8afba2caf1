"""Weights for a trial, which have a model's full shapes and need next to no memory or time.

Each is a view of one short sequence of random numbers, repeated: `weight[i, j]` is its element
`i + j`. Any code can use it as a tensor, and a product with it needs only its first rows.
"""

import zlib
from collections.abc import Container, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

import numpy as np
import torch

from weightrelay.publisher.torch.draws import OwnDraws

_PERIOD = 127  # A prime, so that no two heads are alike.
_MARK = "_is_of_a_trial"  # on the tensors that a trial may change
_NARROW = torch.bfloat16, torch.float16, torch.float8_e4m3fn, torch.float8_e5m2
_LARGE = 1 << 24  # elements of a weight that is not worth laying out


def made_up(name: str, shape: Sequence[int], gain: float = 1.0) -> Any:
    """The same for the same name. A product with it is about `gain` times as large as its input."""
    start = zlib.crc32(name.encode()) % _PERIOD
    if len(shape) < 2:
        values = _sequence(0.2, sum(shape)).as_strided(shape, [1] * len(shape), start)
        values = values + (not name.endswith("bias"))
    else:  # Inputs repeat as the weights do, so their sum grows faster than a random one.
        spread = gain * min(shape[-1], _PERIOD) ** 0.5 / max(shape[-1], 1)
        values = _sequence(spread, sum(shape)).as_strided(shape, [1] * len(shape), start)
    return _marked(torch.nn.Parameter(values, requires_grad=False))


def made_up_states(width: int) -> Any:
    """One token's, which are like no row of a weight."""
    return _sequence(1, width, seed=1)[:width]


@lru_cache(maxsize=64)
def _sequence(spread: float, length: int, seed: int = 0) -> Any:
    once = np.random.default_rng(seed).standard_normal(_PERIOD, np.float32)
    return torch.from_numpy(np.tile(spread * (once - once.mean()), length // _PERIOD + 2))


@contextmanager
def apart(of_a_batch: Container[int] = ()) -> Iterator[None]:
    """From the trainer's tensors, devices, random numbers and other ranks, and in FP32. Using a
    tensor whose id is in `of_a_batch` raises."""
    with (
        torch.inference_mode(False),
        torch.enable_grad(),
        torch.device("cpu"),
        _Operations(of_a_batch),
        _Kernels(),
    ):
        yield


class _Operations(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Any tensor from outside is replaced by a copy. Precision and dropout change no policy."""

    def __init__(self, of_a_batch: Container[int]) -> None:
        super().__init__()
        self._of_a_batch = of_a_batch
        self._copies: dict[int, tuple[Any, Any]] = {}  # with the original, so that its id lasts

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        args, name = self._own(args), function.__name__
        kwargs = {key: self._own(it) for key, it in (kwargs or {}).items()}
        if name in ("half", "bfloat16"):
            return _marked(args[0].float())
        is_needless = name == "contiguous" and args[0].numel() > _LARGE and _is_made_up(args[0])
        if is_needless or name in ("cuda", "dropout", "backward"):
            return args[0]
        if not torch.is_autocast_enabled("cpu"):
            return _marked(function(*args, **kwargs))
        with torch.autocast("cpu", enabled=False):
            return _marked(function(*args, **kwargs))

    def _own(self, value: Any) -> Any:
        if type(value) in (list, tuple):
            return type(value)(map(self._own, value))
        if isinstance(value, torch.dtype):
            return torch.float32 if value in _NARROW else value
        if isinstance(value, torch.device | str):
            return "cpu" if str(value).startswith("cuda") else value
        if not torch.is_tensor(value) or hasattr(value, _MARK):
            return value
        if id(value) in self._of_a_batch:
            raise RuntimeError("it uses what was recorded for other tokens")
        if id(value) not in self._copies:
            if not has_values(value):
                raise RuntimeError("a tensor that it uses is sharded, or has no values")
            dtype = self._own(value.dtype)
            self._copies[id(value)] = value, _marked(value.detach().to("cpu", dtype, copy=True))
        return self._copies[id(value)][1]


def has_values(tensor: Any) -> bool:
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or tensor.is_meta:
        return False
    try:  # Some backends have no storage, and FSDP1 frees its own.
        return bool(tensor.untyped_storage().nbytes() or not tensor.numel())
    except RuntimeError:
        return False


def _marked(made: Any) -> Any:
    if isinstance(made, list | tuple):
        for part in made:
            _marked(part)
    elif torch.is_tensor(made):
        made = made.float() if made.dtype in _NARROW else made
        setattr(made, _MARK, True)
    return made


class _Kernels(OwnDraws):
    def __torch_dispatch__(self, kernel: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if "c10d" in kernel.namespace:
            raise RuntimeError("it enters a collective")
        if kernel is torch.ops.aten.mm.default and _is_made_up(args[1]):
            return _product(*args)
        if kernel is torch.ops.aten.mm.default and _is_made_up(args[0]):
            return _product(args[1].T, args[0].T).T.contiguous()
        if kernel is torch.ops.aten.addmm.default and _is_made_up(args[2]) and not kwargs:
            return args[0] + _product(*args[1:])
        if kernel is torch.ops.aten.bmm.default and len(args[1]) and _is_made_up(args[1][0]):
            return torch.stack([_product(*it) for it in zip(*args, strict=True)])
        return super().__torch_dispatch__(kernel, _, args, kwargs)


def _is_made_up(matrix: Any) -> bool:
    """In no other matrix do the rows overlap."""
    return bool(matrix.stride() == (1, 1) and min(matrix.shape) > 1)


def _product(rows: Any, weight: Any) -> Any:
    inputs, outputs = weight.shape
    if rows.shape[1] != inputs:
        raise RuntimeError(f"can't multiply {rows.shape} by {weight.shape}")
    rounds = -(-inputs // _PERIOD)
    padded = torch.nn.functional.pad(rows, (0, rounds * _PERIOD - inputs))
    folded = padded.reshape(len(rows), rounds, _PERIOD).sum(1)[:, :inputs]
    once = folded @ weight[:_PERIOD, :_PERIOD].contiguous()
    return once.repeat(1, -(-outputs // _PERIOD))[:, :outputs].contiguous()
