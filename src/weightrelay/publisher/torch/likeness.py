"""Whether the trainer's own code changes the logits, which no engine would do.

A wrapper, a subclass or a hook needs no tensor to scale, cap or mask them. So such code is called
once, on a copy of its module, around stand-ins that give known logits. It never sees the weights.
"""

import copy
import dis
import re
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice, pairwise
from types import ModuleType
from typing import Any

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.blanks import architecture_of
from weightrelay.publisher.torch.policy import PARALLEL, WRAPPED, Policy, is_from_transformers
from weightrelay.publisher.torch.shortcut import from_the_call_on
from weightrelay.publisher.torch.trial_inputs import SHAPE, Forgiving, trial_inputs

PRODUCTS = {"linear", "matmul", "__matmul__", "__rmatmul__", "mm", "addmm", "bmm", "einsum"}
# Their hooks and layers shard, move or quantise, and may enter collectives.
_LIBRARIES = {"torch", "transformers", "accelerate", "deepspeed", "peft", "trl", "liger_kernel"}
_LIBRARIES |= {"bitsandbytes", "compressed_tensors", "torchao", "tokenizers"}
# Modules that were not seen to change the logits, and the trainer's code that was in them.
_TRIED = weakref.WeakKeyDictionary[Any, list[object]]()
_IN_PLACE = re.compile(r"STORE_SUBSCR |STORE_ATTR logits|BINARY_OP .+=|LOAD_\w+ .*\b[a-z]\w*_\b.*")
_LIKELY, _NEGLIGIBLE = -12, -40  # logprobs
_ROUNDING = 0.5  # A wrapper may cast logprobs, which reach -90 here, to BF16.
_NORMALISERS = {"softmax", "log_softmax", "logsumexp", "cross_entropy"}


def check_keeps_the_logits(root: Any, policy: Policy) -> None:
    names, model = policy.path.split(".") if policy.path else [], policy.model
    if not (size := getattr(model.config.get_text_config(), "vocab_size", None)):
        return
    for depth, name in enumerate(names):
        wrapper = root.get_submodule(".".join(names[:depth]))
        if wrapper in _TRIED or name in WRAPPED or isinstance(wrapper, PARALLEL):
            continue
        if _changes_logits(wrapper, name, model, size):
            raise BadWeights(
                f"this {type(wrapper).__name__} changes the logits of the model in it, and no"
                " engine would: if your requests make up for that, publish that model itself"
                " (PublishCallback takes it as policy=)"
            )
        _TRIED[wrapper] = []
    head = model.get_output_embeddings()
    if head is None or (code := _trainers_code_in(model, head)) == _TRIED.get(model, []):
        return
    if _changes_its_logits(model, head, size):
        raise BadWeights(
            f"a subclass, a hook or the head of this {type(model).__name__} changes its logits, and"
            " no engine would: do that in the loss, or if your requests make up for it, publish"
            " the state_dict()"
        )
    _TRIED[model] = code


def _trainers_code_in(model: Any, head: Any) -> list[object]:
    hooks = (*_hooks_of(head), *_hooks_of(model), *_hooks_of(head, "_forward_pre_hooks"))
    return list(
        filter(
            None, map(_trainers_code, (model.forward, type(model).forward, head.forward, *hooks))
        )
    )


def _trainers_code(function: Any) -> Any:
    """None if it is a library's, and so is all that it wraps."""
    while isinstance(function, partial):
        function = function.func
    wrapped = getattr(function, "__wrapped__", None)
    if not hasattr(function, "__code__"):
        function = type(function).__call__
    # `functools.wraps` copies another function's `__module__`, but not its globals.
    package = getattr(function, "__globals__", {}).get("__name__", "").partition(".")[0]
    if package in _LIBRARIES:
        return None if wrapped is None else _trainers_code(wrapped)
    return getattr(function, "__code__", None)


def _hooks_of(layer: Any, kind: str = "_forward_hooks") -> list[Any]:
    """Those that may change a value. One that only adds to a record is left alone."""

    def may_change(code: Any) -> bool:
        steps = list(dis.get_instructions(code))
        # A record is in a closure, a global or a leading argument, and a value in another local.
        values = code.co_varnames[max(code.co_argcount - 1, 0) :]
        starts = {_start_of(it) for it in steps if "LOAD_FAST" in it.opname and it.argval in values}
        return any(
            (b.opname == "RETURN_VALUE" and a.opname != "LOAD_CONST")
            or (_IN_PLACE.fullmatch(f"{b.opname} {b.argrepr}") and _start_of(b) in starts)
            for a, b in pairwise(steps)
        )

    hooks = getattr(layer, kind).values()
    return [it for it in hooks if (code := _trainers_code(it)) and may_change(code)]


def _start_of(step: dis.Instruction) -> object:
    """Where its expression begins in the source."""
    return step.positions and (step.positions.lineno, step.positions.col_offset)


def _in_eval(layer: Any) -> Any:
    """What happens only in training, as dropout does, is no part of the policy."""
    (layer := _copy_of(layer)).training = False
    return layer


def _changes_its_logits(model: Any, head: Any, size: int) -> bool:
    """Compared with its class in transformers, which may scale or cap them as engines do too."""
    ids, known = torch.ones(SHAPE, dtype=torch.long), _known_logits(size)

    def hooked(layer: Any, given: Any, made: Any) -> Any:
        for hook in _hooks_of(layer):
            made = made if (new := hook(_in_eval(layer), (given,), made)) is None else new
        return made

    with suppress(Exception), _apart():  # It is anyone's code.
        states, logits = _states_of(model), known.repeat(*SHAPE, 1)
        for hook in _hooks_of(head, "_forward_pre_hooks"):
            states = (
                states if (new := hook(_in_eval(head), (states,))) is None else _parts_of(new)[0]
            )
        if not (states == 1).all():
            return True
        if _trainers_code(head.forward) and {*dict(head.named_parameters())} <= {"weight", "bias"}:
            with _Multiplying(logits, getattr(head, "bias", None)):
                logits = head.forward(states)
        # A patched `forward` is bound to the model itself, so no copy would do.
        tried = model if _trainers_code(vars(model).get("forward")) else _in_eval(model)
        forward = model.forward if tried is model else partial(type(model).forward, tried)
        logits = hooked(head, states, logits)
        for given in islice(trial_inputs(model), 1 if tried is model else None):
            with suppress(Exception):
                forgiving = Forgiving(until=partial(_has_called_a_part, tried))
                with _around(tried, logits.clone()), forgiving:
                    made = hooked(model, ids, forward(**given))
                return _are_others(_parts_of(made), _after_the_head(model, known)) is True
    return False


def _has_called_a_part(model: Any) -> bool:
    return any(it.calls for it in model._modules.values())


def _after_the_head(model: Any, logits: Any) -> Any:
    """What its class in transformers makes of one token's. That may raise anything."""
    with _around(tried := _copy_of(model), logits.repeat(*SHAPE, 1)):
        ids = torch.ones(SHAPE, dtype=torch.long)
        return architecture_of(model).forward(tried, input_ids=ids).logits[0, 0]


@contextmanager
def _around(model: Any, logits: Any) -> Iterator[None]:
    own, stand_ins = model._modules, _stand_ins_for(model, logits)
    for it in stand_ins.values():  # A model's `device` and `dtype` are its first parameter's.
        it.placed = torch.nn.Parameter(torch.zeros(()))
    try:
        model._modules = stand_ins
        yield
    finally:
        model._modules = own


def _stand_ins_for(model: Any, logits: Any) -> dict[str, Any]:
    """For its backbone, and for a head that gives these logits."""
    head, states = model.get_output_embeddings(), _States(_states_of(model))
    parts = model._modules.items()
    return {name: _StandIn(logits if it is head else states, model.config) for name, it in parts}


def _states_of(model: Any) -> Any:
    return torch.ones(*SHAPE, model.config.get_text_config().hidden_size)


def _changes_logits(wrapper: Any, name: str, model: Any, size: int) -> bool:
    """False too if it can't be called, or neither returns scores of tokens nor normalises any."""
    own, forward = _known_logits(size), type(wrapper).forward
    calls: list[Callable[[Any], Any]] = [partial(forward, **it) for it in trial_inputs(wrapper)]
    for call in [*calls, lambda tried: from_the_call_on(forward, name)(tried)]:
        with suppress(Exception):
            right, *both = _scores_in_a_call(wrapper, name, model, call, own)
            for scores in both:
                if (are_others := _are_others(scores, right)) is not None:
                    return are_others
    return False


def _known_logits(size: int) -> Any:
    return torch.linspace(-40, 40, size)


def _are_others(values: list[Any], logits: Any) -> bool | None:
    """Whether none of them gives the tokens the same chances. None if none is of tokens at all."""
    size, own = len(logits), logits.detach().cpu().float().log_softmax(-1)
    found = [
        _as_logprobs(it.detach().cpu().float().movedim(_last_axis_of(size, it), -1))
        for it in values
        if torch.is_tensor(it) and it.dim() > 1 and size in it.shape and it.numel()
    ]
    return not any(_agree(it, own) for it in found) if found else None


def _agree(logprobs: Any, own: Any) -> bool:
    """A chance that is next to nothing may have underflowed, or had an epsilon added."""
    tail, is_likely = logprobs[..., own < _NEGLIGIBLE], own > _LIKELY
    if tail.numel() and tail.allclose(tail.max(), atol=0.01):
        logprobs, own = logprobs[..., is_likely], own[is_likely]
    return bool(logprobs.allclose(own, atol=_ROUNDING))


def _parts_of(made: Any) -> list[Any]:
    made = list(made.values()) if isinstance(made, Mapping) else made
    return list(made) if isinstance(made, list | tuple) else [made]


@contextmanager
def _apart() -> Iterator[None]:
    """From the trainer's random numbers, and from whether it needs gradients."""
    with torch.random.fork_rng(devices=[]), torch.inference_mode(False), torch.enable_grad():
        yield


def _copy_of(value: Any, depth: int = 2) -> Any:
    """With lists, tensors and the like of its own, in which a forward pass may keep a record."""
    made = copy.copy(value)
    held = made if isinstance(made, dict) else getattr(made, "__dict__", {})
    for name, it in list(held.items()) if depth and made is not value else ():
        is_plain = type(it).__module__.partition(".")[0] not in _LIBRARIES and not (
            callable(it) or isinstance(it, ModuleType) or hasattr(type(it), "__del__")
        )
        if is_plain and (isinstance(it, list | dict | set | deque) or hasattr(it, "__dict__")):
            with suppress(Exception):  # Not everything can be copied.
                held[name] = _copy_of(it, depth - 1)
        elif type(it) is torch.Tensor:
            with suppress(RuntimeError):  # Some backends have no storage, and FSDP1 frees its own.
                if it.untyped_storage().nbytes():
                    held[name] = it.detach().clone()
    return made


def _scores_in_a_call(
    wrapper: Any, name: str, model: Any, call: Callable[[Any], Any], own: Any
) -> tuple[Any, list[Any], list[Any]]:
    """The model's logits, what the wrapper returns, and what it normalises, as for a loss."""
    from transformers.modeling_outputs import CausalLMOutputWithPast

    config, head = model.config, model.get_output_embeddings()
    givers: list[Any] = []  # of logits

    def giving(logits: Any) -> Any:
        states = (torch.zeros(*SHAPE, config.get_text_config().hidden_size),)
        logits, loss = logits.repeat(*SHAPE, 1), torch.zeros(())
        output = CausalLMOutputWithPast(logits=logits, hidden_states=states)
        vars(output)["loss"] = loss  # It is no item, so that the logits stay the first.
        made: object = _StandIn(output, config, model)
        backbone, last = _StandIn(_States(*states), config), _StandIn(logits, config)
        parts = {
            n: last if it is head else _StandIn(_States(*states), config, it)
            for n, it in model.named_children()
        }
        vars(made).update(parts, get_decoder=lambda: backbone, get_output_embeddings=lambda: last)
        givers.extend([made, last])
        return made

    def in_place_of(part: Any) -> Any:
        """A value head or a reference model may be sharded, and must enter no collective."""
        if part is None or _is_a_function(part):
            return part
        is_a_model = any(map(is_from_transformers, part.modules()))
        return giving(own.flip(0)) if is_a_model else _StandIn(torch.zeros(*SHAPE, 1), config)

    made, normalising, whole_calls = None, _Normalising(), list[object]()
    with suppress(Exception), _apart():  # It is anyone's code.
        tried = _copy_of(wrapper)
        tried._modules = {n: in_place_of(it) for n, it in wrapper._modules.items()}
        tried._modules[name] = giving(own.clone().requires_grad_())
        whole_calls = tried._modules[name].calls
        with Forgiving(until=lambda: any(it.calls for it in givers)), normalising:
            made = call(tried)
    right = own if whole_calls else _after_the_head(model, own)
    return right, [it for it in _parts_of(made) if not _is_all(it, own.flip(0))], normalising.scores


def _is_all(value: Any, row: Any) -> bool:
    return (
        torch.is_tensor(value)
        and value.shape[-1:] == row.shape
        and bool((value.to(row) == row).all())
    )


def _last_axis_of(size: int, scores: Any) -> int:
    return max(axis for axis, it in enumerate(scores.shape) if it == size)


class _Normalising(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Only the policy's logits need a gradient, so that marks whatever is made of them."""

    def __init__(self) -> None:
        super().__init__()
        self.scores: list[Any] = []

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function.__name__ in _NORMALISERS and args and args[0].requires_grad:
            self.scores.append(args[0].clone())
        return function(*args, **(kwargs or {}))


class _Multiplying(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Every product is the known logits, with the bias in them, and is not computed."""

    def __init__(self, logits: Any, bias: Any) -> None:
        super().__init__()
        self._logits, self._bias = logits, bias

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        args = [torch.zeros(len(it)) if it is self._bias is not None else it for it in args]
        return self._logits if function.__name__ in PRODUCTS else function(*args, **(kwargs or {}))


class _States(list[Any]):
    """In place of any backbone's output."""

    def __init__(self, last: Any) -> None:
        super().__init__([last])
        self.last_hidden_state = last

    def __getattr__(self, _: str) -> None:
        return None


def _is_a_function(layer: Any) -> bool:
    """As `torch.nn.Tanh` is."""
    return type(layer).__module__ == torch.nn.Tanh.__module__ and not list(layer.parameters())


def _as_logprobs(scores: Any) -> Any:
    are_chances = scores.min() >= 0 and (scores.sum(-1) - 1).abs().max() < 0.01
    return scores.log() if are_chances else scores.log_softmax(-1)


class _StandIn(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, output: object, config: Any, real: object = None) -> None:
        super().__init__()
        object.__setattr__(self, "real", real)  # It must be no part of this module.
        self.output, self.config, self.calls = output, config, list[object]()
        self.device, self.dtype = torch.get_default_device(), torch.float32

    def forward(self, *inputs: object, **_: object) -> object:
        self.calls.append(inputs)
        return self.output

    def __getattr__(self, name: str) -> Any:
        """The real module's other layers give states, as do methods like `get_image_features`."""
        with suppress(AttributeError):
            return super().__getattr__(name)
        real = None if name.startswith("_") else getattr(self.real, name)
        if not (isinstance(real, torch.nn.Module) or name.startswith("get_")):
            raise AttributeError(name)
        part = _StandIn(_states_of(self), self.config, real)
        return (lambda: part) if name == "get_input_embeddings" else part
