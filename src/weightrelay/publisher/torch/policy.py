"""This module finds the policy in what a trainer gave, for a version's tensors and configuration.

A module that contains no transformers model is itself the policy. Otherwise the policy is that
model. Everything else in the module must then be a wrapper with no tensors of its own, or have a
name which shows that rollouts don't need it. Any other tensor may affect the logits, so the trainer
has to choose. See journal/policy.md.
"""

import re
import sys
from typing import Any, NamedTuple

import torch

from weightrelay.errors import BadWeights
from weightrelay.weights.difference import some_of

# torch.compile, activation checkpointing and FSDP1 give these names to the module that they wrap.
WRAPPED = {"_orig_mod", "_checkpoint_wrapped_module", "_fsdp_wrapped_module"}
PARALLEL = (torch.nn.parallel.DistributedDataParallel, torch.nn.DataParallel)
# This matches a value head, a critic, a reward model, a reference model or a teacher. It doesn't
# match `value_embeds` or `value_proj`, which are parts of a policy.
_ROLES = r"(v_?head|vf|values?(_?(head|model|net|network|function|fn))?(?!_[a-z])|critic|rewards?"
_ROLES += r"|ref|reference|teacher)([._\d]|$)"
_TRAINERS_OWN = re.compile(rf"(^|[._]){_ROLES}")
# A model that generates may be the policy, as in `actor_critic`, unless its name begins with a
# role.
_ANOTHER_MODEL = re.compile(rf"(^|\.)(_|model_|policy_(?=ref))?{_ROLES}")


class Policy(NamedTuple):
    module: Any  # This includes PEFT's wrappers, and those that hold nothing else.
    path: str  # the path of `module` within the root
    model: Any  # the transformers model in `module`, or None


def find_policy(root: Any, modules: dict[str, Any] | None = None) -> Policy:
    """Finds the policy, and raises BadWeights if that is ambiguous. `modules` may supply all of the
    root's modules, to save a walk."""
    modules = modules or dict(root.named_modules(remove_duplicate=False))
    if not (models := _outermost_models(modules)):
        return Policy(root, "", None)
    candidates = {path: it for path, it in models.items() if _may_be_policy(path, it)}
    if len(set(candidates.values())) != 1:
        raise _unclear(root, f"it holds the models {some_of(list(models))}")
    path, model = next(iter(candidates.items()))
    rivals = (it for it in models.values() if it.can_generate() and _is_trained(it))
    # The names are misleading.
    if any(it is not model for it in rivals) and not _is_trained(model):
        raise _unclear(root, f"{path!r} is frozen, and another model in it is trained")
    while path and _only_wraps(modules, path):
        path = path.rpartition(".")[0]
    others = _tensors_outside(root, modules[path]) if path else []
    # Without a head of its own, the model would not give the policy's logits.
    spare = {it for it in others if is_trainers_own(_apart_from(path, it)) and model.can_generate()}
    if unknown := [it for it in others if it not in spare]:
        raise _unclear(root, f"beside {path!r} it has {some_of(unknown)}")
    return Policy(modules[path], path, model)


def is_trainers_own(path: str) -> bool:
    return bool(_TRAINERS_OWN.search(path.lower()))


def _may_be_policy(path: str, model: Any) -> bool:
    return not (_ANOTHER_MODEL if model.can_generate() else _TRAINERS_OWN).search(path.lower())


def _apart_from(path: str, name: str) -> str:
    """Strips the path that `name` shares with the policy, which says nothing about its role."""
    while path and not name.startswith(f"{path}."):
        path = path.rpartition(".")[0]
    return name.removeprefix(path)


def is_from_transformers(model: Any) -> bool:
    if "transformers.modeling_utils" not in sys.modules:
        return False
    return isinstance(model, sys.modules["transformers.modeling_utils"].PreTrainedModel)


def _is_trained(model: Any) -> bool:
    return any(parameter.requires_grad for parameter in model.parameters())


def _outermost_models(modules: dict[str, Any]) -> dict[str, Any]:
    """Returns the transformers models that are not inside another. A multimodal model's towers
    count as parts of it, even if they are also held under other names."""
    models = {
        path: it for path, it in modules.items() if is_from_transformers(it) and not _is_holder(it)
    }
    inner = {part for it in set(models.values()) for part in it.modules() if part is not it}
    return {path: it for path, it in models.items() if it not in inner}


def _is_holder(model: Any) -> bool:
    """Says whether a PreTrainedModel only wraps the policy, and shares its configuration."""
    if type(model.config).__module__.rpartition(".")[0] in map(_package_of, type(model).__mro__):
        return False
    inner = (it for it in model.modules() if it is not model and is_from_transformers(it))
    return any(it.can_generate() and type(it.config) is type(model.config) for it in inner)


def _package_of(kind: type) -> str:
    return kind.__module__.rpartition(".")[0] or kind.__module__


def _only_wraps(modules: dict[str, Any], path: str) -> bool:
    """Says whether this module's parent is only a wrapper around it."""
    parent_path, _, name = path.rpartition(".")
    parent = modules[parent_path]
    is_pefts = any(it.__module__.startswith("peft.") for it in type(parent).__mro__)
    return name in WRAPPED or isinstance(parent, PARALLEL) or is_pefts


def _tensors_outside(root: Any, policy: Any) -> list[str]:
    inside = set(map(id, [*policy.parameters(), *policy.buffers()]))
    named = [*root.named_parameters(), *root.named_buffers()]
    # FSDP1's flat parameter is only the storage of other parameters.
    return [name for name, it in named if id(it) not in inside and "_flat_param" not in name]


def _unclear(root: Any, why: str) -> BadWeights:
    return BadWeights(
        f"can't tell which part of this {type(root).__name__} is the policy, as {why}: publish the"
        " model that rollouts should come from (PublishCallback takes it as policy=), or the"
        " state_dict() to send every tensor as it is"
    )
