"""Finds out in which precision a trainer multiplies by its head.

Under mixed precision an FP32 parameter is usually a master, which autocast rounds for computing.
But RL trainers often turn autocast off for the head, and only what their code does shows that.
"""

import re
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Self

import torch
from torch.utils._python_dispatch import TorchDispatchMode

PRODUCTS = {"linear", "matmul", "__matmul__", "__rmatmul__", "mm", "addmm", "bmm", "einsum"}
_COPIES = {"to", "type", "bfloat16", "half", "contiguous", "clone"}
_VIEWS = re.compile(r"(T|Transpose|Permute|View|UnsafeView|Clone|Slice|Alias)Backward\d")
# An older torch would stop compiling while it is watched.
_SEES_COMPILED_CODE = hasattr(TorchDispatchMode, "ignore_compile_internals")


class HeadWatcher(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """It sees torch's calls on the thread that starts it, and changes none."""

    def __init__(self, head: Any) -> None:
        super().__init__()
        self._head = head
        self._thread: int | None = None
        # Generating may be done in another precision, and comes before any gradient is needed.
        self._is_in_the_loss = False
        self._has_learnt = False  # from a product with a gradient, which outweighs a metric's
        self._is_rounded = False  # within a function of autograd's
        self._copies = weakref.WeakValueDictionary[int, Any]()  # of the weight, in FP32
        self._kernels = _Kernels(self._note_kernel)
        self.is_in_fp32: bool | None = None

    def __enter__(self) -> Self:
        super().__enter__()
        if _SEES_COMPILED_CODE:
            self._kernels.__enter__()
        return self

    def __exit__(self, *raised: object) -> None:
        if _SEES_COMPILED_CODE:
            self._kernels.__exit__(*raised)
        super().__exit__(*raised)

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
            is_known = self._has_learnt or self._is_rounded or self._head.weight.itemsize < 4
            if not is_known and args and _gives_to_a_kernel(args[0], self._head.weight):
                self.is_in_fp32 = self._has_learnt = True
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

    def _note_kernel(self, name: str, args: Any, made: Any) -> None:
        """Compiled or fused code that learns is one function of autograd's, within which no tensor
        has a gradient. If it rounds the head, its product is with a copy, and is not seen."""
        if not (_is_in_autograd_s_function() and any(_is_of(it, self._head.weight) for it in args)):
            return
        if name in PRODUCTS:
            self.is_in_fp32, self._has_learnt = made.dtype == torch.float32, True
        elif getattr(made, "dtype", None) in (torch.bfloat16, torch.float16):
            self._is_rounded = True


class _Kernels(TorchDispatchMode):  # type: ignore[misc]
    """It sees what is really computed, after autocast and compilers."""

    supports_higher_order_operators = True

    def __init__(self, note: Callable[[str, Any, Any], None]) -> None:
        super().__init__()
        self._note = note

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True

    def __torch_dispatch__(self, kernel: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        made = kernel(*args, **(kwargs or {}))
        self._note(kernel.__name__.partition(".")[0], args, made)
        return made


def _gives_to_a_kernel(losses: Any, weight: Any) -> bool:
    """Whether a hand-written function in their graph takes the weight as it is, beside states that
    are in FP32 too. Such a function may multiply them where torch can't see it."""
    losses = losses if isinstance(losses, list | tuple) else [losses]
    waiting = [it.grad_fn for it in losses if getattr(it, "grad_fn", None)]
    seen = set(waiting)
    while waiting:
        node = waiting.pop()
        inputs = [edge for edge in node.next_functions if edge[0]]
        is_written = isinstance(node, torch.autograd.function.BackwardCFunction)
        if (is_written or "CppNode" in node.name()) and "CompiledFunction" not in node.name():
            others = [edge for edge in inputs if not _leads_to(edge[0], weight)]
            dtypes = {maker._input_metadata[at].dtype for maker, at in others}
            if len(others) < len(inputs) and dtypes == {torch.float32}:
                return True
        waiting += (new := {maker for maker, _ in inputs} - seen)
        seen |= new
    return False


def _leads_to(node: Any, weight: Any) -> bool:
    while _VIEWS.fullmatch(node.name()):
        [(node, _)] = node.next_functions
    return getattr(node, "variable", None) is weight


def _is_in_autograd_s_function() -> bool:
    """Its forward pass turns off both kinds of gradient, and `no_grad` only the usual one."""
    return not (torch._C._is_fwd_grad_enabled() or torch.is_inference_mode_enabled())


def _is_of(value: Any, weight: Any) -> bool:
    """Whether it is that weight, or a view of it."""
    if not {type(value), type(weight)} <= {torch.Tensor, torch.nn.Parameter}:
        return value is weight
    with suppress(RuntimeError):  # Some backends have no storage.
        return bool(0 <= value.data_ptr() - weight.data_ptr() < weight.nbytes)
    return value is weight
