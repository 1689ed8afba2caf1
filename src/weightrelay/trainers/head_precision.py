"""Observes the precision in which a training step multiplies by the model's head.

Under mixed precision, an FP32 head is usually a master weight that autocast rounds. A loss may turn
autocast off for it, and no setting shows that. The observer sees the operators that the step runs
anyway, after autocast and compilation. It calls none of the trainer's code and changes no result.
It pauses in the model's trunk and in backward passes, which have nearly all of a step's operators.
See journal/head-precision.md.
"""

import threading
from contextlib import ExitStack
from typing import Any

import torch
from torch import overrides
from torch.utils._python_dispatch import TorchDispatchMode, _pop_mode, _push_mode
from torch.utils._pytree import tree_leaves
from torch.utils.weak import WeakIdKeyDictionary

_PRODUCTS = {"mm", "addmm", "addmm_", "bmm", "baddbmm", "mv", "addmv", "linear", "matmul"}
_BACKWARDS = (torch.Tensor.backward, torch.autograd.backward, torch.autograd.grad)
_PLAIN = (torch.Tensor, torch.nn.Parameter)


class HeadObserver(TorchDispatchMode):  # type: ignore[misc]
    """Records whether the loss multiplies states by the head's unrounded weight."""

    supports_higher_order_operators = True

    def __init__(self, head: Any, trunk: Any = None) -> None:
        super().__init__()
        self._head, self._trunk = head, trunk
        self._thread: int | None = None  # that of the step which is observed
        self._is_entered = False
        self._undo = ExitStack()
        self._derived = WeakIdKeyDictionary()  # whether each view or copy is still unrounded
        self._in_plain_code = self._in_fused_code = False

    @property
    def is_in_fp32(self) -> bool:
        return self._in_plain_code or self._in_fused_code

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Compiled code stays compiled, and its calls of matrix products are still seen."""
        return True

    def start(self) -> None:
        if self._thread is not None:
            return
        self._thread = threading.get_ident()
        pausing = _PausingForBackward(self).__enter__()
        self._undo.callback(_leave, pausing, overrides._pop_mode, overrides._push_mode)
        if (trunk := self._trunk) is not None:
            # A copy of the model would copy the observer with a bound method, so these are lambdas.
            before = trunk.register_forward_pre_hook(lambda *_: self.observe(False))
            after = trunk.register_forward_hook(lambda *_: self.observe(True))
            self._undo.callback(before.remove)
            self._undo.callback(after.remove)
        self.observe(True)

    def stop(self) -> None:
        if self._thread == threading.get_ident():
            self.observe(False)
            self._thread = None
            self._undo.close()

    def observe(self, is_on: bool) -> None:
        """Resume or pause. Compiled code calls few operators, so it is observed throughout."""
        if torch.compiler.is_compiling() or self._thread != threading.get_ident():
            return
        # The engine restores the stack of modes around each node of a backward pass.
        if is_on != self._is_entered and torch._C._current_graph_task_id() == -1:
            self._is_entered = is_on
            if is_on:
                self.__enter__()
            else:
                _leave(self, _pop_mode, _push_mode)

    def __torch_dispatch__(self, kernel: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = kernel(*args, **(kwargs or {}))
        operands = [it for it in tree_leaves(args) if torch.is_tensor(it) and it.dim()]
        of_head = [self._is_of_head(it) for it in operands]
        if operands and all(of_head):
            is_wide = all(map(self._is_wide, operands))
            for made in filter(torch.is_tensor, tree_leaves(result)):
                self._derived[made] = is_wide and made.itemsize >= 4
        elif any(of_head) and kernel.__name__.partition(".")[0] in _PRODUCTS:
            self._note_product(operands, self._is_wide(operands[of_head.index(True)]))
        return result

    def _note_product(self, operands: list[Any], is_wide: bool) -> None:
        """Count a product only if it may be learnt from, unlike those of generation and metrics."""
        if torch.is_grad_enabled() and any(it.requires_grad for it in operands):
            self._in_plain_code |= is_wide
        elif not (torch._C._is_fwd_grad_enabled() or torch.is_inference_mode_enabled()):
            # This is the forward pass of an autograd function, as a compiled or fused loss is. It
            # can't tell whether its caller wants gradients, but the loss comes after the rollouts.
            self._in_fused_code = is_wide

    def _is_wide(self, of_head: Any) -> bool:
        return bool(self._derived.get(of_head, of_head.itemsize >= 4))

    def _is_of_head(self, tensor: Any) -> bool:
        weight = self._head.weight  # FSDP replaces it during a pass.
        if tensor is weight or tensor in self._derived:
            return True
        if type(tensor) not in _PLAIN or type(weight) not in _PLAIN:
            return False
        try:  # Compiled code makes views without an operator.
            return bool(0 <= tensor.data_ptr() - weight.data_ptr() < weight.nbytes)
        except RuntimeError:  # Some tensors have no storage.
            return False


class _PausingForBackward(overrides.TorchFunctionMode):  # type: ignore[misc]
    """Pauses the observer before a backward pass, which keeps the modes that it starts with."""

    def __init__(self, observer: HeadObserver) -> None:
        super().__init__()
        self._observer = observer

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if torch.compiler.is_compiling() or function not in _BACKWARDS:
            return function(*args, **(kwargs or {}))
        self._observer.observe(False)
        try:
            return function(*args, **(kwargs or {}))
        finally:
            self._observer.observe(True)


def _leave(mode: Any, pop: Any, push: Any) -> None:
    """Take a mode off this thread's stack, and keep any mode that was entered later."""
    later = []
    while (top := pop()) is not mode:
        later.append(top)
    push(mode)
    mode.__exit__(None, None, None)
    for top in reversed(later):
        push(top)
