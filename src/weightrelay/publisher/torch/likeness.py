"""Whether an engine, which builds a model from its configuration, would have the trainer's policy.

Neither check needs a list of architectures, and neither computes with the weights.
"""

import copy
import inspect
import json
import weakref
from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import Any

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.blanks import architecture_of, blank_of
from weightrelay.publisher.torch.policy import PARALLEL, WRAPPED, Policy
from weightrelay.publisher.torch.quantization import is_quantised
from weightrelay.weights.difference import some_of

_TRIED = weakref.WeakSet[Any]()  # wrappers that were not seen to change the logits
_SHAPE = 2, 3  # of the token ids that a wrapper is tried on
_ROUNDING = 0.5  # A wrapper may cast logprobs, which reach -90 here, to BF16.


def check_has_its_layers(model: Any, names: Collection[str]) -> None:
    """Layers may have been taken out or wrapped by hand, or lie on a pipeline's other ranks."""
    kind = architecture_of(model)
    if kind is None or not model.can_generate():
        return
    needed = _parameters_of(kind, model.config.to_json_string(use_diff=False))
    missing = sorted(needed.difference(names))
    if missing and not is_quantised(model):  # A quantizer renames tensors.
        raise BadWeights(
            f"this model lacks {some_of(missing)}, which its configuration calls for: publish from"
            " all of a pipeline's ranks, or make model.config describe the model. To send the"
            " tensors as they are, publish its state_dict()"
        )


@lru_cache(maxsize=2)
def _parameters_of(kind: Any, settings: str) -> frozenset[str]:
    """Not the towers', which a trainer of text may drop. Empty if no such model can be built."""
    try:
        blank = blank_of(kind, json.loads(settings))
        parts = filter(None, (blank.get_decoder(), blank.get_output_embeddings()))
        needed = {id(it) for part in parts for it in part.parameters()}
    except Exception:  # transformers may raise anything.
        return frozenset()
    return frozenset(n for n, it in blank.state_dict(keep_vars=True).items() if id(it) in needed)


def check_keeps_the_logits(root: Any, policy: Policy) -> None:
    """A wrapper with no tensor of its own may still scale, cap or mask the model's logits. So a
    copy of each is called, around a stand-in for the model that gives known ones."""
    names = policy.path.split(".") if policy.path else []
    for depth, name in enumerate(names):
        wrapper = root.get_submodule(".".join(names[:depth]))
        if wrapper in _TRIED or name in WRAPPED or isinstance(wrapper, PARALLEL):
            continue
        if _changes_logits(wrapper, name, policy.model):
            raise BadWeights(
                f"this {type(wrapper).__name__} changes the logits of the model in it, and no"
                " engine would: if your requests make up for that, publish that model itself"
                " (PublishCallback takes it as policy=)"
            )
        _TRIED.add(wrapper)


def _changes_logits(wrapper: Any, name: str, model: Any) -> bool:
    """False too if it takes other inputs than token ids, or gives no logits."""
    from transformers.modeling_outputs import CausalLMOutputWithPast

    try:
        text = model.config.get_text_config()
        ids = torch.ones(_SHAPE, dtype=torch.long)
        logits = torch.linspace(-40, 40, text.vocab_size).repeat(*_SHAPE, 1)
        states = (torch.zeros(*_SHAPE, text.hidden_size),)
        output = CausalLMOutputWithPast(logits=logits.clone(), hidden_states=states)
        # Its other parts, such as a value head, may be sharded, and must enter no collective.
        other = _StandIn(torch.zeros(*_SHAPE, 1), model.config)
        parts = {n: it if _is_a_function(it) else other for n, it in wrapper._modules.items()}
        tried = copy.copy(wrapper)
        tried._modules = parts | {name: _StandIn(output, model.config)}
        made = type(wrapper).forward(tried, **dict.fromkeys(_inputs_of(wrapper), ids))
    except Exception:  # It is anyone's code.
        return False
    made = list(made.values()) if isinstance(made, Mapping) else made
    found = [
        _as_logprobs(it.cpu().float())
        for it in (made if isinstance(made, list | tuple) else [made])
        if torch.is_tensor(it) and it.dim() > 1 and it.shape[-1] == text.vocab_size
    ]
    own = logits[0, 0].log_softmax(-1)
    return bool(found) and not any(it.allclose(own, atol=_ROUNDING) for it in found)


def _is_a_function(layer: Any) -> bool:
    """As `torch.nn.Tanh` is."""
    return type(layer).__module__ == torch.nn.Tanh.__module__ and not list(layer.parameters())


def _inputs_of(wrapper: Any) -> set[str]:
    """Ones will do as token ids, as a mask and as positions."""
    _, *taken = inspect.signature(type(wrapper).forward).parameters.values()
    named = [it for it in taken if it.kind not in (it.VAR_POSITIONAL, it.VAR_KEYWORD)]
    needed = {it.name for it in named if it.default is it.empty or it.name == "attention_mask"}
    return needed | {named[0].name} if named else {"input_ids", "attention_mask"}


def _as_logprobs(scores: Any) -> Any:
    are_chances = scores.min() >= 0 and (scores.sum(-1) - 1).abs().max() < 0.01
    return scores.log() if are_chances else scores.log_softmax(-1)


class _StandIn(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, output: object, config: Any) -> None:
        super().__init__()
        self.output, self.config = output, config

    def forward(self, *_: object, **__: object) -> object:
        return self.output
