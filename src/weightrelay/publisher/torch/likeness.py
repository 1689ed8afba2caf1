"""Whether the trainer's own code changes the logits, which no engine would do.

The rule: a twin of the model, with all such code in it, must give the logits of the model that
engines build, when both have the same made-up weights. Code that can't be called with token ids
alone, as a wrapper's, is tried around layers that ignore their inputs. No trial sees the weights.
See journal/bugs/x-logits-changed-unseen.md.
"""

import json
import re
import threading
import warnings
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from typing import Any

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.blanks import settings_of
from weightrelay.publisher.torch.made_up import apart, made_up_states
from weightrelay.publisher.torch.own_code import HOOKS, has_own_parts, is_own, own_methods
from weightrelay.publisher.torch.policy import Policy, is_from_transformers
from weightrelay.publisher.torch.records import Records
from weightrelay.publisher.torch.reference import (
    outline_of,
    own_attention,
    patches_of,
    served_class,
    with_weights,
)
from weightrelay.publisher.torch.settings import heeded_settings
from weightrelay.publisher.torch.shortcut import call_briefly
from weightrelay.publisher.torch.trial_inputs import SHAPE, Forgiving, trial_inputs
from weightrelay.publisher.torch.twins import Twins, counterparts, is_replaced
from weightrelay.runtime.logging import logger

_PASSED = weakref.WeakKeyDictionary[Any, list[object]]()  # each module's `Twins.facts`
_TOKENS = 2, 4  # texts, and the length of each
_TOLERANCE = 0.1  # of logprobs that span 60 or more
_NEGLIGIBLE, _UNDERFLOW = -12, -104  # logprobs, the first beside the likeliest token's
# What code draws in training is noise, even if two calls happen to agree.
_DRAWS = re.compile(r"rand.*|(\w+_)?(normal|uniform|bernoulli|multinomial|gauss|choice)_?")
_NORMALISERS = {"softmax", "log_softmax", "logsumexp", "cross_entropy"}


def check_keeps_the_logits(root: Any, policy: Policy) -> None:
    try:
        _check(root, policy)
    except BadWeights:
        raise
    except Exception as error:  # A model may hold anything, and not all of it can be copied.
        _say_untried(root, error)


def _say_untried(module: Any, error: Exception) -> None:
    """A refusal would stop every sound model that has a kernel for a GPU."""
    logger.warning(
        "can't tell whether code in this %s changes the logits, as its trial raised %r",
        type(module).__name__,
        error,
    )


def _check(root: Any, policy: Policy) -> None:
    model = policy.model
    if not getattr(model.config.get_text_config(), "vocab_size", None):
        return
    kind = served_class(model)
    patches = patches_of(kind)
    outline_for = partial(outline_of, kind, is_patched=bool(patches))
    patches = [*filter(is_own, patches), *own_attention(model.config.get_text_config())]
    outline = outline_for(settings_of(model))
    path = next(path for path, it in root.named_modules() if it is model).split(".")
    around = {root.get_submodule(".".join(path[:n])): it for n, it in enumerate(path) if it}
    is_usual = model.get_output_embeddings() is None or not (
        patches or _has_own_code(model, outline)
    )
    for module in (*[model] * (not is_usual), *around):
        is_outside = module is not model and module not in policy.module.modules()
        if not (module is model or _is_worth_a_trial(module, is_outside)):
            continue
        reference = with_weights(outline)
        (twins := Twins(module, model, reference)).of(patches)
        records = twins.records()
        in_training = model.training and "training" in records.names
        in_training = in_training and not any(map(_DRAWS.fullmatch, records.names))
        if (facts := [in_training, *twins.facts, *records.facts]) == _PASSED.get(module):
            continue
        trial = partial(
            _Trial,
            module,
            around.get(module),
            model,
            not is_outside,
            in_training,
            records,
        )
        # Layers may not have heeded an edit of the configuration, and then no engine learns it.
        if trial(reference).differs() and (
            (heeded := heeded_settings(model)) == json.loads(settings_of(model))
            or trial(with_weights(outline_for(json.dumps(heeded)))).differs()
        ):
            raise _refusal(module, is_outside)
        _PASSED[module] = facts


def _has_own_code(model: Any, reference: Any) -> bool:
    layers = list(model.modules())
    return (
        any(map(own_methods, set(map(type, layers))))
        or any(map(has_own_parts, layers))
        or any(is_replaced(*pair) for pair in counterparts(model, reference).items())
    )


def _is_worth_a_trial(wrapper: Any, is_outside: bool) -> bool:
    home = next(it for it in type(wrapper).__mro__ if "forward" in vars(it)).__module__
    computes = is_outside and not home.startswith(("torch.", "peft."))
    return computes or has_own_parts(wrapper) or "forward" in own_methods(type(wrapper))


def _refusal(module: Any, is_outside: bool) -> BadWeights:
    if is_outside:
        return BadWeights(
            f"this {type(module).__name__} changes the logits of the model in it, and no engine"
            " would: if your requests make up for that, publish that model itself"
            " (PublishCallback takes it as policy=)"
        )
    return BadWeights(
        f"a subclass, a hook, a patch or a replaced layer of this {type(module).__name__} changes"
        " its logits, and no engine would: do that in the loss, or if your requests make up for"
        " it, publish the state_dict()"
    )


class _Trial:
    """Of a module that is the model, or holds it in its part of that name."""

    def __init__(
        self,
        module: Any,
        part: str | None,
        model: Any,
        takes_ids: bool,
        in_training: bool,
        records: Records,
        reference: Any,
    ) -> None:
        self._module, self._part, self._model, self._takes_ids = module, part, model, takes_ids
        self._in_training, self._records, self._reference = in_training, records, reference
        self._failures: list[Exception] = []

    def differs(self) -> bool:
        verdict = None
        with _without_the_real(self._module), warnings.catch_warnings(action="ignore"):
            if self._takes_ids:
                verdict = self._with_every_layer()
            if verdict is None:
                verdict = self._with_the_head_alone()
        if not verdict and self._failures:
            _say_untried(self._module, self._failures[0])
        return bool(verdict)

    def _twins(self) -> Twins:
        return Twins(self._module, self._model, self._reference, self._records)

    def _with_every_layer(self) -> bool | None:
        config, verdicts = self._model.config.get_text_config(), list[bool | None]()
        ids = _ids_for(config.vocab_size)
        if (right := self._attempt(partial(_logits_of, self._reference))) is None:
            return None

        def verdict_on(call: Callable[[Twins], Any]) -> bool | None:
            made = self._attempt(partial(call, twins := self._twins()), [])
            self._failures += twins.failures
            found = [it for it in _parts_of(made) if getattr(it, "shape", None) == right.shape]
            # In each text, since a rounding may send one token to another expert.
            texts = ([_agree(*it) for it in zip(one, right, strict=True)] for one in found)
            return not any(map(any, texts)) if found else None

        usual = {"input_ids": ids, "attention_mask": torch.ones_like(ids)}
        verdicts.append(verdict_on(lambda it: it.root(**usual)))
        if has_own_parts(self._module) or own_methods(type(self._module)):
            verdicts.append(verdict_on(lambda it: it.root(**usual, labels=ids)))
        if verdicts.count(None) == len(verdicts):
            verdicts.append(verdict_on(lambda it: it.root(ids)))
        if verdicts.count(None) < len(verdicts):
            if self._in_training:
                verdicts.append(verdict_on(partial(_in_training, usual)))
            return any(verdicts)
        forward = type(self._reference).forward
        return verdict_on(lambda it: forward(it.of(self._model), **usual)) or None

    def _with_the_head_alone(self) -> bool | None:
        """None if it can't be called, or neither returns scores of tokens nor normalises any."""
        plain = self._model if self._reference is None else self._reference
        _ignoring_inputs(twin := Twins(plain, plain, self._reference).root, [])
        ids = torch.ones(SHAPE, dtype=torch.long, device="cpu")
        if (right := self._attempt(lambda: twin(input_ids=ids).logits[0, 0].detach())) is None:
            return None
        failures: list[Exception] = []
        calls: list[Callable[[Any], Any]] = [
            partial(lambda given, tried: tried(**given), it) for it in trial_inputs(self._module)
        ]
        calls.append(partial(call_briefly, part=self._part or "model"))
        for call in calls:
            for scores in self._scores_in(call, right, failures):
                if (are_others := _are_others(scores, right)) is not None:
                    return are_others
        self._failures += failures * (len(failures) == len(calls))
        return None

    def _scores_in(
        self, call: Callable[[Any], Any], right: Any, failures: list[Exception]
    ) -> tuple[list[Any], list[Any]]:
        """What the module returns, and what it normalises, as for a loss."""
        twins, called, others = self._twins(), list[object](), right.flip(0)
        tried, model, normalising = twins.root, twins.of(self._model), _Normalising()
        _ignoring_inputs(model, called, None if tried is model else right)
        inner = set(model.modules())
        for other in [it for it in tried.modules() if is_from_transformers(it)]:
            if other not in inner and model not in other.modules():
                _ignoring_inputs(other, [], others, is_the_policy=False)
                inner |= set(other.modules())

        def run() -> Any:
            with Forgiving(until=lambda: bool(called)), normalising:
                return call(tried)

        made = _parts_of(self._attempt(run, failures))
        return [it for it in made if not _is_all(it, others)], normalising.scores

    def _attempt(self, call: Callable[[], Any], failures: list[Exception] | None = None) -> Any:
        try:
            with apart(self._records.of_a_batch):
                return call()
        except Exception as error:  # It is anyone's code.
            (self._failures if failures is None else failures).append(error)
            return None


def _in_training(inputs: dict[str, Any], twins: Twins) -> list[Any]:
    """Nothing if two calls differ, since noise for training is no part of a policy."""
    twins.begin_training()
    made, again = (_parts_of(twins.root(**inputs)) for _ in range(2))
    return made if all(map(torch.equal, made, again)) else []


def _ids_for(size: int) -> Any:
    """Special tokens are at either end of a vocabulary."""
    draws = torch.Generator().manual_seed(0)
    return torch.randint(size // 4, size - size // 4, _TOKENS, generator=draws, device="cpu")


@lru_cache(maxsize=2)
def _logits_of(reference: Any) -> Any:
    logits = reference(input_ids=_ids_for(reference.config.get_text_config().vocab_size)).logits
    if logits.isnan().any():
        raise ArithmeticError("made-up weights give this architecture no logits")
    return logits


@contextmanager
def _without_the_real(module: Any) -> Iterator[None]:
    """Code may still reach a real layer, through a library's object. That may be sharded."""
    real, thread = set(module.modules()), threading.current_thread()

    def stop(layer: Any, _: Any) -> None:
        if layer in real and threading.current_thread() is thread:
            raise RuntimeError("it calls the real model")

    with torch.nn.modules.module.register_module_forward_pre_hook(stop):
        yield


def _ignoring_inputs(
    model: Any, called: list[object], logits: Any = None, is_the_policy: bool = True
) -> None:
    """A twin's layers before the head then give the same states for any token. With `logits`, it
    gives those without its own code."""
    from transformers.modeling_outputs import CausalLMOutputWithPast

    width = getattr(model.config.get_text_config(), "hidden_size", 1)
    states, head = made_up_states(width), model.get_output_embeddings()

    def spread(row: Any) -> Any:
        return row.repeat(*SHAPE, 1).requires_grad_(is_the_policy).clone()

    def give(layer: Any, make: Callable[[], Any], counts: bool) -> None:
        def forward(*_: Any, **__: Any) -> Any:
            called.extend([layer] * counts)
            return make()

        vars(layer).update({"forward": forward} | {kind: {} for kind in HOOKS})

    def output() -> Any:
        made = CausalLMOutputWithPast(logits=spread(logits), hidden_states=(spread(states),))
        vars(made)["loss"] = torch.zeros(())  # It is no item, so that the logits stay the first.
        return made

    of_the_head = set() if head is None else set(head.modules())
    for layer in (it for it in model.modules() if of_the_head.isdisjoint(it.modules())):
        if any(map(is_from_transformers, layer.modules())):
            give(layer, lambda: _States(spread(states)), counts=True)
        else:
            give(layer, partial(spread, states), counts=False)
    for name in (it for it in dir(type(model)) if it.startswith("get_") and "features" in it):
        vars(model)[name] = lambda *_, **__: spread(states)
    if logits is not None:
        give(model, output, counts=True)
    if head is not None and not is_the_policy:
        give(head, partial(spread, logits), counts=False)


class _States(list[Any]):
    """In place of any backbone's output."""

    def __init__(self, last: Any) -> None:
        super().__init__([last])
        self.last_hidden_state, self.hidden_states = last, (last,)

    def __getattr__(self, _: str) -> None:
        return None


class _Normalising(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Only the policy's logits need a gradient, so that marks whatever is made of them."""

    def __init__(self) -> None:
        super().__init__()
        self.scores: list[Any] = []

    def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function.__name__ in _NORMALISERS and args and args[0].requires_grad:
            self.scores.append(args[0].clone())
        return function(*args, **(kwargs or {}))


def _parts_of(made: Any) -> list[Any]:
    """Its tensors."""
    with suppress(AttributeError):
        made = made if isinstance(made, Mapping) or torch.is_tensor(made) else made.logits
    made = list(made.values()) if isinstance(made, Mapping) else made
    if isinstance(made, list | tuple):
        return [part for it in made for part in _parts_of(it)]
    return [made] * torch.is_tensor(made)


def _is_all(value: Any, row: Any) -> bool:
    return value.shape[-1:] == row.shape and bool((value.to(row) == row).all())


def _are_others(values: list[Any], logits: Any) -> bool | None:
    """Whether none of them gives the tokens the same chances. None if none is of tokens at all."""
    size = len(logits)
    found = [
        it.movedim(max(axis for axis, length in enumerate(it.shape) if length == size), -1)
        for it in values
        if it.dim() > 1 and size in it.shape and it.numel()
    ]
    # A position that is masked out has the same score for every token.
    found = [rows for it in found if len(rows := it[(it != it[..., :1]).any(-1)])]
    return not any(_agree(it, logits) for it in found) if found else None


def _agree(scores: Any, logits: Any) -> bool:
    scores = scores.detach().float()
    are_chances = scores.min() >= 0 and (scores.sum(-1) - 1).abs().max() < 0.01
    made = scores.log() if are_chances else scores.log_softmax(-1)
    right = logits.detach().log_softmax(-1).expand_as(made)
    is_close = made.isclose(right, rtol=0, atol=_TOLERANCE)
    # Chances that are next to nothing may have underflowed, or had an epsilon added.
    floor = made.min().clamp(min=_UNDERFLOW)
    is_low = floor < right.amax(-1).min() + _NEGLIGIBLE
    if is_low and made[right < floor - 5].allclose(made.min(), atol=_TOLERANCE):
        is_close |= right < floor + 5
    return bool(is_close.all())
