"""Finds out in which precision a trainer multiplies by its head.

Under mixed precision an FP32 parameter is usually a master, which autocast rounds for computing.
But RL trainers often turn autocast off for the head, and only what their code does shows that.
"""

import threading
import weakref
from contextlib import suppress
from typing import Any

import torch

from weightrelay.publisher.torch.likeness import PRODUCTS

_COPIES = {"to", "type", "bfloat16", "half", "contiguous", "clone"}


class HeadWatcher(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """It sees torch's calls on the thread that starts it, and changes none."""

    def __init__(self, head: Any) -> None:
        super().__init__()
        self._head = head
        self._thread: int | None = None
        # Generating may be done in another precision, and comes before any gradient is needed.
        self._is_in_the_loss = False
        self._has_learnt = False  # from a product with a gradient, which outweighs a metric's
        self._copies = weakref.WeakValueDictionary[int, Any]()  # of the weight, in FP32
        self.is_in_fp32: bool | None = None

    def start(self) -> None:
        if self._thread is None:
            self._thread = threading.get_ident()
            self.__enter__()

    def stop(self) -> None:
        if self._thread == threading.get_ident():
            self._thread = None
            self.__exit__(None, None, None)

    def try_alone(self, dtype: Any) -> bool:
        """Whether the head itself asks for FP32. False if a call of it could enter a collective."""
        weight, trial = self._head.weight, HeadWatcher(self._head)
        trial._is_in_the_loss = True
        if type(weight) is torch.nn.Parameter and not list(self._head.children()):
            autocast = torch.autocast(weight.device.type, dtype)
            with suppress(Exception), torch.no_grad(), autocast, trial:  # It is anyone's code.
                self._head.forward(weight.new_zeros(1, 1, self._head.in_features))
        return bool(trial.is_in_fp32)

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        made = function(*args, **(kwargs or {}))
        if not torch.compiler.is_compiling():
            self._note(getattr(function, "__name__", ""), [*args, *(kwargs or {}).values()], made)
        return made

    def _note(self, name: str, args: Any, made: Any) -> None:
        if name == "backward":
            self._is_in_the_loss = False
        if not (torch.is_tensor(made) and (name in PRODUCTS or name in _COPIES)):
            return
        self._is_in_the_loss |= torch.is_grad_enabled() and made.requires_grad
        if not self._is_in_the_loss:
            return
        weights = [self._head.weight, *self._copies.values()]
        if not any(_is_of(it, weight) for it in args for weight in weights):
            return
        if name in _COPIES and made.dtype == torch.float32:
            self._copies[id(made)] = made
        elif (is_learnt := made.grad_fn is not None) or not self._has_learnt:
            self.is_in_fp32, self._has_learnt = made.dtype == torch.float32, is_learnt


def _is_of(value: Any, weight: Any) -> bool:
    """Whether it is that weight, or a view of it."""
    if not {type(value), type(weight)} <= {torch.Tensor, torch.nn.Parameter}:
        return value is weight
    with suppress(RuntimeError):  # Some backends have no storage.
        return bool(0 <= value.data_ptr() - weight.data_ptr() < weight.nbytes)
    return value is weight
